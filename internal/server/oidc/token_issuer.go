package oidc

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	gooidc "github.com/coreos/go-oidc/v3/oidc"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// claimMapper returns the caller that a token with a verified signature and issuer identifies.
type claimMapper func(*config.OIDC, *gooidc.IDToken) (*wire.Caller, error)

// newTokenIssuerVerifier is NewVerifier for one element of token_issuers, whose defaults are set.
func newTokenIssuerVerifier(issuer config.TokenIssuer, logger *slog.Logger) (*Verifier, error) {
	var requiredClientIDs []string
	for _, name := range clientClaimNames {
		if clientID, isRequired := issuer.RequiredClaims[name]; isRequired {
			requiredClientIDs = append(requiredClientIDs, clientID)
		}
	}
	v, err := NewVerifier(&config.OIDC{
		Issuer: issuer.Issuer, CAFile: issuer.CAFile, MaxKeyAge: issuer.MaxKeyAge, ClientID: issuer.Audience, ConsoleClientID: issuer.Audience,
		SubjectClaim: issuer.SubjectClaim, SubjectPrefix: issuer.SubjectPrefix, GroupsClaim: issuer.GroupsClaim,
		TrustedClientIDs: requiredClientIDs,
	}, logger)
	if err != nil {
		return nil, err
	}
	v.cacheFileName = fmt.Sprintf("token-issuer-keys-%.8x.json", sha256.Sum256([]byte(issuer.Issuer)))
	v.mapClaims = func(settings *config.OIDC, token *gooidc.IDToken) (*wire.Caller, error) {
		if err := checkRequiredClaims(issuer.RequiredClaims, token); err != nil {
			return nil, err
		}
		caller, err := mapClaims(settings, token)
		if err != nil {
			return nil, err
		}
		// Only the issuer of sign-in identifies provisioned people. Another issuer could repeat their IDs.
		caller.UserIdDigests = nil
		return caller, nil
	}
	return v, nil
}

// checkRequiredClaims does not reveal the expected value, because anyone can get a token from a public issuer.
func checkRequiredClaims(required map[string]string, token *gooidc.IDToken) error {
	var claims map[string]any
	if err := token.Claims(&claims); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(required)) {
		if claims[name] != required[name] {
			return fmt.Errorf("its claim %q does not have the value in the issuer's required_claims", name)
		}
	}
	return nil
}

// refuseForeignGroups is mapClaims for a provider whose groups have no prefix, and so could name those of issuers.
func refuseForeignGroups(issuers []config.TokenIssuer) claimMapper {
	return func(settings *config.OIDC, token *gooidc.IDToken) (*wire.Caller, error) {
		caller, err := mapClaims(settings, token)
		for _, group := range caller.GetGroups() {
			if slices.ContainsFunc(issuers, func(issuer config.TokenIssuer) bool { return strings.HasPrefix(group, issuer.SubjectPrefix) }) {
				return nil, fmt.Errorf("its group %s has the subject_prefix of another issuer", model.Quote(group))
			}
		}
		return caller, err
	}
}
