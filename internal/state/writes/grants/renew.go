package grants

import (
	"cmp"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/quota"
)

const membershipIDField = "membership_id"

type renewOperation struct{ *pb.RenewRequest }

// NewRenew returns the operation of Write.Renew.
func NewRenew(request *pb.RenewRequest) execution.Operation {
	return renewOperation{request}
}

// GetNotBefore makes the operation a ValidityRequest. A renewal keeps the start.
func (renewOperation) GetNotBefore() *timestamppb.Timestamp { return nil }

func (o renewOperation) ValidateRequest() *apierror.Error {
	var failure *apierror.Error
	switch _, isMembershipID := entity.MembershipIDKind.ParseID(o.GetMembershipId()); {
	case o.GetMembershipId() == "":
		_, failure = validation.ParseGrantID(validation.GrantIDField, o.GetGrantId())
	case o.GetGrantId() != "":
		failure = apierror.NewInvalid(membershipIDField, "cannot be combined with grant_id")
	case !isMembershipID:
		failure = apierror.NewInvalid(membershipIDField,
			"%s is not a membership ID such as m_00000000002a0000c0ffee42", model.Quote(o.GetMembershipId()))
	}
	return cmp.Or(failure, validation.ValidateValidity(o), validation.RequireEnd(o, "grant"))
}

// ExecuteWrite moves the end of the stored value, so that its ID, and the grants delegated from it, remain.
func (o renewOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	target, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	previous, floor := target.GetValidity(), e.Summary.Floor
	period, refusal := entity.ResolveValidity(o, entity.Validity{NotBefore: max(floor, previous.NotBefore)}, floor)
	if refusal = cmp.Or(o.checkLive(e, target), refusal, o.checkEnd(e, target, period.ExpiresAt)); refusal != nil {
		return refusal
	}
	if _, group := target.SplitGrantee(); target.MemberOf == "" && e.HasRule(migration.RenewalsAuthorizeGroups) {
		if refusal := checkGroupReferences(e, group, target.Condition); refusal != nil {
			return refusal
		}
	}
	e.HasNoEffect = period.ExpiresAt == previous.ExpiresAt
	if !e.HasNoEffect || e.HasRule(migration.IdleRenewalsAreCharged) {
		quotas, refusal := quota.ChargeRenewal(e, target, period.ExpiresAt, o.GetReason())
		if refusal != nil {
			return refusal
		}
		e.Quotas.PutQuotas(quotas)
	}
	if !e.HasNoEffect {
		e.Grants.RenewRecord(target, period.ExpiresAt)
	}
	if target.MemberOf != "" {
		e.Change = target.ToMembershipChange(pb.Change_MEMBERSHIP_RENEWED)
		e.Outcome.Result = &pb.WriteResult{Membership: target.ToMembership(0)}
	} else {
		e.Change = target.FillChange(e.Change, pb.Change_GRANT_RENEWED)
		e.Outcome.Result = &pb.WriteResult{Grant: target.ToProto(0)}
	}
	return nil
}

// findTarget accepts a caller that could issue the target now. Its grantee cannot renew it.
func (o renewOperation) findTarget(e *execution.Context) (entity.Grant, *apierror.Error) {
	if o.MembershipId != "" {
		return o.findMembership(e)
	}
	subject := e.Caller.GetSubject()
	target, refusal := e.Grants.FindPermittedGrant(e.Caller, validation.GrantIDField, o.GrantId, func(g entity.Grant) bool {
		return e.Grants.IsIssuedBy(g, subject) || e.Grants.CanSeeGrant(e.Caller, g)
	})
	switch {
	case refusal != nil:
		return target, refusal
	case !isDelegator(target, subject) && !e.IsAuthorized(access.ManageResource, target.GetPattern()):
		return target, apierror.NewForField(apierror.PermissionDenied, validation.GrantIDField,
			"%s did not delegate grant %s, and is neither an admin nor an issuer for its resource", model.Quote(subject), target.ID)
	case len(target.RequestKey) > 0:
		return target, apierror.NewForField(apierror.FailedPrecondition, validation.GrantIDField,
			"grant %s came from an access request, whose approval and max_ttl cover only its present end; request access again, or an extension",
			target.ID)
	}
	target.FillChange(e.Change, pb.Change_KIND_UNSPECIFIED)
	return target, nil
}

