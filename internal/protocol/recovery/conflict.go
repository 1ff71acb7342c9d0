package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// The most up-to-date log has every committed entry only if an index and a term identify an entry, and no majority has
// forgotten one. A memory image can break both, so a replica compares hashes before it lets another log replace its own.
//
// The tail of a log is its unapplied entries. If two logs have different entries with one index and term, the first of these
// rules that applies selects the version that prevails:
//
//  1. An applied entry prevails over an unapplied one.
//  2. An intact disk prevails over an old one.
//  3. A tail that may have been released prevails over one that cannot have been (canDiscardTail).
//  4. If neither can have been released, the later log prevails.
//
// Any other conflict is a data loss, which an operator must accept.

// comparison is one replica's view of the logs in a cold start.
type comparison struct {
	local Local
	// own describes the whole local log. others has the offers of the other voters that are known so far.
	own    *wire.Offer
	others []*wire.Offer
	// histories is the zero value until every voter's offer is known.
	histories historyComparison
}

func (c comparison) listOffers() []*wire.Offer { return append(slices.Clip(c.others), c.own) }

func (c comparison) isComplete() bool {
	return len(c.others) == model.NewFaultModel(c.local.Nodes).GetPeerCount()
}

// isSameHistory is false if an accepted data loss separates the two logs.
func isSameHistory(local Local, other *wire.LogSummary) bool {
	return local.Log != nil && other != nil && local.Log.HistoryId == other.HistoryId
}

// isForked reports whether the applied parts of the two logs contradict each other.
func isForked(local Local, other *wire.LogSummary) bool {
	if !isSameHistory(local, other) {
		return false
	}
	applied, otherApplied := local.Log.Applied, other.GetApplied()
	if otherApplied.GetIndex() > applied.Index {
		return otherApplied.GetTerm() < applied.Term
	}
	entry := local.GetEntryID(otherApplied.GetIndex())
	return otherApplied.GetTerm() > applied.Term || entry != nil && entry.Hash != otherApplied.GetHash()
}

// hasAppliedMore reports whether other has applied an index that this replica has not.
func hasAppliedMore(local Local, other *wire.LogSummary) bool {
	return isSameHistory(local, other) && other.GetApplied().GetIndex() > local.Log.Applied.Index
}

// hasTailConflict reports whether both logs have unapplied entries with one index and term, but different hashes.
func hasTailConflict(local Local, other *wire.LogSummary) bool {
	return isSameHistory(local, other) && slices.ContainsFunc(other.TermEnds, func(end *wire.EntryID) bool {
		entry := local.GetEntryID(end.Index)
		return end.Index > local.Log.Applied.Index && entry.GetTerm() == end.Term && entry.GetHash() != end.Hash
	})
}

// isTailObsolete reports whether another offer prevails over the unapplied entries of this replica.
func (c comparison) isTailObsolete() bool {
	return slices.ContainsFunc(c.others, func(offer *wire.Offer) bool {
		applied := offer.Log.GetApplied()
		lacksAppliedEntry := hasAppliedMore(c.local, offer.Log) && c.local.GetEntryID(applied.Index).GetHash() != applied.Hash
		return lacksAppliedEntry || hasTailConflict(c.local, offer.Log) && c.compareTails(offer) < 0
	})
}

// compareTails is positive if this replica's unapplied entries prevail over conflicting ones of offer, negative if those do, and else 0.
func (c comparison) compareTails(offer *wire.Offer) int {
	canDiscardOwn, canDiscardOther := c.canDiscardTail(c.own, offer), c.canDiscardTail(offer, c.own)
	switch {
	case isMoreReliable(c.own.Condition, offer.Condition):
		return 1
	case isMoreReliable(offer.Condition, c.own.Condition):
		return -1
	case canDiscardOwn && canDiscardOther:
		return cmp.Or(compareLogs(c.own, offer), slices.CompareFunc(c.own.Log.TermEnds, offer.Log.TermEnds, compareHashes))
	case canDiscardOther:
		return 1
	case canDiscardOwn:
		return -1
	default:
		return 0
	}
}

// canDiscardTail reports whether no released entry is lost if the log of conflicting replaces the tail of offer.
// A released entry was cleared by a node that is no memory image, so a node that has cleared nothing is not its last holder.
func (c comparison) canDiscardTail(offer, conflicting *wire.Offer) bool {
	return offer.Log.GetIsTailUncleared() || c.excludesOtherVersions(conflicting, offer)
}

// excludesOtherVersions reports whether too many disks agree with the log of offer for a quorum to have held an entry of rival.
// Only disks that their marks prove count, because a recent disk can be a restored snapshot.
// One of those can be the memory image that caused the conflict, and may have forgotten that entry.
func (c comparison) excludesOtherVersions(offer, rival *wire.Offer) bool {
	if !c.isComplete() {
		return false
	}
	offers := c.listOffers()
	unverified := listUnverifiedDisks(offers)
	var disagreeing []int
	for position, other := range offers {
		isProved := other.GetEvidence().GetProved() && !slices.Contains(unverified, position)
		if isAgreeing := isProved && slices.Contains(offer.ContainedHashes, other.LastEntry.GetHash()); !isAgreeing {
			disagreeing = append(disagreeing, position)
		}
	}
	return countSpareDisks(offers, disagreeing, rival.GetEvidence().GetVoterSets()...) > 0
}

func compareHashes(left, right *wire.EntryID) int {
	return cmp.Compare(left.GetHash(), right.GetHash())
}

func isMoreReliable(condition, other wire.DiskCondition) bool {
	return condition == wire.DiskCondition_DISK_INTACT && other != wire.DiskCondition_DISK_INTACT
}

// findConflictingNode returns the node of an offer that conflicts with this replica's log although neither prevails, or "".
func (c comparison) findConflictingNode() string {
	if c.histories.isAmbiguous {
		return findOtherHistory(c.own, c.others).GetNode()
	}
	for _, offer := range c.others {
		if isForked(c.local, offer.Log) || hasTailConflict(c.local, offer.Log) && !c.isTailConflictDecided(offer) {
			return offer.Node
		}
	}
	return ""
}

func (c comparison) isTailConflictDecided(offer *wire.Offer) bool {
	return c.isTailObsolete() || c.compareTails(offer) > 0 && compareLogs(c.own, offer) > 0
}

// canCommitTo reports whether the winner of offers may replace this replica's log. offered is this replica's entry of offers.
func (c comparison) canCommitTo(offered *wire.Offer, offers []*wire.Offer) bool {
	if recoveryCaller, _ := findLoss(offers); recoveryCaller != nil {
		return true
	}
	if c.findConflictingNode() != "" || c.histories.dependsOnAbandonedHistory(offers) {
		return false
	}
	if c.isTailObsolete() || c.histories.isAbandoned(offered.Node) || offered.DiskStalled {
		return selectWinner(offers) != offered
	}
	// The offer for which offered omits entries may have been withdrawn since.
	return offered.LastIndex == c.local.LastIndex
}

// findConflict returns the position of a status that reports a conflict, or -1.
func findConflict(statuses []*wire.RecoveryStatus) int {
	return slices.IndexFunc(statuses, func(status *wire.RecoveryStatus) bool { return status.ConflictingNode != "" })
}

func isBlockedByConflict(statuses []*wire.RecoveryStatus) bool {
	return findConflict(statuses) >= 0 && !hasKnownLoss(statuses) && !isLossDeclared(statuses)
}
