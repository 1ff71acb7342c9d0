package console

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"golang.org/x/oauth2"

	"polaris.example/grantd/internal/base/testutil"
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
	entitlementFormat = `create_entitlement {entitlement {
		name: "database" requesters {subjects: "alice"} resource: "prod/db" actions: "read" %s} grants_at_once: true}`
	approvalPolicy = `required_approvals: 1 approvers {subjects: "bob"}`
)

const (
	everyoneMFAGrant = `grant {group: "*" resource: "prod/db" actions: "read" ttl {seconds: 3600} condition: "mfa"}`
	aliceListGrant   = `grant {subject: "alice" resource: "prod/db" actions: "list" ttl {seconds: 3600}}`
	aliceOncallGrant = `grant {subject: "alice" resource: "prod/db" actions: "read" ttl {seconds: 3600} condition: "on-duty"}`
	oncallCondition  = `put_condition {name: "on-duty" required_groups: "oncall"}`
	staffGroup       = `create_group {group: "staff"}`
	staffGrant       = `grant {group: "staff" resource: "prod/db" actions: "read" ttl {seconds: 3600}}`
	aliceInStaff     = `add_member {group: "staff" subject: "alice" ttl {seconds: 3600}}`
	staffInOncall    = `add_member {group: "oncall" member_group: "staff" ttl {seconds: 3600}}`
	linkedSubjects   = `link_subject {subject: "bob" other_subject: "alice"}`
	repairSet        = `put_action_set {name: "repair" actions: ["write", "truncate"]}`
	narrowedSet      = `put_action_set {name: "repair" actions: "write"}`
	freezeCause      = "Deny rule freeze denies read on prod/**"
	partialNote      = "only what you may read"
)

