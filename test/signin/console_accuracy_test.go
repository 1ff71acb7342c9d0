//go:build integration

package signin

import (
	"net/url"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// createNestedGroups makes each group a member of the next.
func (s *httpSession) createNestedGroups(ttl string, groups ...string) {
	for index, group := range groups {
		s.runAsAdmin(s.t, "group", "create", group)
		if index > 0 {
			s.runAsAdmin(s.t, "group", "add-member", group, "--member-group", groups[index-1], "--ttl", ttl)
		}
	}
}

func TestGroupDeletionNamesWhatMembersLoseThroughParentGroups(t *testing.T) {
	s, name := startAdminSession(t)
	s.createNestedGroups("1h", name+"-child", name, name+"-parent")
	for _, subject := range []string{"user:a", "user:b", "user:c"} {
		s.runAsAdmin(t, "group", "add-member", name+"-child", subject+name, "--ttl", "1h")
	}
	s.runAsAdmin(t, "group", "add-member", name, "user:a"+name, "--ttl", "1h")
	s.runAsAdmin(t, "grant", "--group", name+"-parent", "read", "logs", "--ttl", "1h")
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", name, "--approver-stored-group", name+"-parent")
	requireText(t, s.getPage("group/delete?group="+name), "3 subjects", "1 grant of the groups above it: "+name+"-parent",
		"The entitlement "+name+" names a group above it")
}

func TestRequestShowsThatAMembershipShortensIt(t *testing.T) {
	s, name := startAdminSession(t)
	approver := startHTTPSession(t, s.cluster)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, s.subject, "--ttl", "30m")
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester-stored-group", name, "--approver", approver.subject,
		"--max-ttl", "4h")
	s.openForm("request?entitlement="+name).setValues("justification", "incident").submitForm("Request sent")
	approvalPath := "requests/" + s.getLastRequestID() + "/approve"
	for _, page := range []string{s.getPage(""), s.getPage("subject"), approver.getPage("approvals"), approver.getPage(approvalPath)} {
		requireText(t, page, "4h, but the requester's membership ends it at")
	}
	s.runAsAdmin(t, "entitlement", "create", name+"-direct", "read", "db", "--requester-stored-group", name, "--break-glass",
		"--max-ttl", "4h")
	s.openForm("request?entitlement="+name+"-direct").setValues("justification", "incident").submitForm("It ends early, at")
}

func TestNamesWithSpacesNeedAConfirmation(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	refused := s.openForm("action-sets/create").setValues("name", name, "actions", "read write").submitForm(`"read write" has a space`)
	requireNoText(t, s.getPage("action-sets"), name)
	refused.setValues("actions", "read delete").submitForm(`"read delete" has a space`).submitForm("with 1 action: read delete")
	s.openForm("group/add-member?group="+name).setValues("subject", "user:a user:c", "ttl", "1h").
		submitForm(`"user:a user:c" has a space`).submitForm("Member added")
	s.openForm("entitlements/create").setValues("name", name, "resource", "db", "actions", "read", "requesters.subjects", "user:a user:c").
		submitForm(`"user:a user:c" has a space`)
}

func TestFormsRefuseADurationBelowOneSecond(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--break-glass")
	s.openForm("request?entitlement="+name).setValues("justification", "incident", "ttl", "15ms").submitForm("less than one second")
	testutil.RequireEqual(t, "request count", len(s.listRequests(t, s.subject)), 0)
}

func TestExtensionRefusesABlankJustification(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--break-glass")
	s.openForm("request?entitlement="+name).setValues("justification", "incident", "ttl", "5m").submitForm("Access granted")
	s.openForm("requests/"+s.getLastRequestID()+"/extend").setValues("justification", "  ", "ttl", "10m").submitForm("must not be empty")
	testutil.RequireEqual(t, "request count", len(s.listRequests(t, s.subject)), 1)
}

func TestExtensionKeepsTheBreakGlassBadge(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--break-glass")
	s.openForm("request?entitlement="+name).setValues("justification", "incident", "ttl", "5m").submitForm("Access granted")
	s.openForm("entitlements/edit?entitlement=" + name).submitForm("Entitlement updated") // httpForm submits no checkbox.
	s.openForm("requests/"+s.getLastRequestID()+"/extend").setValues("ttl", "10m").submitForm("Access extended")
	requireText(t, s.getPage("grants?subject="+s.subject), "break-glass")
}

func TestCancellationOfAnExtensionSparesAccessThatWasExtendedMeanwhile(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", name)
	s.openForm("request?entitlement="+name).setValues("justification", "incident", "ttl", "5m").submitForm("Request sent")
	s.runAs(name, "approve", s.getLastRequestID())
	s.openForm("requests/"+s.getLastRequestID()+"/extend").setValues("ttl", "10m").submitForm("Request sent")
	form := s.openForm("requests/" + s.getLastRequestID() + "/cancel")
	s.runAs(name, "approve", s.getLastRequestID())
	form = form.submitForm("was approved while the form was open", "Release this access?")
	requireText(t, s.getCommandOutput("check", s.subject, "read", "db"), "ALLOWED")
	form.submitForm("Access released")
}

