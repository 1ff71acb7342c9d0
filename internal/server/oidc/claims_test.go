package oidc

import (
	"testing"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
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
