package elevation

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/grants"
)

// Running access ends with the author of its entitlement, and a delegation with the appointment of its delegate.

const (
	delegateRemovalReason  = "no longer a delegate of the entitlement"
	authorSuspensionReason = "the author of the entitlement was suspended"
	// maxEndedDelegationCount bounds the audit events of an update that removes delegates.
	maxEndedDelegationCount = 5000
)

// EndAccessUnderAuthor accompanies the suspension of subject. It acts at the end of the current
// write, which can still reinstate the subject, and takes no ID after these revocations.
func EndAccessUnderAuthor(e *execution.Context, subject string) {
	if e.HasRule(migration.AccessEndsWithItsAuthority) && e.Summary.IsAuthorInAnyCase(subject) {
		e.DeferEffect(func() { endAccessUnderSuspendedAuthor(e, model.LowercaseASCII(subject)) })
	}
}

// endAccessUnderSuspendedAuthor revokes each active request. A suspension is never
// refused, so it revokes an entitlement itself if its requests exceed maxEndedRequestBytes.
func endAccessUnderSuspendedAuthor(e *execution.Context, lowercaseAuthor string) {
	var sources []entity.Entitlement
	e.Meter.CountSteps(e.Summary.GetEntitlementCount())
	for source := range e.Summary.WalkEntitlements() {
		if model.LowercaseASCII(source.ResolveAuthor().GetSubject()) == lowercaseAuthor {
			sources = append(sources, source)
		}
	}
	slices.SortFunc(sources, func(a, b entity.Entitlement) int { return a.ID.Compare(b.ID) })
	remainingBytes := maxEndedRequestBytes
	for _, source := range slices.DeleteFunc(sources, func(source entity.Entitlement) bool { return !isAuthorSuspended(e, source) }) {
		var requests []entity.Request
		for q := range walkActiveRequests(e, source) {
			if requests, remainingBytes = append(requests, q), remainingBytes-q.SizeVT(); remainingBytes < 0 {
				break
			}
		}
		if len(requests) > 0 && remainingBytes < 0 {
			RecordEntitlementRevocation(e, source, authorSuspensionReason)
			continue
		}
		for _, q := range requests {
			revokeRequest(e, q, authorSuspensionReason)
		}
	}
}

// RecordEntitlementRevocation is RevokeEntitlement as a derived write with reason.
func RecordEntitlementRevocation(e *execution.Context, source entity.Entitlement, reason string) {
	request := &pb.RevokeEntitlementRequest{Entitlement: source.Name, Reason: reason}
	e.RecordDerivedWrite(
		&pb.Write{Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: request}},
		func() { RevokeEntitlement(e, source) },
	)
}

// listDelegationsToRemovedDelegates returns the live delegations from access under previous that updated would refuse.
func listDelegationsToRemovedDelegates(e *execution.Context, previous, updated entity.Entitlement) ([]entity.Grant, *apierror.Error) {
	isRemoved := func(pattern string) bool { return !slices.Contains(updated.Delegates, pattern) }
	if !e.HasRule(migration.AccessEndsWithItsAuthority) || !slices.ContainsFunc(previous.Delegates, isRemoved) {
		return nil, nil
	}
	refusal := apierror.NewForField(apierror.LimitExceeded, delegatesField,
		"the removal would examine more than %d requested grants, or end more than %d delegations; revoke the entitlement and create another",
		maxExaminedRequestCount, maxEndedDelegationCount)
	var parentIDs []model.ID
	for q := range walkActiveRequests(e, previous) {
		e.CountExpansionSteps(1)
		if parentIDs = append(parentIDs, q.ListGrantIDs()...); len(parentIDs) > maxExaminedRequestCount {
			return nil, refusal
		}
	}
	var delegations []entity.Grant
	for g := range grants.WalkDelegations(e, parentIDs, e.Summary.Floor) {
		isNewlyNamed := slices.Contains(updated.Delegates, g.Subject) && !slices.Contains(previous.Delegates, g.Subject)
		if !isNewlyNamed && !e.GetPersonTable().IsDelegate(updated, g.Subject) {
			if delegations = append(delegations, g); len(delegations) > maxEndedDelegationCount {
				return nil, refusal
			}
		}
	}
	return delegations, nil
}
