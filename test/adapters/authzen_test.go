package adapters

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

const (
	evaluationPath  = "/access/v1/evaluation"
	evaluationsPath = "/access/v1/evaluations"

	readAction  = `"action":{"name":"read"}`
	writeAction = `"action":{"name":"write"}`
)

func formatEntity(member, entityType, id string) string {
	return fmt.Sprintf(`%q:{"type":%q,"id":%q}`, member, entityType, id)
}

func formatObject(members ...string) string { return "{" + strings.Join(members, ",") + "}" }

func formatItems(items ...string) string { return `"evaluations":[` + strings.Join(items, ",") + "]" }

// requireDecisions expects "true" or "false" for a single decision, or a list such as "[true false]".
func (f *fixture) requireDecisions(path, body, expected string) httpResult {
	f.t.Helper()
	result := f.requirePost(path, body, http.StatusOK)
	testutil.RequireEqual(f.t, "Content-Type", result.header.Get("Content-Type"), "application/json")
	var response struct {
		Decision    any
		Evaluations []struct{ Decision any }
	}
	harness.RequireNoError(f.t, json.Unmarshal([]byte(result.body), &response))
	actual := response.Decision
	if actual == nil {
		var decisions []any
		for _, item := range response.Evaluations {
			decisions = append(decisions, item.Decision)
		}
		actual = decisions
	}
	testutil.RequireEqual(f.t, body, fmt.Sprint(actual), expected)
	return result
}

func TestAuthZENEvaluation(t *testing.T) {
	f := newSharedFixture(t)
	grantID := f.grantAccess("invoice/7", "read")
	subject, resource := formatEntity("subject", "user", f.user), formatEntity("resource", "invoice", "7")
	allowed := formatObject(subject, readAction, resource)
	// Without items, the batch endpoint must behave as the single one.
	for _, path := range []string{evaluationPath, evaluationsPath} {
		for body, expected := range map[string]string{
			allowed:            "true",
			"\uFEFF" + allowed: "true",
			formatObject(subject, writeAction, resource):                                         "false",
			formatObject(formatEntity("subject", "robot", f.user), readAction, resource):         "false",
			formatObject(subject, readAction, resource, formatItems()):                           "true",
			formatObject(subject, readAction, resource, `"context":{"time":"1999-01-01T00:00"}`): "true",
			formatObject(subject, `"action":{"name":"read","properties":{"a":[1]}}`, resource):   "true",
			formatObject(subject, writeAction, resource, `"Action":{"name":"read"}`, `"new":1`):  "false",
		} {
			f.requireDecisions(path, body, expected)
		}
		for _, body := range []string{
			"", "{", "null", "[]", allowed + allowed,
			formatObject(readAction, resource), formatObject(subject, resource), formatObject(subject, readAction),
			formatObject(`"subject":{"type":"user"}`, readAction, resource), formatObject(`"subject":{"id":"a"}`, readAction, resource),
			formatObject(subject, readAction, `"resource":{"type":"invoice"}`), formatObject(subject, readAction, `"resource":{"id":"7"}`),
			formatObject(subject, `"action":{}`, resource), formatObject(subject, `"action":{"name":"*"}`, resource),
			formatObject(`"subject":"a"`, readAction, resource), formatObject(subject, `"action":{"name":1}`, resource),
			formatObject(subject, writeAction, readAction, resource), formatObject(subject, "\"action\":{\"name\":\"\xff\"}", resource),
			formatObject(subject, readAction, resource, `"context":`+strings.Repeat("[", 100_000)),
			allowed + strings.Repeat(" ", 1<<20),
		} {
			f.requirePost(path, body, http.StatusBadRequest)
		}
		for contentType, expected := range map[string]int{"text/plain": 400, "": 400, "Application/JSON; charset=utf-8": 200} {
			requireStatus(t, contentType, expected, func() httpResult {
				return sendRequest(t, f.httpClient, http.MethodPost, f.node.HTTPURL, path, allowed, "Content-Type", contentType)
			})
		}
	}
	requireSubstring(t, f.requireDecisions(evaluationPath, allowed, "true").body, `"reason":"ALLOWED","grant_id":"`+grantID)
	f.revokeGrant(grantID)
	requireSubstring(t, f.requireDecisions(evaluationPath, allowed, "false").body, `"reason":"REVOKED"`)
}

