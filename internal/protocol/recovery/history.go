package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/wire"
)

// Each accepted data loss starts a history with a new ID, and abandons what the lost disks had. If a copy of such a disk
// returns, it must win no cold start. A loss raises the term to the present time for that purpose (getTermAfterLoss), but
// without a clock the survivors cannot exceed the terms of an earlier loss that they never saw.
//
// A cold start therefore also counts disks. Every voter stores the founding term of a loss before the new history begins. So each
// disk that is not rolled back supports the current history: it has that history, or awaits it. The fault model allows too few
// rolled-back disks to support an abandoned history in the same way.
//
// The predecessor of the current history can have that support too, while most disks still await their transfer. Its terms are
// lower by at least minTermStep, so it loses. In any other unclear case, the cold start waits for an operator.

// getHistoryID returns 0 for a disk that has applied nothing.
func getHistoryID(offer *wire.Offer) uint64 { return cmp.Or(offer.HistoryId, offer.Log.GetHistoryId()) }

// getLastDiskTerm returns the term of the last entry on the disk, even if offer omits that entry.
func getLastDiskTerm(offer *wire.Offer) uint64 { return max(offer.LastTerm, offer.LastEntry.GetTerm()) }

func haveDifferentHistories(left, right *wire.Offer) bool {
	leftID, rightID := getHistoryID(left), getHistoryID(right)
	return leftID != 0 && rightID != 0 && leftID != rightID
}

// areSeparatedByLoss reports whether two terms are further apart than elections can move them.
func areSeparatedByLoss(left, right uint64) bool {
	return max(left, right)-min(left, right) >= minTermStep
}

// supportsHistory reports whether the disk of offer has the history of holder, or has stored its founding term and awaits it.
func supportsHistory(offer, holder *wire.Offer) bool {
	awaitsHistory := areSeparatedByLoss(offer.Term, getLastDiskTerm(offer)) && offer.Term > getLastDiskTerm(offer)
	return !haveDifferentHistories(offer, holder) || awaitsHistory && !areSeparatedByLoss(offer.Term, getLastDiskTerm(holder))
}

// listSupportedHolders returns the offers whose history has more supporting disks than can be rolled back.
func listSupportedHolders(offers []*wire.Offer) (holders []*wire.Offer) {
	for _, holder := range offers {
		supportCount := countMatches(offers, func(offer *wire.Offer) bool {
			return offer.Condition == wire.DiskCondition_DISK_INTACT && supportsHistory(offer, holder)
		})
		if getHistoryID(holder) != 0 && supportCount >= getFaultModel(offers).GetMinVerifiedDiskCount() {
			holders = append(holders, holder)
		}
	}
	return holders
}

// historyComparison divides the offers of a cold start by their histories.
type historyComparison struct {
	current, abandoned []*wire.Offer
	// isAmbiguous is true if the offers do not show which history is current. Both lists are then empty.
	isAmbiguous bool
}

// compareHistories takes the offers of all voters. After a data loss any number of disks may be rolled back, so it then counts none.
func compareHistories(offers []*wire.Offer) (result historyComparison) {
	hasOtherHistory := func(offer *wire.Offer) bool { return findOtherHistory(offer, offers) != nil }
	if _, hasLoss := findLoss(offers); hasLoss || !slices.ContainsFunc(offers, hasOtherHistory) {
		return historyComparison{current: offers}
	}
	holders := listSupportedHolders(offers)
	for _, offer := range offers {
		if slices.ContainsFunc(holders, func(holder *wire.Offer) bool { return supportsHistory(offer, holder) }) {
			result.current = append(result.current, offer)
		} else {
			result.abandoned = append(result.abandoned, offer)
		}
	}
	isUnordered := func(holder *wire.Offer) bool {
		return slices.ContainsFunc(holders, func(other *wire.Offer) bool {
			return haveDifferentHistories(holder, other) && !areSeparatedByLoss(getLastDiskTerm(holder), getLastDiskTerm(other))
		})
	}
	if len(holders) == 0 || slices.ContainsFunc(holders, isUnordered) || slices.ContainsFunc(result.abandoned, result.isLaterThanCurrent) {
		return historyComparison{isAmbiguous: true}
	}
	return result
}

// isLaterThanCurrent reports whether both the term and the time floor of offer exceed those of every current offer.
// The disks that support the current history may then all be restored copies.
func (h historyComparison) isLaterThanCurrent(offer *wire.Offer) bool {
	return !slices.ContainsFunc(h.current, func(other *wire.Offer) bool {
		return getLastDiskTerm(other) >= getLastDiskTerm(offer) || other.Evidence.GetFloorUnixNanos() >= offer.Evidence.GetFloorUnixNanos()
	})
}

// isAbandoned reports whether the disk of node has an abandoned history.
func (h historyComparison) isAbandoned(node string) bool {
	return slices.ContainsFunc(h.abandoned, func(offer *wire.Offer) bool { return offer.Node == node })
}

// findOtherHistory returns the first of offers whose history differs from that of offer, or nil.
func findOtherHistory(offer *wire.Offer, offers []*wire.Offer) *wire.Offer {
	if index := slices.IndexFunc(offers, func(other *wire.Offer) bool { return haveDifferentHistories(offer, other) }); index >= 0 {
		return offers[index]
	}
	return nil
}

// dependsOnAbandonedHistory reports whether an abandoned history would supply the log or the term of the new cluster.
// With its term, the other disks would appear to await that history if the cold start were interrupted.
func (h historyComparison) dependsOnAbandonedHistory(offers []*wire.Offer) bool {
	return h.isAbandoned(selectWinner(offers).Node) || h.isAbandoned(slices.MaxFunc(offers, compareTerms).Node)
}
