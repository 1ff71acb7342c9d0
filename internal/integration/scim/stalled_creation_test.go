package scim

import (
	"net/http"
	"testing"
)

func TestStalledCreationUndoesNoDeletion(t *testing.T) {
	const user = `{"userName": "Lee"}`
	f := newFixture(t)
	f.interceptCall(1, func() error {
		f.deleteResource("Users/" + f.createResource("Users", user))
		return nil
	})
	f.expectResponse(http.StatusConflict, http.MethodPost, "Users", user)
	f.expectAuthentication("Lee", false)
	f.createResource("Users", user)
	f.expectAuthentication("Lee", true)
}
