package queries

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// shortListingLength is the number of grants that cost about as much to read as choosing a shorter listing does.
const shortListingLength = 256

// maxReleaseLag exceeds how far the released floor usually is behind the applied one. A list examines the grants that expired within it.
const maxReleaseLag = time.Minute

const coveredPathField = "covered_path"

// grantFilter is a validated and authorized ListGrantsRequest. Zero fields match everything.
type grantFilter struct {
	subject, resource string
	parent            model.ID
	includeInactive   bool
	// issuedBy has no listing, so it only narrows the candidates of the other fields.
	issuedBy string
	owner    string
	// coveringPatterns has every resource of a grant that may cover coveredPath.
	coveredPath      string
	coveringPatterns []string
	// issuer, if set, limits the result to that caller's own grants and those in its scopes.
	issuer *wire.Caller
	// delegator, if set, limits the children of a group's grant to those that this caller may see.
	delegator *wire.Caller
	// grantees, if set, has subject and the groups that it inherits from.
	grantees []string
	// presentUser, if set, hides the grants that this subject held before it was reused.
	presentUser string
}

// ListGrants returns one page of grants in creation order. A caller that is not an auditor lists
// its own grants, those of its groups and issuer scopes, or the children of a grant that it may see.
func (r *Reader) ListGrants(caller *wire.Caller, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	result, pageRefusal := newPage[*pb.Grant](request.GetPageSize())
	after, refusal := validateListRequest(request)
	if refusal = cmp.Or(pageRefusal, refusal); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	filter, refusal := r.visibility.authorizeFilter(caller, request)
	if refusal == nil && request.GetIncludeInherited() {
		filter.grantees, refusal = r.listAncestors(filter.subject)
		filter.grantees = slices.DeleteFunc(filter.grantees, func(grantee string) bool {
			group, isGroup := model.ParseGroupKey(grantee)
			return isGroup && r.visibility.isForeignGroup(caller, group)
		})
	}
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	snapshot := r.view.Graph.OpenSnapshot(r.summary.GetHorizon(), model.Interval{})
	defer snapshot.Close()
	if filter.coveredPath != "" {
		filter.coveringPatterns, refusal = listCoveringPatterns(snapshot, coveredPathField, filter.coveredPath)
		if refusal != nil {
			return nil, r.finishQuery(0, refusal)
		}
	}

	if subject := caller.GetSubject(); !r.visibility.isAuditor(caller) {
		filter.presentUser = subject
	}
	if r.hasUnreleasedJump {
		// Another replica can still list a grant that expired too long before this floor to be a candidate.
		r.changedIndex = r.summary.Index
	}
	for g := range r.walkCandidates(filter, after) {
		var listed *pb.Grant
		isMatch := r.visibility.isInIssuerScope(g, filter.issuer)
		if isMatch {
			// A candidate that does not match counts too: its revocation may be why, and it may become the page token.
			listed = g.ToProto(r.observeGrant(g))
			listed.RevocationCause = g.GetRevocationCause(listed.RevokedIndex)
			isMatch = r.matchesFilter(g, filter) && r.matchesActions(snapshot, g, request)
			if isMatch {
				r.markLostActions(g, listed)
			}
			if !filter.includeInactive && g.GetValidity().ExpiresAt <= r.summary.Floor {
				// Another replica lists the grant until it has applied this floor.
				r.changedIndex = r.summary.Index
			}
		}
		if !result.addCandidate(listed, filter.formatPageToken(g.ID), isMatch) {
			break
		}
	}
	if err := r.finishQuery(max(filter.parent.GetIndex(), snapshot.GetChangedIndex()), nil); err != nil {
		return nil, err
	}
	return &pb.ListGrantsResponse{Grants: result.items, NextPageToken: result.nextToken, Index: r.GetChangedIndex()}, nil
}

// formatPageToken returns the token that resumes after id. A delegator gets only the position, not the ID of another member's grant.
func (f grantFilter) formatPageToken(id model.ID) string {
	if f.delegator != nil {
		id = model.IDFromParts(id.GetSequence(), math.MaxUint32)
	}
	return id.String()
}

// validateListRequest returns the ID after which the page starts.
func validateListRequest(request *pb.ListGrantsRequest) (after model.ID, failure *apierror.Error) {
	if token := request.GetPageToken(); token != "" {
		var err error
		after, err = model.ParseID(token)
		if err != nil {
			return after, apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token))
		}
	}
	if request.GetGroup() != "" {
		failure = validation.ValidateGrantHolder(request.GetSubject(), request.GetGroup())
	}
	if request.GetIncludeInherited() && request.GetParentGrantId() != "" {
		failure = apierror.NewInvalid(includeInheritedField, "cannot be combined with parent_grant_id")
	}
	if request.GetAction() != "" {
		failure = cmp.Or(failure, model.ValidateCheckedAction(request.Action))
	}
	if request.GetCoveredPath() != "" {
		failure = cmp.Or(failure, model.ValidateResourcePath(coveredPathField, request.CoveredPath))
		if request.Resource != "" {
			failure = apierror.NewInvalid(coveredPathField, "cannot be combined with resource")
		}
	}
	return after, cmp.Or(failure, validateFilters(request.GetSubject(), request.GetResource()))
}

