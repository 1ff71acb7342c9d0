package state

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

func validatePrecondition(required *pb.Precondition) *apierror.Error {
	if required.GetGrantId() == "" {
		return cmp.Or(validation.ValidateStoredName(validation.GroupField, required.GetGroup()),
			validation.ValidateGrantee(required.GetSubject(), validation.MemberGroupField, required.GetMemberGroup()))
	}
	if required.Group+required.Subject+required.MemberGroup != "" {
		return apierror.NewInvalid(validation.GrantIDField, "cannot be combined with group, subject or member_group")
	}
	_, failure := validation.ParseGrantID(validation.GrantIDField, required.GrantId)
	return failure
}

// checkPrecondition requires that the caller may see the grant, or administers the group.
func checkPrecondition(e *execution.Context, required *pb.Precondition) *apierror.Error {
	var isLive bool
	var description string
	if required.GrantId != "" {
		id, _ := validation.ParseGrantID(validation.GrantIDField, required.GrantId)
		g, exists := e.Grants.FindGrant(id)
		if exists && !e.Grants.CanSeeGrant(e.Caller, g) {
			return apierror.NewForField(apierror.PermissionDenied, validation.GrantIDField, "the caller may not see grant %s", id)
		}
		isLive = exists && e.Grants.GetRevokedIndex(id) == 0 && countsAsLive(e, g, required)
		description = "grant " + id.String()
	} else {
		if refusal := e.Groups.RequireAdministrator(e.Caller, validation.GroupField, required.Group); refusal != nil {
			return refusal
		}
		member := entity.GetMember(required)
		ids := e.Graph.ListMemberships(member, required.Group, e.Summary.GetHorizon())
		isLive = len(ids) > 0
		if needsCertainValidity(e, required) {
			slices.SortFunc(ids, model.ID.Compare)
			isLive = slices.ContainsFunc(ids, func(id model.ID) bool {
				membership, exists := e.Grants.FindMembership(id)
				return exists && countsAsLive(e, membership, required)
			})
		}
		description = fmt.Sprintf("the membership of %s in group %s", entity.QuoteGrantee(member), model.Quote(required.Group))
	}
	switch {
	case isLive && required.Absent:
		return apierror.New(apierror.FailedPrecondition, "%s exists and has not ended", description)
	case !isLive && !required.Absent:
		return apierror.New(apierror.FailedPrecondition, "%s does not exist or has ended", description)
	default:
		return nil
	}
}

func needsCertainValidity(e *execution.Context, required *pb.Precondition) bool {
	return !required.Absent && e.HasRule(migration.PreconditionsNeedCertainValidity)
}

// countsAsLive takes a record that is not revoked. One that may have ended meets a precondition neither with absent nor without.
func countsAsLive(e *execution.Context, record entity.Grant, required *pb.Precondition) bool {
	expiresAt := record.GetValidity().ExpiresAt
	if needsCertainValidity(e, required) && (expiresAt <= e.Interval.Latest || e.Summary.IsSuspendedByDataLoss(record.ID)) {
		return false
	}
	return expiresAt > e.Summary.Floor
}
