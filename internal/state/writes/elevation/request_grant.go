package elevation

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/wire"
)

func encodeIDs(ids []model.ID) (keys [][]byte) {
	for _, id := range ids {
		keys = append(keys, id.AppendKey(nil))
	}
	return keys
}

// listRemainingActions returns the actions of the pending request q that neither it nor the grant that it extends has lost through a set.
func listRemainingActions(e *execution.Context, q entity.Request, source entity.Entitlement) []string {
	if !e.HasRule(migration.ApprovalsDropLostActions) || len(source.ActionSets) == 0 {
		return q.Actions
	}
	originID := q.ID
	if extended, isExtension := e.Requests.FindExtendedRequest(q); isExtension {
		originID = extended.ParseGrantID()
	}
	return slices.DeleteFunc(slices.Clone(q.Actions), func(action string) bool {
		return !entity.HasAction(source.Actions, action) && !e.ActionSets.HasActionSince(source.ActionSets, action, originID)
	})
}

// grantRequest creates or extends the grants of q.
func grantRequest(e *execution.Context, q entity.Request, source entity.Entitlement) {
	expiresAt := min(e.Summary.Floor.Add(q.Ttl.AsDuration()), e.Requests.GetMembershipEnd(q))
	var grants []entity.Grant
	if extended, isExtension := e.Requests.FindExtendedRequest(q); isExtension {
		grants = extendGrants(e, q, extended, expiresAt)
	} else {
		grants = createGrants(e, q, source, expiresAt)
	}
	q.State = pb.AccessRequest_ACTIVE
	q.GrantId = grants[0].ID.String()
	q.ExpiresAt = grants[0].GetValidity().ExpiresAt.ToProto()
	for position, part := range q.AdditionalResources {
		part.GrantId = grants[1+position].ID.String()
	}
	e.Outcome.Result = &pb.WriteResult{Grant: grants[0].ToProto(0)}
}

// createGrants creates one grant for each part of q. They cannot be delegated, and their issuer is the caller.
func createGrants(e *execution.Context, q entity.Request, source entity.Entitlement, expiresAt model.Time) (grants []entity.Grant) {
	pathKeys := slices.Clip(q.Stored.PathKeys)
	if q.StoredGroup != "" {
		pathKeys = append(pathKeys, findOrAddGroupRoot(e, q.StoredGroup).AppendKey(nil))
	}
	for _, part := range q.ListParts() {
		if len(grants) > 0 {
			e.AdvancePosition()
		}
		created := entity.Grant{ID: e.NewGrantID(), StoredGrant: &wire.StoredGrant{
			Subject: q.Requester, Resource: part.Resource, HasWildcards: part.HasWildcards, Actions: part.Actions,
			NotBeforeUnixNanos: int64(e.Summary.Floor), ExpiresAtUnixNanos: int64(expiresAt),
			ParentKey: source.ID.AppendKey(nil), PathKeys: pathKeys, RequestKey: q.ID.AppendKey(nil), BreakGlass: q.BreakGlass,
			Issuer: e.Caller.GetSubject(), Reason: q.Justification,
		}}
		e.AddRecord(created)
		grants = append(grants, created)
	}
	grants[0].FillChange(e.Change, pb.Change_GRANT_CREATED)
	return grants
}

// releaseRequest revokes the grants of an active request.
func releaseRequest(e *execution.Context, q entity.Request, reason string) *pb.Removal {
	// A grant exists for an hour after its expiry, so that of an active request does.
	released, _ := e.Grants.FindGrant(q.ParseGrantID())
	grants.RevokeGrant(e, released)
	q.State, q.Closure = pb.AccessRequest_RELEASED, newReview(e, reason)
	return &pb.Removal{Matched: true, GrantCount: uint32(1 + len(q.AdditionalResources))}
}

// findOrAddGroupRoot uses up the current position if it adds one.
func findOrAddGroupRoot(e *execution.Context, group string) model.ID {
	id := e.Groups.GetRootID(group)
	if id.IsZero() {
		id = e.NewGrantID()
		e.AdvancePosition()
		e.AddGroupRoot(id, group)
	}
	return id
}
