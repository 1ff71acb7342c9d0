package scim

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

const (
	userSchema       = coreSchemaPrefix + "User"
	enterpriseSchema = "urn:ietf:params:scim:schemas:extension:enterprise:2.0:User"
)

type requestCase struct {
	status       int
	method, body string
}

func newPatchCase(status int, operations string) requestCase {
	return requestCase{status, http.MethodPatch, formatPatch("%s", operations)}
}

// replaceIDs substitutes the IDs for ALICE and SRE.
func (f *fixture) replaceIDs(text string) string {
	return strings.NewReplacer("ALICE", f.aliceID, "SRE", f.sreID).Replace(text)
}

func TestEveryFormOfDeactivationEndsAccess(t *testing.T) {
	for _, test := range []requestCase{
		{200, http.MethodPut, `{"userName": "alice", "active": false, "` + enterpriseSchema + `": {"manager": "4711"}}`},
		{200, http.MethodPut, "\ufeff" + `{"UserName": "alice", "Active": "False", "emails": "a", "name": 7, "externalId": 4711}`},
		{200, http.MethodPut, `{"userName": "alice", "active": false, "externalId": null, "id": 5, "meta": {"created": "today"}}`},
		{400, http.MethodPut, `{"active": false}`},
		{400, http.MethodPut, `{"userName": {}, "active": false}`},
		{409, http.MethodPut, `{"userName": "bob", "active": false}`},
		newPatchCase(200, `{"op": "Replace", "path": "active", "value": "False"}`),
		newPatchCase(200, `{"OP": "Add", "Path": "`+userSchema+`:active", "Value": [{"$ref": null, "value": "false"}]}`),
		newPatchCase(200, `{"op": "replace", "value": {"active": false, "name.givenName": "A", "`+enterpriseSchema+`:manager": "x"}}`),
		newPatchCase(200, `{"op": "replace", "value": {"`+userSchema+`": {"active": false}}}`),
		newPatchCase(200, `{"op": "add", "path": "emails[type eq \"work\"].value", "value": 1}, {"op": "remove", "path": "a b["},`+deactivation),
		newPatchCase(200, deactivation+`, {"op": "replace", "path": "urn:example:2.0:User:active", "value": true}`),
		newPatchCase(400, `7, {"op": "move"}, {"op": "remove"},`+deactivation),
		newPatchCase(400, `{"op": "remove", "path": "userName"},`+deactivation),
	} {
		f := newFixture(t)
		f.createResource("Users", `{"userName": "bob"}`)
		f.expectResponse(test.status, test.method, f.alice, test.body)
		f.expectAccess("alice", false)
		f.expectResponse(http.StatusOK, http.MethodGet, f.alice, "", `"active":false`, `"userName":"alice"`)
	}
}

func TestEveryFormOfRemovalEndsAccess(t *testing.T) {
	removal := fmt.Sprintf(removalFormat, "ALICE")
	for _, test := range []requestCase{
		{200, http.MethodPut, `{"displayName": "sre", "members": null, "description": 7}`},
		newPatchCase(204, `{"op": "remove", "path": "members[value eq \"ALICE\"]"}`),
		newPatchCase(204, `{"op": "remove", "path": "Members[Value EQ \"x\" or value eq \"ALICE\"]"}`),
		newPatchCase(204, `{"op": "Remove", "path": "members", "value": [{"$ref": null, "Value": "ALICE", "displayName": 7}]}`),
		newPatchCase(204, `{"op": "remove", "path": "`+coreSchemaPrefix+`Group:members", "value": {"value": "ALICE"}}`),
		newPatchCase(204, `{"op": "remove", "path": "members"}`),
		newPatchCase(204, `{"op": "replace", "value": {"id": "SRE", "members": [{"value": "unknown"}]}}`),
		newPatchCase(204, `{"op": "replace", "path": "description", "value": "x"},`+removal),
		newPatchCase(400, `{"op": "add", "path": "members", "value": [{}]},`+removal),
		newPatchCase(400, `{"op": "replace", "value": {"displayName": [], "members": []}}`),
		newPatchCase(409, fmt.Sprintf(addFormat, "SRE")+","+removal),
	} {
		f := newFixture(t)
		f.expectResponse(test.status, test.method, f.sre, f.replaceIDs(test.body))
		f.expectAccess("alice", false)
	}
}

