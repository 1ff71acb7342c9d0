package state

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// canSeeGroupGrants accepts a group's administrators, and its members, who need a grant's ID to delegate it.
func (r *Reader) canSeeGroupGrants(caller *wire.Caller, group string) bool {
	r.changedIndex = r.summary.Index
	_, isMember := r.groups.findPathAtFloor(caller.GetSubject(), group)
	return isMember || r.groups.isAdministrator(caller, r.groups.getGroup(group))
}

// ListGroups returns one page of groups, sorted by name.
func (r *Reader) ListGroups(caller *wire.Caller, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	result, refusal := newPage[*pb.Group](request.GetPageSize())
	lower, upper := getKeyAfter(newGroupKey(request.GetPageToken())), []byte{prefixGroup + 1}
	if name := request.GetGroup(); name != "" {
		lower, upper, refusal = newGroupKey(name), getKeyAfter(newGroupKey(name)), cmp.Or(refusal, validateStoredName(groupField, name))
	}
	// A page token is the name of a group, so only those who may see all can page.
	seesAll := r.isAuditor(caller) || r.summary.Access.HasRole(caller, access.RoleIssuer)
	if !seesAll && !r.groups.isAdministrator(caller, r.groups.getGroup(request.GetGroup())) {
		refusal = cmp.Or(refusal, r.summary.Access.RequireRole(caller, access.RoleAuditor, "list groups other than one that it administers"))
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	r.scanRange(lower, upper, func(key, value []byte) bool {
		group := &pb.Group{}
		return r.decodeValue(key, value, group) && result.addCandidate(group, group.Name, group.DeletedIndex == 0)
	})
	for _, group := range result.items {
		r.groups.dropFormerAdministrators(group)
	}
	return &pb.ListGroupsResponse{Groups: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// membershipFilter is a validated and authorized ListMembershipsRequest. One of member and group may be empty.
type membershipFilter struct {
	member, group string
	after         model.ID
}

func (t groupTable) newMembershipFilter(caller *wire.Caller, request *pb.ListMembershipsRequest) (membershipFilter, *apierror.Error) {
	filter := membershipFilter{member: getMember(request), group: request.GetGroup()}
	var failure *apierror.Error
	if filter.member != "" {
		failure = validateHolder(request.GetSubject(), memberGroupField, request.GetMemberGroup())
	}
	if filter.group != "" {
		failure = cmp.Or(failure, validateStoredName(groupField, filter.group))
	} else {
		filter.member = cmp.Or(filter.member, caller.GetSubject())
	}
	if token, isValid := request.GetPageToken(), false; token != "" {
		if filter.after, isValid = membershipIDKind.parseID(token); !isValid {
			failure = cmp.Or(failure, apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token)))
		}
	}
	if failure != nil || filter.member == caller.GetSubject() || t.summary.Access.HasRole(caller, access.RoleProvisioner) ||
		t.isAdministrator(caller, t.getGroup(filter.group)) || t.isAdministrator(caller, t.getGroup(request.GetMemberGroup())) {
		return filter, failure
	}
	return filter, t.summary.Access.RequireRole(caller, access.RoleAuditor, "list the memberships of other subjects and groups")
}

// ListMemberships returns one page of direct memberships in creation order.
func (r *Reader) ListMemberships(caller *wire.Caller, request *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error) {
	result, pageRefusal := newPage[*pb.Membership](request.GetPageSize())
	filter, refusal := r.groups.newMembershipFilter(caller, request)
	if refusal = cmp.Or(pageRefusal, refusal); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	candidates := newListing(listingByMember, filter.member)
	if filter.member == "" {
		if group, refusal := r.groups.findLiveGroup(groupField, filter.group); group.CreatedIndex == 0 {
			return nil, r.finishQuery(0, refusal)
		}
		candidates = newListing(listingByGroup, filter.group)
	}
	buckets, group := r.listings.listSearchedBuckets(request.GetIncludeInactive()), &pb.Group{}
	for g := range r.walkGrants(r.listings.mergeListing(buckets, candidates, filter.after)) {
		if group.Name != g.MemberOf {
			group = r.groups.getGroup(g.MemberOf)
		}
		membership := g.toMembership(cmp.Or(r.grants.getRevokedIndex(g.id), group.DeletedIndex))
		isActive := membership.RevokedIndex == 0 && g.getValidity().expiresAt > r.summary.Floor
		isMatch := r.grants.isRetained(g) && (isActive || request.GetIncludeInactive()) &&
			(filter.member == "" || g.Subject == filter.member) && (filter.group == "" || g.MemberOf == filter.group)
		if !result.addCandidate(membership, membership.MembershipId, isMatch) {
			break
		}
	}
	return &pb.ListMembershipsResponse{Memberships: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}
