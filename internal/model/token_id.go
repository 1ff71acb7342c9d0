package model

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"polaris.example/grantd/internal/model/apierror"
)

// TokenIDLength is the length of every result of NewTokenID.
const TokenIDLength = 48

// NewTokenID identifies a bearer token by its decoded payload, because its holder can
// change the encoding and some signatures without invalidating it. IDs sort by expiresAt.
func NewTokenID(expiresAt Time, payload []byte) string {
	return fmt.Sprintf("%s%x", GetTokenIDPrefix(expiresAt), sha256.Sum256(payload))[:TokenIDLength]
}

// GetTokenIDPrefix returns a string that sorts after the IDs of exactly the tokens that expire before instant.
func GetTokenIDPrefix(instant Time) string { return fmt.Sprintf("%016x", int64(max(instant, 0))) }

// ValidateTokenID requires the form of NewTokenID.
func ValidateTokenID(field, id string) *apierror.Error {
	if len(id) != TokenIDLength || strings.Trim(id, "0123456789abcdef") != "" {
		return apierror.NewInvalid(field, "%s is not %d lowercase hexadecimal digits", Quote(id), TokenIDLength)
	}
	return nil
}