func TestAuthZENIdentifiersStayInTheirSegment(t *testing.T) {
	f := newSharedFixture(t)
	name := f.user
	f.user += ":1"
	f.grantAccess("team/public/**", "read")
	f.grantAccess("file/a%2Fb", "read")
	subject := formatEntity("subject", "user", f.user)
	for entity, expected := range map[[2]string]string{
		{"team", "public"}: "true", {"team/public", "x"}: "true", {"file", "a/b"}: "true",
		{"team", "public/x"}: "false", {"team", "publi%63"}: "false", {"team", "**"}: "false", {"team", ".."}: "false", {"file",
			"a%2Fb"}: "false",
	} {
		f.requireDecisions(evaluationPath, formatObject(subject, readAction, formatEntity("resource", entity[0], entity[1])), expected)
	}
	f.requireDecisions(
		evaluationPath,
		formatObject(formatEntity("subject", "user:"+name, "1"), readAction, formatEntity("resource", "team", "public")),
		"false",
	)
}

func TestAuthZENEvaluations(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("invoice/7", "read")
	subject, resource := formatEntity("subject", "user", f.user), formatEntity("resource", "invoice", "7")
	defaults := strings.Join([]string{subject, readAction, resource, `"context":{"a":1}`}, ",")
	allow, deny, incomplete := `{"context":{"b":2}}`, formatObject(writeAction), `{"resource":{"id":"7"}}`
	formatBatch := func(semantic string, items ...string) string {
		return formatObject(defaults, fmt.Sprintf(`"options":{"evaluations_semantic":%q}`, semantic), formatItems(items...))
	}
	for body, expected := range map[string]string{
		formatObject(defaults, formatItems(deny, allow, formatObject(formatEntity("resource", "invoice", "8")))): "[false true false]",
		formatObject(formatItems(formatObject(defaults), formatObject(subject, writeAction, resource))):          "[true false]",
		formatObject(subject, readAction, formatItems("{}", formatObject(resource))):                             "[false true]",
		formatBatch("execute_all", allow, incomplete, deny, allow):                                               "[true false false true]",
		formatBatch("execute_all", `{"resource":{"type":"invoice","id":7}}`, allow, "7"):                         "[false true false]",
		formatBatch("execute_all", `{"subject":{"type":"user","id":"\ud800"}}`, allow):                           "[false true]",
		formatBatch("deny_on_first_deny", allow, deny, allow):                                                    "[true false]",
		formatBatch("deny_on_first_deny", incomplete, allow):                                                     "[false]",
		formatBatch("deny_on_first_deny", allow, allow):                                                          "[true true]",
		formatBatch("permit_on_first_permit", deny, incomplete, allow, deny):                                     "[false false true]",
	} {
		f.requireDecisions(evaluationsPath, body, expected)
	}
	requireSubstring(
		t,
		f.requireDecisions(evaluationsPath, formatBatch("execute_all", incomplete), "[false]").body,
		`"error":{"status":400,"message":"resource:`,
	)
	requireSubstring(t, f.requireDecisions(evaluationsPath, formatBatch("", `{"action":{"name":7}}`), "[false]").body, `"status":400`)
	for _, body := range []string{
		formatBatch("first", allow),
		formatBatch("", allow, "{"),
		formatObject(defaults, `"evaluations":{}`),
		formatObject(defaults, formatItems(allow), formatItems(deny)),
		formatObject(`"subject":{"type":"user","id":7}`, formatItems(formatObject(defaults))),
		formatObject(`"subject":{"type":"user","id":"\ud800"}`, readAction, resource, formatItems(allow)),
	} {
		f.requirePost(evaluationsPath, body, http.StatusBadRequest)
	}

	maxItems := strings.Repeat("{},", 9_999) + "{}"
	testutil.RequireEqual(
		t,
		"allows",
		strings.Count(f.requirePost(evaluationsPath, formatBatch("", maxItems), http.StatusOK).body, `"decision":true`),
		10_000,
	)
	requireSubstring(t, f.requirePost(evaluationsPath, formatBatch("", maxItems, "{}"), http.StatusBadRequest).body, "LIMIT_EXCEEDED")
}