func TestPagesAccountForPoliciesAndPeople(t *testing.T) {
	const explanation = "explain?resource=prod/db&"
	hasMFA, lacksMFA := "&context="+url.QueryEscape(`{"mfa":true}`), "&context="+url.QueryEscape(`{"mfa":false}`)
	for name, test := range map[string]struct {
		writes        []string
		subject, path string
		fragments     []string
	}{
		"lookup of a grant to everyone": {[]string{everyoneGrant}, testAdmin, "lookup?subject=alice",
			[]string{"a grant to everyone", "!its own grant"}},
		"lookup of an own grant": {[]string{aliceGrant}, testAdmin, "lookup?subject=alice", []string{"its own grant", "!everyone"}},
		"page of the subject *":  {[]string{everyoneGrant}, testAdmin, "subject?subject=*", []string{"everyone prod/db", "!Suspend"}},
		"actions with a context": {[]string{mfaCondition, aliceMFAGrant, aliceListGrant}, testAdmin,
			explanation + "subject=alice&action=write" + hasMFA, []string{"has only list read", "!Another context"}},
		"actions without a context": {[]string{mfaCondition, aliceMFAGrant, aliceListGrant}, testAdmin,
			explanation + "subject=alice&action=write", []string{"Another context may allow more"}},
		"typo beside a conditional grant to everyone": {[]string{mfaCondition, aliceGrant, everyoneMFAGrant}, testAdmin,
			explanation + "subject=alicf&action=read" + lacksMFA,
			[]string{"Refused: no grant of its own", "Did you mean alice", "condition failed"}},
		"revocation beside a conditional grant to everyone": {
			[]string{mfaCondition, aliceGrant, `revoke_subject {subject: "alice"}`, everyoneMFAGrant}, testAdmin,
			explanation + "subject=alice&action=read" + lacksMFA, []string{"Refused: revoked"}},
		"own failed condition": {[]string{mfaCondition, aliceMFAGrant, everyoneMFAGrant}, testAdmin,
			explanation + "subject=alice&action=read" + lacksMFA, []string{"Refused: condition failed"}},
		"grant after a removal": {[]string{staffGroup, aliceInStaff, `remove_member {group: "staff" subject: "alice"}`, staffGrant}, "alice",
			explanation + "subject=alice&action=read", []string{"Refused: no grant", "!staff"}},
		"grant before a removal": {[]string{staffGroup, aliceInStaff, staffGrant, `remove_member {group: "staff" subject: "alice"}`}, "alice",
			explanation + "subject=alice&action=read", []string{"Refused: revoked", "staff"}},
		"rule outside the scopes": {
			[]string{prodAuditor, `put_deny_rule {name: "freeze" resource: "stage/**" actions: "read" ttl {seconds: 3600}}`}, "carol",
			"deny-rules", []string{"No deny rule covers your scopes", "!The cluster has no deny rule"}},
		"grant wider than the scopes": {[]string{prodAuditor, `grant {subject: "alice" resource: "**" actions: "read" ttl {seconds: 3600}}`},
			"carol", "grants?resource=prod/db", []string{"not one on a wider pattern", "!No grant matches."}},
		"inherited grants":   {nil, testAdmin, "grants?subject=alice&inherited=on", []string{"omits the grants to everyone"}},
		"trail of a subject": {nil, testAdmin, "audit?subject=alice", []string{"grants to everyone are omitted"}},
		"trail of everyone":  {[]string{everyoneGrant}, testAdmin, "audit?group=*", []string{"grant created"}},
		"CSV with a grant to everyone": {[]string{everyoneGrant}, testAdmin, "audit.csv?subject=alice",
			[]string{"grants to everyone are omitted"}},
		"complete CSV":            {[]string{aliceGrant}, testAdmin, "audit.csv?subject=alice", []string{"!incomplete"}},
		"CSV of a scoped auditor": {[]string{prodAuditor}, "carol", "audit.csv?subject=alice", []string{"through a group are omitted"}},
		"action set of a rule": {[]string{repairSet, `put_deny_rule {name: "freeze" resource: "**" action_sets: "repair" ttl {seconds: 3600}}`},
			testAdmin, "action-sets/edit?name=repair", []string{"deny rule freeze", "stays denied", "!" + partialNote}},
		"suspension of a person": {[]string{aliceGrant, staffGroup, aliceInStaff, linkedSubjects}, testAdmin, "subject/suspend?subject=bob",
			[]string{"alice", "1 grant and 1 membership"}},
		"revocation of one subject": {[]string{aliceGrant, linkedSubjects}, testAdmin, "subject/revoke?subject=bob",
			[]string{"0 grants", "!alice"}},
		"reinstatement of a person": {[]string{`add_role {subject: "alice" role: "auditor"}`, linkedSubjects, `suspend_subject {subject: "bob"}`},
			testAdmin, "subject/reinstate?subject=bob", []string{"Subject alice: It has 1 role: auditor"}},
		"own denied grant": {[]string{aliceGrant, oncallGroup, freezeRule}, "alice", "", []string{freezeCause, "refused ends at"}},
		"own partly denied grant": {
			[]string{`grant {subject: "alice" resource: "**" actions: "*" ttl {seconds: 3600}}`, oncallGroup, freezeRule}, "alice", "",
			[]string{freezeCause, "!refused ends at"}},
		"own grant with one denied action": {
			[]string{`grant {subject: "alice" resource: "prod/*" actions: ["list", "read"] ttl {seconds: 3600}}`, oncallGroup, freezeRule},
			"alice", "", []string{freezeCause, "!refused ends at"}},
		"own excepted grant": {[]string{aliceGrant, oncallGroup, staffGroup, aliceInStaff, staffInOncall, freezeRule}, "alice", "",
			[]string{"!freeze", "!refused ends at"}},
		"own grant that needs a context": {[]string{mfaCondition, aliceMFAGrant}, "alice", "", []string{"only if mfa", "!refused ends at"}},
		"own grant with a deleted condition": {[]string{mfaCondition, aliceMFAGrant, `delete_condition {name: "mfa"}`}, "alice", "",
			[]string{"refused ends at"}},
		"own grant with a deleted group": {[]string{oncallGroup, oncallCondition, aliceOncallGrant, `delete_group {group: "oncall"}`},
			"alice", "", []string{"refused ends at"}},
		"listed grant with a deleted condition": {[]string{mfaCondition, aliceMFAGrant, `delete_condition {name: "mfa"}`}, testAdmin, "grants",
			[]string{"Condition mfa was deleted", "refused ends at"}},
		"own access through everyone": {[]string{everyoneGrant}, "alice", "",
			[]string{"Grants to everyone", "prod/db", "!You have no access at the moment."}},
		"denied grant of a group": {[]string{staffGroup, staffGrant, oncallGroup, freezeRule}, testAdmin, "group?group=staff",
			[]string{freezeCause + ", except to members of oncall"}},
		"denied grant of an own group": {[]string{staffGroup, staffGrant, aliceInStaff, oncallGroup, freezeRule}, "alice", "group?group=staff",
			[]string{freezeCause + " (for you)", "!refused ends at"}},
		"deletion of a group": {[]string{oncallGroup, freezeRule, oncallCondition}, testAdmin, "group/delete?group=oncall",
			[]string{"deny rule freeze", "condition on-duty", "never holds"}},
		"removal from a nested group": {[]string{oncallGroup, staffGroup, staffInOncall, freezeRule, oncallCondition}, testAdmin,
			"group/remove-member?group=staff&subject=alice", []string{"deny rule freeze", "condition on-duty", "!never holds"}},
		"edits that end requests": {[]string{fmt.Sprintf(entitlementFormat, approvalPolicy)}, testAdmin, "entitlements/edit?entitlement=database",
			[]string{"the approval timeout, require", "change the ticket pattern", "lower the maximum age of the sign-in"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPageFixture(t, test.writes...)
			f.requireText(f.getText(test.subject, test.path), test.fragments...)
		})
	}
}

