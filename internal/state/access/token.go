package access

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// RevokedToken is a bearer token that is refused, and the subject that has revoked it.
type RevokedToken struct{ ID, Revoker string }

// TokenRevocations is the part of a Policy that refuses bearer tokens.
type TokenRevocations struct {
	// revokedTokens ascends by ID. Its array is shared with earlier copies unless ownsRevokedTokens.
	revokedTokens     []RevokedToken
	ownsRevokedTokens bool
	// cutoffsBySubject has the ID of each subject's cutoff. A cutoff is never removed, because a token can have any lifetime.
	cutoffsBySubject shardedMap[string, string]
	// tokenCutoff is nil unless a restore has lowered the floor. See RaiseTokenCutoff.
	tokenCutoff *wire.Caller
}

func (r *TokenRevocations) findRevokedToken(id string) (index int, exists bool) {
	return slices.BinarySearchFunc(r.revokedTokens, id, func(token RevokedToken, id string) int { return strings.Compare(token.ID, id) })
}

// IsTokenRevoked reports whether the token with id, which may be empty, is revoked.
func (r *TokenRevocations) IsTokenRevoked(id string) bool {
	if id == "" {
		return false
	}
	_, isRevoked := r.findRevokedToken(id)
	return isRevoked
}

// A subject's cutoff is stored as a revoked token. Its ID has an expiry and an issue time. It refuses the subject's tokens
// up to that issue time, and those without an issue time up to that expiry.
// The separator, which is in no token's ID, and a hash of the subject follow.
const (
	cutoffSeparator = "-"
	timeLength      = 16
)

// isRevoked reports whether the token of caller is revoked by its ID, or by the cutoff of its subject.
func (r *TokenRevocations) isRevoked(caller *wire.Caller) bool {
	if caller.GetTokenId() == "" {
		return false
	}
	return r.IsTokenRevoked(caller.TokenId) || r.precedesSubjectCutoff(caller)
}

func (r *TokenRevocations) precedesSubjectCutoff(caller *wire.Caller) bool {
	cutoff := r.cutoffsBySubject.getValue(caller.Subject)
	if cutoff == "" {
		return false
	}
	expiry, issue := formatTokenTimes(caller)
	if caller.IssuedUnixNanos == 0 {
		return expiry <= cutoff[:timeLength]
	}
	return issue <= cutoff[timeLength:2*timeLength]
}

// formatTokenTimes returns the times of the token of caller in the form of a cutoff's ID.
func formatTokenTimes(caller *wire.Caller) (expiry, issue string) {
	return caller.TokenId[:min(len(caller.TokenId), timeLength)], model.GetTokenIDPrefix(model.Time(caller.IssuedUnixNanos))
}

// FindSubjectCutoff returns the cutoff that subject has revoked.
func (r *TokenRevocations) FindSubjectCutoff(subject string) (cutoff RevokedToken, exists bool) {
	id := r.cutoffsBySubject.getValue(subject)
	return RevokedToken{ID: id, Revoker: subject}, id != ""
}

// NewSubjectCutoff returns the lowest cutoff that refuses the token of caller, and every token that the present cutoff refuses.
func (r *TokenRevocations) NewSubjectCutoff(caller *wire.Caller) RevokedToken {
	expiry, issue := formatTokenTimes(caller)
	if present := r.cutoffsBySubject.getValue(caller.Subject); present != "" {
		expiry, issue = max(expiry, present[:timeLength]), max(issue, present[timeLength:2*timeLength])
	}
	id := fmt.Sprintf("%s%s%s%x", expiry, issue, cutoffSeparator, sha256.Sum256([]byte(caller.Subject)))
	return RevokedToken{ID: id[:model.TokenIDLength], Revoker: caller.Subject}
}

func newRevokedTokenError(caller *wire.Caller) *apierror.Error {
	failure := apierror.New(apierror.Unauthenticated, "the token of %s is revoked; sign in again", model.Quote(caller.GetSubject()))
	failure.Metadata = map[string]string{apierror.MetadataRevokedTokenID: caller.GetTokenId()}
	return failure
}

// CountRevokedTokens counts the tokens that revoker has revoked, and that have not expired before floor.
func (r *TokenRevocations) CountRevokedTokens(revoker string, floor model.Time) (count int) {
	expiredCount, _ := r.findRevokedToken(model.GetTokenIDPrefix(floor))
	for _, token := range r.revokedTokens[expiredCount:] {
		if token.Revoker == revoker {
			count++
		}
	}
	return count
}

// RevokeToken adds a token that is not revoked yet to a result of Clone or NewPolicy. A cutoff replaces that of its subject.
func (r *TokenRevocations) RevokeToken(token RevokedToken) {
	if strings.Contains(token.ID, cutoffSeparator) {
		r.cutoffsBySubject.setValue(token.Revoker, token.ID)
		return
	}
	if !r.ownsRevokedTokens {
		r.revokedTokens, r.ownsRevokedTokens = slices.Clone(r.revokedTokens), true
	}
	index, _ := r.findRevokedToken(token.ID)
	r.revokedTokens = slices.Insert(r.revokedTokens, index, token)
}

// RemoveExpiredTokens removes from a result of Clone at most maxCount revoked tokens that have expired before floor, and returns them.
func (r *TokenRevocations) RemoveExpiredTokens(floor model.Time, maxCount int) []RevokedToken {
	expiredCount, _ := r.findRevokedToken(model.GetTokenIDPrefix(floor))
	removed := r.revokedTokens[:min(expiredCount, maxCount)]
	r.revokedTokens = r.revokedTokens[len(removed):]
	return removed
}

// RaiseTokenCutoff refuses every token that was issued at or before issuedAt and expires at or before expiresAt.
// It returns the cutoff to store, which has only these two times, each merged with that of the previous cutoff.
func (r *TokenRevocations) RaiseTokenCutoff(issuedAt, expiresAt model.Time) *wire.Caller {
	r.tokenCutoff = &wire.Caller{
		IssuedUnixNanos:   max(r.tokenCutoff.GetIssuedUnixNanos(), int64(issuedAt)),
		NotAfterUnixNanos: max(r.tokenCutoff.GetNotAfterUnixNanos(), int64(expiresAt)),
	}
	return r.tokenCutoff
}

// GetFloorLowering returns the times of the cutoff, which only the lowering of the floor raises. They are 0 without one.
func (r *TokenRevocations) GetFloorLowering() *wire.FloorLowering {
	return &wire.FloorLowering{LoweredUnixNanos: r.tokenCutoff.GetIssuedUnixNanos(), WrongFloorUnixNanos: r.tokenCutoff.GetNotAfterUnixNanos()}
}

// precedesTokenCutoff counts a token without an issue time as issued before the cutoff.
func (r *TokenRevocations) precedesTokenCutoff(caller *wire.Caller) bool {
	return r.tokenCutoff != nil && caller.GetTokenId() != "" &&
		caller.IssuedUnixNanos <= r.tokenCutoff.IssuedUnixNanos && caller.NotAfterUnixNanos <= r.tokenCutoff.NotAfterUnixNanos
}

func newTokenCutoffError(caller *wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated,
		`the token of %s has no "iat" after the correction of the cluster's time, so it may have been revoked; sign in again`,
		model.Quote(caller.GetSubject()))
}