// validateFilters accepts empty values, which match everything.
func validateFilters(subject, resource string) (failure *apierror.Error) {
	if subject != "" {
		failure = model.ValidateSubject("subject", subject)
	}
	if resource != "" {
		failure = cmp.Or(failure, model.ValidateResourcePattern("resource", resource))
	}
	return failure
}

// matchesFilter counts a suspended grant as active, so that an admin can review it before accepting it.
func (r *Reader) matchesFilter(g entity.Grant, filter grantFilter) bool {
	return r.view.Grants.IsRetained(g) && g.MemberOf == "" &&
		(filter.subject == "" || g.Subject == filter.subject || slices.Contains(filter.grantees, g.Subject)) &&
		(filter.delegator == nil || r.view.Grants.CanSeeGrant(filter.delegator, g)) &&
		(g.Subject != filter.presentUser || !r.summary.Access.IsBeforeReuse(g.ID, g.Subject)) &&
		(filter.resource == "" || g.Resource == filter.resource) &&
		(filter.owner == "" || g.Owner == filter.owner) &&
		(filter.issuedBy == "" || g.Issuer == filter.issuedBy) &&
		(filter.coveredPath == "" || g.GetPattern().Covers(model.Pattern{Text: filter.coveredPath})) &&
		(filter.parent.IsZero() || g.GetParentID() == filter.parent) &&
		(filter.includeInactive || g.GetValidity().ExpiresAt > r.summary.Floor && r.view.Grants.GetRevokedIndex(g.ID) == 0)
}

// matchesActions applies the filters action and action_set of request.
func (r *Reader) matchesActions(snapshot *index.Snapshot, g entity.Grant, request *pb.ListGrantsRequest) bool {
	set := request.GetActionSet()
	hasSet := set == "" || slices.Contains(g.ActionSets, set) || slices.Contains(g.RequestedActionSets, set) ||
		request.GetIncludeDerived() && hasActionThroughSet(r, snapshot, g, set)
	return hasSet && (request.GetAction() == "" || snapshot.HasAction(g.ID, request.Action))
}

// walkCandidates yields, in ID order, a superset of the grants above after that
// match filter. The parent takes precedence over the subject, and the subject
// over the resource, as in authorizeFilter: a page token is the ID of a
// candidate, so the caller must be allowed to see each one.
func (r *Reader) walkCandidates(filter grantFilter, after model.ID) iter.Seq[entity.Grant] {
	hasNoKey := filter.parent.IsZero() && filter.subject == "" && filter.resource == "" && filter.coveredPath == ""
	if hasNoKey && filter.owner == "" {
		return r.view.WalkAllGrants(after)
	}
	buckets := r.view.Listings.ListSearchedBuckets(true)
	if !filter.includeInactive {
		buckets = r.view.Listings.ListBuckets(keyspace.GetLastEndedBucket(r.summary.Floor.Add(-maxReleaseLag)))
	}
	byResource := keyspace.NewListing(keyspace.ListingByResource, filter.resource)
	switch {
	case hasNoKey:
		return r.view.WalkGrants(r.view.Listings.MergeListing(buckets, keyspace.NewListing(keyspace.ListingByGrantOwner, filter.owner), after))
	case !filter.parent.IsZero():
		return r.view.WalkGrants(
			r.view.Listings.MergeListing(buckets, keyspace.NewListing(keyspace.ListingByParent, filter.parent.String()), after),
		)
	case len(filter.grantees) > 0:
		return r.view.WalkGrants(
			r.view.Listings.MergeListings(buckets, after, keyspace.NewListings(keyspace.ListingBySubject, filter.grantees)...),
		)
	case filter.subject == "" && filter.coveredPath != "":
		return r.view.WalkGrants(
			r.view.Listings.MergeListings(buckets, after, keyspace.NewListings(keyspace.ListingByResource, filter.coveringPatterns)...),
		)
	case filter.subject == "":
		return r.view.WalkGrants(r.view.Listings.MergeListing(buckets, byResource, after))
	case filter.resource != "":
		// A short resource listing saves walking a large subject. Other subjects' grants are not yielded.
		if ids := r.view.Listings.CollectListedIDs(buckets, after, shortListingLength+1, byResource); len(ids) <= shortListingLength {
			return func(yield func(entity.Grant) bool) {
				r.view.WalkGrants(slices.Values(ids))(func(g entity.Grant) bool { return g.Subject != filter.subject || yield(g) })
			}
		}
	}
	return r.view.WalkGrants(r.view.Listings.MergeListing(buckets, keyspace.NewListing(keyspace.ListingBySubject, filter.subject), after))
}

// GetGrant returns one grant, including an ended one that is still retained.
func (r *Reader) GetGrant(caller *wire.Caller, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	found, refusal := r.view.Grants.FindPermittedGrant(caller, validation.GrantIDField, request.GetGrantId(), func(g entity.Grant) bool {
		return r.visibility.canReadGrant(caller, g)
	})
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	described := found.ToProto(r.observeGrant(found))
	r.markLostActions(found, described)
	if err := r.finishQuery(0, nil); err != nil {
		return nil, err
	}
	return &pb.GetGrantResponse{Grant: described, Index: r.changedIndex}, nil
}