func TestSuggestionKeepsTheContext(t *testing.T) {
	f := startPageFixture(t, mfaCondition, aliceMFAGrant)
	page := f.getHTML(testAdmin, "explain?subject=alice&action=raed&resource=prod/db&context="+url.QueryEscape(`{"mfa":true}`))
	f.requireText(page, "explain?action=read&amp;context=%7B")
}

func TestInvertedAuditRangeIsRefused(t *testing.T) {
	f := startPageFixture(t, aliceGrant)
	for _, name := range []string{"audit", "audit.csv"} {
		path := Path + name + "?start_time=2026-02-01T00:00&end_time=2026-01-01T00:00"
		response := f.serveRequest(testAdmin, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		testutil.RequireEqual(t, "status of "+name, response.Code, http.StatusBadRequest)
	}
}

func TestReleaseNamesConditionalGrantsAndGrantsToEveryone(t *testing.T) {
	for grant, expected := range map[string]string{
		aliceMFAGrant:  "another grant still allows access to prod/db, only if mfa",
		everyoneGrant:  "a grant to everyone still allows",
		aliceListGrant: "No replica allows it any more",
	} {
		f := startPageFixture(t, mfaCondition, grant, fmt.Sprintf(entitlementFormat, ""))
		requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
		f.requireText(f.submitForm("alice", "requests/"+requestID+"/cancel", ""), expected)
	}
}

func TestGrantedRequestNamesTheRuleThatDeniesIt(t *testing.T) {
	f := startPageFixture(t, oncallGroup, fmt.Sprintf(entitlementFormat, ""))
	const path, values = "request?entitlement=database", "resource=prod/db&actions=read&ttl=5m&justification=incident"
	f.requireText(f.submitForm("alice", path, values), "Access granted. It works at every site now.")
	f.runWrite(testAdmin, freezeRule)
	f.requireText(f.submitForm("alice", path, values), "Access granted, but deny rule freeze denies read", "!It works")
}

func TestEntitlementFormKeepsLineBreaks(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, `description: "\nfirst\nsecond"`))
	f.requireText(f.getHTML(testAdmin, "entitlements/edit?entitlement=database"), ">\n\nfirst\nsecond</textarea>")
}

func TestApprovalFormOmitsARemovedAction(t *testing.T) {
	f := startPageFixture(t, repairSet, fmt.Sprintf(entitlementFormat, `action_sets: "repair" `+approvalPolicy))
	requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	// The action stays lost after it has returned to the set.
	for _, write := range []string{narrowedSet, repairSet} {
		f.runWrite(testAdmin, write)
		for _, path := range []string{"requests/" + requestID + "/approve", "approvals"} {
			f.requireText(f.getText("bob", path), "read write", "!truncate")
		}
	}
}

