package elevation

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/wire"
)

// addPendingDependencies lets a removal find the pending request q, and replace its path.
func addPendingDependencies(e *execution.Context, q entity.Request) {
	if !q.Stored.HasReplaceablePath {
		return
	}
	eligibility, dependencies := e.Requests.GetEligibility(q), tables.DependencyShards{}
	tables.SetEligibility(q, eligibility)
	if e.CanAddDependencies(dependencies, eligibility.Path, tables.MaxReplaceableShardLength) {
		e.AddDependencies(dependencies, q, eligibility.Path)
		e.Grants.PutDependencies(dependencies)
	}
}

// grantRequest creates or extends the grants of q.
func grantRequest(e *execution.Context, q entity.Request, source entity.Entitlement) {
	eligibility := e.Requests.GetEligibility(q)
	expiresAt := min(e.Summary.Floor.Add(q.Ttl.AsDuration()), eligibility.Path.ExpiresAt)
	extended, isExtension := e.Requests.FindExtendedRequest(q)
	dependencies := tables.DependencyShards{}
	if q.Stored.HasReplaceablePath {
		e.Requests.DropPendingDependencies(dependencies, q)
		q.Stored.HasReplaceablePath = isExtension || e.CanAddDependencies(dependencies, eligibility.Path, tables.MaxReplaceableShardLength)
		tables.SetEligibility(q, eligibility)
		if isExtension && !e.CanAddDependencies(dependencies, eligibility.Path, tables.MaxShardLength) {
			expiresAt, eligibility = model.TimeFromProto(extended.ExpiresAt), tables.Eligibility{} // Its present dependencies end then.
		}
	}
	var grants []entity.Grant
	if isExtension {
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
	if q.Stored.HasReplaceablePath {
		e.AddDependencies(dependencies, q, eligibility.Path)
		e.Grants.PutDependencies(dependencies)
	}
	e.Outcome.Result = &pb.WriteResult{Grant: grants[0].ToProto(0)}
}

// createGrants creates one grant for each part of q. Their issuer is the caller.
func createGrants(e *execution.Context, q entity.Request, source entity.Entitlement, expiresAt model.Time) (grants []entity.Grant) {
	var pathKeys [][]byte
	if q.StoredGroup != "" {
		// With a replaceable path, the root only records the group's deletion for explanations.
		if rootID := findOrAddGroupRoot(e, q.StoredGroup); !q.Stored.HasReplaceablePath {
			pathKeys = append(slices.Clip(q.Stored.PathKeys), rootID.AppendKey(nil))
		}
	}
	for _, part := range q.ListParts() {
		if len(grants) > 0 {
			e.AdvancePosition()
		}
		created := entity.Grant{ID: e.NewGrantID(), StoredGrant: &wire.StoredGrant{
			Subject: q.Requester, Resource: part.Resource, HasWildcards: part.HasWildcards, Actions: part.Actions,
			NotBeforeUnixNanos: int64(e.Summary.Floor), ExpiresAtUnixNanos: int64(expiresAt),
			ParentKey: source.ID.AppendKey(nil), PathKeys: pathKeys, RequestKey: q.ID.AppendKey(nil), BreakGlass: q.BreakGlass,
			Issuer: e.Caller.GetSubject(), Reason: q.Justification, DelegationDepth: uint32(min(len(source.Delegates), 1)),
		}}
		e.Grants.AddRecord(created)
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
		e.Grants.AddGroupRoot(id, group)
	}
	return id
}
