package queries_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// Check returns the decision of the index to every caller, including the subject itself.
func TestKnownIssueCheckOfAFormerMemberNamesALaterGrantOfItsGroup(t *testing.T) {
	f, earlier, _ := statetest.NewGroupFixture(t)
	f.ApplyWrites("admin", f.NewRevoke(earlier))
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	later := f.RunWrite("admin", `grant {group: "engineers" resource: "docs/a" actions: "read" ttl {seconds: 172800}}`).Grant
	testutil.ExpectFailure(t, "names the later grant", func() error {
		if f.DecideCheck("alice", "docs/a").GrantID.String() == later.GrantId {
			return errors.New("the decision names the later grant")
		}
		return nil
	})
}
