package oidc

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"

	gooidc "github.com/coreos/go-oidc/v3/oidc"
	"github.com/go-jose/go-jose/v4"

	"polaris.example/grantd/internal/wire"
)

const (
	maxKeyDocumentBytes = 1 << 20
	// maxCachedBytes holds about 60,000 typical tokens. A full cache is emptied,
	// which costs each active caller one more signature verification.
	maxCachedBytes = 64 << 20
)

// signingAlgorithms excludes "none" and the symmetric algorithms.
var signingAlgorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// keySet is one version of the provider's signing keys, with the tokens that they have verified.
type keySet struct {
	document    []byte
	keyIDs      map[string]bool
	signingKeys *gooidc.StaticKeySet
	verifier    *gooidc.IDTokenVerifier

	// callersByToken maps a string to a *wire.Caller. Reading it takes no lock.
	callersByToken sync.Map
	cachedBytes    atomic.Int64
}

func fetchKeyDocument(ctx context.Context, httpClient *http.Client, keysURL, bearerToken string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, keysURL, nil)
	if err != nil {
		return nil, err
	}
	if bearerToken != "" {
		request.Header.Set("Authorization", "Bearer "+bearerToken)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", keysURL, response.Status)
	}
	return io.ReadAll(http.MaxBytesReader(nil, response.Body, maxKeyDocumentBytes))
}

// parseKeySet ignores the keys that it cannot use, as RFC 7517 section 5 asks.
func (v *Verifier) parseKeySet(document []byte) (*keySet, error) {
	var content struct{ Keys []json.RawMessage }
	if err := json.Unmarshal(document, &content); err != nil || content.Keys == nil {
		return nil, fmt.Errorf("the key document %.64q is not a JSON Web Key Set", document)
	}
	keys, signingKeys := &keySet{document: document, keyIDs: map[string]bool{}}, &gooidc.StaticKeySet{}
	for _, encoded := range content.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(encoded) == nil && key.IsPublic() && key.Use != "enc" {
			keys.keyIDs[key.KeyID] = true
			signingKeys.PublicKeys = append(signingKeys.PublicKeys, key.Key)
		}
	}
	// mapClaims checks the audience, VerifyToken a followed issuer, and the replica the validity.
	options := &gooidc.Config{SkipClientIDCheck: true, SkipExpiryCheck: true, SkipIssuerCheck: v.followedIssuers.Load() != nil}
	for _, algorithm := range signingAlgorithms {
		options.SupportedSigningAlgs = append(options.SupportedSigningAlgs, string(algorithm))
	}
	keys.signingKeys, keys.verifier = signingKeys, gooidc.NewVerifier(v.settings.Issuer, signingKeys, options)
	return keys, nil
}

// hasKey accepts a nil receiver. An empty keyID stands for any key.
func (k *keySet) hasKey(keyID string) bool { return k != nil && (keyID == "" || k.keyIDs[keyID]) }

// hasSigned reports whether a key of k has signed token. A provider can replace a key without changing its ID.
func (k *keySet) hasSigned(ctx context.Context, token string) bool {
	_, err := k.signingKeys.VerifySignature(ctx, token)
	return err == nil
}

// findCaller accepts a nil receiver, and returns nil for a token that is not cached.
func (k *keySet) findCaller(token string) *wire.Caller {
	if k == nil {
		return nil
	}
	cached, _ := k.callersByToken.Load(token)
	caller, _ := cached.(*wire.Caller)
	return caller
}

func (k *keySet) storeCaller(token string, caller *wire.Caller) {
	if k.cachedBytes.Add(int64(len(token))) > maxCachedBytes {
		k.cachedBytes.Store(0)
		k.callersByToken.Clear()
	}
	k.callersByToken.Store(strings.Clone(token), caller)
}
