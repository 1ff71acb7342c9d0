package oidc

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
)

func TestTokensOfOtherClientsAreRefused(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	for _, changes := range []map[string]any{
		{"aud": []string{"cli", "account"}, "azp": "wiki"},
		{"azp": "wiki"},
		{"azp": []string{"cli"}},
		{"azp": "cli", "client_id": "wiki"},
		{"cid": "wiki"},
		{"appid": "wiki"},
	} {
		f.expectReason(f.signToken(key, changes), apierror.Unauthenticated, "oidc.trusted_client_ids")
	}
	f.expectReason(f.signToken(key, map[string]any{"aud": []string{"cli", "wiki"}}), apierror.Unauthenticated, `no "azp"`)
	f.expectReason(f.signToken(key, map[string]any{"aud": "wiki", "azp": "cli"}), apierror.Unauthenticated, "audience")
	for _, changes := range []map[string]any{
		{"aud": []string{"cli", "account"}, "azp": "cli"},
		{"aud": []string{"cli", "console"}},
		{"azp": "console", "client_id": "console"},
	} {
		f.expectReason(f.signToken(key, changes), "", "")
	}
}

func TestTrustedClientIsNotAnAudience(t *testing.T) {
	settings := &config.OIDC{ClientID: "cli", TrustedClientIDs: []string{"deployer"}}
	settings.SetDefaults()
	claims := map[string]any{"azp": "deployer"}
	if err := checkRecipient(settings, []string{"cli", "account"}, claims); err != nil {
		t.Errorf("a trusted client's token for grantd: %v", err)
	}
	if checkRecipient(settings, []string{"deployer"}, claims) == nil {
		t.Error("a trusted client's token for itself was accepted")
	}
}

func TestEntraIDVerifiesAnAddressByItsDomain(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	f.expectReason(f.signToken(key, map[string]any{"email_verified": nil, "xms_edov": true}), "", "")
	f.expectReason(f.signToken(key, map[string]any{"email_verified": nil}), apierror.Unauthenticated, "xms_edov")
	f.expectReason(f.signToken(key, map[string]any{"email_verified": nil, "xms_edov": false}), apierror.Unauthenticated, "not verified")
	f.expectReason(f.signToken(key, map[string]any{"email_verified": false, "xms_edov": true}), apierror.Unauthenticated, "not verified")
}

func TestGoogleVerifiesOnlyTheAddressesThatItHosts(t *testing.T) {
	settings := &config.OIDC{Issuer: "https://accounts.google.com"}
	settings.SetDefaults()
	for _, test := range []struct {
		claims     map[string]any
		isAccepted bool
	}{
		{map[string]any{"email": "alice@example.com", "email_verified": true, "hd": "example.com"}, true},
		{map[string]any{"email": "alice@gmail.com", "email_verified": true}, true},
		{map[string]any{"email": "alice@example.com", "email_verified": true}, false},
		{map[string]any{"email": "alice@example.com", "email_verified": false, "hd": "example.com"}, false},
	} {
		if _, err := mapSubject(settings, test.claims); (err == nil) != test.isAccepted {
			t.Errorf("%v: got error %v; expected acceptance: %t", test.claims, err, test.isAccepted)
		}
	}
}

func TestGroupOverageIsRefusedWithTheCause(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	sources := map[string]any{"src1": map[string]string{"endpoint": f.issuer + "/groups"}}
	for _, changes := range []map[string]any{
		{"_claim_names": map[string]string{"groups": "src1"}, "_claim_sources": sources},
		{"hasgroups": true},
	} {
		f.expectReason(f.signToken(key, changes), apierror.Unauthenticated, "group overage")
	}
	f.expectReason(f.signToken(key, map[string]any{"_claim_names": map[string]string{"address": "src1"}, "_claim_sources": sources}), "", "")
	f.expectReason(f.signToken(key, map[string]any{"hasgroups": true, "groups": "sre"}), "", "")
}

func TestCallerHasTheImmutableIDsOfItsToken(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	for subjectClaim, expected := range map[string][][]byte{
		"pairwise":          {model.HashUserID("pairwise"), model.HashUserID("object")},
		"Alice@example.com": {model.HashUserID("object")},
	} {
		caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"sub": subjectClaim, "oid": "object"}))
		if failure != nil || !reflect.DeepEqual(caller.UserIdDigests, expected) {
			t.Errorf("sub %q: got %v and %v, expected the digests %x", subjectClaim, caller, failure, expected)
		}
	}
}

