package queries

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// visibilityRules decides which records a caller may read, from its roles and from its relation to each record.
type visibilityRules struct{ *Reader }

func (v visibilityRules) isAuditor(caller *wire.Caller) bool {
	return v.summary.Access.IsAuthorized(caller, access.ReadAnyRecord, access.Cluster)
}

// hasPermission reports whether caller may use verb anywhere.
func (v visibilityRules) hasPermission(caller *wire.Caller, verb *access.Verb) bool {
	permission := v.summary.Access.ResolvePermission(caller, verb)
	return !permission.IsEmpty()
}

// resolveListedCaller returns the caller that a list is about: caller itself, or for an auditor
// the subject in the request's field. The groups of that subject's credentials are unknown.
func (v visibilityRules) resolveListedCaller(caller *wire.Caller, field, subject string) (*wire.Caller, *apierror.Error) {
	if subject == "" || subject == caller.GetSubject() {
		return caller, nil
	}
	return &wire.Caller{Subject: subject},
		cmp.Or(model.ValidateSubject(field, subject), v.summary.Access.Authorize(caller, access.ListAsAnySubject, access.Cluster))
}

func (v visibilityRules) authorizeFilter(caller *wire.Caller, request *pb.ListGrantsRequest) (grantFilter, *apierror.Error) {
	filter := grantFilter{
		subject: entity.JoinGrantee(request.GetSubject(), request.GetGroup()), resource: request.GetResource(),
		includeInactive: request.GetIncludeInactive(), coveredPath: request.GetCoveredPath(),
		issuedBy: request.GetIssuer(), owner: request.GetOwner(),
	}
	switch {
	case request.GetParentGrantId() != "":
		isVisible := func(g entity.Grant) bool { return v.canReadGrant(caller, g) }
		parent, refusal := v.view.Grants.FindPermittedGrant(caller, validation.ParentField, request.GetParentGrantId(), isVisible)
		filter.parent = parent.ID
		if refusal == nil && !v.view.Grants.CanSeeGrant(caller, parent) {
			filter.delegator = caller
		}
		return filter, refusal
	case v.isAuditor(caller), filter.subject == caller.GetSubject():
	case request.GetGroup() != "" && v.canSeeGroupGrants(caller, request.GetGroup()):
	case v.hasPermission(caller, access.ReadGrant) && !request.GetIncludeInherited():
		// An issuer or a scoped auditor may not read all memberships, which inherited grants would reveal.
		filter.issuer = caller
	case filter.subject == "":
		filter.subject = caller.GetSubject()
	default:
		return filter, v.summary.Access.Authorize(caller, access.ListAnyGrants, access.Cluster)
	}
	return filter, nil
}

// isInIssuerScope takes grantFilter.issuer.
func (v visibilityRules) isInIssuerScope(g entity.Grant, issuer *wire.Caller) bool {
	return issuer == nil || g.Subject == issuer.GetSubject() ||
		g.MemberOf == "" && v.summary.Access.IsAuthorized(issuer, access.ReadGrant, g.GetPattern())
}

// canSeeGroupGrants accepts a group's administrators, and its members, who need a grant's ID to delegate it.
func (v visibilityRules) canSeeGroupGrants(caller *wire.Caller, group string) bool {
	v.changedIndex = v.summary.Index
	_, isMember := v.view.Groups.FindPathAtFloor(caller.GetSubject(), group)
	return isMember || group == model.EveryoneGroup || v.view.Groups.IsAdministrator(caller, v.view.Groups.GetGroup(group))
}

// isForeignGroup reports whether caller is a tenant, and group is another tenant's to which caller has no relation.
// An admin can nest the tenant's own group in it, which must not reveal its name or its grants.
func (v visibilityRules) isForeignGroup(caller *wire.Caller, group string) bool {
	permission := v.summary.Access.ResolvePermission(caller, access.ReadTenantNames)
	return group != "" && !permission.IsEmpty() &&
		!v.summary.Access.TenantNames.CanListName(&permission, group, v.view.Groups.GetGroup(group).BelongsToTenant) &&
		!v.canSeeGroupGrants(caller, group)
}

// isForeignNesting reports whether the membership g names a group for which isForeignGroup holds, and is none that caller may manage.
func (v visibilityRules) isForeignNesting(caller *wire.Caller, g entity.Grant) bool {
	_, memberGroup := g.SplitGrantee()
	return memberGroup != "" && !v.canListMemberships(caller, "", g.MemberOf) &&
		(v.isForeignGroup(caller, g.MemberOf) || v.isForeignGroup(caller, memberGroup))
}

// canReadGrant is CanSeeGrant, and also accepts the grants of the caller's groups.
func (v visibilityRules) canReadGrant(caller *wire.Caller, g entity.Grant) bool {
	_, group := g.SplitGrantee()
	return v.view.Grants.CanSeeGrant(caller, g) || group != "" && v.canSeeGroupGrants(caller, group)
}

