package provisioning_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// newHolder returns a caller with a token if subject starts with "oidc" or "serviceaccount", and otherwise with a certificate.
func newHolder(subject string) *wire.Caller {
	caller := statetest.NewCaller(subject)
	switch {
	case strings.HasPrefix(subject, "oidc:"):
		return newTokenCaller(subject, subject)
	case strings.HasPrefix(subject, "oidc-"), strings.HasPrefix(subject, "serviceaccount:"):
		caller.CertificateSerial, caller.TokenId = "", model.NewTokenID(model.MaxTime, []byte(subject))
	default:
		caller.CertificateSerial = fmt.Sprintf("%x", subject)
	}
	return caller
}

// requestUntilLastApproval has the first of parties request access, and all others but the last approve it.
func requestUntilLastApproval(f *statetest.Fixture, parties []string) *pb.AccessRequest {
	f.Helper()
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/a" actions: "read" required_approvals: %d
		requesters {subjects: %q} approvers {subjects: ["%s"]}}}`, len(parties)-1, parties[0], strings.Join(parties[1:], `", "`))
	request := f.ExpectWriteBy(newHolder(parties[0]), f.NewRequest("docs"), statetest.Succeeded).Request
	for _, approver := range parties[1 : len(parties)-1] {
		f.ExpectWriteBy(newHolder(approver), f.NewApproval(request), statetest.Succeeded)
	}
	return request
}

func TestCertificateCountsBesideASignInOnlyWithAKnownHolder(t *testing.T) {
	const noSignIn = `link_subject {subject: "user:bob" has_no_sign_in: true}`
	for _, parties := range [][]string{
		{"oidc:ann", "user:bob"}, {"user:bob", "oidc:ann"}, {"oidc-other:ann", "user:bob"}, {"oidc:ann", "oidc:dan", "user:bob"},
	} {
		for name, c := range map[string]struct {
			writes  []string
			isKnown bool
		}{
			"nothing":            {nil, false},
			"no sign-in":         {[]string{noSignIn}, true},
			"withdrawn":          {[]string{noSignIn, `unlink_subject {subject: "user:bob"}`}, false},
			"sign-in":            {[]string{`link_subject {subject: "user:bob" other_subject: "oidc:bob"}`}, true},
			"second certificate": {[]string{`link_subject {subject: "user:bob" other_subject: "user:bob-laptop"}`}, false},
			"SCIM user":          {[]string{fmt.Sprintf(statetest.PutUserFormat, "u", "user:bob", 0)}, true},
		} {
			t.Run(fmt.Sprint(parties, name), func(t *testing.T) {
				f := statetest.NewFixture(t)
				request, approver := requestUntilLastApproval(f, parties), newHolder(parties[len(parties)-1])
				f.ExpectWriteBy(approver, f.NewApproval(request), apierror.FailedPrecondition, `"user:bob"`, "grantd person link")
				for _, write := range c.writes {
					f.RunWrite("admin", "%s", write)
				}
				f.ApplyEntry(f.NewEntry(approver, f.NewApproval(request)))
				expectAccess(f, parties[0], c.isKnown)
			})
		}
	}
}

func TestApprovalAcrossKindsOfCredentialNeedsAKnownHolderFromFormat6(t *testing.T) {
	for _, parties := range [][]string{{"oidc:ann", "user:bob"}, {"user:ann", "user:bob"}, {"oidc:ann", "oidc-other:bob"}} {
		runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
			f.ApplyEntry(f.NewEntry(newHolder(parties[1]), f.NewApproval(requestUntilLastApproval(f, parties))))
			expectAccess(f, parties[0], !isFormat6 || parties[0][:4] == parties[1][:4])
		})
	}
}

func TestCertificateApprovesTheRequestOfAServiceAccount(t *testing.T) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		f := statetest.NewFixtureOfFormat(t, format)
		request := requestUntilLastApproval(f, []string{"serviceaccount:ci:deploy", "user:ann", "user:bob"})
		if format == migration.Format5 {
			f.RaiseFormat(migration.Format6)
		}
		f.ExpectWriteBy(newHolder("user:bob"), f.NewApproval(request), statetest.Succeeded)
		expectAccess(f, "serviceaccount:ci:deploy", true)
	}
}

func TestEarlierApprovalCountsOnlyOnceItsHolderIsKnown(t *testing.T) {
	for write, isAllowed := range map[string]bool{
		`link_subject {subject: "user:ann" has_no_sign_in: true}`:      true,
		`link_subject {subject: "user:ann" other_subject: "oidc:dan"}`: true,
		`link_subject {subject: "user:ann" other_subject: "oidc:ann"}`: false,
	} {
		for _, lastApprover := range []string{"oidc:bob", "user:bob"} {
			f := statetest.NewFixtureOfFormat(t, migration.Format5)
			request := requestUntilLastApproval(f, []string{"oidc:ann", "user:ann", lastApprover})
			f.RaiseFormat(migration.Format6)
			f.RunWrite("admin", `link_subject {subject: "user:bob" has_no_sign_in: true}`)
			f.ExpectWriteBy(newHolder(lastApprover), f.NewApproval(request), apierror.FailedPrecondition, `"user:ann"`)
			expectAccess(f, "oidc:ann", false)
			f.RunWrite("admin", "%s", write)
			f.ExpectWriteBy(newHolder(lastApprover), f.NewApproval(request), statetest.Succeeded)
			expectAccess(f, "oidc:ann", isAllowed)
		}
	}
}
