package queries_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

// Once a delegation is purged, a search with include_inherited lists the removal of its action from an unrelated action set.
func TestKnownIssueInheritedSearchListsARemovalFromAnUnrelatedActionSet(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "unrelated" actions: ["read", "list"]}`)
	parent := f.RunWrite("admin", grantFormat, `subject: "alice" delegation_depth: 1`).Grant
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: "docs/a" actions: "read"}`, parent.GrantId)
	f.RunWrite("admin", `remove_actions {name: "unrelated" actions: "read"}`)
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "bot"}, "")
	f.SkipDays(3)
	f.RunWrite("admin", grantFormat, `subject: "bob"`) // A new audit record invalidates the cached history of the first search.
	events, _ := searchInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "bot"})
	testutil.ExpectFailure(t, "lists the removal", func() error {
		if slices.Contains(events, "remove_actions:unrelated") {
			return errors.New("the search lists the removal")
		}
		return nil
	})
}

func TestKnownIssueInheritedSearchReadsTheRecordsBeforeItsStartTime(t *testing.T) {
	const earlierRecordCount = 200
	countSteps := func(recordCount int, includesInherited bool) int {
		f := statetest.NewFixture(t)
		for range recordCount {
			f.RunWrite("admin", grantFormat, `subject: "bob"`)
		}
		f.AdvanceTime(time.Minute)
		request := &pb.QueryAuditRequest{Subject: "alice", IncludeInherited: includesInherited, StartTime: f.Now.ToProto()}
		f.RunWrite("admin", grantFormat, `subject: "alice"`)
		snapshot := f.OpenTables()
		reader := queries.NewReader(snapshot, auditlog.NoArchive{}, &queries.Histories{})
		page, err := reader.QueryAudit(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the match count", len(page.Matches), 1)
		return snapshot.Meter.GetStepCount()
	}
	countAddedSteps := func(includesInherited bool) int {
		return countSteps(2*earlierRecordCount, includesInherited) - countSteps(earlierRecordCount, includesInherited)
	}
	testutil.RequireEqual(t, "a plain search reads them", countAddedSteps(false) >= earlierRecordCount, false)
	addedStepCount := countAddedSteps(true)
	testutil.ExpectFailure(t, "records before start_time add", func() error {
		if addedStepCount >= earlierRecordCount {
			return fmt.Errorf("%d records before start_time add %d steps", earlierRecordCount, addedStepCount)
		}
		return nil
	})
}
