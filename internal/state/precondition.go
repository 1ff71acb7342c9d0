package state

import (
	"cmp"
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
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
		isLive = exists && e.Grants.GetRevokedIndex(id) == 0 && g.GetValidity().ExpiresAt > e.Summary.Floor
		description = "grant " + id.String()
	} else {
		if refusal := e.Groups.RequireAdministrator(e.Caller, validation.GroupField, required.Group); refusal != nil {
			return refusal
		}
		member := entity.GetMember(required)
		isLive = len(e.Graph.ListMemberships(member, required.Group, e.Summary.GetHorizon())) > 0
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
