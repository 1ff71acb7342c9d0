package scim

import (
	"fmt"
	"net/http"
	"testing"
)

func TestCreationTakesOverAUserThatAReplayRecreated(t *testing.T) {
	const bodyFormat = `{"userName": %q, "externalId": %q}`
	for _, externalID := range []string{"1", ""} {
		f := newFixture(t)
		f.runWrite("admin", `put_directory_entry {entry {
			kind: USER entry_id: "lost" name: "bob" target: "user:bob" external_id: %q active: true incomplete: true}}`, externalID)
		f.expectResponse(http.StatusConflict, http.MethodPost, "Users", fmt.Sprintf(bodyFormat, "bob", "2"), "")
		body := fmt.Sprintf(bodyFormat, "bob", externalID)
		f.expectResponse(http.StatusCreated, http.MethodPost, "Users", body, `"id":"lost"`)
		f.expectResponse(http.StatusConflict, http.MethodPost, "Users", body, "")
	}
}