// getVisibleChain returns g and its ancestors up to the highest one that caller holds or audits.
func (v visibilityRules) getVisibleChain(caller *wire.Caller, g entity.Grant) []*pb.Grant {
	var chain []*pb.Grant
	visibleLength := 1
	for link := range v.view.Grants.WalkChain(g) {
		chain = append(chain, link.ToProto(v.observeGrant(link)))
		if v.summary.Access.IsAuthorized(caller, access.ReadAnyRecord, link.GetPattern()) || link.Subject == caller.GetSubject() {
			visibleLength = len(chain)
		}
	}
	return chain[:visibleLength]
}

// authorizeGroupList returns the caller whose administered groups the request selects, or nil.
func (v visibilityRules) authorizeGroupList(caller *wire.Caller, request *pb.ListGroupsRequest) (*wire.Caller, *apierror.Error) {
	switch {
	case request.GetAdministrator() != "":
		return v.resolveListedCaller(caller, "administrator", request.Administrator)
	case v.view.Groups.IsAdministrator(caller, v.view.Groups.GetGroup(request.GetGroup())):
		return nil, nil
	default:
		return nil, v.summary.Access.AuthorizeAnywhere(caller, access.ListAnyGroups)
	}
}

// canListMemberships reports whether caller may read the memberships of member, a result of JoinGrantee, in group. Either may be empty.
func (v visibilityRules) canListMemberships(caller *wire.Caller, member, group string) bool {
	memberGroup, isGroup := model.ParseGroupKey(member)
	return member == caller.GetSubject() || v.summary.Access.IsAuthorizedForName(caller, access.ListAnyMemberships, group) ||
		member+group != "" && v.summary.Access.IsAuthorized(caller, access.ListFilteredMemberships, access.Cluster) ||
		v.view.Groups.IsAdministrator(
			caller,
			v.view.Groups.GetGroup(group),
		) || isGroup && v.view.Groups.IsAdministrator(caller, v.view.Groups.GetGroup(memberGroup))
}

// authorizeMembershipList also lets a member list what its group inherits, which is a part of what it inherits itself.
func (v visibilityRules) authorizeMembershipList(
	caller *wire.Caller,
	request *pb.ListMembershipsRequest,
	filter membershipFilter,
) *apierror.Error {
	if v.canListMemberships(caller, filter.member, filter.group) ||
		request.GetIncludeInherited() && request.GetMemberGroup() != "" && v.canSeeGroupGrants(caller, request.MemberGroup) {
		return nil
	}
	return v.summary.Access.Authorize(caller, access.ListAnyMemberships, access.Cluster)
}

func (v visibilityRules) isInScope(caller *wire.Caller, candidate entity.Entitlement, scope pb.ListEntitlementsRequest_Scope) bool {
	people := v.view.GetPersonTable()
	isIncluded := func(getPrincipals func(entity.Entitlement, string) *pb.Principals) bool {
		return v.view.Groups.IsPrincipalAtFloor(getPrincipals(candidate, caller.GetSubject()), caller)
	}
	switch scope {
	case pb.ListEntitlementsRequest_REQUESTABLE:
		return isIncluded(people.GetRequesters)
	case pb.ListEntitlementsRequest_APPROVABLE:
		return isIncluded(people.GetApprovers)
	default:
		return v.isAuditor(caller) || isIncluded(people.GetRequesters) || isIncluded(people.GetApprovers) ||
			v.coversParts(caller, access.ReadGrant, candidate)
	}
}

// coversParts reports whether caller may use verb on every part of candidate.
func (v visibilityRules) coversParts(caller *wire.Caller, verb *access.Verb, candidate entity.Entitlement) bool {
	return !slices.ContainsFunc(candidate.ListParts(), func(part *pb.ResourceAccess) bool {
		return !v.summary.Access.IsAuthorized(caller, verb, entity.GetPartPattern(part))
	})
}

// redactRequest returns what caller may read of a request that is visible to it.
func (v visibilityRules) redactRequest(caller *wire.Caller, q entity.Request) *pb.AccessRequest {
	if v.isAuditor(caller) {
		return q.AccessRequest
	}
	return entity.HideSuspensionReason(q.AccessRequest)
}

// excludeFormerUsers returns a request that starts after the last reuse of the caller's subject, unless the caller is an auditor.
func (v visibilityRules) excludeFormerUsers(caller *wire.Caller, request *pb.QueryAuditRequest) *pb.QueryAuditRequest {
	reusedAt := v.summary.Access.GetReuse(caller.GetSubject()).Time
	isAuditing := v.isAuditor(caller) || request.GetSubject() != caller.GetSubject() && v.hasPermission(caller, access.ReadAnyAuditEvents)
	if reusedAt == 0 || isAuditing || request.GetStartTime() != nil && model.TimeFromProto(request.StartTime) > reusedAt {
		return request
	}
	limited := proto.CloneOf(request)
	limited.StartTime = (reusedAt + 1).ToProto()
	return limited
}
