package recovery

import (
	"math"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// A reduced membership commits on three of its four disks, so three disks among all six can miss a write. A cold start
// therefore counts disks within each half of the applied membership of the most up-to-date log. The first committed entry that
// this log lacks would be on a quorum of one of those halves. An unapplied change adds no case: a log has at most one,
// and it keeps a half of the applied membership.
//
// The exception is the entry of an earlier cold start, which its founder commits alone, and whose membership has all voters.
// Every voter stores the term of that entry first. If no log has reached a stored term, the disks are counted among all voters too.
//
// spec/reducedstart.pml is a model of this rule.

// getLogPosition returns the end of the log that disk offers, or would offer.
func getLogPosition(disk diskReport) model.LogPosition {
	if status, isStatus := disk.(*wire.RecoveryStatus); isStatus && status.Offer != nil {
		disk = status.Offer
	}
	if offer, isOffer := disk.(*wire.Offer); isOffer {
		return model.LogPosition{Term: offer.LastTerm, Index: offer.LastIndex}
	}
	return model.LogPosition{Term: disk.GetEvidence().GetLastTerm(), Index: disk.GetEvidence().GetLastIndex()}
}

// listDecidingSets returns the voter sets of the most up-to-date logs among disks.
func listDecidingSets[T diskReport](disks []T) (sets []*wire.VoterSet) {
	var latest model.LogPosition
	for _, disk := range disks {
		position := getLogPosition(disk)
		if latest.IsBefore(position) {
			latest, sets = position, nil
		}
		if position == latest {
			sets = append(sets, disk.GetEvidence().GetVoterSets()...)
		}
	}
	return sets
}

// countSpareDisks returns by how many the disks, less those at the positions excluded, exceed the number that includes
// a member of every quorum. It is negative if they can all lack a committed entry. disks has one element for each voter.
func countSpareDisks[T diskReport](disks []T, excluded []int, extraSets ...*wire.VoterSet) int {
	getRequiredCount := model.FaultModel.GetMinVerifiedDiskCount
	spareCount := countSurplus(disks, excluded, append(listDecidingSets(disks), extraSets...), getRequiredCount)
	if mayLackFoundingEntry(disks) {
		return min(spareCount, countSurplus(disks, excluded, nil, getRequiredCount))
	}
	return spareCount
}

// mayLackFoundingEntry reports whether some disk has committed to a cold start whose term no log has reached.
func mayLackFoundingEntry[T diskReport](disks []T) bool {
	var foundingTerm, lastTerm uint64
	for _, disk := range disks {
		foundingTerm, lastTerm = max(foundingTerm, disk.GetEvidence().GetFoundingTerm()), max(lastTerm, getLogPosition(disk).Term)
	}
	return foundingTerm > lastTerm
}

// countSurplus returns the lowest difference, over sets, between the disks of a set that are not excluded and its required number.
// Without sets, it counts among all disks.
func countSurplus[T diskReport](disks []T, excluded []int, sets []*wire.VoterSet, getRequiredCount func(model.FaultModel) int) int {
	if len(sets) == 0 {
		// The log is empty or comes from a backup, or its node runs version 0.4.0, in which every voter is a member.
		return len(disks) - len(excluded) - getRequiredCount(getFaultModel(disks))
	}
	surplus := math.MaxInt
	for _, set := range sets {
		count := 0
		for position, disk := range disks {
			node := disk.GetEvidence().GetNode()
			if !slices.Contains(excluded, position) && (node == "" || slices.Contains(set.Nodes, node)) {
				count++
			}
		}
		surplus = min(surplus, count-getRequiredCount(getFaultModel(set.Nodes)))
	}
	return surplus
}

// listPositions returns the positions of the elements for which matches is true.
func listPositions[T any](elements []T, matches func(T) bool) (positions []int) {
	for position, element := range elements {
		if matches(element) {
			positions = append(positions, position)
		}
	}
	return positions
}
