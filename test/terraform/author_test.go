//go:build integration

package terraform

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestPlanReportsAnImportedEntitlementWhoseAuthorHasLeft(t *testing.T) {
	w := newServerWorkspace(t)
	w.runCommand("role add author issuer --scope a --max-ttl 1d")
	definition := &pb.Entitlement{Name: "e", Resource: "a", Actions: []string{"read"}, Requesters: &pb.Principals{Subjects: []string{"alice"}}}
	request := &pb.CreateEntitlementRequest{Entitlement: definition, GrantsAtOnce: true}
	response, err := w.server.NewWriter("author", nil).BatchWrite(t.Context(),
		&pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: request}}}})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the creation's error", response.Results[0].GetError().GetMessage(), "")
	w.writeResources(`resource "grantd_entitlement" "e" {; name = "e"; resource = "a"; actions = ["read"]; ` +
		`requesters = { subjects = ["alice"] }; required_approvals = 0;};`)
	w.runTofu(0, "import grantd_entitlement.e e")
	w.runCommand("role remove author issuer")
	w.runTofu(0, "plan", "is not in force", "refuses all requests")
	w.runTofu(0, "apply -auto-approve -replace=grantd_entitlement.e", "1 added")
	testutil.RequireEqual(t, "the author is listed", strings.Contains(w.runCommand("entitlement list --json"), "author"), false)
}
