package recovery

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// A cold start needs every voter's log position, because a committed entry may survive on only one disk. It does not need a write
// on every disk. A voter whose syncs hang still answers probes, so it offers its position from memory, and the other voters
// finish the cold start. The new membership includes its candidate ID, and it fetches the history once its disk works again.
//
// That voter stores neither the retirement of its Raft ID nor the founding term. The old ID alone forms no quorum, and enough
// other disks have the term. The voter cannot found the cluster, so another log must be as up to date as its own. If none is,
// its last entries are either uncommitted or missing from two restored disks, and only an operator knows which.

// canStartWithStalledDisks reports whether the stalled disks among the statuses of all voters permit a cold start.
// A quorum that still has Raft IDs keeps them, because it can serve without one. A first boot and a data loss
// need a write on every disk: see getCommittedCondition and history.go.
func canStartWithStalledDisks(statuses []*wire.RecoveryStatus) bool {
	stalledCount := countMatches(statuses, (*wire.RecoveryStatus).GetDiskStalled)
	needsEveryDisk := isFirstBoot(statuses) || hasKnownLoss(statuses) || isLossDeclared(statuses)
	return stalledCount == 0 || stalledCount == 1 && !needsEveryDisk && !hasWorkingQuorum(statuses)
}

// hasWorkingQuorum reports whether a quorum of the members has Raft IDs and disks that sync.
func hasWorkingQuorum(statuses []*wire.RecoveryStatus) bool {
	stopped := listPositions(statuses, func(status *wire.RecoveryStatus) bool { return !canRunRaft(status) })
	return countSurplus(statuses, stopped, listDecidingSets(statuses), model.FaultModel.GetQuorumSize) >= 0
}

func canRunRaft(status *wire.RecoveryStatus) bool { return status.Current && !status.DiskStalled }

// hasStalledWinner reports whether all voters have made offers, and the log on a stalled disk is ahead of all others.
func hasStalledWinner(statuses []*wire.RecoveryStatus) bool {
	offers := listOffers(statuses)
	return offers != nil && selectWinner(offers).DiskStalled
}

// canSpareStalledDisk reports whether the other disks have every committed entry, provided that no further one was restored.
func canSpareStalledDisk(statuses []*wire.RecoveryStatus) bool {
	return countSpareDisks(statuses, listLostDisks(statuses)) > 0
}

// hasStalledSinceOffer reports whether a voter can no longer make the writes that its entry of offers promises.
func hasStalledSinceOffer(statuses []*wire.RecoveryStatus, offers []*wire.Offer) bool {
	return slices.ContainsFunc(statuses, func(status *wire.RecoveryStatus) bool {
		return status.DiskStalled && !findOffer(offers, status.RaftId).GetDiskStalled()
	})
}

// ListStalledVoters returns the names of the voters that report a stalled disk.
func (m *Machine) ListStalledVoters(local Local) []string {
	isWorking := func(voter string) bool { return !m.getFreshStatus(voter).GetDiskStalled() }
	return slices.DeleteFunc(membership.ListVoterNames(local.Nodes), isWorking)
}

// canOfferStalledDisk reports whether this replica takes part in a cold start although an action of its disk may not complete.
func (l Local) canOfferStalledDisk() bool {
	return l.IsDiskStalled && l.RaftID == 0 && !l.IsDiskOutdated
}
