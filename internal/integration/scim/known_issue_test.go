package scim

import (
	"errors"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueOffboardingMissesAnotherLetterCase(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `add_member {group: "sre" subject: "user:bob" ttl {seconds: 60}}`)
	f.patchResource("Users/"+f.createResource("Users", `{"userName": "Bob"}`), deactivation)
	testutil.ExpectFailure(t, "is not suspended", func() error {
		if !f.machine.GetSummary().Access.IsSuspended("user:bob") {
			return errors.New("user:bob is not suspended")
		}
		return nil
	})
}

func TestKnownIssueAssignmentsOfInactiveUsersHaveNoQuota(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `set_quota {subject: %q limit {grant_count: 1 size_bytes: 1000000}}`, Subject)
	f.expectPatch(http.StatusBadRequest, f.sre, addFormat, f.createResource("Users", `{"userName": "active"}`))
	id := f.createResource("Users", `{"userName": "inactive", "active": false}`)
	testutil.ExpectFailure(t, "beyond the quota", func() error {
		if f.sendRequest(http.MethodPatch, f.sre, formatPatch(addFormat, id)).Code == http.StatusNoContent {
			return errors.New("an assignment was stored beyond the quota")
		}
		return nil
	})
}
