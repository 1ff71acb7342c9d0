package grants

import (
	"iter"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
)

const (
	shorteningReason = "shortened to the last membership that makes it a requester of the entitlement"
	// maxShorteningPosition bounds the delegations that one log entry shortens.
	maxShorteningPosition = model.MaxPosition / 4
)

// ShortenRequest ends the grants of q and their delegations at expiresAt by derived writes, if q has grants that end later.
// expiresAt is after the floor. It revokes the grants if the log entry cannot shorten all their delegations.
func ShortenRequest(e *execution.Context, q entity.Request, expiresAt model.Time) {
	if q.GrantId == "" || model.TimeFromProto(q.ExpiresAt) <= expiresAt {
		return
	}
	if first, _ := e.Grants.FindGrant(q.ParseGrantID()); first.DelegationDepth > 0 && !shortenDelegations(e, q, expiresAt) {
		RecordRevocation(e, first, "can be delegated, and outlasts the last membership that makes it a requester")
		return
	}
	q.ExpiresAt = expiresAt.ToProto()
	e.Requests.PutRequest(q)
	recordShortening(e, q.ListGrantIDs(), q.AdditionalResources, expiresAt)
}

// shortenDelegations changes nothing unless it can end every delegation from q at expiresAt.
func shortenDelegations(e *execution.Context, q entity.Request, expiresAt model.Time) (isShortened bool) {
	if !e.HasRule(migration.DelegationsAreShortened) {
		return false
	}
	var delegations []entity.Grant
	for delegation := range WalkDelegations(e, q.ListGrantIDs(), expiresAt) {
		if delegations = append(delegations, delegation); e.GetPosition()+len(delegations) > maxShorteningPosition {
			return false
		}
	}
	for _, delegation := range delegations {
		if delegation.GetValidity().NotBefore >= expiresAt {
			RecordRevocation(e, delegation, "starts after the last membership that makes its delegator a requester")
		} else {
			recordShortening(e, []model.ID{delegation.ID}, nil, expiresAt)
		}
	}
	return true
}

// WalkDelegations yields, in creation order, the direct delegations from parentIDs that are not revoked and expire after instant.
func WalkDelegations(e *execution.Context, parentIDs []model.ID, instant model.Time) iter.Seq[entity.Grant] {
	return func(yield func(entity.Grant) bool) {
		var listings []keyspace.Listing
		for _, id := range parentIDs {
			listings = append(listings, keyspace.NewListing(keyspace.ListingByParent, id.String()))
		}
		for _, id := range e.ListUnexpiredIDs(listings...) {
			g, exists := e.Grants.FindGrant(id)
			if exists && e.Grants.GetRevokedIndex(id) == 0 && g.GetValidity().ExpiresAt > instant && !yield(g) {
				return
			}
		}
	}
}

// recordShortening takes the IDs of existing grants, and the parts that correspond to all but the first.
func recordShortening(e *execution.Context, ids []model.ID, additionalParts []*pb.ResourceAccess, expiresAt model.Time) {
	request := &pb.RenewRequest{GrantId: ids[0].String(), ExpiresAt: expiresAt.ToProto(), Reason: shorteningReason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_Renew{Renew: request}}, func() {
		e.IsSecurityEvent, e.AdditionalParts = true, additionalParts
		for _, id := range ids {
			g, _ := e.Grants.FindGrant(id)
			if e.Grants.ShortenGrant(g, expiresAt); id == ids[0] {
				g.FillChange(e.Change, pb.Change_GRANT_SHORTENED)
			}
		}
	})
}
