package grants

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

type revokeOperation struct{ *pb.RevokeRequest }

// NewRevoke returns the operation of Write.Revoke.
func NewRevoke(request *pb.RevokeRequest) execution.Operation {
	return revokeOperation{request}
}

func (o revokeOperation) ValidateRequest() *apierror.Error {
	_, failure := validation.ParseGrantID(validation.GrantIDField, o.GetGrantId())
	return failure
}

// ExecuteWrite changes one grant. Its descendants are revoked through their chains.
func (o revokeOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	subject := e.Caller.GetSubject()
	target, refusal := e.Grants.FindPermittedGrant(e.Caller, validation.GrantIDField, o.GrantId, func(g entity.Grant) bool {
		return e.IsAuthorized(access.ManageResource, g.GetPattern()) ||
			e.Grants.IsIssuedBy(
				g,
				subject,
			) || e.Grants.IsHeldBy(g, subject) || e.HasRule(migration.LastApproverMayRevoke) && e.Requests.IsLastApprover(g, subject)
	})
	if refusal != nil {
		return refusal
	}
	RevokeGrant(e, target)
	if e.HasRule(migration.RevokeRecordsRemoval) {
		// A later state may lack the grant, and does not order the revocations of one log entry.
		e.RecordRemoval(describeRevocation(e.View, target, target.GetValidity().ExpiresAt > e.Summary.Floor, e.HasNoEffect))
	}
	return nil
}

// RevokeGrant ends target and the other grants of its access request, as the current write. The caller has authorized it.
func RevokeGrant(e *execution.Context, target entity.Grant) {
	target.FillChange(e.Change, pb.Change_GRANT_REVOKED)
	e.Change.Cascades = e.Change.Cascades || target.DelegationDepth > 0
	e.HasNoEffect = e.Grants.GetRevokedIndex(target.ID) != 0
	if !e.HasNoEffect {
		e.IsSecurityEvent = len(target.RequestKey) > 0
		e.Grants.RevokeRecord(target, e.NewRevocation())
		if len(target.RequestKey) > 0 {
			revokeOtherParts(e, target)
		}
	}
}

// RecordRevocation is RevokeGrant as a derived write with reason.
func RecordRevocation(e *execution.Context, target entity.Grant, reason string) {
	request := &pb.RevokeRequest{GrantId: target.ID.String(), Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_Revoke{Revoke: request}}, func() { RevokeGrant(e, target) })
}

// RevokeDependents accompanies the removal of target, and ends the requested access that depends on it and has no other path.
// removedIDs are the memberships that the removal of a member has revoked.
// It can use up the positions of the log entry, so the write must not take an ID after it.
func RevokeDependents(e *execution.Context, target tables.DependencyTarget, removedIDs ...model.ID) {
	if !e.HasRule(migration.RemovedRequestersLoseAccess) {
		return
	}
	shards := tables.DependencyShards{}
	for _, id := range e.Grants.RemoveDependencies(target) {
		dependent, isGrant := e.Grants.FindGrant(id)
		if !isGrant {
			q, isPending := e.Requests.FindUndecidedRequest(id)
			if isPending && !e.Requests.HasPathEndedEarlier(q.Stored.GetPathKeys(), target, removedIDs) {
				e.Requests.RestoreDependency(shards, q, target)
				hasMovedApproval := e.Requests.MoveApprovals(shards, q, target, removedIDs)
				// Without a replacement, the request ends with its stored path.
				if isReplaced := !e.Requests.IsPathUnaffected(q) && replacePath(e, shards, q); !isReplaced && hasMovedApproval {
					e.Requests.PutRequest(q)
				}
			}
			continue
		}
		if e.Grants.GetRevokedIndex(id) != 0 {
			continue
		}
		if q, _ := e.Requests.FindRequestOfGrant(dependent); !replacePath(e, shards, q) {
			RecordRevocation(e, dependent, "no longer in the group that made it a requester of the entitlement")
		}
	}
	e.Grants.PutDependencies(shards)
}

// replacePath moves q to what still makes its requester eligible, if its path is replaceable.
func replacePath(e *execution.Context, shards tables.DependencyShards, q entity.Request) (isReplaced bool) {
	if !e.Requests.CanReplacePath(q) {
		return false
	}
	present, _ := e.Requests.FindPresentPath(q)
	if present.Path.ExpiresAt <= e.Summary.Floor || !e.AddDependencies(shards, q, present.Path) {
		return false
	}
	e.Requests.MoveRequest(q, present)
	ShortenRequest(e, q, present.Path.ExpiresAt)
	return true
}

