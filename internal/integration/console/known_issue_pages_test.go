package console

import (
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

const (
	aliceGrant        = `grant {subject: "alice" resource: "prod/db" actions: "read" ttl {seconds: 3600}}`
	everyoneGrant     = `grant {group: "*" resource: "prod/db" actions: "read" ttl {seconds: 3600}}`
	mfaCondition      = `put_condition {name: "mfa" expression: "context.mfa"}`
	aliceMFAGrant     = `grant {subject: "alice" resource: "prod/db" actions: "read" ttl {seconds: 3600} condition: "mfa"}`
	oncallGroup       = `create_group {group: "oncall"}`
	freezeRule        = `put_deny_rule {name: "freeze" resource: "prod/**" actions: "read" except_groups: "oncall" ttl {seconds: 3600}}`
	prodAuditor       = `add_role {subject: "carol" role: "auditor" scopes: "prod/**"}`
	accessRequest     = `request_access {entitlement: "database" all_actions: true justification: "incident" ttl {seconds: 60}}`
	entitlementFormat = `create_entitlement {grants_at_once: true entitlement {
		name: "database" requesters {subjects: "alice"} resource: "prod/db" actions: "read" %s}}`
	approvalPolicy = `required_approvals: 1 approvers {subjects: "bob"}`
)

// Effective access presents a grant to everyone as the subject's own.
func TestKnownIssueGrantToEveryoneIsShownAsTheSubjectsOwn(t *testing.T) {
	f := startPageFixture(t, everyoneGrant)
	f.expectWrongText(f.getText(testAdmin, "lookup?subject=alice"), "its own grant")
}

// An explanation lists the subject's other actions without the context of the check.
func TestKnownIssueExplanationListsActionsWithoutTheContext(t *testing.T) {
	f := startPageFixture(t, mfaCondition, aliceMFAGrant, `grant {subject: "alice" resource: "prod/db" actions: "list" ttl {seconds: 3600}}`)
	page := f.getText(testAdmin, "explain?subject=alice&action=write&resource=prod/db&context="+url.QueryEscape(`{"mfa": true}`))
	f.expectMissingText(page, "has only list read")
}

// A conditional grant to everyone hides a mistyped subject in an explanation.
func TestKnownIssueConditionalGrantToEveryoneHidesATypo(t *testing.T) {
	f := startPageFixture(t, mfaCondition, aliceGrant,
		`grant {group: "*" resource: "prod/db" actions: "read" ttl {seconds: 3600} condition: "mfa"}`)
	page := f.getText(testAdmin, "explain?subject=alicf&action=read&resource=prod/db&context="+url.QueryEscape(`{"mfa": false}`))
	f.expectMissingText(page, "Did you mean alice")
}

// A scoped auditor is told that the cluster has no deny rule, although rules exist outside its scopes.
func TestKnownIssueScopedAuditorIsToldThatNoDenyRuleExists(t *testing.T) {
	f := startPageFixture(t, prodAuditor, `put_deny_rule {name: "freeze" resource: "stage/**" actions: "read" ttl {seconds: 3600}}`)
	f.expectWrongText(f.getText("carol", "deny-rules"), "The cluster has no deny rule")
}

// A scoped auditor's search for grants omits one on a wider pattern.
func TestKnownIssueScopedAuditorMissesAWiderGrant(t *testing.T) {
	f := startPageFixture(t, prodAuditor, `grant {subject: "alice" resource: "**" actions: "read" ttl {seconds: 3600}}`)
	f.expectWrongText(f.getText("carol", "grants?resource=prod/db"), "No grant matches.")
}

// An audit range that ends before its start matches nothing, without an error.
func TestKnownIssueInvertedAuditRangeIsAccepted(t *testing.T) {
	f := startPageFixture(t, aliceGrant)
	const path = Path + "audit?start_time=2026-02-01T00:00&end_time=2026-01-01T00:00"
	response := f.serveRequest(testAdmin, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
	testutil.ExpectFailure(t, "got status 200", func() error {
		if response.Code != http.StatusBadRequest {
			return fmt.Errorf("got status %d for an end_time before start_time, expected 400", response.Code)
		}
		return nil
	})
}

// The form of an action set does not name the deny rules that use the set.
func TestKnownIssueActionSetFormOmitsDenyRules(t *testing.T) {
	f := startPageFixture(t, `put_action_set {name: "dangerous" actions: "drop"}`,
		`put_deny_rule {name: "freeze" resource: "**" action_sets: "dangerous" ttl {seconds: 3600}}`)
	f.expectMissingText(f.getText(testAdmin, "action-sets/edit?name=dangerous"), "freeze")
}

// The suspension form does not name a linked subject, whose access ends too.
func TestKnownIssueSuspensionFormOmitsLinkedSubjects(t *testing.T) {
	f := startPageFixture(t, aliceGrant, `link_subject {subject: "bob" other_subject: "alice"}`)
	f.expectMissingText(f.getText(testAdmin, "subject/suspend?subject=bob"), "alice")
}

// My access does not mark a grant that a deny rule overrides.
func TestKnownIssueOwnAccessOmitsDenyRules(t *testing.T) {
	f := startPageFixture(t, aliceGrant, oncallGroup, freezeRule)
	f.expectMissingText(f.getText("alice", ""), "freeze")
}

// My access reports no access to a subject that a grant to everyone allows.
func TestKnownIssueOwnAccessOmitsGrantsToEveryone(t *testing.T) {
	f := startPageFixture(t, everyoneGrant)
	f.expectWrongText(f.getText("alice", ""), "You have no access at the moment.")
}

// The form that deletes a group does not name the deny rule that excepts the group.
func TestKnownIssueGroupDeletionFormOmitsDenyRules(t *testing.T) {
	f := startPageFixture(t, oncallGroup, freezeRule)
	f.expectMissingText(f.getText(testAdmin, "group/delete?group=oncall"), "freeze")
}

// The notice of a release says that no access remains, although a conditional grant allows it.
func TestKnownIssueReleaseIgnoresConditionalGrants(t *testing.T) {
	f := startPageFixture(t, mfaCondition, aliceMFAGrant, fmt.Sprintf(entitlementFormat, ""))
	requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.expectWrongText(f.submitForm("alice", "requests/"+requestID+"/cancel"), "No replica allows it any more")
}

// The form of an entitlement omits a new ticket pattern from the edits that end pending requests.
func TestKnownIssueEntitlementFormOmitsEditsThatEndRequests(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, approvalPolicy))
	f.runWrite("alice", accessRequest)
	f.expectWrongText(f.getText(testAdmin, "entitlements/edit?entitlement=database"),
		"Pending requests end if you remove anything, lower the duration or require more approvals.")
}

