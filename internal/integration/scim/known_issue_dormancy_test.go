package scim

import (
	"errors"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// A provider that reads a group before it removes a member sends no removal for a member that it does not find.
func TestKnownIssueGroupHidesAMemberThatAConfirmationRestores(t *testing.T) {
	f := newFixture(t)
	f.patchResource(f.alice, deactivation)
	f.patchResource(f.alice, activation)
	members := f.expectResponse(http.StatusOK, http.MethodGet, f.sre, "")["members"].([]any)
	f.confirmAlice("RETURNING")
	f.expectAccess("alice", true)
	const description = "a read of a group omits its dormant members"
	testutil.ExpectFailure(t, description, func() error {
		if len(members) == 0 {
			return errors.New(description)
		}
		return nil
	})
}
