package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/metering"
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
	t.view.Meter.CountSteps(metering.StepsPerGet * len(principals.GetStoredGroups()))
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
	_, isMatch := t.MatchPrincipal(principals, caller, model.Interval{Earliest: t.view.Summary.Floor, Latest: t.view.Summary.Floor})
	return isMatch
}
