package history

import (
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// findOutrankingPath looks for a path on which every link certainly gives a higher reason than the denial.
func (g *graph) findOutrankingPath(check *Check, position releaseProof) *finding {
	lower := graphBound{graph: g, isLower: true, index: max(check.Index, position.index), earliest: check.Earliest, latest: check.Latest}
	outranksDenial := func(l *link) bool { return getPrecedence(lower.getLowestReason(l)) > getPrecedence(check.Reason) }
	meetsConditions := func(l *link) bool {
		return getPrecedence(check.Reason) < getPrecedence(pb.Reason_CONDITION_FAILED) || lower.meetsConditions(l, check)
	}
	outranking := lower.findMatchingGrant(check, outranksDenial, meetsConditions)
	if outranking == nil {
		return nil
	}
	if l := lower.findMatchingGrant(check, lower.isValid, meetsConditions); l != nil {
		return newFinding(WrongRefusal, fmt.Sprintf("a valid path leads to a matching grant at index %d", lower.index), l.creation, position)
	}
	summary := fmt.Sprintf("a path to a matching grant outranks %s at index %d", check.Reason, lower.index)
	return newFinding(WrongReason, summary, outranking.creation, position)
}

// getEarliestExpiry returns the end of an identified link without the renewals that may follow b.index.
func (b graphBound) getEarliestExpiry(l *link) Time {
	b.isLower = true
	expiresAt := b.getShortenedEnd(l, l.ends[0])
	for _, end := range l.ends {
		if end.write.effect.last <= b.index {
			expiresAt = max(expiresAt, b.getShortenedEnd(l, end))
		}
	}
	return expiresAt
}

// isRenewedBeyond reports whether an acknowledged write, at any index, has given l an end after instant. An expiry is final.
func (b graphBound) isRenewedBeyond(l *link, instant Time) bool {
	b.isLower = true
	return slices.ContainsFunc(l.ends, func(end linkEnd) bool { return end.write.outcome == succeeded && b.getShortenedEnd(l, end) > instant })
}

// getLowestReason returns the reason of the lowest precedence that l, or a link that it depends on, may give.
func (b graphBound) getLowestReason(l *link) pb.Reason {
	validity := terms{notBefore: l.notBefore, expiresAt: b.getEarliestExpiry(l)}
	mayBeRevoked := l.getInheritedRevocation().first <= b.index
	earliestEnd := validity.expiresAt
	if mayBeRevoked {
		earliestEnd = min(earliestEnd, l.creation.Start)
	}
	switch {
	case l.creation.effect.last > b.index || b.latest-retention >= earliestEnd:
		return pb.Reason_NO_GRANT
	case mayBeRevoked:
		return pb.Reason_REVOKED
	default:
		return validity.getReasonByTime(b.earliest, b.latest)
	}
}

// findFaultInDenialCause requires a path to the named grant with a link of which the reason is true. As with a single
// grant (see isRevocable), that path may be from a later index, but one of equal precedence must exist at the check's index.
func (c *checker) findFaultInDenialCause(check *Check) *finding {
	equivalentReasons := []pb.Reason{pb.Reason_REVOKED, pb.Reason_EXPIRED}
	switch {
	case check.Reason == pb.Reason_NO_GRANT && check.GrantID != "":
		return newFinding(WrongReason, "NO_GRANT names a grant")
	case check.Reason == pb.Reason_NOT_YET_VALID || check.Reason == pb.Reason_VALIDITY_UNCERTAIN:
		equivalentReasons = []pb.Reason{check.Reason}
	case !slices.Contains(equivalentReasons, check.Reason):
		return nil
	}
	upper := graphBound{graph: &c.graph, index: check.Index, earliest: check.Earliest, latest: check.Latest}
	if !upper.hasDenyingPath(check, acceptAnyLink, equivalentReasons...) {
		return newFinding(WrongReason, "no path to a matching grant gives the reason at the check's index")
	}
	upper.lastIndex = c.frontier.getLastPossibleIndex(check.End)
	if !upper.hasDenyingPath(check, check.mayNameLink, check.Reason) {
		return newFinding(WrongReason, "the reason is not true of any link on a path to the named grant")
	}
	return nil
}

// hasDenyingPath reports whether a path to an accepted grant has a link that may give one of reasons.
func (b graphBound) hasDenyingPath(check *Check, isAccepted linkFilter, reasons ...pb.Reason) bool {
	mayExist := func(l *link) bool { return b.isAdded(l.creation) }
	isCause := func(l *link) bool {
		return slices.ContainsFunc(reasons, func(reason pb.Reason) bool { return b.mayGiveReason(l, check, reason) })
	}
	// deniedGroups are those to which a path with such a membership leads.
	var deniedGroups []grantee
	for _, member := range b.appendGroups([]grantee{{subject: check.Subject}}, mayExist) {
		for _, l := range b.memberships[member] {
			if mayExist(l) && isCause(l) {
				deniedGroups = append(deniedGroups, grantee{group: l.group})
			}
		}
	}
	deniedGroups = b.appendGroups(deniedGroups, mayExist)
	if isCause(b.getEveryoneMembership(check.Subject)) {
		deniedGroups = append(deniedGroups, everyone)
	}
	return b.findMatchingGrant(check, mayExist, func(l *link) bool {
		return isAccepted(l) && (isCause(l) || slices.Contains(deniedGroups, l.grantee))
	}) != nil
}

// mayGiveReason takes a denial other than NO_GRANT. Neither the validity nor the revokes of a link without an ID are known.
func (b graphBound) mayGiveReason(l *link, check *Check, reason pb.Reason) bool {
	switch {
	case l.id == "":
		return true
	case reason == pb.Reason_REVOKED:
		return l.getInheritedRevocation().first <= max(b.index, b.lastIndex)
	case reason == pb.Reason_EXPIRED:
		return b.getEarliestExpiry(l) <= b.earliest && !b.isRenewedBeyond(l, b.earliest)
	case reason == pb.Reason_NOT_YET_VALID:
		return b.latest < l.notBefore
	default:
		isInInterval := func(instant Time) bool { return b.earliest < instant && instant <= b.latest }
		return isInInterval(l.notBefore) || b.mayHaveUncertainCondition(l, check) || l.mayBeShortenedTo(b.earliest+1, b.latest) ||
			slices.ContainsFunc(l.ends, func(end linkEnd) bool { return isInInterval(end.expiresAt) || end.write.outcome == unknown })
	}
}

// mayHaveUncertainCondition reports whether the conditions of l may hold in a part of the interval, but need not hold in all of it.
func (b graphBound) mayHaveUncertainCondition(l *link, check *Check) bool {
	inAnyPart := b
	inAnyPart.earliest, inAnyPart.latest = b.latest, b.earliest
	isCertainAt := func(index uint64) bool {
		return graphBound{graph: b.graph, isLower: true, index: index, earliest: b.earliest, latest: b.latest}.meetsConditions(l, check)
	}
	return inAnyPart.meetsConditions(l, check) && (!isCertainAt(b.index) || !isCertainAt(max(b.index, b.lastIndex)))
}
