package scim

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueEarlierSuspensionCountsAsAFormerUser(t *testing.T) {
	roleCount := countRolesAfterFirstProvisioning(newFormat3Fixture(t))
	testutil.ExpectFailure(t, "lost its role", func() error {
		if roleCount == 0 {
			return errors.New("the suspended person lost its role")
		}
		return nil
	})
}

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

func TestKnownIssueOffboardingMissesAMixedCaseGrantFromFormat3(t *testing.T) {
	f := newFormat3Fixture(t)
	f.addManualMember("Alice")
	f.raiseFormat()
	f.patchResource(f.alice, deactivation)
	f.expectAuthentication("Alice", false)
	testutil.ExpectFailure(t, "still has its membership", func() error {
		if len(f.machine.GetIndex().ListGroupsByExpiry("user:Alice", testTime.Add(time.Minute), f.machine.GetSummary().GetHorizon())) > 0 {
			return errors.New("user:Alice still has its membership")
		}
		return nil
	})
}

func TestKnownIssueInactiveAssignmentToADeletedGroupUsesQuota(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", twoRecordQuota, Subject)
	inactive := f.createResource("Users", `{"userName": "inactive", "active": false}`)
	f.deleteResource("Groups/" + f.createResource("Groups", `{"displayName": "dba", "members": [{"value": %q}]}`, inactive))
	testutil.ExpectFailure(t, "inactive users", func() error {
		if response := f.sendRequest(http.MethodPatch, f.sre, formatPatch(addFormat, inactive)); response.Code != http.StatusNoContent {
			return errors.New(response.Body.String())
		}
		return nil
	})
}
