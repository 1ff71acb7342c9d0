package session

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
)

func TestSessionOfAScopedCheckerNeedsItsScopeThroughout(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.RaiseFormat(migration.LatestFormat)
		f.RunWrite("admin", `add_role {subject: "tenant" role: "checker" scopes: ["docs/**", "logs/**", "pods/**"]}`)
		s, _ := f.openSessions("tenant", 1)
		f.RunWrite("admin", `remove_role {subject: "tenant" role: "checker" scopes: "logs/**"}`)
		f.acknowledgeWrites()
		s.sendRequest(newRegistration(2, "alice", "logs/a"))
		testutil.RequireEqual(f, "refusal", s.getUpdate(2).GetError().GetReason(), apierror.PermissionDenied)
		s.requireReason(1, pb.Reason_ALLOWED)
		f.RunWrite("admin", `remove_role {subject: "tenant" role: "checker" scopes: "docs/**"}`)
		f.acknowledgeWrites()
		s.sendRequest()
		s.requireEnd(apierror.PermissionDenied)
	})
}
