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
	for _, pair := range [][2]string{{removal, revocation}, {removal, deletion}, {revocation, deletion}} {
		f, _, _ := statetest.NewGroupFixture(t)
		f.ApplyWrites("admin", f.ParseWrite("%s", pair[0]), f.ParseWrite("%s", pair[1]))
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("admin"), &pb.QueryAuditRequest{Subject: "alice"})
		testutil.RequireNoError(t, err)
		endCount := 0
		for _, match := range page.Matches {
			if match.Event.GetChange().GetKind() == pb.Change_MEMBER_REMOVED {
				endCount++
			}
		}
		testutil.RequireEqual(t, "ends after "+pair[0]+" and "+pair[1], endCount, 1)
	}
}
