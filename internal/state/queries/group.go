package queries

import (
	"cmp"
	"iter"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// maxSearchedGroupCount bounds the groups that one page examines for an administrator.
const maxSearchedGroupCount = 250_000

// ListGroups returns one page of groups, sorted by name.
func (r *Reader) ListGroups(caller *wire.Caller, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	result, refusal := newPage[*pb.Group](request.GetPageSize())
	if name := request.GetGroup(); name != "" {
		refusal = cmp.Or(refusal, validation.ValidateStoredName(validation.GroupField, name))
	}
	administrator, denial := r.visibility.authorizeGroupList(caller, request)
	if refusal = cmp.Or(refusal, denial); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	skippedCount, names := 0, r.summary.Access.ResolvePermission(caller, access.ReadTenantNames)
	r.view.Groups.ScanGroups(request.GetGroup(), request.GetPageToken(), func(group *pb.Group) bool {
		// A page token is the name of a candidate, so a group of others must not become one.
		isHidden := !r.summary.Access.TenantNames.CanListName(&names, group.Name, group.BelongsToTenant) &&
			!r.view.Groups.IsListedAdministrator(caller, group)
		if isHidden || administrator != nil && !r.view.Groups.IsListedAdministrator(administrator, group) {
			skippedCount++
			return skippedCount <= maxSearchedGroupCount
		}
		return result.addCandidate(group, group.Name, group.DeletedIndex == 0 || request.GetIncludeDeleted())
	})
	if skippedCount > maxSearchedGroupCount {
		return nil, r.finishQuery(0, apierror.NewForField(apierror.LimitExceeded, "administrator",
			"cannot be searched among more than %d groups; give the name of a group", maxSearchedGroupCount))
	}
	for _, group := range result.items {
		r.view.Groups.DropFormerAdministrators(group)
	}
	return &pb.ListGroupsResponse{Groups: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// membershipFilter is a validated ListMembershipsRequest. Empty fields match everything.
type membershipFilter struct {
	member, group, issuer, owner string
	// memberText is in lower case.
	memberText string
	// ancestors, if set, has member and the groups that it is in.
	ancestors []string
	after     model.ID
}

// newMembershipFilter selects everything by default for an auditor, and the own memberships for any other caller.
func (r *Reader) newMembershipFilter(caller *wire.Caller, request *pb.ListMembershipsRequest) (membershipFilter, *apierror.Error) {
	filter := membershipFilter{
		member: entity.GetMember(request), group: request.GetGroup(), issuer: request.GetIssuer(), owner: request.GetOwner(),
		memberText: strings.ToLower(request.GetMemberContains()),
	}
	var failure *apierror.Error
	if filter.member != "" {
		failure = validation.ValidateGrantee(request.GetSubject(), validation.MemberGroupField, request.GetMemberGroup())
	}
	switch {
	case filter.group != "" && request.GetIncludeInherited():
		failure = apierror.NewInvalid(includeInheritedField, "cannot be combined with group; give subject or member_group")
	case filter.group != "":
		failure = cmp.Or(failure, validation.ValidateStoredName(validation.GroupField, filter.group))
	case filter.issuer == "" && (request.GetIncludeInherited() || !r.visibility.isAuditor(caller)):
		filter.member = cmp.Or(filter.member, caller.GetSubject())
	}
	if token, isValid := request.GetPageToken(), false; token != "" {
		filter.after, isValid = entity.MembershipIDKind.ParseID(token)
		if !isValid {
			failure = cmp.Or(failure, apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token)))
		}
	}
	return filter, failure
}

func (f membershipFilter) matchesRecord(g entity.Grant) bool {
	subject, memberGroup := g.SplitGrantee()
	return g.MemberOf != "" && (f.member == "" || g.Subject == f.member || slices.Contains(f.ancestors, g.Subject)) &&
		(f.group == "" || g.MemberOf == f.group) && (f.issuer == "" || g.Issuer == f.issuer) && (f.owner == "" || g.Owner == f.owner) &&
		strings.Contains(strings.ToLower(subject+memberGroup), f.memberText)
}

// walkMembershipCandidates yields, in ID order, a superset of the memberships that match filter.
func (r *Reader) walkMembershipCandidates(filter membershipFilter, includeInactive bool) iter.Seq[entity.Grant] {
	var listings []keyspace.Listing
	switch {
	case len(filter.ancestors) > 0:
		listings = keyspace.NewListings(keyspace.ListingByMember, filter.ancestors)
	case filter.member != "":
		listings = []keyspace.Listing{keyspace.NewListing(keyspace.ListingByMember, filter.member)}
	case filter.group != "":
		listings = []keyspace.Listing{keyspace.NewListing(keyspace.ListingByGroup, filter.group)}
	case filter.owner != "":
		listings = []keyspace.Listing{keyspace.NewListing(keyspace.ListingByMembershipOwner, filter.owner)}
	default:
		return r.view.WalkAllGrants(filter.after)
	}
	return r.view.WalkGrants(r.view.Listings.MergeListings(r.view.Listings.ListSearchedBuckets(includeInactive), filter.after, listings...))
}

// resolveMembershipFilter validates and authorizes request.
func (r *Reader) resolveMembershipFilter(caller *wire.Caller, request *pb.ListMembershipsRequest) (membershipFilter, *apierror.Error) {
	filter, refusal := r.newMembershipFilter(caller, request)
	if refusal == nil {
		refusal = r.visibility.authorizeMembershipList(caller, request, filter)
	}
	switch {
	case refusal != nil:
	case request.GetIncludeInherited() && filter.issuer != "": // The filter would reveal a redacted issuer.
		refusal = apierror.NewInvalid(includeInheritedField, "cannot be combined with issuer")
	case request.GetIncludeInherited():
		filter.ancestors, refusal = r.listAncestors(filter.member)
	case filter.member == "" && filter.group != "" && r.view.Groups.GetGroup(filter.group).CreatedIndex == 0:
		_, refusal = r.view.Groups.FindLiveGroup(validation.GroupField, filter.group)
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
	deletions := tables.NewGroupDeletionFinder(r.view.View)
	for g := range r.walkMembershipCandidates(filter, request.GetIncludeInactive()) {
		var membership *pb.Membership
		isMatch := r.view.Grants.IsRetained(g) && filter.matchesRecord(g) && !r.visibility.isForeignNesting(caller, g)
		if isMatch {
			membership = g.ToMembership(getEndIndex(r.view.Grants.GetRevokedIndex(g.ID), deletions.FindDeletion(g).GetIndex()))
			membership.RevocationCause = g.GetRevocationCause(membership.RevokedIndex)
			isMatch = request.GetIncludeInactive() || membership.RevokedIndex == 0 && g.GetValidity().ExpiresAt > r.summary.Floor
		}
		if isMatch && request.GetIncludeInherited() && !r.visibility.canListMemberships(caller, g.Subject, g.MemberOf) {
			membership.Issuer, membership.Reason = "", ""
		}
		if !result.addCandidate(membership, entity.MembershipIDKind.FormatID(g.ID), isMatch) {
			break
		}
	}
	return &pb.ListMembershipsResponse{Memberships: result.items, NextPageToken: result.nextToken}, r.finishQuery(r.summary.Index, nil)
}

// getEndIndex returns the index that ended a membership, by its revocation or by the deletion of its group, or 0.
func getEndIndex(revokedIndex, deletedIndex uint64) uint64 {
	return min(cmp.Or(revokedIndex, deletedIndex), cmp.Or(deletedIndex, revokedIndex))
}
