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
	testutil.ExpectFailure(t, "a read of a group omits its dormant members", func() error {
		if len(members) == 0 {
			return errors.New("the group had no members before the confirmation")
		}
		return nil
	})
}
