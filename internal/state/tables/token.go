package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// purgedTokensPerRevocation exceeds 1, so that expired tokens do not accumulate.
const purgedTokensPerRevocation = 4

var tokenCutoffKey = []byte{keyspace.PrefixMetadata, 't'}

func newRevokedTokenKey(token access.RevokedToken) []byte {
	return []byte(string(keyspace.PrefixRevokedToken) + token.ID + token.Revoker)
}

func (l loader) loadRevokedTokens(policy *access.Policy) {
	if cutoff := (&wire.Caller{}); l.getValue(tokenCutoffKey, cutoff) {
		policy.Tokens.RaiseTokenCutoff(model.Time(cutoff.IssuedUnixNanos), model.Time(cutoff.NotAfterUnixNanos))
	}
	l.loadNames(keyspace.PrefixRevokedToken, func(name string) {
		idLength := min(len(name), model.TokenIDLength)
		policy.Tokens.RevokeToken(access.RevokedToken{ID: name[:idLength], Revoker: name[idLength:]})
	})
}

// RevokeToken refuses a token that is not revoked yet, and deletes some that have expired.
func (t *Transaction) RevokeToken(token access.RevokedToken) {
	policy := t.getMutableAccess()
	for _, expired := range policy.Tokens.RemoveExpiredTokens(t.Summary.Floor, purgedTokensPerRevocation) {
		t.deleteKey(newRevokedTokenKey(expired))
	}
	t.putRevokedToken(token)
}

func (t *Transaction) putRevokedToken(token access.RevokedToken) {
	t.getMutableAccess().Tokens.RevokeToken(token)
	t.putKey(newRevokedTokenKey(token))
}
