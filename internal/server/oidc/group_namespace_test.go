package oidc

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/access"
)

func TestTokenGroupLacksTheRolesOfACertificateGroup(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"groups": "sre"}))
	testutil.RequireEqual(t, "the refusal of the token", failure, nil)
	policy := access.NewPolicy()
	policy.AddRole(access.Principal{Name: "sre", IsGroup: true}, access.RoleAdmin, nil)
	policy.AddRole(access.Principal{Name: "oidc:sre", IsGroup: true}, access.RoleAuditor, nil)
	testutil.RequireEqual(t, "the role of the certificates' group", policy.HasRole(caller, access.RoleAdmin), false)
	testutil.RequireEqual(t, "the role of the tokens' group", policy.HasRole(caller, access.RoleAuditor), true)
}
