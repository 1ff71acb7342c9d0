//go:build integration || race

package signin

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestFormsNameTheGroupsThatAReinstatementRestores(t *testing.T) {
	s, name := startAdminSession(t)
	const writes = `{"put_directory_entry": {"entry": {"kind": "USER", "entry_id": "N", "name": "N", "target": "N", "active": true}}}
		{"put_directory_entry": {"entry": {"kind": "GROUP", "entry_id": "N", "name": "N", "target": "N-dba", "active": true}}}
		{"add_directory_member": {"group_id": "N", "member_kind": "USER", "member_id": "N"}}`
	path := filepath.Join(t.TempDir(), "writes.jsonl")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(writes, "N", name)), 0o600))
	s.runAsAdmin(t, "batch", path)
	s.runAsAdmin(t, "suspend-subject", name, "--allow-unknown")
	for _, page := range []string{"subject", "subject/suspend", "subject/revoke", "subject/reinstate"} {
		requireText(t, s.getPage(page+"?subject="+name), "identity provider", name+"-dba")
	}
}

func TestPagesSayThatASuspensionDisablesAnEntitlement(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "role", "add", name, "issuer", "--scope", "db/**", "--max-ttl", "8h")
	s.runAs(name, "entitlement", "create", name, "read", "db/a", "--requester", s.subject, "--break-glass")
	s.runAsAdmin(t, "entitlement", "create", name+"-approved", "read", "db/a", "--requester", s.subject, "--approver", name)
	form := s.openForm("subject/suspend?subject=" + name)
	requireText(t, form.page, "Nobody can request "+name+",", "No request for "+name+"-approved can be approved")
	form.submitForm()
	for _, page := range []string{"entitlements?search=", "request?entitlement=", "entitlements/edit?entitlement="} {
		requireText(t, s.getPage(page+name), "may no longer issue it")
	}
}

func TestSubjectPageListsAllRunningAccessThatItGave(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "role", "add", name, "admin")
	s.runAs(name, "role", "add", name+"-admin", "admin")
	s.runAs(name, "group", "create", name, "--admin", name+"-lead")
	s.runAs(name, "entitlement", "create", name, "read", "db/unapproved", "--requester", s.subject, "--approvals", "0")
	s.runAsAdmin(t, "entitlement", "create", name+"-2", "read", "db/approved", "--requester", s.subject, "--approvals", "2",
		"--approver", name, "--approver", name+"-second")
	for _, entitlement := range []string{name, name + "-2"} {
		s.openForm("request?entitlement="+entitlement).setValues("justification", "incident").submitForm()
	}
	for _, approver := range []string{name, name + "-second"} {
		s.runAs(approver, "approve", s.getLastRequestID())
	}
	_, issued, _ := strings.Cut(s.getPage("subject?subject="+name), `id="issued"`)
	requireText(t, issued, "db/unapproved", "db/approved", name+"-admin", name+"-lead")
}

func TestRequestFormGrantsNoPartThatItDidNotShow(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approvals", "0")
	s.runAsAdmin(t, "entitlement", "update", name, "--add-resource", "read=logs")
	form := s.openForm("request?entitlement="+name).setValues("justification", "incident")
	s.runAsAdmin(t, "entitlement", "update", name, "--add-resource", "delete=payments")
	form = form.submitForm("Nothing was sent", "payments")
	testutil.RequireEqual(t, "request count", len(s.listRequests(t, s.subject)), 0)
	form.submitForm("Access granted")
	// max_access covers an update between the console's read of the entitlement and its write.
	events := s.runAsAdmin(t, "audit", "list", "--subject", s.subject, "--json")
	testutil.RequireEqual(t, "the request has max_access", regexp.MustCompile(`"max_access":\s*\[\s*{`).MatchString(events), true)
}

func TestExtensionThatIsSentAgainSaysThatNothingChanged(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", "db", "--requester", s.subject, "--approvals", "0")
	s.openForm("request?entitlement="+name).setValues("ttl", "5m", "justification", "incident").submitForm("Access granted")
	form := s.openForm(fmt.Sprintf("requests/%s/extend", s.getLastRequestID())).setValues("ttl", "10m")
	form.submitForm("Access extended.")
	form.submitForm("Nothing was changed.")
}

func TestOnlyAuditorsReadTheReasonOfAnOffboarding(t *testing.T) {
	admin, _ := startAdminSession(t)
	s := startHTTPSession(t, admin.cluster)
	s.runAsAdmin(t, "revoke-subject", s.subject, "--reason", "confidential", "--allow-unknown")
	s.runAsAdmin(t, "suspend-subject", s.subject, "--reason", "confidential", "--allow-unknown")
	s.runAsAdmin(t, "reinstate-subject", s.subject)
	for _, page := range []string{"audit", "audit.csv"} {
		requireText(t, admin.getPage(page+"?subject="+s.subject), "confidential")
		own := s.getPage(page)
		requireText(t, strings.ToLower(own), "suspend")
		requireNoText(t, own, "confidential")
	}
}

func TestGrantSearchTellsAScopedIssuerWhatItOmits(t *testing.T) {
	admin, _ := startAdminSession(t)
	s := startHTTPSession(t, admin.cluster)
	s.runAsAdmin(t, "role", "add", s.subject, "issuer", "--scope", "db/orders/**", "--max-ttl", "1h")
	page := s.getPage("grants?resource=db/orders/1")
	requireText(t, page, "not one on a wider pattern")
	requireNoText(t, page, "every grant that covers it")
}
