package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAtomicWriteThatOnlyRemovesAccessNeedsNoClock(t *testing.T) {
	const outage = apierror.ClockEvidenceMissing
	for _, test := range []struct {
		format migration.Format
		// addition is another step or a precondition. Its argument is the ID of a live grant.
		addition, expected string
		isRevocation       bool
	}{
		{migration.Format6, `# %q`, statetest.Succeeded, true},
		{migration.Format6, `writes {put_deny_rule {name: %q resource: "x" actions: "y" expires_at {seconds: $end} create_only: true}}`,
			statetest.Succeeded, true},
		{migration.Format6, `preconditions {group: "team" subject: %q absent: true}`, statetest.Succeeded, true},
		{migration.Format6, `preconditions {grant_id: %q absent: true}`, outage, true},
		{migration.Format6, `preconditions {grant_id: %q}`, outage, false},
		{migration.Format6, `writes {put_deny_rule {name: %q resource: "x" actions: "y" ttl {seconds: 60}}}`, outage, false},
		{migration.Format6, `writes {delete_deny_rule {name: %q}}`, outage, false},
		{migration.Format6, `writes {add_member {group: "team" subject: %q ttl {seconds: 60}}}`, outage, false},
		{migration.Format5, `# %q`, outage, true},
	} {
		f := statetest.NewFixtureOfFormat(t, test.format)
		revoked := f.IssueGrant("alice", time.Hour)
		f.RunWrite("admin", `create_group {group: "team"}`)
		f.RunWrite("admin", `add_member {group: "team" subject: "bob" ttl {seconds: 3600}}`)
		f.RunWrite("admin", `grant {group: "team" resource: "docs/a" actions: "read" ttl {seconds: 3600}}`)
		addition := strings.ReplaceAll(fmt.Sprintf(test.addition, revoked.GrantId), "$end", fmt.Sprint(f.Now.ToProto().Seconds+60))
		write := f.ParseWrite(`atomic_write {writes {revoke {grant_id: %q}} writes {remove_member {group: "team" subject: "bob"}} %s
			}`, revoked.GrantId, addition)
		testutil.RequireEqual(t, "IsRevocation with "+addition, writekind.IsRevocation(write), test.isRevocation)
		f.ClockFailure = outage
		f.ExpectWrite("admin", write, test.expected)
		f.ClockFailure = ""
		expectedReason := pb.Reason_ALLOWED
		if test.expected == statetest.Succeeded {
			expectedReason = pb.Reason_REVOKED
			testutil.RequireEqual(t, "the grant count of a retry", f.ExpectWrite("admin", write, test.expected).Results[0].Removal.GrantCount, 1)
		}
		f.ExpectCheck("alice", "docs/a", expectedReason)
		f.ExpectCheck("bob", "docs/a", expectedReason)
	}
}
