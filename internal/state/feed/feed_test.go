package feed

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

func newCursor(logIndex uint64) Cursor {
	return Cursor{Index: logIndex, Hash: [32]byte{byte(logIndex)}}
}

func TestLogContinuesOnlyACursorOfItsHistory(t *testing.T) {
	log := NewLog(newCursor(2), 4*new(Entry).getSize())
	for logIndex := uint64(3); logIndex <= 9; logIndex++ {
		log.AppendEntry(Entry{Cursor: newCursor(logIndex)})
	}
	for name, test := range map[string]struct {
		cursor        Cursor
		expectedCount int
		expectedError error
	}{
		"oldest":        {cursor: newCursor(5), expectedCount: 3},
		"middle":        {cursor: newCursor(7), expectedCount: 1},
		"last":          {cursor: newCursor(8)},
		"ahead":         {cursor: newCursor(9), expectedError: ErrCursorAhead},
		"dropped":       {cursor: newCursor(4), expectedError: ErrCursorUnknown},
		"none":          {expectedError: ErrCursorUnknown},
		"other history": {cursor: Cursor{Index: 7}, expectedError: ErrCursorUnknown},
	} {
		entries, err := log.ReadEntries(test.cursor, 8)
		if !errors.Is(err, test.expectedError) || len(entries) != test.expectedCount {
			t.Errorf("%s: got %d entries and error %v, expected %d and %v", name, len(entries), err, test.expectedCount, test.expectedError)
		}
		for position, entry := range entries {
			testutil.RequireEqual(t, name, entry.Cursor, newCursor(test.cursor.Index+1+uint64(position)))
		}
	}
}

func TestScopeSelectsPathsAndChanges(t *testing.T) {
	scope, failure := ParseScope([]string{"db/orders/**", "pods/*/logs"})
	testutil.RequireEqual(t, "failure", failure, nil)
	for path, expected := range map[string]bool{
		"db/orders": true, "db/orders/1": true, "pods/a/logs": true, "db": false, "db/orders2": false, "db/*": false, "pods/a/logs/1": false,
	} {
		testutil.RequireEqual(t, "ContainsPath of "+path, scope.ContainsPath(path), expected)
	}
	for pattern, expected := range map[string]bool{
		"": true, "**": true, "db/**": true, "*/orders/1": true, "pods/a/**": true, "db/users/**": false, "pods/*/exec": false,
	} {
		testutil.RequireEqual(t, "NeedsChange of "+pattern, scope.NeedsChange(model.NewPattern(pattern)), expected)
	}
}

func TestParseScopeRefusesInvalidPatterns(t *testing.T) {
	for _, texts := range [][]string{nil, {""}, {"db/**", "db-*"}, {"a/**/b"}, strings.Fields(strings.Repeat("a ", MaxScopePatternCount+1))} {
		if _, failure := ParseScope(texts); failure == nil {
			t.Errorf("ParseScope(%q) succeeded, expected a refusal", texts)
		}
	}
}

func TestApplyChangeRefusesAnUnknownKind(t *testing.T) {
	encoded := protowire.AppendBytes(protowire.AppendTag(nil, 999, protowire.BytesType), nil)
	testutil.RequireEqual(t, "error", ApplyChange(index.New(), encoded), ErrUnknownChange)
}

func TestApplyChangeRefusesARecordWithAnUnknownField(t *testing.T) {
	record := encodeRecord(&model.Record{ID: model.NewID(1, 1, [16]byte{}), Subject: "alice", MemberOf: "sre"})
	record.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), "condition"))
	encoded, err := (&wire.IndexChange{Kind: &wire.IndexChange_Add{Add: record}}).MarshalVT()
	testutil.RequireNoError(t, err)
	target := index.New()
	testutil.RequireEqual(t, "error", ApplyChange(target, encoded), ErrUnknownChange)
	testutil.RequireEqual(t, "grant count", target.GetGrantCount(), 0)
}

func TestEntryBeyondTheLogSizeEndsEarlierCursors(t *testing.T) {
	log, target := NewLog(Cursor{Index: 1}, 1<<10), index.New()
	recorded := NewIndex(target, log)
	addGrants := func(logIndex uint64, count int) {
		for position := range count {
			recorded.Add(model.Record{
				ID: model.NewID(logIndex, position+1, [16]byte{}), Subject: "alice", ExpiresAt: model.MaxTime,
				Permission: model.Permission{Resource: "docs/a", Actions: []string{"read"}},
			})
		}
		recorded.FinishEntry(Cursor{Index: logIndex})
	}
	addGrants(2, 100)
	addGrants(3, 1)
	if _, err := log.ReadEntries(Cursor{Index: 1}, 3); !errors.Is(err, ErrCursorUnknown) {
		t.Errorf("the cursor before the dropped entry got %v, expected ErrCursorUnknown", err)
	}
	if entries, err := log.ReadEntries(Cursor{Index: 2}, 3); err != nil || len(entries) != 1 || len(entries[0].Changes) != 1 {
		t.Errorf("the cursor after the dropped entry got %v and %v, expected one change", entries, err)
	}
	if target.GetGrantCount() != 101 {
		t.Errorf("the index has %d grants, expected 101", target.GetGrantCount())
	}
}
