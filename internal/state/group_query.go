package state

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// maxSearchedGroupCount bounds the groups that one page examines for an administrator.
const maxSearchedGroupCount = 250_000

// canSeeGroupGrants accepts a group's administrators, and its members, who need a grant's ID to delegate it.
func (r *Reader) canSeeGroupGrants(caller *wire.Caller, group string) bool {
	r.changedIndex = r.summary.Index
	_, isMember := r.groups.findPathAtFloor(caller.GetSubject(), group)
	return isMember || r.groups.isAdministrator(caller, r.groups.getGroup(group))
}

// canReadGrant is canSeeGrant, and also accepts the grants of the caller's groups.
func (r *Reader) canReadGrant(caller *wire.Caller, g storedGrant) bool {
	_, group := g.splitHolder()
	return r.grants.canSeeGrant(caller, g) || group != "" && r.canSeeGroupGrants(caller, group)
}

// authorizeGroupList returns the caller whose appointments the request selects, or nil.
func (r *Reader) authorizeGroupList(caller *wire.Caller, request *pb.ListGroupsRequest) (*wire.Caller, *apierror.Error) {
	switch {
	case request.GetAdministrator() != "":
		return r.resolveListedCaller(caller, "administrator", request.Administrator)
	case r.summary.Access.HasRole(caller, access.RoleIssuer), r.groups.isAdministrator(caller, r.groups.getGroup(request.GetGroup())):
		return nil, nil
	default:
		return nil, r.summary.Access.RequireRole(caller, access.RoleAuditor, "list groups other than those that it administers")
	}
}

// ListGroups returns one page of groups, sorted by name.
func (r *Reader) ListGroups(caller *wire.Caller, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	result, refusal := newPage[*pb.Group](request.GetPageSize())
	lower, upper := getKeyAfter(newGroupKey(request.GetPageToken())), []byte{prefixGroup + 1}
	if name := request.GetGroup(); name != "" {
		lower, upper = newGroupKey(name), getKeyAfter(newGroupKey(name))
		refusal = cmp.Or(refusal, validateStoredName(groupField, name))
	}
	administrator, denial := r.authorizeGroupList(caller, request)
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	skippedCount := 0
	r.scanRange(lower, upper, func(key, value []byte) bool {
		group := &pb.Group{}
		if !r.decodeValue(key, value, group) {
			return false
		}
		// A page token is the name of a candidate, so a group of others must not become one.
		if administrator != nil && !r.groups.isAppointed(administrator, group) {
			skippedCount++
			return skippedCount <= maxSearchedGroupCount
		}
		return result.addCandidate(group, group.Name, group.DeletedIndex == 0)
	})
	if skippedCount > maxSearchedGroupCount {
		return nil, r.finishQuery(0, apierror.NewForField(apierror.LimitExceeded, "administrator",
			"cannot be searched among more than %d groups; give the name of a group", maxSearchedGroupCount))
	}
	for _, group := range result.items {
		r.groups.dropFormerAdministrators(group)
	}
	return &pb.ListGroupsResponse{Groups: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// membershipFilter is a validated ListMembershipsRequest. Empty fields match everything.
type membershipFilter struct {
	member, group, issuer string
	// memberText is in lower case.
	memberText string
	// ancestors, if set, has member and the groups that it is in.
	ancestors []string
	after     model.ID
}

func newMembershipFilter(caller *wire.Caller, request *pb.ListMembershipsRequest) (membershipFilter, *apierror.Error) {
	filter := membershipFilter{
		member: getMember(request), group: request.GetGroup(), issuer: request.GetIssuer(),
		memberText: strings.ToLower(request.GetMemberContains()),
	}
	var failure *apierror.Error
	if filter.member != "" {
		failure = validateHolder(request.GetSubject(), memberGroupField, request.GetMemberGroup())
	}
	switch {
	case filter.group != "" && request.GetIncludeInherited():
		failure = apierror.NewInvalid(includeInheritedField, "cannot be combined with group; give subject or member_group")
	case filter.group != "":
		failure = cmp.Or(failure, validateStoredName(groupField, filter.group))
	case filter.issuer == "":
		filter.member = cmp.Or(filter.member, caller.GetSubject())
	}
	if token, isValid := request.GetPageToken(), false; token != "" {
		if filter.after, isValid = membershipIDKind.parseID(token); !isValid {
			failure = cmp.Or(failure, apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token)))
		}
	}
	return filter, failure
}

