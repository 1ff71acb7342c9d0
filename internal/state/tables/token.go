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
func (w PolicyWriter) RevokeToken(token access.RevokedToken) {
	policy := w.getMutableAccess()
	for _, expired := range policy.Tokens.RemoveExpiredTokens(w.transaction.Summary.Floor, purgedTokensPerRevocation) {
		w.transaction.deleteKey(newRevokedTokenKey(expired))
	}
	w.putRevokedToken(token)
}

func (w PolicyWriter) putRevokedToken(token access.RevokedToken) {
	w.getMutableAccess().Tokens.RevokeToken(token)
	w.transaction.putKey(newRevokedTokenKey(token))
}
