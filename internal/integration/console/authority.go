package console

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// authority decides which buttons a page offers. The API authorizes each write by itself.
type authority struct {
	IsAdmin, IsAuditor, IsIssuer bool
	issuerScopes                 []model.Pattern
}

// GetAuthority reads the caller's roles once. If that fails, it offers nothing that needs a role.
func (p *page) GetAuthority() *authority {
	if p.authority == nil {
		identity, _ := p.elevation.WhoAmI(p.request.Context(), &pb.WhoAmIRequest{})
		hasRole := func(role string) bool {
			return slices.Contains(identity.GetRoles(), role) || slices.Contains(identity.GetRoles(), "admin")
		}
		p.authority = &authority{IsAdmin: hasRole("admin"), IsAuditor: hasRole("auditor"), IsIssuer: hasRole("issuer")}
		if p.authority.IsIssuer && !p.authority.IsAdmin {
			p.authority.issuerScopes = p.listIssuerScopes()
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

func (p *page) listIssuerScopes() (scopes []model.Pattern) {
	// Only an auditor can read the scopes of its groups. Any other issuer sees little outside its scopes.
	if !p.authority.IsAuditor {
		return []model.Pattern{model.NewPattern(model.AllResources)}
	}
	roles, _ := p.records.listRoles("")
	for _, role := range roles {
		if role.GetRole() == "issuer" && (role.GetSubject() == p.Caller.GetSubject() || slices.Contains(p.Caller.GetGroups(), role.GetGroup())) {
			for _, scope := range role.GetScopes() {
				scopes = append(scopes, model.NewPattern(scope.GetResource()))
			}
		}
	}
	return scopes
}

// CanIssue reports whether the caller may manage the grants and entitlements on resource.
func (a *authority) CanIssue(resource string) bool {
	return a.IsAdmin || slices.ContainsFunc(a.issuerScopes, func(scope model.Pattern) bool { return scope.Covers(model.NewPattern(resource)) })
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
	return p.GetAuthority().IsAdmin || slices.Contains(group.GetAdmins().GetSubjects(), p.Caller.GetSubject()) ||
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
