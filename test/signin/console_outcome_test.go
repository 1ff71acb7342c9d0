//go:build integration || race

package signin

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

func startAdminSession(t *testing.T) (_ *httpSession, uniqueName string) {
	return startHTTPSession(t, harness.GetSharedCluster(t), "admin"), newUniqueName()
}

func (s *httpSession) getLastRequestID() string {
	requests := s.listRequests(s.t, s.subject)
	return requests[len(requests)-1].GetRequestId()
}

func findGrantID(t *testing.T, output string) string {
	t.Helper()
	return findMatch(t, `Grant ID\s+(\w+)`, output)
}

func TestNewActionSetReplacesNoSet(t *testing.T) {
	s, name := startAdminSession(t)
	first := s.openForm("action-sets/create").setValues("name", name, "actions", "get, list\r\nwatch ")
	first.submitForm("3 actions: get, list, watch")
	s.openForm("action-sets/create").setValues("name", name, "actions", "delete").submitForm("already exists")
	requireText(t, s.getCommandOutput("action-set", "create", name, "delete"), "already exists")
	requireText(t, s.getCommandOutput("action-set", "put", name, "delete", "--expected-changed-index", "1"), "was changed at index")
	findMatch(t, `(`+name+`\s+get,list,watch\s)`, s.runAsAdmin(t, "action-set", "list"))
	s.runAsAdmin(t, "action-set", "delete", name)
	first.submitForm("Nothing was changed")
}

func TestEditOfAnActionSetUndoesNoOtherChange(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "action-set", "put", name, "get,delete")
	s.runAsAdmin(t, "grant", s.subject, "--action-set", name, "pods", "--ttl", "1h")
	s.runAsAdmin(t, "grant", s.subject, "get", "nodes", "--ttl", "1h")
	s.runAsAdmin(t, "entitlement", "create", name, "--action-set", name, "pods", "--requester", s.subject, "--break-glass")
	stale := s.openForm("action-sets/edit?name=" + name)
	requireText(t, stale.page, "1 root grant and 1 entitlement", s.subject+" on pods", "requested through "+name)
	requireText(t, s.getPage("grants?action_set="+name), "1–1 of 1")

	s.runAsAdmin(t, "action-set", "remove-actions", name, "delete")
	fromLink := s.openForm("action-sets/edit?actions=get%0Adelete&name=" + name)
	testutil.RequireEqual(t, "actions of an old link", fromLink.values.Get("actions"), "get")
	current := stale.setValues("actions", "delete\nget\nlist").submitForm("was changed while the form was open", "typed: delete, get, list")
	testutil.RequireEqual(t, "actions after the conflict", current.values.Get("actions"), "get")
	current.setValues("actions", "get\nlist").submitForm("2 actions: get, list")
	requireNoText(t, s.getCommandOutput("check", s.subject, "delete", "pods"), "ALLOWED")
}

// The console, the validation of a proposal and the state machine each refuse one of the typos, and only the last records that.
func TestEveryVersionOfACorrectedFormMakesOneRequest(t *testing.T) {
	typos := [][]string{{"ttl", "15"}, {"resource", "db//orders"}, {"ttl", "2h"}}
	for _, first := range typos {
		for _, second := range typos {
			s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
			s.runAsAdmin(t, "entitlement", "create", name, "read", "db/**", "--requester", s.subject, "--break-glass")
			corrected := []string{"ttl", "15m", "resource", "db/orders", "justification", "incident"}
			history := []httpForm{s.openForm("request?entitlement=" + name).setValues(corrected...)}
			for index, typo := range [][]string{first, second} {
				history = append(history, history[index].setValues(typo...).submitForm("aria-invalid").setValues(corrected...))
			}
			history[2].submitForm("Access granted")
			for _, form := range history {
				form.submitForm()
			}
			testutil.RequireEqual(t, fmt.Sprint("request count after ", first, second), len(s.listRequests(t, s.subject)), 1)
		}
	}
}