func TestTokenGroupLacksTheRolesOfACertificateGroup(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	caller, failure := f.verifier.VerifyToken(t.Context(), f.signToken(key, map[string]any{"groups": "sre"}))
	testutil.RequireEqual(t, "the refusal of the token", failure, nil)
	policy := access.NewPolicy()
	policy.AddRole(access.Principal{Name: "sre", IsGroup: true}, access.RoleAdmin, nil)
	policy.AddRole(access.Principal{Name: "oidc:sre", IsGroup: true}, access.RoleAuditor, nil)
	testutil.RequireEqual(t, "the role of the certificates' group", policy.IsAuthorized(caller, access.AddRole, access.Cluster), false)
	testutil.RequireEqual(t, "the role of the tokens' group", policy.IsAuthorized(caller, access.ReadAnyRecord, access.Cluster), true)
}

func TestOktaAddressMustBeTheLogin(t *testing.T) {
	const oktaID = "00uid4BxXw6I6TV4m0g3"
	key := newKey()
	f := newFixture(t, key, "")
	signToken := func(userID string, login, isVerified any) string {
		return f.signToken(key, map[string]any{"sub": userID, "preferred_username": login, "email_verified": isVerified})
	}
	f.expectReason(signToken(oktaID, "alice@example.com", nil), "", "")
	f.expectReason(signToken(oktaID, "Alice@example.com", nil), "", "")
	f.expectReason(signToken(oktaID, "bob@example.com", nil), apierror.Unauthenticated, "Okta login")
	f.expectReason(signToken(oktaID, nil, nil), apierror.Unauthenticated, `scope "profile"`)
	f.expectReason(signToken(oktaID, "alice@example.com", false), apierror.Unauthenticated, "is not true")
	// The users of other providers can choose their preferred_username.
	for _, userID := range []string{"id1", "00u" + strings.Repeat("a", 40)} {
		f.expectReason(signToken(userID, "alice@example.com", nil), apierror.Unauthenticated, "xms_edov")
	}
}

func TestIssueTimeIsCorrectedOnlyForATokenThatEntraIDHasBackdated(t *testing.T) {
	const claimedSeconds = 1_000_000_000
	key := newKey()
	f := newFixture(t, key, "")
	for name, test := range map[string]struct {
		tenantID             any
		lifetime, correction time.Duration
	}{
		"default lifetime": {"tenant", 65 * time.Minute, 5 * time.Minute},
		"longer lifetime":  {"tenant", 8*time.Hour + 5*time.Minute, 5 * time.Minute},
		"not backdated":    {"tenant", time.Hour, 0},
		"short lifetime":   {"tenant", 5 * time.Minute, 0},
		"other provider":   {nil, 65 * time.Minute, 0},
	} {
		token := f.signToken(key, map[string]any{
			"tid": test.tenantID, "iat": claimedSeconds, "exp": claimedSeconds + test.lifetime.Seconds(), "auth_time": claimedSeconds - 60,
		})
		caller, failure := f.verifier.VerifyToken(t.Context(), token)
		testutil.RequireEqual(t, name+": refusal", failure, nil)
		testutil.RequireEqual(t, name+": correction", time.Duration(caller.IssuedUnixNanos)-claimedSeconds*time.Second, test.correction)
		testutil.RequireEqual(t, name+": sign-in", time.Duration(caller.SignedInUnixNanos), (claimedSeconds-60)*time.Second)
	}
}

func TestClaimInAnotherLetterCaseReplacesNoRegisteredOne(t *testing.T) {
	key := newKey()
	f := newFixture(t, key, "")
	signClaims := func(issuer, audience, custom string) string {
		return f.signPayload(key, fmt.Appendf(nil,
			`{"iss": %q, "aud": %q, "sub": "system:serviceaccount:a:b", "exp": 1000, "nbf": 900, "iat": 900, `+
				`"email": "alice@example.com", "email_verified": true, %s}`, issuer, audience, custom))
	}
	token := signClaims(f.issuer, "cli", `"EXP": 2000, "Nbf": 100, "IAT": 950, "SUB": "system:serviceaccount:c:d"`)
	caller, failure := f.verifier.VerifyToken(t.Context(), token)
	testutil.RequireEqual(t, "the refusal", failure, nil)
	testutil.RequireEqual(t, "the expiry, the start and the issue time",
		[3]int64{caller.NotAfterUnixNanos, caller.NotBeforeUnixNanos, caller.IssuedUnixNanos}, [3]int64{1000e9, 840e9, 900e9})
	tokenID, err := GetTokenID(token)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the ID that a sign-out revokes", tokenID, caller.TokenId)
	f.expectReason(signClaims(f.issuer, "wiki", `"AUD": "cli"`), apierror.Unauthenticated, "audience")
	f.expectReason(signClaims("https://other.example", "cli", fmt.Sprintf(`"ISS": %q`, f.issuer)), apierror.Unauthenticated, `"iss"`)

	verified, err := f.verifier.latest.Load().keys.verifier.Verify(t.Context(), token)
	testutil.RequireNoError(t, err)
	caller, err = mapServiceAccountClaims(f.verifier.settings, verified)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the service account", caller.Subject, f.verifier.settings.SubjectPrefix+"a:b")
}
