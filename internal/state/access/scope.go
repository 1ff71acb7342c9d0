package access

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// binding identifies one role of one holder.
type binding struct {
	holder Principal
	role   string
}

// GetScopes returns the scopes of holder's role. The caller must not modify them.
func (p *Policy) GetScopes(holder Principal, role Role) []*pb.RoleScope {
	return p.scopes.getValue(binding{holder, role.String()})
}

// FindScope returns, among the scopes of caller and its groups that cover all of pattern,
// the one with the longest max_ttl, and its holder. The scope is nil if there is none.
func (p *Policy) FindScope(caller *wire.Caller, role Role, pattern model.Pattern) (best *pb.RoleScope, bestHolder Principal) {
	searchHolder := func(holder Principal) {
		for _, scope := range p.GetScopes(holder, role) {
			if (best == nil || scope.MaxTtl.AsDuration() > best.MaxTtl.AsDuration()) && model.NewPattern(scope.Resource).Covers(pattern) {
				best, bestHolder = scope, holder
			}
		}
	}
	searchHolder(Principal{Name: caller.GetSubject()})
	for _, group := range caller.GetGroups() {
		searchHolder(Principal{Name: group, IsGroup: true})
	}
	return best, bestHolder
}

// CoversScope reports whether caller is an admin, or has role with one scope that covers all of pattern.
func (p *Policy) CoversScope(caller *wire.Caller, role Role, pattern model.Pattern) bool {
	if p.HasRole(caller, RoleAdmin) {
		return true
	}
	scope, _ := p.FindScope(caller, role, pattern)
	return scope != nil
}
