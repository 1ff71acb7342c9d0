package history

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// findFaultInGraphRead holds a grant that was read to its link. Without one, a write with an unknown outcome must explain it.
func (c *checker) findFaultInGraphRead(read *Read) *finding {
	actual, index := read.Grant, c.frontier.getBefore(read.Start).index
	l := c.graph.linksByID[read.GrantID]
	if l == nil {
		mayExplain := func(l *link) bool {
			return l.id == "" && l.resource == actual.Resource && l.creation.effect.first <= actual.CreatedIndex
		}
		if slices.ContainsFunc(c.graph.grants[grantee{actual.Subject, actual.Group}], mayExplain) {
			return nil
		}
		return newFinding(UnexplainedGrant, "no write explains the grant, or one write created two")
	}
	expiresAt := toTime(actual.ExpiresAt)
	lower, upper := graphBound{isLower: true, index: c.frontier.getLastPossibleIndex(read.End)}, graphBound{index: index}
	switch {
	case !l.hasTerms(actual):
		return newFinding(WrongRead, "the grant differs from the write's result", l.creation)
	case !l.mayBeShortenedTo(expiresAt, expiresAt) &&
		!slices.ContainsFunc(l.ends, func(end linkEnd) bool { return end.expiresAt == expiresAt || end.write.outcome == unknown }):
		return newFinding(WrongRead, "no write explains expires_at", l.creation)
	case !slices.ContainsFunc(l.ends, func(end linkEnd) bool { return upper.getShortenedEnd(l, end) >= expiresAt }):
		return newFinding(LostWrite, "a shortening that had taken effect is missing", l.creation)
	case slices.ContainsFunc(l.ends, func(end linkEnd) bool {
		return lower.getShortenedEnd(l, end) > expiresAt && end.write.effect.last <= index
	}):
		return newFinding(LostWrite, "a renewal that had taken effect is missing", l.creation)
	}
	switch revoked := l.getInheritedRevocation(); {
	case actual.RevokedIndex == 0 && revoked.last <= index:
		return newFinding(LostWrite, "a revocation that had taken effect is missing", l.creation)
	case actual.RevokedIndex != 0 && (actual.RevokedIndex < revoked.first || actual.RevokedIndex > revoked.last):
		return newFinding(WrongRead, "no write explains revoked_index", l.creation)
	}
	return nil
}

// hasTerms compares the fields that no later write changes.
func (l *link) hasTerms(actual *pb.Grant) bool {
	isSameSet := func(requested, stored []string) bool {
		return slices.Equal(slices.Compact(slices.Sorted(slices.Values(requested))), slices.Sorted(slices.Values(stored)))
	}
	return l.grantee == grantee{actual.Subject, actual.Group} && l.resource == actual.Resource && l.notBefore == toTime(actual.NotBefore) &&
		l.creation.effect.last == actual.CreatedIndex && isSameSet(l.actions, actual.Actions) && isSameSet(l.actionSets, actual.ActionSets)
}

// getInheritedRevocation bounds the first index that revoked l, its parent or a membership on its path.
func (l *link) getInheritedRevocation() indexRange {
	revoked := l.revoked
	for _, dependency := range append([]*link{l.parent}, l.path...) {
		if dependency != nil {
			inherited := dependency.getInheritedRevocation()
			revoked.first = min(revoked.first, inherited.first)
			// RemoveMember skips a membership that has expired.
			if dependency == l.parent {
				revoked.last = min(revoked.last, inherited.last)
			}
		}
	}
	return revoked
}
