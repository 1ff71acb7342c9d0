package access

import (
	"slices"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// RevokedToken is a bearer token that is refused, and the subject that has revoked it.
type RevokedToken struct{ ID, Revoker string }

func (p *Policy) findRevokedToken(id string) (index int, exists bool) {
	return slices.BinarySearchFunc(p.revokedTokens, id, func(token RevokedToken, id string) int { return strings.Compare(token.ID, id) })
}

// IsTokenRevoked reports whether the token with id, which may be empty, is revoked.
func (p *Policy) IsTokenRevoked(id string) bool {
	if id == "" {
		return false
	}
	_, isRevoked := p.findRevokedToken(id)
	return isRevoked
}

func newRevokedTokenError(caller *wire.Caller) *apierror.Error {
	failure := apierror.New(apierror.Unauthenticated, "the token of %s is revoked; sign in again", model.Quote(caller.GetSubject()))
	failure.Metadata = map[string]string{apierror.MetadataRevokedTokenID: caller.GetTokenId()}
	return failure
}

// CountRevokedTokens counts the tokens that revoker has revoked, and that have not expired before floor.
func (p *Policy) CountRevokedTokens(revoker string, floor model.Time) (count int) {
	expiredCount, _ := p.findRevokedToken(model.GetTokenIDPrefix(floor))
	for _, token := range p.revokedTokens[expiredCount:] {
		if token.Revoker == revoker {
			count++
		}
	}
	return count
}

// RevokeToken adds a token that is not revoked yet to a result of Clone or NewPolicy.
func (p *Policy) RevokeToken(token RevokedToken) {
	if !p.ownsRevokedTokens {
		p.revokedTokens, p.ownsRevokedTokens = slices.Clone(p.revokedTokens), true
	}
	index, _ := p.findRevokedToken(token.ID)
	p.revokedTokens = slices.Insert(p.revokedTokens, index, token)
}

// RemoveExpiredTokens removes from a result of Clone at most maxCount revoked tokens that have expired before floor, and returns them.
func (p *Policy) RemoveExpiredTokens(floor model.Time, maxCount int) []RevokedToken {
	expiredCount, _ := p.findRevokedToken(model.GetTokenIDPrefix(floor))
	removed := p.revokedTokens[:min(expiredCount, maxCount)]
	p.revokedTokens = p.revokedTokens[len(removed):]
	return removed
}

// RaiseTokenCutoff refuses every token that was issued at or before issuedAt and expires at or before expiresAt.
// It returns the cutoff to store, which has only these two times, each merged with that of the previous cutoff.
func (p *Policy) RaiseTokenCutoff(issuedAt, expiresAt model.Time) *wire.Caller {
	p.tokenCutoff = &wire.Caller{
		IssuedUnixNanos:   max(p.tokenCutoff.GetIssuedUnixNanos(), int64(issuedAt)),
		NotAfterUnixNanos: max(p.tokenCutoff.GetNotAfterUnixNanos(), int64(expiresAt)),
	}
	return p.tokenCutoff
}

// precedesTokenCutoff counts a token without an issue time as issued before the cutoff.
func (p *Policy) precedesTokenCutoff(caller *wire.Caller) bool {
	return p.tokenCutoff != nil && caller.GetTokenId() != "" &&
		caller.IssuedUnixNanos <= p.tokenCutoff.IssuedUnixNanos && caller.NotAfterUnixNanos <= p.tokenCutoff.NotAfterUnixNanos
}

func newTokenCutoffError(caller *wire.Caller) *apierror.Error {
	return apierror.New(apierror.Unauthenticated,
		`the token of %s has no "iat" after the correction of the cluster's time, so it may have been revoked; sign in again`,
		model.Quote(caller.GetSubject()))
}
