package console

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// authority decides which buttons a page offers. The API authorizes each write by itself.
type authority struct {
	// IsAuditor is false for an auditor with scopes.
	IsAdmin, IsAuditor, IsIssuer bool
	issuerScopes, auditorScopes  []*pb.RoleScope
}

// GetAuthority reads the caller's roles once. If that fails, it offers nothing that needs a role.
func (p *page) GetAuthority() *authority {
	if p.authority == nil {
		identity, _ := p.elevation.WhoAmI(p.request.Context(), &pb.WhoAmIRequest{})
		hasRole := func(role string) bool {
			return slices.Contains(identity.GetRoles(), role) || slices.Contains(identity.GetRoles(), "admin")
		}
		p.authority = &authority{IsAdmin: hasRole("admin"), IsAuditor: hasRole("auditor"), IsIssuer: hasRole("issuer")}
		for _, binding := range identity.GetScopedRoles() {
			switch binding.GetRole() {
			case "issuer":
				p.authority.issuerScopes = binding.GetScopes()
			case "auditor":
				p.authority.IsAuditor, p.authority.auditorScopes = p.authority.IsAdmin, binding.GetScopes()
			}
		}

	}
	return p.authority
}

// listRoles returns the bindings of subject, or all if subject is empty.
func (r recordReader) listRoles(subject string) ([]*pb.RoleBinding, error) {
	return fetchWholeList(func(pageToken string, pageSize uint32) ([]*pb.RoleBinding, string, error) {
		response, err := r.admin.ListRoles(r.request.Context(), &pb.ListRolesRequest{Subject: subject, PageToken: pageToken, PageSize: pageSize})
		return response.GetBindings(), response.GetNextPageToken(), err
	})
}

func coversResource(scopes []*pb.RoleScope, resource string) bool {
	return slices.ContainsFunc(scopes, func(scope *pb.RoleScope) bool {
		return model.NewPattern(scope.GetResource()).Covers(model.NewPattern(resource))
	})
}

// CanIssue reports whether the caller may manage the grants and entitlements on resource.
func (a *authority) CanIssue(resource string) bool {
	return a.IsAdmin || coversResource(a.issuerScopes, resource)
}

// CanAudit reports whether the caller may list who has access to resource.
func (a *authority) CanAudit(resource string) bool {
	return a.IsAuditor || coversResource(a.auditorScopes, resource)
}

// HasAuditorRole reports whether the caller is an auditor, with or without scopes.
func (a *authority) HasAuditorRole() bool { return a.IsAuditor || len(a.auditorScopes) > 0 }

// CanListDenyRules reports whether the caller may read the deny rules of some resources.
func (a *authority) CanListDenyRules() bool { return a.HasAuditorRole() || a.IsIssuer }

// CanCreateNames reports whether the caller may create some groups and action sets.
func (a *authority) CanCreateNames() bool {
	return a.IsAdmin || slices.ContainsFunc(a.issuerScopes, func(scope *pb.RoleScope) bool { return scope.GetNamePrefix() != "" })
}

// CanManageName reports whether the caller may change and delete the group or the action set with name.
func (a *authority) CanManageName(name string) bool {
	return a.IsAdmin || slices.ContainsFunc(a.issuerScopes, func(scope *pb.RoleScope) bool {
		return scope.GetNamePrefix() != "" && strings.HasPrefix(name, scope.GetNamePrefix())
	})
}

// CanRevoke reports whether the grant of node has not ended, and the caller may revoke it.
func (p *page) CanRevoke(node *treeNode) bool {
	if !p.IsRevocable(node.Grant) {
		return false
	}
	subject := p.Caller.GetSubject()
	for link := node; link != nil; link = link.parent {
		isFromGroupGrant := len(link.Grant.GetMembershipIds()) > 0 && link.Grant.GetRequestId() == ""
		if link.Grant.GetSubject() == subject || link.Grant.GetIssuer() == subject && (link == node || isFromGroupGrant) {
			return true
		}
	}
	return p.GetAuthority().CanIssue(node.Grant.GetResource())
}

// CanAdminister reports whether the caller may change the members of group.
func (p *page) CanAdminister(group *pb.Group) bool {
	isCallerGroup := func(name string) bool { return slices.Contains(p.Caller.GetGroups(), name) }
	return p.GetAuthority().CanManageName(group.GetName()) || slices.Contains(group.GetAdmins().GetSubjects(), p.Caller.GetSubject()) ||
		slices.ContainsFunc(group.GetAdmins().GetGroups(), isCallerGroup)
}

// CanOpenGroup reports whether the caller may read the page and the grants of group.
func (p *page) CanOpenGroup(group string) bool {
	if p.GetAuthority().IsAuditor || p.GetAuthority().IsIssuer {
		return true
	}
	if p.isReadableByGroup == nil {
		p.isReadableByGroup = map[string]bool{}
		// One read answers for all of the caller's own groups. After a failure, each group is probed.
		own, _ := fetchList("", maxListedCount, p.records.newMembershipFetcher(&pb.ListMembershipsRequest{IncludeInherited: true}))
		for _, m := range own.Items {
			p.isReadableByGroup[m.GetGroup()] = true
		}
	}
	if _, isKnown := p.isReadableByGroup[group]; !isKnown {
		_, err := p.records.findGroup(group)
		p.isReadableByGroup[group] = err == nil
	}
	return p.isReadableByGroup[group]
}