type revokeSubjectOperation struct{ *pb.RevokeSubjectRequest }

// NewRevokeSubject returns the operation of Write.RevokeSubject.
func NewRevokeSubject(request *pb.RevokeSubjectRequest) execution.Operation {
	return revokeSubjectOperation{request}
}

func (o revokeSubjectOperation) ValidateRequest() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

// ExecuteWrite revokes the grants that precede this write in the log. Later ones are unaffected.
func (o revokeSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if o.Subject != e.Caller.GetSubject() {
		if refusal := e.Authorize(access.RevokeAnySubject, access.Cluster); refusal != nil {
			return refusal
		}
	} else if refusal := e.CheckAuditQuota(); refusal != nil {
		return refusal
	}
	RevokeSubject(e, o.Subject)
	return nil
}

// RevokeSubject ends the grants and memberships of subject, as the current write. The caller has authorized it.
func RevokeSubject(e *execution.Context, subject string) {
	e.Imports.BlockImports(subject)
	e.Change.Kind, e.Change.Cascades = pb.Change_SUBJECT_REVOKED, true
	revocation := e.NewRevocation()
	if e.HasRule(migration.RevocationsIdentifyWrite) {
		revocation.OperationId = e.OperationID[:]
	}
	if e.HasRule(migration.RevocationsRecordClockOutage) {
		revocation.LacksClock = e.ClockFailure != nil
	}
	if revocation.GetLacksClock() {
		revocation.LatestArrivalUnixNanos = int64(e.LatestArrival)
	}
	e.Grants.RevokeGrantee(subject, e.NewGrantID(), revocation)
}

func (o revokeOperation) DescribeRemoval(r *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	if result.GetRemoval() != nil {
		return result.Removal
	}
	id, _ := validation.ParseGrantID(validation.GrantIDField, o.GetGrantId())
	g, isUnexpired := r.FindUnexpiredGrant(id, result)
	return describeRevocation(r.View, g, isUnexpired, r.Grants.GetRevokedIndex(id) != result.GetIndex())
}

func describeRevocation(view *tables.View, g entity.Grant, isUnexpired, wasRevoked bool) *pb.Removal {
	if !isUnexpired {
		return removals.DescribeNoMatch("grant %s had already expired", g.ID)
	}
	if wasRevoked {
		return removals.DescribeNoMatch("grant %s was already revoked at index %d", g.ID, view.Grants.GetRevokedIndex(g.ID))
	}
	suffix := ""
	if g.DelegationDepth > 0 {
		suffix = ", and any grant delegated from it"
	}
	removal := &pb.Removal{GrantCount: 1}
	if q, exists := view.Requests.FindRequestOfGrant(g); exists && len(q.AdditionalResources) > 0 {
		removal.GrantCount = uint32(1 + len(q.AdditionalResources))
		suffix = ", and the other grants of request " + q.RequestId
	}
	return removals.DescribeMatch(removal, "revoked the grant of %s on %s to %s%s",
		model.Quote(strings.Join(slices.Concat(g.Actions, g.ActionSets), ",")), model.Quote(g.Resource), entity.QuoteGrantee(g.Subject), suffix)
}

func (o revokeSubjectOperation) DescribeRemoval(r *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := &pb.Removal{}
	r.CountRevokedGrants(o.Subject, o.OperationId, result, removal)
	if !removals.HasEndedAccess(removal) {
		return removals.DescribeNoMatch("%q had no active grant; subjects are matched exactly", o.Subject)
	}
	return removals.DescribeMatch(removal, "revoked %s of %q, and any grant delegated from them", removals.FormatGrantCount(removal),
		o.Subject)
}

// revokeOtherParts ends the grants that came from the same request as revoked.
func revokeOtherParts(e *execution.Context, revoked entity.Grant) {
	q, exists := e.Requests.FindRequestOfGrant(revoked)
	if !exists {
		return
	}
	e.AdditionalParts = slices.DeleteFunc(q.ListParts(), func(part *pb.ResourceAccess) bool { return part.GrantId == revoked.ID.String() })
	for _, id := range q.ListGrantIDs() {
		if other, exists := e.Grants.FindGrant(id); exists && id != revoked.ID {
			e.Grants.RevokeRecord(other, e.NewRevocation())
		}
	}
}
