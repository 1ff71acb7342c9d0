package watch

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

// expectMissingScopedEvent marks a test in which a watcher with the scope "docs/a" gets no event for endAccess, which ends alice's access.
func expectMissingScopedEvent(f *statetest.Fixture, endAccess func(), expectedReason pb.Reason) {
	f.Helper()
	f.RunWrite("admin", `add_role {subject: "service" role: "checker" scopes: "docs/a"}`)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	start := queries.GetEndCursor(f.Machine.GetSummary())
	endAccess()
	f.ExpectCheck("alice", "docs/a", expectedReason)
	summary := f.Machine.GetSummary()
	events, end, err := f.NewReader().ReadChanges(start, queries.GetEndCursor(summary))
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "an unscoped watch has an event", len(events) > 0, true)
	permission := summary.Access.ResolvePermission(statetest.NewCaller("service"), access.WatchChanges)
	testutil.ExpectFailure(f, "the scoped watch has no event", func() error {
		if len(newEventPage(start, end, events).filterEvents(nil, &permission, true).events) == 0 {
			return errors.New("the scoped watch has no event, expected one for the end of alice's access")
		}
		return nil
	})
}

// A scoped watch omits the expiry of a membership that ends access in its scope.
func TestKnownIssueScopedWatchOmitsAMembershipExpiry(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.AdvanceTime(59 * time.Minute)
	expectMissingScopedEvent(f, func() { f.AdvanceTime(2 * time.Minute) }, pb.Reason_EXPIRED)
}

// A scoped watch omits the revocation of an entitlement that was narrowed while it gave access in that scope.
func TestKnownIssueScopedWatchOmitsTheRevocationOfANarrowedEntitlement(t *testing.T) {
	f := statetest.NewFixture(t)
	entitlement := f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded).Entitlement
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "docs/other/**" }), statetest.Succeeded)
	expectMissingScopedEvent(f, func() { f.ExpectWrite("admin", f.NewRevokeEntitlement("docs"), statetest.Succeeded) }, pb.Reason_REVOKED)
}