func TestSecondApprovalSaysThatItsCommentIsNotRecorded(t *testing.T) {
	s, name := startAdminSession(t)
	approver := startHTTPSession(t, s.cluster)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", approver.subject)
	s.openForm("request?entitlement="+name).setValues("justification", "incident").submitForm("Request sent")
	form := approver.openForm("requests/" + s.getLastRequestID() + "/approve")
	form.setValues("reason", "first").submitForm("Request approved")
	form.setValues("reason", "second").submitForm("this comment was not recorded")
}

func TestJustificationCannotChangeTheTextDirection(t *testing.T) {
	s, name := startAdminSession(t)
	approver := startHTTPSession(t, s.cluster)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", approver.subject)
	s.openForm("request?entitlement="+name).setValues("justification", "read \u202eetirw").submitForm("Request sent")
	approvalPath := "requests/" + s.getLastRequestID() + "/approve"
	for _, page := range []string{s.getPage("audit"), s.getPage("subject"), approver.getPage("approvals"), approver.getPage(approvalPath)} {
		requireText(t, page, `read \u202eetirw`)
		requireNoText(t, page, "\u202e")
	}
}

func TestUnsentFormReturnsOnlyToItsAuthor(t *testing.T) {
	s, name := startAdminSession(t)
	form := s.openForm("groups/create").setValues("group", name, "reason", "confidential")
	s.sendRequest(s.getDevURL(0, "sign-out"), url.Values{}, nil)
	next := form.submitForm("the form was not sent").values.Get("next")
	signIn := func(subject string) string {
		return s.sendRequest(s.getDevURL(0, "sign-in"), url.Values{"subject": {subject}, "next": {next}}, nil)
	}
	requireNoText(t, signIn("user:"+name), "confidential")
	requireText(t, signIn(s.subject), "confidential")
}

func TestScopedIssuerOpensThePageOfItsOwnGroup(t *testing.T) {
	admin, name := startAdminSession(t)
	s := startHTTPSession(t, admin.cluster)
	s.runAsAdmin(t, "role", "add", s.subject, "issuer", "--scope", "db/**", "--max-ttl", "8h")
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, s.subject, "--ttl", "1h")
	s.runAsAdmin(t, "grant", "--group", name, "read", "logs/"+name, "--ttl", "1h")
	page := s.getPage("group?group=" + name)
	requireText(t, page, "status 200", "logs/"+name)
	requireNoText(t, page, "No direct member")
}

func TestInheritedGrantShowsTheEndOfItsPath(t *testing.T) {
	s, name := startAdminSession(t)
	s.createNestedGroups("10m", name, name+"-parent")
	grantID := findGrantID(t, s.runAsAdmin(t, "grant", "--group", name+"-parent", "read", "logs", "--ttl", "29d"))
	for _, path := range []string{"group?group=", "grants?inherited=on&group="} {
		end, err := time.Parse(time.DateTime, findMatch(t, `(?s)<tr id="`+grantID+`">.*?title="([^"]+) UTC"`, s.getPage(path+name)))
		testutil.RequireNoError(t, err)
		if remaining := time.Until(end); remaining < time.Minute || remaining > time.Hour {
			t.Errorf("%s shows the end %s, expected that of the nesting", path, end)
		}
	}
}

func TestPagesMarkADeletedActionSet(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "action-set", "put", name, "read")
	s.runAsAdmin(t, "grant", s.subject, "--action-set", name, "db", "--ttl", "1h")
	s.runAsAdmin(t, "entitlement", "create", name, "--action-set", name, "db", "--requester", s.subject, "--break-glass")
	requireNoText(t, s.getPage(""), "was deleted")
	s.runAsAdmin(t, "action-set", "delete", name)
	for _, path := range []string{"", "grants?subject=" + s.subject, "entitlements?search=" + name} {
		requireText(t, s.getPage(path), "set "+name+" was deleted")
	}
}

func TestExplanationBlamesOnlyAGrantWhoseSetHasTheAction(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "action-set", "put", name, "read")
	s.runAsAdmin(t, "revoke", findGrantID(t, s.runAsAdmin(t, "grant", name, "--action-set", name, "db", "--ttl", "1h")))
	requireText(t, s.getPage("explain?resource=db&action=read&subject="+name), "was revoked")
	requireNoText(t, s.getPage("explain?resource=db&action=delete&subject="+name), "was revoked")
}

func TestSubjectPageListsScheduledGrants(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "grant", name, "read", "db/"+name, "--not-before", time.Now().Add(time.Hour).Format(time.RFC3339), "--ttl", "2h")
	requireText(t, s.getPage("subject?subject="+name), "db/"+name, "starts in")
}

func TestRevokedPendingRequestNamesItsCause(t *testing.T) {
	admin, name := startAdminSession(t)
	s := startHTTPSession(t, admin.cluster)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", name)
	s.openForm("request?entitlement="+name).setValues("justification", "incident").submitForm("Request sent")
	admin.openForm("entitlements/edit?entitlement="+name).setValues("max_ttl", "5m").submitForm("Entitlement updated")
	requireText(t, s.getPage(""), "Its entitlement was narrowed by "+admin.subject)
}

func TestTrailsShowEndsThroughGroups(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, name, "--ttl", "1h")
	s.runAsAdmin(t, "suspend-subject", name, "--allow-unknown")
	requireText(t, s.getPage("audit?group="+name), "add member", "suspend subject")
	requireNoText(t, s.getPage("audit.csv?subject="+name), "incomplete")
}
