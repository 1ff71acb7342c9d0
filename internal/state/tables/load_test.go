package tables_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// estimatingStore multiplies the size estimates of a store.
type estimatingStore struct {
	kv.Store
	factor uint64
}

func (s estimatingStore) EstimateSize(lower, upper []byte) (uint64, error) {
	size, err := s.Store.EstimateSize(lower, upper)
	return size * s.factor, err
}

// Each entry renews a key of the earlier ones and is followed by a delegation,
// so the decisions depend on the order in which the ranges enter the index.
func TestOpenGivesTheSameDecisionsForAnySizeEstimate(t *testing.T) {
	const entryCount, subjectCount = 40, 200
	// These subjects exceed maxLoadBatchBytes if all grants are in one range.
	getSubject := func(number int) string { return fmt.Sprint(strings.Repeat("s", 500), number) }
	f := statetest.NewFixture(t)
	for entry := range entryCount {
		writes := make([]*pb.Write, subjectCount)
		for number := range writes {
			writes[number] = f.NewGrant(getSubject(number), time.Hour)
			request := writes[number].GetGrant()
			request.Actions = []string{"admin", "read", "write"}[f.Random.IntN(3):]
			request.DelegationDepth = 1
		}
		parent := f.ApplyWrites("admin", writes...)[entry].Grant
		delegation := f.NewDelegation(parent, getSubject(subjectCount+entry))
		delegation.GetDelegate().Actions = parent.Actions
		f.ExpectWrite(parent.Subject, delegation, statetest.Succeeded)
		if entry%3 == 0 {
			f.ExpectWrite("admin", f.NewRevoke(parent), statetest.Succeeded)
		}
	}
	decideAll := func() (decisions []model.Decision) {
		for number := range subjectCount + entryCount {
			decisions = append(decisions, f.DecideCheck(getSubject(number), "docs/a"))
		}
		return decisions
	}
	store := f.Store
	expectedSize := f.Machine.GetIndex().GetSize()
	expected := decideAll()
	for _, factor := range []uint64{0, 1, 1000} {
		f.Store = estimatingStore{store, factor}
		f.ReopenMachine(state.Options{})
		testutil.RequireEqual(t, "index size", f.Machine.GetIndex().GetSize(), expectedSize)
		for number, decision := range decideAll() {
			testutil.RequireEqual(t, fmt.Sprintf("decision %d with factor %d", number, factor), decision, expected[number])
		}
	}
}

func TestOpenReportsAGrantThatDoesNotDecode(t *testing.T) {
	for name, value := range map[string][]byte{
		"truncated subject": append(protowire.AppendTag(nil, 1, protowire.BytesType), 5, 'a'),
		"unknown field":     append(protowire.AppendTag(nil, 1000, protowire.VarintType), 1),
	} {
		f := statetest.NewFixture(t)
		batch := f.Store.NewBatch()
		batch.Set(tables.NewGrantKey(model.NewID(1, 1, [16]byte{})), value)
		testutil.RequireNoError(t, batch.Commit(false))
		if _, err := state.Open(f.Store, state.Options{}); !errors.Is(err, kv.ErrCorrupt) {
			t.Fatalf("%s: Open returned %v, expected kv.ErrCorrupt", name, err)
		}
	}
}

// misplacingStore returns the results of replaceKey in place of the keys of its grants.
type misplacingStore struct {
	kv.Store
	replaceKey func(key []byte) []byte
}

func (s misplacingStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return s.Store.Scan(lower, upper, func(key, value []byte) bool {
		if key[0] == keyspace.PrefixGrant {
			key = s.replaceKey(key)
		}
		return visit(key, value)
	})
}

func TestOpenReportsMisplacedGrantKeysAsCorruption(t *testing.T) {
	f := statetest.NewFixture(t)
	var keys [][]byte
	for range 3 {
		id, err := model.ParseID(f.IssueGrant("alice", time.Hour).GrantId)
		testutil.RequireNoError(t, err)
		keys = append(keys, id.AppendKey([]byte{keyspace.PrefixGrant}))
	}
	otherSalt := slices.Clone(keys[0])
	copy(otherSalt[len(otherSalt)-4:], "\xff\xff\xff\xff")
	for name, replacement := range map[string][]byte{
		"earlier": keys[0], "later": keys[2], "same sequence": otherSalt, "truncated": keys[1][:3],
		"lower table": append([]byte{keyspace.PrefixGrant - 1}, keys[1][1:]...), "upper table": append([]byte{0xff}, keys[1][1:]...),
	} {
		// The large factor gives each grant a range of its own.
		for _, factor := range []uint64{1, 1 << 30} {
			store := misplacingStore{estimatingStore{f.Store, factor}, func(key []byte) []byte {
				if slices.Equal(key, keys[1]) {
					return replacement
				}
				return key
			}}
			_, err := state.Open(store, state.Options{})
			testutil.RequireEqual(t, fmt.Sprintf("ErrCorrupt for key %q with factor %d", name, factor), errors.Is(err, kv.ErrCorrupt), true)
		}
	}
}