func (f membershipFilter) matchesRecord(g storedGrant) bool {
	subject, memberGroup := g.splitHolder()
	return g.MemberOf != "" && (f.member == "" || g.Subject == f.member || slices.Contains(f.ancestors, g.Subject)) &&
		(f.group == "" || g.MemberOf == f.group) && (f.issuer == "" || g.Issuer == f.issuer) &&
		strings.Contains(strings.ToLower(subject+memberGroup), f.memberText)
}

// canListMemberships reports whether caller may read the memberships of member, a result of joinHolder, in group. Either may be empty.
func (r *Reader) canListMemberships(caller *wire.Caller, member, group string) bool {
	memberGroup, isGroup := model.ParseGroupKey(member)
	return member == caller.GetSubject() || r.isAuditor(caller) ||
		member+group != "" && r.summary.Access.HasRole(caller, access.RoleProvisioner) ||
		r.groups.isAdministrator(caller, r.groups.getGroup(group)) || isGroup && r.groups.isAdministrator(caller, r.groups.getGroup(memberGroup))
}

// authorizeMembershipList also lets a member list what its group inherits, which is a part of what it inherits itself.
func (r *Reader) authorizeMembershipList(caller *wire.Caller, request *pb.ListMembershipsRequest, filter membershipFilter) *apierror.Error {
	if r.canListMemberships(caller, filter.member, filter.group) ||
		request.GetIncludeInherited() && request.GetMemberGroup() != "" && r.canSeeGroupGrants(caller, request.MemberGroup) {
		return nil
	}
	return r.summary.Access.RequireRole(caller, access.RoleAuditor, "list the memberships of other subjects and groups")
}

// walkMembershipCandidates yields, in ID order, a superset of the memberships that match filter.
func (r *Reader) walkMembershipCandidates(filter membershipFilter, includeInactive bool) iter.Seq[storedGrant] {
	var listings []listing
	switch {
	case len(filter.ancestors) > 0:
		listings = newListings(listingByMember, filter.ancestors)
	case filter.member != "":
		listings = []listing{newListing(listingByMember, filter.member)}
	case filter.group != "":
		listings = []listing{newListing(listingByGroup, filter.group)}
	default:
		return r.walkAllGrants(filter.after)
	}
	return r.walkGrants(r.listings.mergeListings(r.listings.listSearchedBuckets(includeInactive), filter.after, listings...))
}

// resolveMembershipFilter validates and authorizes request.
func (r *Reader) resolveMembershipFilter(caller *wire.Caller, request *pb.ListMembershipsRequest) (membershipFilter, *apierror.Error) {
	filter, refusal := newMembershipFilter(caller, request)
	if refusal == nil {
		refusal = r.authorizeMembershipList(caller, request, filter)
	}
	switch {
	case refusal != nil:
	case request.GetIncludeInherited() && filter.issuer != "": // The filter would reveal a redacted issuer.
		refusal = apierror.NewInvalid(includeInheritedField, "cannot be combined with issuer")
	case request.GetIncludeInherited():
		filter.ancestors, refusal = r.listAncestors(filter.member)
	case filter.member == "" && filter.group != "" && r.groups.getGroup(filter.group).CreatedIndex == 0:
		_, refusal = r.groups.findLiveGroup(groupField, filter.group)
	}
	return filter, refusal
}

// ListMemberships returns one page of memberships in creation order.
func (r *Reader) ListMemberships(caller *wire.Caller, request *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error) {
	result, pageRefusal := newPage[*pb.Membership](request.GetPageSize())
	filter, refusal := r.resolveMembershipFilter(caller, request)
	if refusal = cmp.Or(pageRefusal, refusal); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	group := &pb.Group{}
	for g := range r.walkMembershipCandidates(filter, request.GetIncludeInactive()) {
		var membership *pb.Membership
		isMatch := r.grants.isRetained(g) && filter.matchesRecord(g)
		if isMatch {
			if group.Name != g.MemberOf {
				group = r.groups.getGroup(g.MemberOf)
			}
			membership = g.toMembership(cmp.Or(r.grants.getRevokedIndex(g.id), group.DeletedIndex))
			isMatch = request.GetIncludeInactive() || membership.RevokedIndex == 0 && g.getValidity().expiresAt > r.summary.Floor
		}
		if isMatch && request.GetIncludeInherited() && !r.canListMemberships(caller, g.Subject, g.MemberOf) {
			membership.Issuer, membership.Reason = "", ""
		}
		if !result.addCandidate(membership, membershipIDKind.formatID(g.id), isMatch) {
			break
		}
	}
	return &pb.ListMembershipsResponse{Memberships: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
