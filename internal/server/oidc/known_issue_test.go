package oidc

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/access"
)

func TestKnownIssueTokenGroupHasTheRolesOfACertificateGroup(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"groups": "sre"}))
	testutil.RequireEqual(t, "the refusal of the token", failure, nil)
	// "sre" is meant as the Organization of client certificates.
	policy := access.NewPolicy()
	policy.AddRole(access.Principal{Name: "sre", IsGroup: true}, access.RoleAdmin, nil)
	testutil.ExpectFailure(t, "has the role of", func() error {
		if policy.HasRole(caller, access.RoleAdmin) {
			return errors.New("the provider's group has the role of the certificates' group")
		}
		return nil
	})
}
