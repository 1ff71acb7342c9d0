package oidc

import (
	"fmt"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"polaris.example/grantd/internal/model"
)

// GetTokenID returns the ID by which token is revoked. It does not verify the token.
func GetTokenID(token string) (string, error) {
	var claims jwt.Claims
	signature, err := jose.ParseSignedCompact(token, signingAlgorithms)
	if err == nil {
		err = json.Unmarshal(signature.UnsafePayloadWithoutVerification(), &claims)
	}
	if err != nil {
		return "", fmt.Errorf("the ID token is malformed: %w", err)
	}
	return model.NewTokenID(model.NewTime(claims.Expiry.Time()), signature.UnsafePayloadWithoutVerification()), nil
}