func isDelegator(g entity.Grant, subject string) bool {
	return g.Issuer == subject && !g.GetParentID().IsZero()
}

func (o renewOperation) findMembership(e *execution.Context) (entity.Grant, *apierror.Error) {
	id, _ := entity.MembershipIDKind.ParseID(o.MembershipId)
	target, exists := e.Grants.FindMembership(id)
	switch _, memberGroup := target.SplitGrantee(); {
	case exists && e.Groups.IsAdministrator(e.Caller, e.Groups.GetGroup(target.MemberOf)):
		return target, e.Groups.AuthorizeMembership(e.Caller, target.MemberOf, memberGroup)
	case e.IsAuthorized(access.AdministerAnyGroup, access.Cluster):
		return target, apierror.NewForField(apierror.NotFound, membershipIDField,
			"membership %s does not exist, or expired more than %s ago", o.MembershipId, model.RetryWindow)
	default:
		return target, apierror.NewForField(apierror.PermissionDenied, membershipIDField,
			"membership %s does not exist, or %s does not administer its group", o.MembershipId, model.Quote(e.Caller.GetSubject()))
	}
}

// checkLive refuses a target that has ended, or that may end before the renewal is released.
func (o renewOperation) checkLive(e *execution.Context, target entity.Grant) *apierror.Error {
	name, expiresAt := cmp.Or(o.MembershipId, o.GrantId), target.GetValidity().ExpiresAt
	switch revokedIndex := e.Grants.GetRevokedIndex(target.ID); {
	case revokedIndex != 0:
		return apierror.New(apierror.FailedPrecondition, "%s was revoked at index %d, and a renewal revives nothing", name, revokedIndex)
	case expiresAt <= e.Interval.Earliest:
		return apierror.New(apierror.FailedPrecondition, "%s expired at %s, and a renewal revives nothing", name, expiresAt)
	case expiresAt <= e.Interval.Latest.Add(entity.MinRenewalMargin):
		return apierror.New(apierror.FailedPrecondition,
			"%s expires at %s; a renewal must precede that by %s", name, expiresAt, entity.MinRenewalMargin)
	case e.Summary.IsSuspendedByDataLoss(target.ID):
		return apierror.New(apierror.FailedPrecondition, "%s is suspended after a data loss, until an admin accepts the grants", name)
	}
	return nil
}

// checkEnd keeps ExpiresAt within the ends of the target's parent and memberships, and within an issuer's max_ttl.
// It also refuses a delegate that its entitlement no longer names.
func (o renewOperation) checkEnd(e *execution.Context, target entity.Grant, expiresAt model.Time) *apierror.Error {
	if previous := target.GetValidity().ExpiresAt; expiresAt < previous {
		return apierror.NewForField(apierror.FailedPrecondition, entity.GetEndField(o),
			"the end %s is before the present end %s, and a renewal only extends", expiresAt, previous)
	}
	for _, id := range append(target.GetPath(), target.GetParentID()) {
		link, exists := e.Grants.FindRecord(id)
		if exists && id == target.GetParentID() {
			subject, group := target.SplitGrantee()
			if refusal := checkApprovedDelegate(e, link, subject, group); refusal != nil {
				return refusal
			}
		}
		if exists && expiresAt > link.GetValidity().ExpiresAt {
			name := "the parent"
			if link.MemberOf != "" {
				name = "membership " + entity.MembershipIDKind.FormatID(id)
			}
			return newWideningError(entity.GetEndField(o), "the end %s is after the expires_at %s of %s", expiresAt, link.GetValidity().ExpiresAt,
				name)
		}
	}
	if target.MemberOf != "" || isDelegator(target, e.Caller.GetSubject()) {
		return nil
	}
	return authorizeEnd(e, o, target.GetPattern(), expiresAt)
}
