package access

import (
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/wire"
)

// minExcludingVoterCount includes a correct voter, so two restored CA files neither widen nor narrow a scope at other nodes.
const minExcludingVoterCount = model.MinAgreeingVoterCount

// ErrScopeExceeded is retryable, because a node with the current file may accept the caller without one of its groups.
var ErrScopeExceeded = apierror.New(apierror.Recovering,
	"this node's ca_file lets the caller's authority name a subject or group that those of most voters do not; give all nodes the same file")

// GetAuthorityScopes returns what voter has recorded of its CA file. The caller must not modify it.
func (p *Policy) GetAuthorityScopes(voter string) []*pb.AuthorityScope {
	return p.authorityScopesByVoter[voter]
}

// ListScopedVoters returns, in lexical order, the voters for which GetAuthorityScopes is not empty.
func (p *Policy) ListScopedVoters() []string {
	return slices.Sorted(maps.Keys(p.authorityScopesByVoter))
}

// SetAuthorityScopes replaces the record of voter in a result of Clone or NewPolicy.
func (p *Policy) SetAuthorityScopes(voter string, scopes []*pb.AuthorityScope) {
	next := map[string][]*pb.AuthorityScope{}
	maps.Copy(next, p.authorityScopesByVoter)
	if next[voter] = scopes; len(scopes) == 0 {
		delete(next, voter)
	}
	p.authorityScopesByVoter = next
}

// exceedsAuthorityScopes is false for every caller of a node whose CA file is that of most voters.
func (p *Policy) exceedsAuthorityScopes(caller *wire.Caller) bool {
	if len(p.authorityScopesByVoter) < minExcludingVoterCount || p.IsRecoveryCaller(caller) {
		return false
	}
	excludingCount := 0
	for _, scopes := range p.authorityScopesByVoter {
		if slices.ContainsFunc(scopes, func(scope *pb.AuthorityScope) bool { return excludesCaller(scope, caller) }) {
			excludingCount++
		}
	}
	return excludingCount >= minExcludingVoterCount
}

func excludesCaller(scope *pb.AuthorityScope, caller *wire.Caller) bool {
	if !trust.ContainsKey(listChainIssuers(caller), scope.KeyFingerprint) {
		return false
	}
	return !model.MatchesNamePattern(scope.SubjectPatterns, caller.Subject) ||
		slices.ContainsFunc(caller.Groups, func(group string) bool { return !model.MatchesNamePattern(scope.GroupPatterns, group) })
}
