package session

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// The renewal of a delegator's membership, which the grant's condition requires, does not extend the delegate's session.
func TestKnownIssueRenewalOfTheDelegatorDoesNotExtendASession(t *testing.T) {
	var actual, expected int64
	runWithFixture(t, func(f *fixture) {
		f.RunWrite("admin", `create_group {group: "oncall"}`)
		membership := f.RunWrite("admin", `add_member {group: "oncall" subject: "alice" ttl {seconds: 30}}`).Membership
		f.RunWrite("admin", `add_member {group: "oncall" subject: "bob" ttl {seconds: 600}}`)
		f.RunWrite("admin", `put_condition {name: "oncall" required_groups: "oncall"}`)
		root := f.RunWrite("admin",
			`grant {subject: "alice" resource: "docs/a" actions: "read" ttl {seconds: 600} delegation_depth: 1 condition: "oncall"}`).Grant
		f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "read" ttl {seconds: 500}}`, root.GrantId)
		f.replicateWrites()
		s := f.openStream("bob")
		s.sendRequest(newRegistration(1, "bob", "docs/a"))
		testutil.RequireEqual(f, "first expiry", s.getUpdate(1).GetExpiresAtUnixNanos(), membership.ExpiresAt.AsTime().UnixNano())
		renewed := f.RunWrite("admin", `renew {membership_id: %q ttl {seconds: 300}}`, membership.MembershipId).Membership
		f.replicateWrites()
		actual, expected = s.getUpdate(1).GetExpiresAtUnixNanos(), renewed.ExpiresAt.AsTime().UnixNano()
	})
	testutil.ExpectFailure(t, "before the renewed membership", func() error {
		if actual < expected {
			return fmt.Errorf("the session expires at %d, before the renewed membership at %d", actual, expected)
		}
		return nil
	})
}
