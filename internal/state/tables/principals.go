package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// Eligibility is the stored group through which a caller is a principal. It is empty if the caller needs none.
type Eligibility struct {
	Group string
	Path  model.Path
}

// MatchPrincipal reports whether caller is one of principals throughout interval. It prefers a stored group
// to a credential's group, because only the end of a stored membership can end access.
func (t GroupTable) MatchPrincipal(
	principals *pb.Principals,
	caller *wire.Caller,
	interval model.Interval,
) (best Eligibility, isMatch bool) {
	if slices.Contains(principals.GetSubjects(), caller.GetSubject()) {
		return best, true
	}
	t.Meter.CountSteps(metering.StepsPerGet * len(principals.GetStoredGroups()))
	for _, group := range principals.GetStoredGroups() {
		path, isMember := t.FindPath(caller.GetSubject(), group, interval)
		if isMember && path.ExpiresAt > best.Path.ExpiresAt && t.GetGroup(group).DeletedIndex == 0 {
			best = Eligibility{group, path}
		}
	}
	return best, best.Group != "" || entity.IncludesCaller(principals, caller)
}

// IsPrincipalAtFloor is MatchPrincipal for a caller without a clock.
func (t GroupTable) IsPrincipalAtFloor(principals *pb.Principals, caller *wire.Caller) bool {
	_, isMatch := t.MatchPrincipal(principals, caller, model.Interval{Earliest: t.Summary.Floor, Latest: t.Summary.Floor})
	return isMatch
}

// CheckStoredGroups refuses a name that is not that of an existing group. A deleted group that
// previous has may stay, so that its deletion blocks no other update of an entitlement.
func (t GroupTable) CheckStoredGroups(field string, principals, previous *pb.Principals) *apierror.Error {
	for _, group := range principals.GetStoredGroups() {
		if t.HasFormat3() && slices.Contains(previous.GetStoredGroups(), group) {
			continue
		}
		if _, refusal := t.FindLiveGroup(field+".stored_groups", group); refusal != nil {
			return refusal
		}
	}
	return nil
}

// CheckApproversExist refuses a request that could only time out, because the groups of its approvers were deleted.
func (t GroupTable) CheckApproversExist(source *pb.Entitlement) *apierror.Error {
	approvers := source.GetApprovers()
	isLive := func(group string) bool { return t.GetGroup(group).DeletedIndex == 0 }
	if !t.HasFormat3() || len(approvers.GetSubjects()) >= int(source.RequiredApprovals) ||
		len(approvers.GetGroups()) > 0 || slices.ContainsFunc(approvers.GetStoredGroups(), isLive) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, validation.EntitlementField,
		"%q has too few approvers since the deletion of the groups %q; an admin or an issuer must give it others",
		source.Name, approvers.GetStoredGroups())
}
