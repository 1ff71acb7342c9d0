package queries_test

import (
	"errors"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// Neither apply nor Terraform can therefore report such an entitlement.
func TestKnownIssueListHasNoRefusalForAnEntitlementWhoseAuthorsCertificateHasEnded(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `add_role {group: "issuers" role: "issuer" scopes: "docs/**" max_ttl {seconds: 86400}}`)
	author := statetest.NewCaller("author")
	author.Groups, author.CertificateSerial = []string{"issuers"}, "abc"
	creation := f.ParseWrite(
		`create_entitlement {entitlement {name: "e" resource: "docs/a" actions: "read" requesters {subjects: "alice"}} grants_at_once: true}`)
	result := f.ApplyEntry(f.NewEntry(author, creation)).Results[0].Writes[0]
	testutil.RequireEqual(t, "the creation's error", result.GetError().GetMessage(), "")
	f.RunWrite("admin", `revoke_certificate {serial_number: "0xabc"}`)
	request := f.ParseWrite(`request_access {entitlement: "e" justification: "test"}`)
	refusal := f.ApplyEntry(f.NewEntry(statetest.NewCaller("alice"), request)).Results[0].Writes[0].GetError()
	statetest.RequireReason(t, apierror.FromProto(refusal), apierror.FailedPrecondition, "its credential no longer shows")

	page, err := f.NewReader().ListEntitlements(statetest.NewCaller("admin"), &pb.ListEntitlementsRequest{})
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "the list has no refusal", func() error {
		if page.Refusals["e"] == "" {
			return errors.New("the list has no refusal")
		}
		return nil
	})
}