func TestFollowUpFormsOfferOnlyWhatRemains(t *testing.T) {
	f := startPageFixture(t, repairSet, fmt.Sprintf(entitlementFormat, `action_sets: "repair"`))
	path := "requests/" + f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.requireText(f.getHTML("alice", path+"/extend"), ">Extend</button>")
	f.runWrite(testAdmin, narrowedSet)
	f.requireText(f.getHTML("alice", path+"/repeat"), `name="actions" value="read, write"`, "no longer offers truncate on prod/db")
	for _, write := range []string{narrowedSet, repairSet} {
		f.runWrite(testAdmin, write)
		f.requireText(f.getHTML("alice", path+"/extend"), "has lost truncate", "request?entitlement=database", "!>Extend</button>")
	}
}

func TestRepetitionOffersTheRemainingPartsOfABundle(t *testing.T) {
	f := startPageFixture(t)
	created := f.runWrite(testAdmin, fmt.Sprintf(entitlementFormat, `additional_resources {resource: "ssh/db" actions: "login"}`))
	path := "requests/" + f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.requireText(f.getHTML("alice", path+"/repeat"), "Request only ssh/db", ">Repeat</button>")
	f.runWrite(testAdmin, fmt.Sprintf(`update_entitlement {entitlement {entitlement_id: %q name: "database"
		requesters {subjects: "alice"} resource: "prod/db" actions: "read"} grants_at_once: true}`,
		created.GetEntitlement().GetEntitlementId()))
	f.requireText(f.getHTML("alice", path+"/repeat"), "Request only prod/db", "!Request only ssh/db", "!>Repeat</button>")
	f.requireText(f.getHTML("alice", path+"/extend"), "has lost login on ssh/db", "!>Extend</button>")
}

func TestRequestPageOffersNoApprovalToALinkedSubject(t *testing.T) {
	f := startPageFixture(t, fmt.Sprintf(entitlementFormat, `required_approvals: 1 approvers {subjects: ["bob", "carol"]}`), linkedSubjects)
	requestID := f.runWrite("alice", accessRequest).GetRequest().GetRequestId()
	f.requireText(f.getHTML("bob", "requests/"+requestID), "!"+requestID+"/approve", "!>Approve<")
	f.requireText(f.getHTML("carol", "requests/"+requestID), requestID+"/approve", ">Approve<")
}

func TestIssuerSeesNoGroupOfAnotherTenant(t *testing.T) {
	f := startPageFixture(t, `add_role {subject: "carol" role: "issuer" scopes: "acme/**" max_ttl {seconds: 3600} name_prefix: "acme-"}`,
		`add_role {subject: "dave" role: "issuer" scopes: "globex/**" max_ttl {seconds: 3600} name_prefix: "globex-"}`, staffGroup)
	f.runWrite("carol", `create_group {group: "acme-staff"}`)
	f.runWrite("carol", `put_action_set {name: "acme-repair" actions: "write"}`)
	f.runWrite("dave", `create_group {group: "globex-staff"}`)
	f.runWrite("dave", `grant {group: "globex-staff" resource: "globex/db" actions: "read" ttl {seconds: 600}}`)
	f.runWrite(testAdmin, `add_member {group: "globex-staff" member_group: "acme-staff" ttl {seconds: 600}}`)
	f.runWrite(testAdmin, `add_member {group: "staff" member_group: "globex-staff" ttl {seconds: 600}}`)
	f.requireText(f.getText("carol", "group?group=acme-staff"), "!globex")
	f.requireText(f.getText("carol", "group/delete?group=acme-staff"), "!globex", partialNote, "at least 0 running elevations")
	f.requireText(f.getText("carol", "action-sets/edit?name=acme-repair"), partialNote)
	f.requireText(f.getText("dave", "group?group=globex-staff"), "acme-staff", "globex/db")
	f.requireText(f.getText(testAdmin, "group?group=acme-staff"), "globex-staff", "globex/db")
}

func TestProviderFailuresAreSentences(t *testing.T) {
	for expected, cause := range map[string]error{
		`The identity provider refused the sign-in with the code "invalid_grant".`: &oauth2.RetrieveError{ErrorCode: "invalid_grant"},
		"The identity provider failed with HTTP status 502.": &oauth2.RetrieveError{
			Response: &http.Response{StatusCode: http.StatusBadGateway},
		},
		"This node got no answer from the identity provider.": &url.Error{Op: "Post", Err: errors.New("EOF")},
	} {
		testutil.RequireEqual(t, "message", describeRedemptionFailure(fmt.Errorf("redeem the authorization code: %w", cause)),
			expected+" Sign in again, and tell an admin if this repeats.")
	}
}
