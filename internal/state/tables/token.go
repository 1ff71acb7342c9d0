package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const (
	// purgedTokensPerRevocation exceeds 1, so that expired tokens do not accumulate.
	purgedTokensPerRevocation = 4
	// KeptExpiredTokenCount is the number of revocations that remain after their tokens' expiry, in case the floor is wrong.
	KeptExpiredTokenCount = 4096
)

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
	policy, keptCount := w.getMutableAccess(), 0
	if w.transaction.HasRule(migration.ExpiredSignOutsAreKept) {
		keptCount = KeptExpiredTokenCount
	}
	for _, expired := range policy.Tokens.RemoveExpiredTokens(w.transaction.Summary.Floor, purgedTokensPerRevocation, keptCount) {
		w.transaction.deleteKey(newRevokedTokenKey(expired))
	}
	w.putRevokedToken(token)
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
		tokens.RemoveSubjectCutoff(previous)
		w.transaction.deleteKey(newRevokedTokenKey(previous))
	}
	putCutoff(cutoff)
	return cutoff != previous
}

func (w PolicyWriter) putRevokedToken(token access.RevokedToken) {
	w.getMutableAccess().Tokens.RevokeToken(token)
	w.transaction.putKey(newRevokedTokenKey(token))
}
