package oidc

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net/url"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"
	"golang.org/x/oauth2"
)

// CodeFlow holds the secrets of one authorization code flow with PKCE, from the
// redirect to the provider until its callback.
type CodeFlow struct {
	State, Nonce, CodeVerifier string
}

// NewCodeFlow draws new secrets.
func NewCodeFlow() CodeFlow {
	return CodeFlow{State: rand.Text(), Nonce: rand.Text(), CodeVerifier: oauth2.GenerateVerifier()}
}

// GetAuthorizationURL returns the provider's page to which the browser is sent.
func (f CodeFlow) GetAuthorizationURL(client *oauth2.Config, options ...oauth2.AuthCodeOption) string {
	return client.AuthCodeURL(f.State, append(options, gooidc.Nonce(f.Nonce), oauth2.S256ChallengeOption(f.CodeVerifier))...)
}

// ListSignInOptions returns, if reauthenticates is set, the parameters that make a provider
// authenticate the person in spite of its own session, and state that time in the claim "auth_time".
func ListSignInOptions(reauthenticates bool) []oauth2.AuthCodeOption {
	if !reauthenticates {
		return nil
	}
	return []oauth2.AuthCodeOption{oauth2.SetAuthURLParam("max_age", "0"), oauth2.SetAuthURLParam("prompt", "login")}
}

// MatchesCallback reports whether query is the provider's answer to this flow.
func (f CodeFlow) MatchesCallback(query url.Values) bool {
	return f.State != "" && subtle.ConstantTimeCompare([]byte(query.Get("state")), []byte(f.State)) == 1
}

// RedeemCode exchanges the code in the callback's query for tokens, which include an ID token.
func (f CodeFlow) RedeemCode(ctx context.Context, client *oauth2.Config, query url.Values) (*oauth2.Token, error) {
	if !f.MatchesCallback(query) {
		return nil, errors.New("the callback's state does not belong to this sign-in")
	}
	if code := query.Get("error"); code != "" {
		return nil, fmt.Errorf("the identity provider refused the sign-in: %q: %q", code, query.Get("error_description"))
	}
	tokens, err := client.Exchange(ctx, query.Get("code"), oauth2.VerifierOption(f.CodeVerifier))
	if err != nil {
		return nil, fmt.Errorf("redeem the authorization code: %w", err)
	}
	_, claims, err := GetIDToken(tokens)
	if err != nil {
		return nil, err
	}
	if claims.Nonce != f.Nonce {
		return nil, errors.New("the ID token's nonce does not belong to this sign-in")
	}
	return tokens, nil
}

// UnverifiedClaims are the claims of an ID token that came directly from the
// provider's token endpoint. They identify nobody until a [Verifier] accepts the token.
type UnverifiedClaims struct {
	jwt.Claims
	Nonce string `json:"nonce"`
}

// GetIDToken returns the ID token in a response of the token endpoint.
func GetIDToken(tokens *oauth2.Token) (idToken string, claims UnverifiedClaims, err error) {
	idToken, _ = tokens.Extra("id_token").(string)
	if idToken == "" {
		return "", claims, errors.New(`the identity provider returned no ID token; the scopes must include "openid"`)
	}
	signature, err := jose.ParseSignedCompact(idToken, signingAlgorithms)
	if err == nil {
		err = json.Unmarshal(signature.UnsafePayloadWithoutVerification(), &claims)
	}
	if err != nil {
		return "", claims, fmt.Errorf("the identity provider's ID token is malformed: %w", err)
	}
	return idToken, claims, nil
}
