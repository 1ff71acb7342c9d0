package state

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	maxPrincipalCount = 256
	// maxStoredGroupCount bounds the searches for a path that matching one caller takes.
	maxStoredGroupCount = 16
)

func validatePrincipals(field string, principals *pb.Principals) *apierror.Error {
	switch count := countPrincipals(principals); {
	case count == 0:
		return apierror.NewInvalid(field, "must contain at least one subject or group")
	case count > maxPrincipalCount:
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d subjects and groups, and the limit is %d", count, maxPrincipalCount)
	}
	var failure *apierror.Error
	for position, subject := range principals.GetSubjects() {
		failure = cmp.Or(failure, model.ValidateSubject(fmt.Sprintf("%s.subjects[%d]", field, position), subject))
	}
	for position, group := range principals.GetGroups() {
		failure = cmp.Or(failure, model.ValidateSubject(fmt.Sprintf("%s.groups[%d]", field, position), group))
	}
	if count := len(principals.GetStoredGroups()); count > maxStoredGroupCount {
		return apierror.NewForField(apierror.LimitExceeded, field, "has %d stored groups, and the limit is %d", count, maxStoredGroupCount)
	}
	for position, group := range principals.GetStoredGroups() {
		failure = cmp.Or(failure, validateStoredName(fmt.Sprintf("%s.stored_groups[%d]", field, position), group))
	}
	return failure
}

func countPrincipals(principals *pb.Principals) int {
	return len(principals.GetSubjects()) + len(principals.GetGroups()) + len(principals.GetStoredGroups())
}

func canonicalizePrincipals(principals *pb.Principals) *pb.Principals {
	return &pb.Principals{
		Subjects: sortDistinct(principals.GetSubjects()), Groups: sortDistinct(principals.GetGroups()),
		StoredGroups: sortDistinct(principals.GetStoredGroups()),
	}
}

// coversPrincipals reports whether outer, which is canonical, names everything that inner does.
func coversPrincipals(outer, inner *pb.Principals) bool {
	containsAll := func(names, required []string) bool {
		return !slices.ContainsFunc(required, func(name string) bool { return !containsSorted(names, name) })
	}
	return containsAll(outer.GetSubjects(), inner.GetSubjects()) && containsAll(outer.GetGroups(), inner.GetGroups()) &&
		containsAll(outer.GetStoredGroups(), inner.GetStoredGroups())
}

// includesCaller ignores stored groups.
func includesCaller(principals *pb.Principals, caller *wire.Caller) bool {
	return slices.Contains(principals.GetSubjects(), caller.GetSubject()) ||
		slices.ContainsFunc(caller.GetGroups(), func(group string) bool {
			_, found := slices.BinarySearch(principals.GetGroups(), group)
			return found
		})
}

// eligibility is the stored group through which a caller is a principal. It is empty if the caller needs none.
type eligibility struct {
	group string
	path  model.Path
}

// matchPrincipal reports whether caller is one of principals throughout interval. It prefers a stored group
// to a credential's group, because only the end of a stored membership can end access.
func (t groupTable) matchPrincipal(
	principals *pb.Principals,
	caller *wire.Caller,
	interval model.Interval,
) (best eligibility, isMatch bool) {
	if slices.Contains(principals.GetSubjects(), caller.GetSubject()) {
		return best, true
	}
	t.meter.CountSteps(stepsPerGet * len(principals.GetStoredGroups()))
	for _, group := range principals.GetStoredGroups() {
		path, isMember := t.findPath(caller.GetSubject(), group, interval)
		if isMember && path.ExpiresAt > best.path.ExpiresAt && t.getGroup(group).DeletedIndex == 0 {
			best = eligibility{group, path}
		}
	}
	return best, best.group != "" || includesCaller(principals, caller)
}

// isPrincipalAtFloor is matchPrincipal for a caller without a clock.
func (t groupTable) isPrincipalAtFloor(principals *pb.Principals, caller *wire.Caller) bool {
	_, isMatch := t.matchPrincipal(principals, caller, model.Interval{Earliest: t.summary.Floor, Latest: t.summary.Floor})
	return isMatch
}

// checkStoredGroups refuses a name that is not that of an existing group. A deleted group that
// previous has may stay, so that its deletion blocks no other update of an entitlement.
func (t groupTable) checkStoredGroups(field string, principals, previous *pb.Principals) *apierror.Error {
	for _, group := range principals.GetStoredGroups() {
		if t.hasFormat3() && slices.Contains(previous.GetStoredGroups(), group) {
			continue
		}
		if _, refusal := t.findLiveGroup(field+".stored_groups", group); refusal != nil {
			return refusal
		}
	}
	return nil
}

// checkApproversExist refuses a request that could only time out, because the groups of its approvers were deleted.
func (t groupTable) checkApproversExist(source *pb.Entitlement) *apierror.Error {
	approvers := source.GetApprovers()
	isLive := func(group string) bool { return t.getGroup(group).DeletedIndex == 0 }
	if !t.hasFormat3() || len(approvers.GetSubjects()) >= int(source.RequiredApprovals) ||
		len(approvers.GetGroups()) > 0 || slices.ContainsFunc(approvers.GetStoredGroups(), isLive) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, entitlementField,
		"%q has too few approvers since the deletion of the groups %q; an admin or an issuer must give it others",
		source.Name, approvers.GetStoredGroups())
}
