//go:build integration || race

package signin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestEntitlementSearchFindsBreakGlassAndCoveredPaths(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "entitlement", "create", name+"-db", "read", "Prod/*/orders/**", "--requester", s.subject, "--break-glass")
	s.runAsAdmin(t, "entitlement", "create", name+"-logs", "read", "logs/**", "--requester", s.subject, "--approvals", "0")
	for search, expected := range map[string]string{
		"break-glass": "-db", "Break+Glass": "-db", "Prod/eu/orders/42": "-db", "read+logs/web/**": "-logs",
	} {
		requireText(t, s.getPage("request?search="+search), "1 entitlement<", name+expected)
	}
	requireText(t, s.getPage("request?search=Prod/eu/users"), "0 entitlements")
}

func TestEditConflictKeepsTypedTextAndUndoesNoOtherChange(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "get,delete", "pods", "--requester", "user:a", "--requester", "user:b", "--break-glass")
	stale := s.openForm("entitlements/edit?entitlement="+name).
		setValues("description", "a long text", "max_ttl", "2h", "requesters.subjects", "user:a\r\nuser:b")
	s.runAsAdmin(t, "entitlement", "update", name, "--action", "get", "--max-ttl", "5m")
	merged := stale.submitForm("Nothing was saved", `"Actions" was changed`, `You had typed "2h"`)
	testutil.RequireEqual(t, "changed fields", strings.Count(merged.page, "in the meantime"), 2)
	merged.submitForm("Entitlement updated")
	saved := s.openForm("entitlements/edit?entitlement=" + name).values
	testutil.RequireEqual(t, "saved values", fmt.Sprint(saved["description"], saved["actions"], saved["max_ttl"]), "[a long text] [get] [5m]")
}

func TestRepetitionCanBeNarrowed(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	s.runAsAdmin(t, "entitlement", "create", name, "read,write", "db/**", "--requester", s.subject, "--break-glass")
	s.runAsAdmin(t, "entitlement", "update", name, "--add-resource", "login=ssh/**")
	s.runAs(s.subject, "request", name, "incident")
	bundlePath := "requests/" + s.getLastRequestID() + "/repeat"
	requireLastAccess := func(expected string) {
		t.Helper()
		requests := s.listRequests(t, s.subject)
		last := requests[len(requests)-1]
		testutil.RequireEqual(t, "access", fmt.Sprint(last.Resource, last.Actions, last.AdditionalResources), expected+" []")
	}
	s.openForm(findMatch(t, `href="/console/([^"]+)">Request only db`, s.getPage(bundlePath))).submitForm("Access granted")
	requireLastAccess("db/**[read write]")
	s.openForm("requests/"+s.getLastRequestID()+"/repeat").setValues("resource", "db/orders/**").submitForm("Access granted")
	requireLastAccess("db/orders/**[read write]")
	s.runAs(s.subject, "requests", "repeat", name, "--action", "read")
	requireLastAccess("db/orders/**[read]")
}

func TestSecondExtensionIsSupersededAndMessagesAreReadable(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approver", "user:bob")
	s.runAs(s.subject, "request", name, "incident", "--ttl", "5m")
	s.runAs("user:bob", "approve", s.getLastRequestID())
	extensionPath := "requests/" + s.getLastRequestID() + "/extend"
	findMatch(t, `(present end [\d-]+ \d\d:\d\d:\d\d UTC)`, s.openForm(extensionPath).setValues("ttl", "1m").submitForm().page)
	for range 2 {
		s.openForm(extensionPath).setValues("ttl", "10m").submitForm("Request sent")
	}
	s.runAs("user:bob", "approve", s.getLastRequestID())
	page := s.getPage("")
	requireText(t, page, "superseded", "Another extension was granted first")
	requireNoText(t, page, "revoked")
	s.openForm(extensionPath).submitForm("the request is extended")
	s.openForm("entitlements/create").setValues("name", "my name").submitForm("must have 1 to 63 letters")
}