func TestRequestThatNamesNoRemovalKeepsAccess(t *testing.T) {
	f := newFixture(t)
	for _, test := range []requestCase{
		{400, http.MethodPut, `{}`},
		{400, http.MethodPut, `null`},
		{400, http.MethodPut, `{"displayName": "sre", "members": [{"id": "ALICE"}]}`},
		{413, http.MethodPut, `{"displayName": "` + strings.Repeat("a", maxBodyBytes) + `"}`},
		newPatchCase(204, `{"op": "remove", "path": "members", "value": []}`),
		newPatchCase(204, `{"op": "remove", "path": "members[value eq \"ALICE\"].display"}`),
		newPatchCase(204, `{"op": "remove", "path": "urn:example:Group:members"}`),
		newPatchCase(204, `{"op": "replace", "value": {"displayName": "*sre", "members": null}}`),
		newPatchCase(204, `{"op": "remove", "path": "members"},`+fmt.Sprintf(addFormat, "ALICE")),
		newPatchCase(400, `{"op": "remove", "path": "members"}, {"op": "insert", "path": "members", "value": ["ALICE"]}`),
		newPatchCase(400, `{"op": "remove", "path": "members[value ne \"ALICE\"]"}`),
		newPatchCase(400, `{"op": "remove", "path": "members["}`),
	} {
		f.expectResponse(test.status, test.method, f.sre, f.replaceIDs(test.body))
		f.expectAccess("alice", true)
	}
	f.patchResource(f.alice, `{"op": "replace", "value": {"active": null, "`+enterpriseSchema+`": {"active": false, "userName": "x"}}}`)
	f.expectPatch(http.StatusBadRequest, f.alice, `{"op": "replace", "path": "active", "value": "yes"}`)
	f.expectAccess("alice", true)
}

func TestFilters(t *testing.T) {
	f := newFixture(t)
	for _, name := range []string{`CORP\bob`, "jürgen+名@example.com", `o'"neil`} {
		f.createResource("Users", `{"userName": %q, "active": false}`, name)
	}
	f.createResource("Groups", `{"displayName": "*All Staff "}`)
	const refused = -1
	for query, expectedCount := range map[string]int{
		`Users userName eq "Alice"`:                               1,
		`Users USERNAME EQ "nobody"`:                              0,
		`Users ` + userSchema + `:userName eq "alice"`:            1,
		`Users userName eq "CORP\\bob"`:                           1,
		`Users userName eq "jürgen+名@example.com"`:                1,
		`Users userName eq "j\u00fcrgen+名@example.com"`:           1,
		`Users userName eq "o'\"neil"`:                            1,
		`Users userName eq "alice" and externalId eq "x-alice"`:   1,
		`Users userName eq "alice" and externalId eq "X-ALICE"`:   0,
		`Users active eq false and userName eq "alice"`:           0,
		`Users (id eq "ALICE" or userName eq "corp\\bob")`:        2,
		`Groups displayName eq "*All Staff "`:                     1,
		`Groups id eq "SRE" and members[value eq "ALICE"]`:        1,
		`Groups id eq "SRE" and members eq "ALICE"`:               1,
		`Groups members.value eq "x" and displayName eq "sre"`:    0,
		`Users active eq true or userName eq "alice"`:             refused,
		`Users userName ne "alice"`:                               refused,
		`Users not (userName eq "alice")`:                         refused,
		`Users emails[type eq "work"].value eq "a"`:               refused,
		`Users urn:example:userName eq "alice"`:                   refused,
		`Users ` + strings.Repeat("(", maxFilterBytes-9) + `a pr`: refused,
	} {
		path, text, _ := strings.Cut(f.replaceIDs(query), " ")
		status, fragment := http.StatusOK, fmt.Sprintf(`"totalResults":%d`, expectedCount)
		if expectedCount == refused {
			status, fragment = http.StatusBadRequest, invalidFilter
		}
		f.expectResponse(status, http.MethodGet, path+"?filter="+url.QueryEscape(text), "", fragment)
		f.expectResponse(status, http.MethodPost, path+"/.search", fmt.Sprintf(`{"filter": %q}`, text), fragment)
	}
	f.expectResponse(http.StatusBadRequest, http.MethodGet, `Users?filter=userName+eq+"a;b"`, "")
	f.patchResource(f.alice, deactivation)
	f.expectResponse(
		http.StatusOK,
		http.MethodPost,
		"Groups/.search",
		f.replaceIDs(`{"filter": "id eq \"SRE\" and members eq \"ALICE\""}`),
		f.sreID,
	)
}

