package queries_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueExplainDecisionHasTheIDOfAHiddenGrant(t *testing.T) {
	f, earlier, _ := statetest.NewGroupFixture(t)
	f.ApplyWrites("admin", f.NewRevoke(earlier))
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	hidden := f.RunWrite("admin", `grant {group: "engineers" resource: "docs/a" actions: "read" ttl {seconds: 172800}}`).Grant
	response := explainCheck(f, "alice", "alice")
	for _, candidate := range response.Candidates {
		testutil.RequireEqual(t, "grant shown to alice", candidate.Chain[0].GrantId, earlier.GrantId)
	}
	testutil.ExpectFailure(t, "ID of the hidden grant", func() error {
		if response.Decision.GrantId == hidden.GrantId {
			return errors.New("the decision has the ID of the hidden grant")
		}
		return nil
	})
}
