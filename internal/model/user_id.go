package model

import "crypto/sha256"

const userIDDigestLength = 16

// HashUserID returns the form in which a token's immutable claim is compared with the external ID of a provisioned user.
func HashUserID(id string) []byte {
	digest := sha256.Sum256([]byte(id))
	return digest[:userIDDigestLength]
}

// TokenNamespace starts the subjects of bearer tokens, unless the operator opts out.
const TokenNamespace = "oidc"

// ServiceAccountNamespace starts the subjects of Kubernetes service accounts.
const ServiceAccountNamespace = "serviceaccount"