func TestRepeatOfADeniedExtensionExtends(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	approver := s.subject + "-approver"
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", approver)
	first := s.openForm("request?entitlement="+name).setValues("ttl", "5m", "justification", "incident")
	first.submitForm("Request sent")
	s.runAs(approver, "approve", s.getLastRequestID())
	s.openForm("requests/"+s.getLastRequestID()+"/extend").setValues("ttl", "10m").submitForm("Request sent")
	s.runAs(approver, "deny", s.getLastRequestID())

	repetition := s.openForm("requests/" + s.getLastRequestID() + "/repeat")
	requireText(t, repetition.page, "Extend "+name, "1 approval", approver)
	repetition.submitForm("Request sent")
	s.runAs(approver, "approve", s.getLastRequestID())
	first.submitForm("has been extended since")
	requireText(t, s.getPage("grants"), "1–1 of 1")
	s.openForm("requests/" + s.getLastRequestID() + "/cancel").submitForm("No replica allows it any more")
	requireText(t, s.getCommandOutput("check", s.subject, "read", "db"), "REVOKED")
}

func TestReleaseNamesTheAccessThatRemains(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "entitlement", "create", name, "read,write", "db/**", "--requester", s.subject, "--break-glass")
	var releases []httpForm
	for range 2 {
		s.openForm("request?entitlement="+name).setValues("justification", "incident").submitForm("Access granted")
		releases = append(releases, s.openForm("requests/"+s.getLastRequestID()+"/cancel"))
	}
	releases[0].submitForm("another grant still allows access to db/**")
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, s.subject, "--ttl", "1h")
	s.runAsAdmin(t, "grant", "--group", name, "write", "db/orders", "--ttl", "1h")
	releases[1].submitForm("a grant of the group " + name + " still allows access to db/orders")
}

func TestFollowUpFormsShowThePresentApprovalRule(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approvals", "0")
	s.openForm("request?entitlement="+name).setValues("ttl", "5m", "justification", "incident").submitForm("Access granted")
	requestPath := "requests/" + s.getLastRequestID()
	forms := []httpForm{s.openForm(requestPath + "/extend"), s.openForm(requestPath + "/repeat"), s.openForm("request?entitlement=" + name)}
	s.runAsAdmin(t, "entitlement", "update", name, "--break-glass")
	for index, form := range forms {
		requireNoText(t, form.page, "break-glass", "same approvals")
		form = form.setValues("ttl", "10m", "justification", "incident")
		form = form.submitForm("rule was changed to break-glass", "Granted at once, and flagged in the audit trail")
		testutil.RequireEqual(t, "request count", len(s.listRequests(t, s.subject)), 1+index)
		form.submitForm(`role="status">Access `)
	}
}

func TestApprovalSaysWhetherItGrantedTheRequest(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", name,
		"--approver", s.subject, "--approver", "user:bob", "--approvals", "2")
	s.runAs(name, "request", name, "--justification", "incident")
	requestID := s.listRequests(t, name)[0].GetRequestId()
	approval := s.openForm("requests/" + requestID + "/approve")
	approval.submitForm("It needs 1 more approval")
	s.runAs(name, "cancel", requestID)
	approval.submitForm("it is now canceled")
}

func TestFormThatIsSentAgainAfterItsUndoingReportsNoSuccess(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "suspend-subject", name, "--allow-unknown")
	for _, c := range []struct{ path, values, success, undo, query, expected string }{
		{"subject/reinstate?subject=N", "", "Subject reinstated", "suspend-subject N --allow-unknown", "grant N read db --ttl 1m", "Grant ID"},
		{"group/add-member?group=N", "subject user:m ttl 1h", "Member added", "group remove-member N user:m", "group members N", "user:m"},
		{"group/add-admin?group=N", "subject user:m", "Administrator added", "group remove-admin N user:m", "group list --group N", "user:m"},
		{
			"entitlements/create", "name N resource db actions read requesters.subjects user:m required_approvals 0",
			"Entitlement created", "entitlement revoke N", "entitlement list", name,
		},
	} {
		expandWords := func(text string) []string { return strings.Fields(strings.ReplaceAll(text, "N", name)) }
		form := s.openForm(expandWords(c.path)[0]).setValues(expandWords(c.values)...)
		form.submitForm(c.success)
		form.submitForm(c.success)
		s.runAsAdmin(t, expandWords(c.undo)...)
		form.submitForm("Nothing was changed. This form was already sent").submitForm(c.success)
		requireText(t, s.runAsAdmin(t, expandWords(c.query)...), c.expected)
	}

	update := s.openForm("entitlements/edit?entitlement="+name).setValues("max_ttl", "5m")
	update.submitForm("Entitlement updated")
	s.runAsAdmin(t, "entitlement", "update", name, "--max-ttl", "1h")
	update.submitForm("has been changed since")
	creation := s.openForm("groups/create").setValues("group", name+"-2")
	creation.submitForm("Group created")
	s.runAsAdmin(t, "group", "delete", name+"-2")
	creation.submitForm("has been deleted since")
}