func TestPagesAndProjections(t *testing.T) {
	f := newFixture(t)
	f.createResource("Users", `{"userName": "bob"}`)
	for query, expected := range map[string]string{
		"Users": "2 of 2", "Users/?count=0": "0 of 2", "users?count=-1": "0 of 2", "Users?startIndex=0&count=1": "1 of 2",
		"Users?startIndex=2&count=99999999999": "1 of 2", "Users?startIndex=99999999999": "0 of 2", "?startIndex=2": "2 of 3",
	} {
		page := f.expectResponse(http.StatusOK, http.MethodGet, query, "")
		testutil.RequireEqual(t, query, fmt.Sprint(page["itemsPerPage"], " of ", page["totalResults"]), expected)
		testutil.RequireEqual(t, "resource count", float64(len(page["Resources"].([]any))), page["itemsPerPage"].(float64))
	}
	for query, hasMembers := range map[string]bool{
		"excludedAttributes=members": false, "attributes=displayName": false,
		"attributes=id,+Members.value": true, "excludedAttributes=members.display": true,
	} {
		group := f.expectResponse(http.StatusOK, http.MethodGet, f.sre+"?"+query, "", f.sreID)
		testutil.RequireEqual(t, "members with "+query, group["members"] != nil, hasMembers)
	}
	f.expectResponse(http.StatusOK, http.MethodPatch, f.sre+"?attributes=members", formatPatch(addFormat, f.aliceID), f.aliceID)
}

func TestMetadata(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"ServiceProviderConfig", "Schemas/" + userSchema, "ResourceTypes/Group", f.alice, f.sre} {
		f.expectResponse(http.StatusOK, http.MethodGet, path, "", `"location":"https://example.com/scim/v2/`+path+`"`)
	}
	for _, path := range []string{"ServiceProviderConfig", "Schemas", "ResourceTypes"} {
		if body := f.sendRequest(http.MethodGet, path, "").Body.String(); strings.Contains(body, `""`) || strings.Contains(body, "null") {
			t.Errorf("%s has an empty value: %s", path, body)
		}
		f.expectResponse(http.StatusMethodNotAllowed, http.MethodPost, path, "{}", `"status":"405"`)
	}
	for _, path := range []string{"Schemas/x", "ResourceTypes/x", "Users/%ff", "Groups/" + f.aliceID, "Devices"} {
		f.expectResponse(http.StatusNotFound, http.MethodGet, path, "", messageSchemaPrefix+"Error")
	}
	f.expectResponse(http.StatusBadRequest, http.MethodPatch, f.sre, formatPatch(`{"op": "remove", "path": "displayName"}`), mutability)
	location := f.sendRequest(http.MethodPost, "Users", `{"userName": "bob"}`).Header().Get("Location")
	f.expectResponse(http.StatusOK, http.MethodGet, strings.TrimPrefix(location, "https://example.com"+Path), "", `"userName":"bob"`)
}
