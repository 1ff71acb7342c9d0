package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// purgedTokensPerRevocation exceeds 1, so that expired tokens do not accumulate in the policy.
const purgedTokensPerRevocation = 4

var tokenCutoffKey = []byte{keyspace.PrefixMetadata, 't'}

func newRevokedTokenKey(token access.RevokedToken) []byte {
	return []byte(string(keyspace.PrefixRevokedToken) + token.ID + token.Revoker)
}

func newExpiredTokenKey(id string) []byte { return append([]byte{keyspace.PrefixExpiredToken}, id...) }

func (l loader) loadRevokedTokens(policy *access.Policy) {
	if cutoff := (&wire.Caller{}); l.getValue(tokenCutoffKey, cutoff) {
		policy.Tokens.RaiseTokenCutoff(model.Time(cutoff.IssuedUnixNanos), model.Time(cutoff.NotAfterUnixNanos))
	}
	l.loadNames(keyspace.PrefixRevokedToken, func(name string) {
		idLength := min(len(name), model.TokenIDLength)
		policy.Tokens.RevokeToken(access.RevokedToken{ID: name[:idLength], Revoker: name[idLength:]})
	})
}

// RevokeToken refuses a token that is not revoked yet, and removes from the policy some that have expired.
func (w PolicyWriter) RevokeToken(token access.RevokedToken) {
	t := w.transaction
	for _, expired := range w.getMutableAccess().Tokens.RemoveExpiredTokens(t.Summary.Floor, purgedTokensPerRevocation) {
		t.deleteKey(newRevokedTokenKey(expired))
		if t.HasRule(migration.ExpiredSignOutsAreKept) {
			t.putKey(newExpiredTokenKey(expired.ID))
		}
	}
	w.putRevokedToken(token)
}

// restoreExpiredTokens returns to the policy the revoked tokens that expire at or after floor. They count toward no subject's limit.
func (w RestoreWriter) restoreExpiredTokens(floor model.Time) {
	t := w.transaction
	var ids []string
	end := getPrefixEnd([]byte{keyspace.PrefixExpiredToken})
	t.scanRange(newExpiredTokenKey(model.GetTokenIDPrefix(floor)), end, func(key, _ []byte) bool {
		ids = append(ids, string(key[1:]))
		return true
	})
	for _, id := range ids {
		if !t.Summary.Access.Tokens.IsTokenRevoked(id) {
			t.Policy.putRevokedToken(access.RevokedToken{ID: id})
		}
	}
}

// RevokeTokensUpTo raises the cutoff of request.Subject to the times of request. It reports whether the cutoff has changed.
func (w PolicyWriter) RevokeTokensUpTo(request *pb.RevokeTokenRequest) bool {
	return w.raiseSubjectCutoff(request, w.RevokeToken)
}

func (w PolicyWriter) raiseSubjectCutoff(request *pb.RevokeTokenRequest, putCutoff func(access.RevokedToken)) bool {
	tokens := &w.getMutableAccess().Tokens
	cutoff := tokens.NewSubjectCutoff(&wire.Caller{
		Subject: request.Subject, TokenId: request.TokenId, IssuedUnixNanos: int64(model.TimeFromProto(request.IssuedAt)),
	})
	previous, exists := tokens.FindSubjectCutoff(request.Subject)
	if exists {
		w.transaction.deleteKey(newRevokedTokenKey(previous))
	}
	putCutoff(cutoff)
	return cutoff != previous
}

func (w PolicyWriter) putRevokedToken(token access.RevokedToken) {
	w.getMutableAccess().Tokens.RevokeToken(token)
	w.transaction.putKey(newRevokedTokenKey(token))
}
