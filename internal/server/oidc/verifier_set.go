package oidc

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// VerifierSet has one Verifier for each source of tokens. Only Kubernetes clusters can share an issuer.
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
		for _, other := range set.selectByIssuer(verifier.settings.Issuer) {
			// An entry that follows its token file can arrive at an issuer that is listed for the same cluster.
			isTransition := verifier.isSameCluster(other) && (verifier.followedIssuers.Load() == nil) != (other.followedIssuers.Load() == nil)
			if signIn != nil && other == set[0] || other.keysURL == verifier.keysURL && !isTransition {
				return nil, fmt.Errorf("service_account_issuers[%d]: the issuer %q is configured twice, expected another keys_url for each cluster",
					index, verifier.settings.Issuer)
			}
		}
		set = append(set, verifier)
	}
	for index, issuer := range tokenIssuers {
		verifier, err := newTokenIssuerVerifier(issuer, logger)
		if err != nil {
			return nil, fmt.Errorf("token_issuers[%d].ca_file: %w", index, err)
		}
		if len(set.selectByIssuer(issuer.Issuer)) > 0 {
			return nil, fmt.Errorf("token_issuers[%d]: the issuer %q is configured twice", index, issuer.Issuer)
		}
		set = append(set, verifier)
	}
	if signIn != nil && signIn.SharesCertificateGroups {
		set[0].mapClaims = refuseForeignGroups(tokenIssuers)
	}
	return set, nil
}

func (s VerifierSet) selectByIssuer(issuer string) VerifierSet {
	return slices.DeleteFunc(slices.Clone(s), func(v *Verifier) bool { return !v.hasIssuer(issuer) })
}

func (v *Verifier) isSameCluster(other *Verifier) bool {
	return v.keysURL != "" && v.keysURL == other.keysURL && v.settings.SubjectPrefix == other.settings.SubjectPrefix &&
		v.settings.ClientID == other.settings.ClientID
}

// VerifyToken calls the Verifier of the token's issuer. It does not parse a cached token. The set must not be empty.
func (s VerifierSet) VerifyToken(ctx context.Context, token string) (*wire.Caller, *apierror.Error) {
	for _, verifier := range s {
		if len(s) == 1 || verifier.latest.Load().keys.findCaller(token) != nil {
			return verifier.VerifyToken(ctx, token)
		}
	}
	issuer := parseUnverifiedIssuer(token)
	candidates := s.selectByIssuer(issuer)
	if len(candidates) == 0 {
		// Google can omit the scheme.
		candidates = s.selectByIssuer("https://" + issuer)
	}
	switch {
	case len(candidates) > 1:
		return candidates.verifyBySigner(ctx, token)
	case len(candidates) == 1:
		return candidates[0].VerifyToken(ctx, token)
	case issuer != "":
		return nil, newRefusal(fmt.Sprintf("its issuer %s is not in oidc, token_issuers or service_account_issuers", model.Quote(issuer)))
	default:
		// Any Verifier explains why a token is malformed.
		return s[0].VerifyToken(ctx, token)
	}
}

// verifyBySigner calls the Verifier whose key has signed token, among several of one issuer.
func (s VerifierSet) verifyBySigner(ctx context.Context, token string) (*wire.Caller, *apierror.Error) {
	signers := s.selectBySigner(ctx, token)
	if len(signers) == 0 {
		failure := s.awaitRefreshes(ctx)
		if signers = s.selectBySigner(ctx, token); len(signers) == 0 {
			return nil, cmp.Or(failure, newRefusal("no cluster with its issuer has its signing key"))
		}
	}
	if slices.ContainsFunc(signers[1:], func(other *Verifier) bool { return !signers[0].isSameCluster(other) }) {
		return nil, newRefusal("several entries of service_account_issuers have both its issuer and its signing key")
	}
	return signers[0].VerifyToken(ctx, token)
}

func (s VerifierSet) selectBySigner(ctx context.Context, token string) VerifierSet {
	return slices.DeleteFunc(slices.Clone(s), func(v *Verifier) bool {
		keys := v.latest.Load().keys
		return keys == nil || !keys.hasSigned(ctx, token)
	})
}

// awaitRefreshes waits for a refresh of each Verifier that begins after this call, and returns the first failure.
func (s VerifierSet) awaitRefreshes(ctx context.Context) *apierror.Error {
	calledAt, failures := time.Now(), make([]*apierror.Error, len(s))
	var workers sync.WaitGroup
	for index, v := range s {
		workers.Go(func() {
			for current := v.latest.Load(); failures[index] == nil && current.fetchedAt.Before(calledAt); {
				current, failures[index] = v.awaitRefresh(ctx, current)
			}
		})
	}
	workers.Wait()
	return cmp.Or(failures...)
}