// The form of an entitlement puts a description of two lines into an input, from which browsers remove line breaks.
func TestKnownIssueEntitlementFormLosesALineBreak(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, `description: "first\nsecond"`))
	f.expectWrongText(f.getHTML(testAdmin, "entitlements/edit?entitlement=database"), "<input name=\"description\" value=\"first\nsecond\"")
}

// The approval form shows an action that has left the entitlement's action set, and that the approval does not grant.
func TestKnownIssueApprovalFormShowsARemovedAction(t *testing.T) {
	f := startPageFixture(t, `put_action_set {name: "repair" actions: ["write", "truncate"]}`,
		fmt.Sprintf(entitlementFormat, `action_sets: "repair" `+approvalPolicy))
	requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.runWrite(testAdmin, `put_action_set {name: "repair" actions: "write"}`)
	f.expectWrongText(f.getText("bob", "requests/"+requestID+"/approve"), "truncate")
}

// A request's page offers its approval to a subject that is linked to the requester.
func TestKnownIssueRequestPageOffersApprovalToALinkedSubject(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, `required_approvals: 1 approvers {subjects: ["bob", "carol"]}`),
		`link_subject {subject: "alice" other_subject: "bob"}`)
	requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.expectWrongText(f.getHTML("bob", "requests/"+requestID), requestID+"/approve")
}

// With the dev sign-in, the link "Sign in again" of a request form leads to no page.
func TestKnownIssueDevSignInCannotBeRepeated(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, "max_sign_in_age {seconds: 600}"))
	handler := New(func(*wire.Caller) grpc.ClientConnInterface { return callerConnection{f.connection, "alice"} }, &devSignIn{key: "key"})
	cookies, signInRequest := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil)
	testutil.RequireNoError(t, devKeyCookie.setValue(cookies, signInRequest, "key"))
	testutil.RequireNoError(t, devIdentityCookie.setValue(cookies, signInRequest, "subject=alice"))
	getPage := func(target string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil), httptest.NewRecorder()
		request.Header.Set("Cookie", strings.Join(cookies.Header().Values("Set-Cookie"), "; "))
		handler.ServeHTTP(response, request)
		return response
	}
	response := getPage(Path + "request?entitlement=database")
	if response.Code == http.StatusSeeOther {
		response = getPage(response.Header().Get("Location"))
	}
	testutil.RequireEqual(t, "status of the form", response.Code, http.StatusOK)
	link := regexp.MustCompile(`href="([^"]+)">Sign in again`).FindStringSubmatch(response.Body.String())
	testutil.ExpectFailure(t, "has status 404", func() error {
		if link != nil && getPage(html.UnescapeString(link[1])).Code == http.StatusNotFound {
			return fmt.Errorf("the link %s has status 404", link[1])
		}
		return nil
	})
}

// A tenant's issuer sees the name of another tenant's group, into which an admin has nested its own.
func TestKnownIssueIssuerSeesTheGroupOfAnotherTenant(t *testing.T) {
	f := startPageFixture(t, `add_role {subject: "carol" role: "issuer" scopes: "acme/**" max_ttl {seconds: 3600} name_prefix: "acme-"}`,
		`add_role {subject: "dave" role: "issuer" scopes: "globex/**" max_ttl {seconds: 3600} name_prefix: "globex-"}`)
	f.runWrite("carol", `create_group {group: "acme-staff"}`)
	f.runWrite("dave", `create_group {group: "globex-staff"}`)
	f.runWrite("dave", `grant {group: "globex-staff" resource: "globex/db" actions: "read" ttl {seconds: 600}}`)
	f.runWrite(testAdmin, `add_member {group: "globex-staff" member_group: "acme-staff" ttl {seconds: 600}}`)
	f.expectWrongText(f.getText("carol", "group/delete?group=acme-staff"), "globex-staff")
}