func TestShorterMembershipIsNotReportedAsTheNewEnd(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "group", "create", name, "--admin", s.subject)
	addMember := func(ttl string) httpForm {
		return s.openForm("group/add-member?group="+name).setValues("subject", "user:m", "ttl", ttl).submitForm()
	}
	end := findMatch(t, `Member added. It is a member (until .+ UTC)`, addMember("20d").page)
	requireText(t, addMember("10m").page, "Nothing was changed", "already a member "+end)
	requireText(t, s.getPage("group?group="+name), "1–1 of 1")
	requireText(t, addMember("30d").page, "Member added")
	requireText(t, s.getCommandOutput("group", "add-member", name, "user:m", "--ttl", "10m"), "warning: the member also has membership")
}

func TestGroupDeletionCountsAllThatEnds(t *testing.T) {
	s, team := startAdminSession(t)
	parent, member, nonMember := team+"-parent", "user:"+team, "user:"+team+"-nonmember"
	for group, subject := range map[string]string{team: member, parent: nonMember} {
		s.runAsAdmin(t, "group", "create", group)
		s.runAsAdmin(t, "group", "add-member", group, subject, "--ttl", "2h")
		s.runAsAdmin(t, "entitlement", "create", group, "read", group, "--requester-stored-group", group, "--break-glass")
	}
	s.runAsAdmin(t, "group", "add-member", parent, "--member-group", team, "--ttl", "2h")
	s.runAsAdmin(t, "entitlement", "create", team+"-reviewed", "read", "db", "--requester", nonMember, "--approver-stored-group", team)
	parentGrantID := findGrantID(t, s.runAsAdmin(t, "grant", "--group", parent, "read", "logs", "--ttl", "1h", "--delegation-depth", "1"))
	s.runAs(member, "request", team, "--justification", "incident")
	for _, subject := range []string{member, nonMember} {
		s.runAs(subject, "request", parent, "--justification", "incident")
		s.runAs(subject, "delegate", parentGrantID, subject+"-job", "read", "logs")
	}

	requireText(t, s.getPage("group/delete?group="+team), "2 running elevations, 1 delegation, 0 grants and 1 membership",
		team+" names this group. Nobody can request it", team+"-reviewed names this group. No request can be approved")
	requireText(t, s.getCommandOutput("group", "delete", team), `entitlement "`+team+`-reviewed" names the deleted group`)
	for subject, expected := range map[string]string{member: "REVOKED", nonMember: "ALLOWED"} {
		requireText(t, s.getCommandOutput("check", subject, "read", parent), expected)
		requireText(t, s.getCommandOutput("check", subject+"-job", "read", "logs"), expected)
	}
	requireText(t, s.getPage("entitlements?search="+team+"-reviewed"), "Its group "+team+" was deleted")
	update := s.openForm("entitlements/edit?entitlement=" + team + "-reviewed")
	requireText(t, update.page, "was deleted, so it matches nobody")
	update.setValues("approvers.subjects", s.subject).submitForm("Entitlement updated")
}

