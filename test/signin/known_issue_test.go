//go:build integration

package signin

import (
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func expectMisleadingText(t *testing.T, page, text string) {
	t.Helper()
	requireText(t, page, "status 200")
	testutil.ExpectFailure(t, text, func() error {
		if strings.Contains(page, text) {
			return fmt.Errorf("the page says %q", text)
		}
		return nil
	})
}

func TestKnownIssueGroupDeletionOmitsTheGrantsOfParentGroups(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "create", name+"-parent")
	s.runAsAdmin(t, "group", "add-member", name+"-parent", "--member-group", name, "--ttl", "1h")
	s.runAsAdmin(t, "grant", "--group", name+"-parent", "read", "logs", "--ttl", "1h")
	expectMisleadingText(t, s.getPage("group/delete?group="+name), "0 grants")
}

func TestKnownIssueRequestShowsALongerDurationThanItWillGet(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, s.subject, "--ttl", "30m")
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester-stored-group", name, "--approver", name, "--max-ttl", "4h")
	s.openForm("request?entitlement="+name).setValues("justification", "incident").submitForm("Request sent")
	expectMisleadingText(t, s.getPage("subject"), "for 4h")
}

func TestKnownIssueActionsWithoutACommaBecomeOneName(t *testing.T) {
	s, name := startAdminSession(t)
	expectMisleadingText(t, s.openForm("action-sets/create").setValues("name", name, "actions", "read write").submitForm().page, "1 action")
}

func TestKnownIssueTrailOfAGroupOmitsTheEndOfAMembership(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "group", "create", name)
	s.runAsAdmin(t, "group", "add-member", name, name, "--ttl", "1h")
	s.runAsAdmin(t, "suspend-subject", name)
	page := s.getPage("audit?group=" + name)
	requireText(t, page, "add member")
	testutil.ExpectFailure(t, "lacks the suspension", func() error {
		if !strings.Contains(page, "suspend subject") {
			return fmt.Errorf("the trail of %s lacks the suspension of its member", name)
		}
		return nil
	})
}
