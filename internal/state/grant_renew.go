package state

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
)

const (
	membershipIDField = "membership_id"
	// minRenewalMargin is the validity that must remain at a renewal. It exceeds the usual
	// time to a write's release, so that no replica reaches the old end before it has the new one.
	minRenewalMargin = 500 * time.Millisecond
)

type renewOperation struct{ *pb.RenewRequest }

// GetNotBefore makes the operation a validityRequest. A renewal keeps the start.
func (renewOperation) GetNotBefore() *timestamppb.Timestamp { return nil }

func (o renewOperation) validate() *apierror.Error {
	var failure *apierror.Error
	switch _, isMembershipID := membershipIDKind.parseID(o.GetMembershipId()); {
	case o.GetMembershipId() == "":
		_, failure = parseGrantID(grantIDField, o.GetGrantId())
	case o.GetGrantId() != "":
		failure = apierror.NewInvalid(membershipIDField, "cannot be combined with grant_id")
	case !isMembershipID:
		failure = apierror.NewInvalid(membershipIDField,
			"%s is not a membership ID such as m_00000000002a0000c0ffee42", model.Quote(o.GetMembershipId()))
	}
	return cmp.Or(failure, validateValidity(o), requireEnd(o, "grant"))
}

// execute moves the end of the stored value, so that its ID, and the grants delegated from it, remain.
func (o renewOperation) execute(e *execution) *apierror.Error {
	target, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	previous, floor := target.getValidity(), e.summary.Floor
	period, refusal := resolveValidity(o, validity{notBefore: max(floor, previous.notBefore)}, floor)
	if refusal = cmp.Or(o.checkLive(e, target), refusal, o.checkEnd(e, target, period.expiresAt)); refusal != nil {
		return refusal
	}
	if e.hasNoEffect = period.expiresAt == previous.expiresAt; !e.hasNoEffect {
		quotas, refusal := quotaCharger{e}.chargeRenewal(target, period.expiresAt, o.GetReason())
		if refusal != nil {
			return refusal
		}
		e.putQuotas(quotas)
		e.grantWriter.renewRecord(target, period.expiresAt)
	}
	if target.MemberOf != "" {
		e.change, e.outcome.Result = target.toMembershipChange(pb.Change_MEMBERSHIP_RENEWED), &pb.WriteResult{Membership: target.toMembership(0)}
	} else {
		e.change, e.outcome.Result = target.fillChange(e.change, pb.Change_GRANT_RENEWED), &pb.WriteResult{Grant: target.toProto(0)}
	}
	return nil
}

// renewRecord moves the end of a grant or a membership to a later time.
func (w grantWriter) renewRecord(target storedGrant, expiresAt model.Time) {
	w.unlistGrant(target)
	target.ExpiresAtUnixNanos, target.RenewedIndex, target.RenewedUnixNanos = int64(expiresAt), w.summary.Index, int64(w.summary.Floor)
	w.putRecord(target)
	w.index.Renew(target.id, w.summary.Index, expiresAt)
}

// findTarget accepts a caller that could issue the target now. Its holder cannot renew it.
func (o renewOperation) findTarget(e *execution) (storedGrant, *apierror.Error) {
	if o.MembershipId != "" {
		return o.findMembership(e)
	}
	subject := e.caller.GetSubject()
	target, refusal := e.grants.findPermittedGrant(e.caller, grantIDField, o.GrantId, func(g storedGrant) bool {
		return e.grants.isIssuedBy(g, subject) || e.grants.canSeeGrant(e.caller, g)
	})
	switch {
	case refusal != nil:
		return target, refusal
	case !isDelegator(target, subject) && !e.summary.Access.CoversScope(e.caller, access.RoleIssuer, target.getPattern()):
		return target, apierror.NewForField(apierror.PermissionDenied, grantIDField,
			"%s did not delegate grant %s, and is neither an admin nor an issuer for its resource", model.Quote(subject), target.id)
	case len(target.RequestKey) > 0:
		return target, apierror.NewForField(
			apierror.FailedPrecondition,
			grantIDField,
			"grant %s came from an access request, whose approval and max_ttl cover only its present end; request access again, or an extension",
			target.id,
		)
	}
	target.fillChange(e.change, pb.Change_KIND_UNSPECIFIED)
	return target, nil
}

func isDelegator(g storedGrant, subject string) bool {
	return g.Issuer == subject && !g.getParentID().IsZero()
}

func (o renewOperation) findMembership(e *execution) (storedGrant, *apierror.Error) {
	id, _ := membershipIDKind.parseID(o.MembershipId)
	target, exists := e.grants.findMembership(id)
	switch _, memberGroup := target.splitHolder(); {
	case exists && e.groups.isAdministrator(e.caller, e.groups.getGroup(target.MemberOf)):
		return target, e.groups.authorizeMembership(e.caller, target.MemberOf, memberGroup)
	case e.summary.Access.HasRole(e.caller, access.RoleAdmin):
		return target, apierror.NewForField(apierror.NotFound, membershipIDField,
			"membership %s does not exist, or expired more than %s ago", o.MembershipId, model.RetryWindow)
	default:
		return target, apierror.NewForField(apierror.PermissionDenied, membershipIDField,
			"membership %s does not exist, or %s does not administer its group", o.MembershipId, model.Quote(e.caller.GetSubject()))
	}
}

// checkLive refuses a target that has ended, or that may end before the renewal is released.
func (o renewOperation) checkLive(e *execution, target storedGrant) *apierror.Error {
	name, expiresAt := cmp.Or(o.MembershipId, o.GrantId), target.getValidity().expiresAt
	switch revokedIndex := e.grants.getRevokedIndex(target.id); {
	case revokedIndex != 0:
		return apierror.New(apierror.FailedPrecondition, "%s was revoked at index %d, and a renewal revives nothing", name, revokedIndex)
	case expiresAt <= e.interval.Earliest:
		return apierror.New(apierror.FailedPrecondition, "%s expired at %s, and a renewal revives nothing", name, expiresAt)
	case expiresAt <= e.interval.Latest.Add(minRenewalMargin):
		return apierror.New(apierror.FailedPrecondition, "%s expires at %s; a renewal must precede that by %s", name, expiresAt, minRenewalMargin)
	case e.summary.dataLoss.isSuspended(target.id):
		return apierror.New(apierror.FailedPrecondition, "%s is suspended after a data loss, until an admin accepts the grants", name)
	}
	return nil
}

// checkEnd keeps expiresAt within the ends of the target's parent and memberships, and within an issuer's max_ttl.
func (o renewOperation) checkEnd(e *execution, target storedGrant, expiresAt model.Time) *apierror.Error {
	if previous := target.getValidity().expiresAt; expiresAt < previous {
		return apierror.NewForField(apierror.FailedPrecondition, getEndField(o),
			"the end %s is before the present end %s, and a renewal only extends", expiresAt, previous)
	}
	for _, id := range append(target.getPath(), target.getParentID()) {
		if link, exists := e.grants.findRecord(id); exists && expiresAt > link.getValidity().expiresAt {
			name := "the parent"
			if link.MemberOf != "" {
				name = "membership " + membershipIDKind.formatID(id)
			}
			return newWideningError(getEndField(o), "the end %s is after the expires_at %s of %s", expiresAt, link.getValidity().expiresAt, name)
		}
	}
	if target.MemberOf != "" || isDelegator(target, e.caller.GetSubject()) {
		return nil
	}
	return e.grantWriter.authorizeEnd(o, target.getPattern(), expiresAt)
}
