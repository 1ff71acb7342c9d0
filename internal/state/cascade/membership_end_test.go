package cascade_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestMembershipEndsOnceWithinOneEntry(t *testing.T) {
	const (
		removal    = `remove_member {group: "sre" subject: "alice"}`
		revocation = `revoke_subject {subject: "alice"}`
		deletion   = `delete_group {group: "sre"}`
	)
	// A search lists the cascade of a write only if it does not find the write itself.
	for pair, request := range map[[2]string]*pb.QueryAuditRequest{
		{removal, revocation}: {Group: "sre"}, {removal, deletion}: {Subject: "alice"}, {revocation, deletion}: {Group: "sre"},
	} {
		f, _, _ := statetest.NewGroupFixture(t)
		f.ApplyWrites("admin", f.ParseWrite("%s", pair[0]), f.ParseWrite("%s", pair[1]))
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("admin"), request)
		testutil.RequireNoError(t, err)
		endCount := 0
		for _, match := range page.Matches {
			if change := match.Event.GetChange(); change.GetKind() == pb.Change_MEMBER_REMOVED && change.Subject == "alice" {
				endCount++
			}
		}
		testutil.RequireEqual(t, "ends after "+pair[0]+" and "+pair[1], endCount, 1)
	}
}