func TestSuspensionCountsDelegationsAndNamesWhatRemains(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "role", "add", name, "issuer", "--scope", "db/**", "--max-ttl", "1h")
	s.runAs(name, "grant", name+"-friend", "read", "db/orders", "--ttl", "5m")
	s.runAsAdmin(t, "group", "create", name, "--admin", name)
	s.runAsAdmin(t, "group", "add-member", name, name, "--ttl", "2h")
	for _, granteeFlag := range []string{"--subject", "--group"} {
		rootID := findGrantID(t, s.runAsAdmin(t, "grant", granteeFlag, name, "read", "logs", "--ttl", "1h", "--delegation-depth", "2"))
		childID := findGrantID(t, s.runAs(name, "delegate", rootID, name+"-pipeline", "read", "logs", "--delegation-depth", "1"))
		s.runAs(name+"-pipeline", "delegate", childID, name+"-job", "read", "logs")
	}
	for _, path := range []string{"subject/revoke", "subject/suspend"} {
		requireText(t, s.getPage(path+"?subject="+name), ">4 delegations, 1 grant and 1 membership", "root grants that it issued",
			"members that it added", "It administers 1 group: "+name, "grants?issuer="+name)
	}
	s.runAs(name, "group", "add-member", name, name+"-guest", "--ttl", "5m")
	s.openForm("subject/suspend?subject=" + name).submitForm("group administration remain.")
	requireText(t, s.getPage("grants?issuer="+name), name+"-friend", "1–1 of 1")
	requireText(t, s.runAsAdmin(t, "list", "--issued-by", name), name+"-friend")
	requireText(t, s.getPage("audit?subject="+name), name+"-guest")
}

func TestListOrPaddedTextIsNotTakenForOneName(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	for _, path := range []string{"grants", "lookup", "explain"} {
		path += "?subject=user:m&resource=db&action="
		requireText(t, s.getPage(path+url.QueryEscape("get, list")), "status 400", "give one name at a time")
		requireText(t, s.getPage(path+url.QueryEscape(`"get, list"`)), "status 200")
	}
	requireText(t, s.getPage("grants?group=sre+&subject=a,+b"), "starts or ends with white space", "is read as one name")
	requireText(t, s.getCommandOutput("list-subjects", "get,list", "db"), "is read as the name of one action")

	s.openForm("groups/create").setValues("group", " ").submitForm("white space", "aria-invalid")
	for _, path := range []string{"group/add-member", "group/add-admin"} {
		form := s.openForm(path + "?ttl=1h&group=" + name)
		form.setValues("subject", "user:m ").submitForm("white space", "aria-invalid")
		form.setValues("subject", "user:a, user:b").submitForm("has a comma", "aria-invalid")
	}
	const quotedGroup = `"cn=sre,ou=groups"`
	creation := s.openForm("entitlements/create").setValues("name", name, "resource", "db/**", "actions", "read",
		"required_approvals", "0", "requesters.subjects", s.subject, "requesters.groups", quotedGroup)
	creation.setValues("resource", "db ").submitForm("white space", "aria-invalid")
	creation.setValues("additional_resources", "login  ssh").submitForm("white space", "aria-invalid")
	creation.setValues("requesters.subjects", "user:a, user:b").submitForm("has a comma", "aria-invalid")
	creation.submitForm("Entitlement created")
	testutil.RequireEqual(t, "groups", s.openForm("entitlements/edit?entitlement="+name).values.Get("requesters.groups"), quotedGroup)
	s.openForm("request?entitlement="+name).setValues("resource", "db/orders ", "justification", "incident").submitForm("white space")
	testutil.RequireEqual(t, "request count", len(s.listRequests(t, s.subject)), 0)
}

func TestClusterPageBlamesNoHealthyNodeInAPartition(t *testing.T) {
	s := startHTTPSession(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	requireDiagnosis := func(nodeIndex int, expected string) {
		t.Helper()
		var page string
		harness.WaitUntil(t, func() error {
			page = s.sendRequest(s.getDevURL(nodeIndex, "cluster"), nil, nil)
			if !strings.Contains(page, expected) {
				return fmt.Errorf("expected %q in:\n%s", expected, page)
			}
			return nil
		})
		requireText(t, page, "firewall")
		requireNoText(t, page, "witness_silent", "chronyc", "restart", "eplace")
	}
	harness.RequireNoError(t, s.cluster.Partition(t.Context(), []string{"a1"}, []string{"c1"}, true))
	requireDiagnosis(0, `c1 <code class="muted">partition`)
	harness.RequireNoError(t, s.cluster.Partition(t.Context(), []string{"a1", "a2"}, []string{"b1", "b2", "c1"}, true))
	requireDiagnosis(0, "It hears from b1, b2, c1, which may be serving, but gets no replies")
	requireDiagnosis(2, `a1, a2 <code class="muted">node_down`)
}
