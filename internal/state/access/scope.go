package access

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// binding identifies one role of one principal.
type binding struct {
	principal Principal
	role      string
}

// GetScopes returns the scopes of principal's role. The caller must not modify them.
func (p *Policy) GetScopes(principal Principal, role Role) []*pb.RoleScope {
	return p.scopes.getValue(binding{principal, role.String()})
}

// FindScope returns, among the scopes of caller and its groups that cover all of pattern,
// the one with the longest max_ttl, and its principal. The scope is nil if there is none.
func (p *Policy) FindScope(caller *wire.Caller, role Role, pattern model.Pattern) (best *pb.RoleScope, bestPrincipal Principal) {
	searchPrincipal := func(principal Principal) {
		for _, scope := range p.GetScopes(principal, role) {
			if (best == nil || scope.MaxTtl.AsDuration() > best.MaxTtl.AsDuration()) && model.NewPattern(scope.Resource).Covers(pattern) {
				best, bestPrincipal = scope, principal
			}
		}
	}
	searchPrincipal(Principal{Name: caller.GetSubject()})
	for _, group := range caller.GetGroups() {
		searchPrincipal(Principal{Name: group, IsGroup: true})
	}
	return best, bestPrincipal
}
