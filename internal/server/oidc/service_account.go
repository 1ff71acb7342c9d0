package oidc

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4/jwt"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// serviceAccountClaimPrefix precedes NAMESPACE:NAME in the claim "sub".
const serviceAccountClaimPrefix = "system:serviceaccount:"

// NewServiceAccountVerifier is NewVerifier for the service account tokens of one Kubernetes cluster.
func NewServiceAccountVerifier(issuer config.ServiceAccountIssuer, logger *slog.Logger) (*Verifier, error) {
	followsIssuer := issuer.Issuer == ""
	if followsIssuer {
		token, err := readTokenFile(issuer.TokenFile)
		if err != nil {
			return nil, err
		}
		if issuer.Issuer = parseUnverifiedIssuer(token); issuer.Issuer == "" {
			return nil, fmt.Errorf(`token_file %q has no JSON Web Token with the claim "iss"; set issuer`, issuer.TokenFile)
		}
	}
	v, err := NewVerifier(&config.OIDC{
		Issuer: issuer.Issuer, CAFile: issuer.CAFile, MaxKeyAge: issuer.MaxKeyAge,
		ClientID: issuer.Audience, ConsoleClientID: issuer.Audience, SubjectClaim: "sub", SubjectPrefix: issuer.SubjectPrefix,
	}, logger)
	if err != nil {
		return nil, fmt.Errorf("ca_file: %w", err)
	}
	v.mapClaims, v.keysURL = mapServiceAccountClaims, issuer.KeysURL
	if followsIssuer {
		v.followedIssuers.Store(&[]string{issuer.Issuer})
	}
	v.cacheFileName = fmt.Sprintf("service-account-keys-%.8x.json", sha256.Sum256([]byte(issuer.Issuer+" "+issuer.KeysURL)))
	if issuer.KeysURL != "" {
		v.fetchDocuments = func(ctx context.Context) (*Provider, []byte, error) {
			token, err := readTokenFile(issuer.TokenFile)
			if err != nil {
				return nil, nil, err
			}
			// The tokens of a former issuer stay accepted, because each pod renews its own at another time.
			if current := parseUnverifiedIssuer(token); followsIssuer && current != "" && !v.hasIssuer(current) {
				v.followedIssuers.Store(new(append(slices.Clone(*v.followedIssuers.Load()), current)))
				logger.Info("token_file has a new issuer, whose tokens are now accepted too", "issuer", current)
			}
			document, err := fetchKeyDocument(ctx, v.httpClient, issuer.KeysURL, token)
			return &Provider{KeysURL: issuer.KeysURL}, document, err
		}
	}
	return v, nil
}

// readTokenFile returns the empty string for an empty path.
func readTokenFile(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("token_file: %w", err)
	}
	return strings.TrimSpace(string(content)), nil
}

// parseUnverifiedIssuer returns the claim "iss", or the empty string for a malformed token.
func parseUnverifiedIssuer(token string) string {
	var claims jwt.Claims
	if parsed, err := jwt.ParseSigned(token, signingAlgorithms); err != nil || parsed.UnsafeClaimsWithoutVerification(&claims) != nil {
		return ""
	}
	return claims.Issuer
}

func mapServiceAccountClaims(settings *config.OIDC, token *gooidc.IDToken) (*wire.Caller, error) {
	registered, err := getRegisteredClaims(token)
	if err != nil {
		return nil, fmt.Errorf("it has a malformed registered claim: %w", err)
	}
	account, isServiceAccount := strings.CutPrefix(registered.Subject, serviceAccountClaimPrefix)
	if !isServiceAccount {
		return nil, fmt.Errorf(`its claim "sub" is %s, expected %sNAMESPACE:NAME`, model.Quote(registered.Subject), serviceAccountClaimPrefix)
	}
	caller, err := mapClaims(settings, token)
	if err != nil {
		return nil, err
	}
	// The claim is a name, which identifies no person.
	caller.Subject, caller.UserIdDigests = settings.SubjectPrefix+account, nil
	return caller, nil
}