func TestAuthZENAuthenticatesAndEchoesRequestID(t *testing.T) {
	f := newSharedFixture(t)
	body := formatObject(formatEntity("subject", "user", f.user), readAction, formatEntity("resource", "invoice", "7"))
	for expected, credentials := range map[int]devcluster.Credentials{
		200: f.credentials, 401: {}, 403: f.issueCredentials("service:no-role"),
	} {
		f.httpClient = f.newHTTPClient(credentials)
		result := requireStatus(
			t,
			credentials.CertFile,
			expected,
			func() httpResult { return f.postJSON(evaluationPath, body, "X-Request-ID", "r-1") },
		)
		testutil.RequireEqual(t, "X-Request-ID", result.header.Get("X-Request-ID"), "r-1")
	}
}

func TestAuthZENDiscovery(t *testing.T) {
	f := newSharedFixture(t)
	result := sendRequest(t, f.httpClient, http.MethodGet, f.node.HTTPURL, "/.well-known/authzen-configuration", "")
	testutil.RequireEqual(t, "Content-Type", result.header.Get("Content-Type"), "application/json")
	var metadata map[string]string
	harness.RequireNoError(t, json.Unmarshal([]byte(result.body), &metadata))
	testutil.RequireEqual(t, "identifier", metadata["policy_decision_point"], f.node.HTTPURL)
	testutil.RequireEqual(t, "evaluation", metadata["access_evaluation_endpoint"], f.node.HTTPURL+evaluationPath)
	testutil.RequireEqual(t, "evaluations", metadata["access_evaluations_endpoint"], f.node.HTTPURL+evaluationsPath)
}

func TestAuthZENSearch(t *testing.T) {
	f := newSharedFixture(t)
	for _, pattern := range []string{"searched/a%2Fb", "searched/2/**", "searched/3/part", "other/4", "*/5"} {
		f.grantAccess(pattern, "find")
	}
	f.grantAccess("searched/**", "list")
	subject, resource := formatEntity("subject", "user", f.user), formatEntity("resource", "searched", "a/b")
	const find, searchedType = `"action":{"name":"find"}`, `"resource":{"type":"searched"}`
	admin := *f
	admin.httpClient = f.newHTTPClient(f.cluster.Admin)
	// searchAll returns the results of all pages, and then the patterns.
	searchAll := func(entityName string, members ...string) string {
		var found []string
		for token := ""; ; {
			var response struct {
				Page    map[string]string
				Context struct{ Patterns []string }
				Results []struct{ ID, Name string }
			}
			body := formatObject(append(members, fmt.Sprintf(`"page":{"limit":1,"token":%q}`, token))...)
			result := admin.requirePost("/access/v1/search/"+entityName, body, http.StatusOK)
			harness.RequireNoError(t, json.Unmarshal([]byte(result.body), &response))
			testutil.RequireEqual(t, "has results", response.Results != nil, true)
			for _, entity := range response.Results {
				found = append(found, entity.ID+entity.Name)
			}
			if found, token = append(found, response.Context.Patterns...), response.Page["next_token"]; token == "" {
				return strings.Join(found, " ")
			}
		}
	}
	testutil.RequireEqual(t, "users", searchAll("subject", `"subject":{"type":"user"}`, find, resource), f.user)
	testutil.RequireEqual(t, "robots", searchAll("subject", `"subject":{"type":"robot"}`, find, resource), "")
	testutil.RequireEqual(t, "resources", searchAll("resource", subject, find, searchedType), "a/b 2 5")
	testutil.RequireEqual(t, "patterns", searchAll("resource", subject, `"action":{"name":"list"}`, searchedType), "searched/**")
	testutil.RequireEqual(t, "actions", searchAll("action", subject, resource), "find list")
	for entityName, checkerStatus := range map[string]int{
		"subject": http.StatusForbidden, "resource": http.StatusForbidden, "action": http.StatusOK,
	} {
		f.requirePost("/access/v1/search/"+entityName, formatObject(subject, find, resource), checkerStatus)
		f.requirePost("/access/v1/search/"+entityName, formatObject(find, resource), http.StatusBadRequest)
		f.requirePost("/access/v1/search/"+entityName, formatObject(subject, find), http.StatusBadRequest)
	}
}