func TestTypoSearchContinuesAfterItsFirstPageAndReportsItsLimit(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "grant", "--group", name, "read", name, "--ttl", "1h")
	permissions := pb.NewPermissionServiceClient(harness.DialGRPC(t, s.cluster, "a1", s.cluster.Admin))
	addMembers := func(batchCount int) {
		for range batchCount {
			batch := &pb.BatchWriteRequest{}
			for range 250 {
				batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{
					OperationId: client.NewOperationID(), Group: name, Subject: newUniqueName(), Ttl: durationpb.New(time.Hour),
				}}})
			}
			_, err := permissions.BatchWrite(harness.NewContext(t), batch)
			harness.RequireNoError(t, err)
		}
	}
	addMembers(5)
	s.runAsAdmin(t, "group", "add-member", name, "user:zacharias", "--ttl", "1h")
	explanationPath := "explain?subject=user:zacharais&action=read&resource=" + name
	page := s.getPage(explanationPath)
	requireText(t, page, "Did you mean", "user:zacharias")
	requireNoText(t, page, "stopped after")
	addMembers(36)
	requireText(t, s.getPage(explanationPath), "stopped after 10000 subjects")
}

func TestCommandsListWhatASubjectHasThroughGroups(t *testing.T) {
	s, name := startHTTPSession(t, harness.GetSharedCluster(t)), newUniqueName()
	expandArguments := func(line string) []string {
		return strings.Fields(strings.NewReplacer("NAME", name, "SUBJECT", s.subject).Replace(line))
	}
	for _, line := range []string{
		"group create NAME-team --admin SUBJECT", "group create NAME-parent", "group add-member NAME-parent --member-group NAME-team --ttl 1h",
		"grant --group NAME-parent read NAME/docs --ttl 1h",
		"entitlement create NAME-db read db --requester SUBJECT --approver-stored-group NAME-parent",
	} {
		s.runAsAdmin(t, expandArguments(line)...)
	}
	s.runAs(s.subject, expandArguments("group add-member NAME-team SUBJECT --ttl 1h")...)
	s.runAs(s.subject, "request", name+"-db", "incident")
	for line, expectedSuffix := range map[string]string{
		"list-resources SUBJECT --all-grants": "/docs", "list-subjects NAME/docs --all-grants": "-team",
		"list-resources SUBJECT read --all-grants": "/docs", "list-subjects read NAME/docs --all-grants": "-team",
		"list --group NAME-team --include-inherited": "/docs", "group members --subject SUBJECT --include-inherited": "-parent",
		"group members --added-by SUBJECT": "-team", "group members NAME-parent --search TEAM": "-team", "group list --admin SUBJECT": "-team",
		"entitlement list --approvable --subject SUBJECT": "-db", "requests list --subject SUBJECT": "-db",
		"audit list --subject SUBJECT --include-inherited": "/docs",
	} {
		requireText(t, s.runAsAdmin(t, expandArguments(line)...), name+expectedSuffix)
	}
}

func TestRequestPageApprovesAndShowsTheOutcome(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	requester, approver, name := startHTTPSession(t, cluster), startHTTPSession(t, cluster), newUniqueName()
	requester.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", requester.subject, "--approver", approver.subject)
	requester.runAs(requester.subject, "request", name, "incident <4711>")
	path := "requests/" + requester.getLastRequestID()
	testutil.RequireEqual(t, "the requester has a button", strings.Contains(requester.getPage(path), ">Approve<"), false)
	requireText(t, approver.getPage(path), "incident <4711>", `action="/console/`+path+`/approve"`, ">Approve<", ">Deny<")
	approver.openForm(path + "/approve").submitForm("Request approved")
	requireText(t, requester.getPage(path), `class="badge active"`, "Approved by")
	testutil.RequireEqual(t, "a decided request has a button", strings.Contains(approver.getPage(path), ">Approve<"), false)
}
