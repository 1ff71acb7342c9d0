package recovery

import (
	"cmp"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// getFaultModel takes a list with one element for each voter.
func getFaultModel[T any](voters []T) model.FaultModel {
	return model.FaultModel{VoterCount: len(voters)}
}

func countMatches[T any](elements []T, matches func(T) bool) (count int) {
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}

// listOffers returns the offers in statuses, or nil if one is missing. The offer of a stalled disk is last, so that it wins no tie.
func listOffers(statuses []*wire.RecoveryStatus) []*wire.Offer {
	var offers, stalledOffers []*wire.Offer
	for _, status := range statuses {
		switch {
		case status.Offer == nil:
			return nil
		case status.Offer.DiskStalled:
			stalledOffers = append(stalledOffers, status.Offer)
		default:
			offers = append(offers, status.Offer)
		}
	}
	return append(offers, stalledOffers...)
}

// findOffer returns the offer of the candidate ID raftID, or nil.
func findOffer(offers []*wire.Offer, raftID uint64) *wire.Offer {
	if index := slices.IndexFunc(offers, func(offer *wire.Offer) bool { return offer.RaftId == raftID }); index >= 0 {
		return offers[index]
	}
	return nil
}

// selectWinner returns the first offer with the most up-to-date log. Every release must select the same one,
// so a voter whose log must not win lowers its own offer, and the voters refuse to commit until it has.
func selectWinner(offers []*wire.Offer) *wire.Offer { return slices.MaxFunc(offers, compareLogs) }

func compareLogs(left, right *wire.Offer) int {
	return cmp.Or(cmp.Compare(left.LastTerm, right.LastTerm), cmp.Compare(left.LastIndex, right.LastIndex))
}

func compareTerms(left, right *wire.Offer) int { return cmp.Compare(left.Term, right.Term) }

// listKnownOffers returns the latest offers of the other voters, from any attempt.
func (m *Machine) listKnownOffers(local Local) (offers []*wire.Offer) {
	for _, voter := range membership.ListVoterNames(local.Nodes) {
		if offer := m.knownOffers[voter]; offer != nil && voter != m.node {
			offers = append(offers, offer)
		}
	}
	return offers
}

// compareOffers compares this replica's whole log with the known offers of the other voters.
func (m *Machine) compareOffers(local Local) comparison {
	c := comparison{local: local, others: m.listKnownOffers(local), own: &wire.Offer{
		Node: m.node, RaftId: m.candidate.raftID, Condition: local.Condition, RecoveryCaller: m.recoveryCaller, LossDeclared: m.lossDeclared,
		Term: max(local.Term, m.lossTerm), LastTerm: local.LastTerm, LastIndex: local.LastIndex, Log: local.Log,
		HistoryId: local.HistoryID, Evidence: local.Evidence, DiskStalled: local.canOfferStalledDisk(),
	}}
	if local.Log != nil {
		c.own.LastEntry = local.GetEntryID(local.LastIndex)
		for _, offer := range c.listOffers() {
			if end := offer.LastEntry; end != nil && local.GetEntryID(end.Index).GetHash() == end.Hash {
				c.own.ContainedHashes = append(c.own.ContainedHashes, end.Hash)
			}
		}
	}
	if c.isComplete() {
		c.histories = compareHistories(c.listOffers())
	}
	return c
}

// trimOffer removes the entries that must not or need not win from c.own, and returns it.
func (m *Machine) trimOffer(c comparison) *wire.Offer {
	offer, statuses := c.own, m.getAllStatuses(membership.ListVoterNames(c.local.Nodes))
	isTailDispensable := offer.DiskStalled && statuses != nil && isConfirmed(statuses) && canSpareStalledDisk(statuses)
	switch {
	case c.histories.isAbandoned(m.node):
		offer.Term, offer.LastTerm, offer.LastIndex, offer.Log = 0, 0, 0, nil
	case c.isTailObsolete() || isTailDispensable:
		applied := offer.Log.GetApplied()
		offer.LastTerm, offer.LastIndex = applied.GetTerm(), applied.GetIndex()
		if applied != nil {
			offer.Log = &wire.LogSummary{HistoryId: offer.Log.HistoryId, Applied: applied}
		}
	}
	return offer
}
