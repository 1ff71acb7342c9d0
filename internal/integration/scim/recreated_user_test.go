package scim

import (
	"fmt"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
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

func TestLaterRequestWithAnotherExternalIDReusesARecreatedUser(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `put_directory_entry {entry {
		kind: USER entry_id: "lost" name: "bob" target: "user:bob" external_id: "1" active: true incomplete: true}}`)
	f.expectResponse(http.StatusOK, http.MethodPatch, "Users/lost", `{"Operations": [{"op": "replace", "value": {"active": true}}]}`)
	f.expectResponse(http.StatusOK, http.MethodPut, "Users/lost", `{"userName": "bob", "externalId": "2"}`)
	testutil.RequireEqual(t, "the subject is reused", f.machine.GetSummary().Access.GetReuse("user:bob").Index != 0, true)
}

func TestPushByNameKeepsTheSubjectOfARecreatedUser(t *testing.T) {
	f := newEmptyFixture(t, migration.LatestFormat, func(options *Options) { options.UsesExternalID = true })
	f.runWrite("admin", `put_directory_entry {entry {
		kind: USER entry_id: "lost" name: "bob" target: "user:1" external_id: "1" active: true incomplete: true}}`)
	const search = "Users?filter=userName+eq+%22bob%22"
	f.expectResponse(http.StatusOK, http.MethodGet, search, "", `"totalResults":0`)
	f.createResource("Users", `{"userName": "bob", "externalId": "2"}`)
	f.expectResponse(http.StatusOK, http.MethodGet, search, "", `"externalId":"2"`)
	f.expectResponse(http.StatusConflict, http.MethodPost, "Users", `{"userName": "bob", "externalId": "3"}`)
	testutil.RequireEqual(t, "ID", f.createResource("Users", `{"userName": "robert", "externalId": "1"}`), "lost")
	testutil.RequireEqual(t, "user:1 is suspended", f.machine.GetSummary().Access.IsSuspended("user:1"), false)
}
