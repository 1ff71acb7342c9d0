package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// The most up-to-date log has every committed entry only if an index and a term identify an entry, and no majority has
// forgotten one. A memory image can break both, so a replica compares hashes before it lets another log replace its own.
//
// An applied entry prevails over an unapplied one, an intact disk over an old one, and an entry that its holder may have
// cleared before a restart over one that it has not. If neither has, the later log prevails. Any other conflict is a data loss.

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

// isTailObsolete reports whether another of offers prevails over the unapplied entries of this replica.
func isTailObsolete(local Local, offers []*wire.Offer) bool {
	return slices.ContainsFunc(offers, func(offer *wire.Offer) bool {
		applied := offer.Log.GetApplied()
		lacksAppliedEntry := hasAppliedMore(local, offer.Log) && local.GetEntryID(applied.Index).GetHash() != applied.Hash
		return lacksAppliedEntry || compareTails(local, offer) < 0 && hasTailConflict(local, offer.Log)
	})
}

// compareTails is positive if this replica's unapplied entries prevail over conflicting ones of offer, negative if those do, and else 0.
// A released entry was cleared by a node that is no image, and that node's log never yields to one with an uncleared tail.
func compareTails(local Local, offer *wire.Offer) int {
	isUncleared, isOtherUncleared := local.Log.GetIsTailUncleared(), offer.Log.GetIsTailUncleared()
	switch {
	case isMoreReliable(local.Condition, offer.Condition):
		return 1
	case isMoreReliable(offer.Condition, local.Condition):
		return -1
	case isUncleared && isOtherUncleared:
		own := &wire.Offer{LastTerm: local.LastTerm, LastIndex: local.LastIndex}
		return cmp.Or(compareLogs(own, offer), slices.CompareFunc(local.Log.TermEnds, offer.Log.TermEnds, compareHashes))
	case isOtherUncleared:
		return 1
	case isUncleared:
		return -1
	default:
		return 0
	}
}

func compareHashes(left, right *wire.EntryID) int {
	return cmp.Compare(left.GetHash(), right.GetHash())
}

func isMoreReliable(condition, other wire.DiskCondition) bool {
	return condition == wire.DiskCondition_DISK_INTACT && other != wire.DiskCondition_DISK_INTACT
}

// findConflictingNode returns the node of an offer that conflicts with this replica's log although neither prevails, or "".
func findConflictingNode(local Local, offers []*wire.Offer) string {
	own := &wire.Offer{LastTerm: local.LastTerm, LastIndex: local.LastIndex}
	for _, offer := range offers {
		isDecided := isTailObsolete(local, offers) || compareTails(local, offer) > 0 && compareLogs(own, offer) > 0
		if isForked(local, offer.Log) || hasTailConflict(local, offer.Log) && !isDecided {
			return offer.Node
		}
	}
	return ""
}

// canCommitTo reports whether the winner of offers may replace this replica's log, whose offer among them is own.
func canCommitTo(local Local, own *wire.Offer, offers []*wire.Offer) bool {
	if recoveryCaller, _ := findLoss(offers); recoveryCaller != nil {
		return true
	}
	if findConflictingNode(local, offers) != "" {
		return false
	}
	if isTailObsolete(local, offers) {
		return selectWinner(offers) != own
	}
	// The offer for which own omits entries may have been withdrawn since.
	return own.LastIndex == local.LastIndex
}

// listKnownOffers returns the latest offers of the other voters, from any attempt.
func (m *Machine) listKnownOffers(local Local) (offers []*wire.Offer) {
	for _, voter := range membership.ListVoterNames(local.Nodes) {
		if offer := m.knownOffers[voter]; offer != nil && voter != m.node {
			offers = append(offers, offer)
		}
	}
	return offers
}

func (m *Machine) newOffer(local Local) *wire.Offer {
	offer := &wire.Offer{
		Node: m.node, RaftId: m.candidate.raftID, Condition: local.Condition, RecoveryCaller: m.recoveryCaller, LossDeclared: m.lossDeclared,
		Term: max(local.Term, m.lossTerm), LastTerm: local.LastTerm, LastIndex: local.LastIndex, Log: local.Log,
	}
	if isTailObsolete(local, m.listKnownOffers(local)) {
		offer.Log = &wire.LogSummary{HistoryId: local.Log.HistoryId, Applied: local.Log.Applied}
		offer.LastTerm, offer.LastIndex = local.Log.Applied.Term, local.Log.Applied.Index
	}
	return offer
}

// findConflict returns the position of a status that reports a conflict, or -1.
func findConflict(statuses []*wire.RecoveryStatus) int {
	return slices.IndexFunc(statuses, func(status *wire.RecoveryStatus) bool { return status.ConflictingNode != "" })
}

func isBlockedByConflict(statuses []*wire.RecoveryStatus) bool {
	return findConflict(statuses) >= 0 && !hasKnownLoss(statuses) && !isLossDeclared(statuses)
}
