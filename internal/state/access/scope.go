package access

import (
	"iter"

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
	for principal, scope := range p.walkScopes(caller, role) {
		if (best == nil || scope.MaxTtl.AsDuration() > best.MaxTtl.AsDuration()) && model.NewPattern(scope.Resource).Covers(pattern) {
			best, bestPrincipal = scope, principal
		}
	}
	return best, bestPrincipal
}

// walkScopes yields the scopes with which caller, and then each of its groups, has role.
func (p *Policy) walkScopes(caller *wire.Caller, role Role) iter.Seq2[Principal, *pb.RoleScope] {
	return func(yield func(Principal, *pb.RoleScope) bool) {
		for index := -1; index < len(caller.GetGroups()); index++ {
			principal := Principal{Name: caller.GetSubject()}
			if index >= 0 {
				principal = Principal{Name: caller.Groups[index], IsGroup: true}
			}
			for _, scope := range p.GetScopes(principal, role) {
				if !yield(principal, scope) {
					return
				}
			}
		}
	}
}

// setScopes replaces the scopes of key, and removes it if there are none.
func (p *Policy) setScopes(key binding, scopes []*pb.RoleScope) {
	p.TenantNames.replaceScopes(p.scopes.getValue(key), scopes)
	if len(scopes) == 0 {
		p.scopes.deleteKey(key)
	} else {
		p.scopes.setValue(key, scopes)
	}
}
