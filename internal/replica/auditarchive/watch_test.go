package auditarchive

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
)

func TestWatchResumesFromTheArchive(t *testing.T) {
	f := newFixture(t)
	start := queries.GetEndCursor(f.a.machine.GetSummary())
	f.applyWrites("admin", f.newGrant("root", "**"))
	afterRoot := queries.GetEndCursor(f.a.machine.GetSummary())
	f.sendGrants("admin")
	reader := f.a.NewReader()
	defer reader.Close()
	for limit, expectedCount := range map[queries.Cursor]int{afterRoot: 1, queries.GetEndCursor(reader.GetSummary()): 2001} {
		eventCount, lastID := 0, ""
		for cursor := start; !cursor.HasReached(limit); {
			events, next, err := reader.ReadChanges(cursor, limit)
			testutil.RequireNoError(t, err)
			for _, event := range events {
				testutil.RequireEqual(t, "the events are in order", event.Change.GrantId > lastID, true)
				lastID = event.Change.GrantId
			}
			cursor, eventCount = next, eventCount+len(events)
		}
		testutil.RequireEqual(t, "event count", eventCount, expectedCount)
	}

	// This error makes a client try another replica.
	fetching := f.newVoter("a1", t.TempDir()).NewReader()
	defer fetching.Close()
	_, _, err := fetching.ReadChanges(start, afterRoot)
	testutil.RequireEqual(t, "error of a voter that lacks the records", apierror.From(err).Reason, apierror.Recovering)
}
