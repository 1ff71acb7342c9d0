package scim

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueNewHireWithTheSameExternalIDInheritsRoles(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_role {subject: "user:alice" role: "auditor"}`)
	f.patchResource(f.alice, deactivation)
	// The provider activates the entry for another person, with the request that it sends for a returning one.
	f.patchResource(f.alice, activation)
	testutil.ExpectFailure(t, "the leaver's role", func() error {
		if len(f.machine.GetSummary().Access.ListBindings("user:alice")) > 0 {
			return errors.New("the new hire has the leaver's role")
		}
		return nil
	})
}

func TestKnownIssueEarlierSuspensionCountsAsAFormerUser(t *testing.T) {
	f := newFormat3Fixture(t)
	f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
	f.raiseFormat()
	f.createResource("Users", `{"userName": "bob"}`)
	f.runWrite("admin", `reinstate_subject {subject: "user:bob"}`)
	testutil.ExpectFailure(t, "counts as a new user", func() error {
		if f.machine.GetSummary().Access.GetReuse("user:bob").Index != 0 {
			return errors.New("the suspended person counts as a new user, whose earlier credentials are refused")
		}
		return nil
	})
}
