package groups_test

import (
	"testing"

	"polaris.example/grantd/internal/state/statetest"
)

func TestDelegationUsesTheLatestOfManyMemberships(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	for minuteCount := 1; minuteCount <= 64; minuteCount++ {
		f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: %d}}`, 60*minuteCount)
	}
	f.RunWrite(
		"bob",
		`delegate {parent_grant_id: %q subject: "carol" resource: "docs/a" actions: "read" ttl {seconds: 3840}}`,
		granted.GrantId,
	)
}
