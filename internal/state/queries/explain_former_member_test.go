package queries_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestExplainHidesFromAFormerMemberWhatItsGroupGotLater(t *testing.T) {
	const laterGrant = `grant {group: "engineers" resource: "docs/a" actions: "read" ttl {seconds: 86400}}`
	for name, write := range map[string]string{
		"removal":             `remove_member {group: "sre" subject: "alice"}`,
		"removal of a group":  `remove_member {group: "engineers" member_group: "sre"}`,
		"revocation of alice": `revoke_subject {subject: "alice"}`,
		"expiry":              "",
	} {
		t.Run(name, func(t *testing.T) {
			f, earlier, _ := statetest.NewGroupFixture(t)
			if write == "" {
				f.AdvanceTime(time.Hour + time.Minute)
			} else {
				f.RunWrite("admin", "%s", write)
			}
			f.RunWrite("admin", laterGrant)
			f.ApplyWrites("admin", f.NewRevoke(f.RunWrite("admin", laterGrant).Grant))
			own, audited := explainCheck(f, "alice", "alice"), explainCheck(f, "auditor", "alice")
			testutil.RequireEqual(t, "candidates shown to an auditor", len(audited.Candidates), 3)
			testutil.RequireEqual(t, "candidates shown to alice", len(own.Candidates), 1)
			testutil.RequireEqual(t, "grant shown to alice", own.Candidates[0].Chain[0].GrantId, earlier.GrantId)
			testutil.RequireEqual(t, "decision", own.Decision.Reason, audited.Decision.Reason)
		})
	}
}

func TestExplainDecisionNamesNoHiddenGrant(t *testing.T) {
	f, earlier, _ := statetest.NewGroupFixture(t)
	f.ApplyWrites("admin", f.NewRevoke(earlier))
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	hidden := f.RunWrite("admin", `grant {group: "engineers" resource: "docs/a" actions: "read" ttl {seconds: 172800}}`).Grant
	response := explainCheck(f, "alice", "alice")
	for _, candidate := range response.Candidates {
		testutil.RequireEqual(t, "grant shown to alice", candidate.Chain[0].GrantId, earlier.GrantId)
	}
	testutil.RequireEqual(t, "grant of the decision for alice", response.Decision.GrantId, earlier.GrantId)
	testutil.RequireEqual(t, "grant of the decision for an admin", explainCheck(f, "admin", "alice").Decision.GrantId, hidden.GrantId)
}
