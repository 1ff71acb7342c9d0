package oidc

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// VerifierSet has one Verifier for each issuer.
type VerifierSet []*Verifier

// NewVerifierSet returns the Verifier of signIn, unless that is nil, followed by those of issuers and tokenIssuers.
func NewVerifierSet(
	signIn *config.OIDC, issuers []config.ServiceAccountIssuer, tokenIssuers []config.TokenIssuer, logger *slog.Logger,
) (set VerifierSet, _ error) {
	if signIn != nil {
		verifier, err := NewVerifier(signIn, logger)
		if err != nil {
			return nil, fmt.Errorf("oidc.ca_file: %w", err)
		}
		set = append(set, verifier)
	}
	for index, issuer := range issuers {
		verifier, err := NewServiceAccountVerifier(issuer, logger)
		if err != nil {
			return nil, fmt.Errorf("service_account_issuers[%d]: %w", index, err)
		}
		if set.findIssuer(verifier.settings.Issuer) >= 0 {
			return nil, fmt.Errorf("service_account_issuers[%d]: the issuer %q is configured twice", index, verifier.settings.Issuer)
		}
		set = append(set, verifier)
	}
	for index, issuer := range tokenIssuers {
		verifier, err := newTokenIssuerVerifier(issuer, logger)
		if err != nil {
			return nil, fmt.Errorf("token_issuers[%d].ca_file: %w", index, err)
		}
		if set.findIssuer(issuer.Issuer) >= 0 {
			return nil, fmt.Errorf("token_issuers[%d]: the issuer %q is configured twice", index, issuer.Issuer)
		}
		set = append(set, verifier)
	}
	if signIn != nil && signIn.SharesCertificateGroups {
		set[0].mapClaims = refuseForeignGroups(tokenIssuers)
	}
	return set, nil
}

func (s VerifierSet) findIssuer(issuer string) int {
	return slices.IndexFunc(s, func(v *Verifier) bool { return v.settings.Issuer == issuer })
}

// VerifyToken calls the Verifier of the token's issuer. It does not parse a cached token. The set must not be empty.
func (s VerifierSet) VerifyToken(ctx context.Context, token string) (*wire.Caller, *apierror.Error) {
	for _, verifier := range s {
		if len(s) == 1 || verifier.latest.Load().keys.findCaller(token) != nil {
			return verifier.VerifyToken(ctx, token)
		}
	}
	issuer := parseUnverifiedIssuer(token)
	// Google can omit the scheme.
	index := max(s.findIssuer(issuer), s.findIssuer("https://"+issuer))
	if index < 0 && issuer != "" {
		return nil, newRefusal(fmt.Sprintf("its issuer %s is not in oidc, token_issuers or service_account_issuers", model.Quote(issuer)))
	}
	// Any Verifier explains why a token is malformed.
	return s[max(index, 0)].VerifyToken(ctx, token)
}
