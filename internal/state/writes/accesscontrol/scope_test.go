package accesscontrol_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

const scopedGrantFormat = `grant {subject: "alice" resource: %q actions: "read" ttl {seconds: %d}}`

func TestIssuerActsOnlyWithinItsScopesAndMaxTTL(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	for resource, reason := range map[string]string{
		"docs/a": statetest.Succeeded, "docs/a/*/b": statetest.Succeeded, "pods/x/logs": statetest.Succeeded, "pods/*/logs": statetest.Succeeded,
		"docs/*": apierror.PermissionDenied, "docs/ab": apierror.PermissionDenied, "pods/x/logs/**": apierror.PermissionDenied,
	} {
		f.ExpectWrite("issuer", f.ParseWrite(scopedGrantFormat, resource, 3600), reason)
	}
	f.ExpectCheck("issuer", "docs/a", pb.Reason_NO_GRANT)
	inside := f.RunWrite("admin", scopedGrantFormat, "docs/a/x", 60).Grant
	outside := f.IssueGrant("alice", time.Minute)
	for _, write := range []*pb.Write{
		f.ParseWrite(scopedGrantFormat, "docs/a", 3601), f.ParseWrite(statetest.RenewalFormat, inside.GrantId, 3601),
		f.ParseWrite(`grant {subject: "alice" resource: "docs/a" actions: "read" not_before {seconds: 1900000000} ttl {seconds: 1}}`),
		f.ParseWrite(statetest.RenewalFormat, outside.GrantId, 120), f.NewRevoke(outside), f.NewRevokeSubject("alice"),
		f.ParseWrite(`add_role {subject: "issuer" role: "issuer" scopes: "**" max_ttl {seconds: 1}}`),
		f.ParseWrite(`put_action_set {name: "viewer" actions: "read"}`),
	} {
		f.ExpectWrite("issuer", write, apierror.PermissionDenied)
	}
	listed, _ := f.ListAllGrants("issuer", &pb.ListGrantsRequest{Subject: "alice"})
	testutil.RequireEqual(t, "grants in scope", len(listed), 5)
	f.RunWrite("issuer", statetest.RenewalFormat, inside.GrantId, 3600)
	f.ExpectWrite("issuer", f.NewRevoke(inside), statetest.Succeeded)
}

func TestIssuerCannotRenewAFutureGrantBeyondItsMaxTTL(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	future := f.RunWrite("admin", `grant {subject: "a" resource: "docs/a" actions: "read" not_before {seconds: 1900000000} ttl {seconds: 1}}`)
	f.ExpectRefusal("issuer", apierror.PermissionDenied, statetest.RenewalFormat, future.Grant.GrantId, 60)
}

func TestRemovedScopeStopsRenewalsAndEntitlements(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	const creation = `create_entitlement {entitlement {name: "own" requesters {subjects: "issuer"} actions: "read" %s}}`
	const request = `request_access {entitlement: "own" justification: "test"}`
	f.ExpectRefusal("issuer", apierror.PermissionDenied, creation, `resource: "docs/**"`)
	f.ExpectRefusal("issuer", apierror.PermissionDenied, creation, `resource: "docs/a" max_ttl {seconds: 3601}`)
	f.RunWrite("issuer", creation, `resource: "docs/a"`)
	f.RunWrite("issuer", request)
	own := f.RunWrite("issuer", scopedGrantFormat, "docs/a", 60).Grant

	for _, isMatched := range []bool{true, false} {
		removal := f.RunWrite("admin", `remove_role {subject: "issuer" role: "issuer" scopes: "docs/a/**"}`).Removal
		testutil.RequireEqual(t, removal.Description, removal.Matched, isMatched)
	}
	f.ReopenMachine(state.Options{})
	f.ExpectRefusal("issuer", apierror.FailedPrecondition, request)
	f.ExpectRefusal("issuer", apierror.PermissionDenied, statetest.RenewalFormat, own.GrantId, 120)
	f.ExpectRefusal("issuer", apierror.PermissionDenied, `revoke_entitlement {entitlement: "own"}`)
	f.RunWrite("issuer", scopedGrantFormat, "pods/x/logs", 60)
	f.RunWrite("admin", `remove_role {subject: "issuer" role: "issuer"}`)
	f.ExpectRefusal("issuer", apierror.PermissionDenied, scopedGrantFormat, "pods/x/logs", 60)
}

func TestScopeIsNeverIgnoredOrImplied(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	for _, fields := range []string{
		`role: "admin" scopes: "docs/**"`, `role: "issuer" max_ttl {seconds: 1}`, `role: "issuer" scopes: "a"`, `role: "agent"`,
		`role: "agent" scopes: "a*"`, `role: "checker" max_ttl {seconds: 1}`,
	} {
		f.ExpectRefusal("admin", apierror.InvalidArgument, `add_role {subject: "bob" %s}`, fields)
	}
}
