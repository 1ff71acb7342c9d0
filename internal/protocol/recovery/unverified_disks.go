package recovery

import (
	"cmp"
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// A restore of a whole machine also restores its saved mark, so nothing contradicts the disk.
// It differs from a power loss only in what an operator knows. A cold start therefore waits for one unless every
// quorum has a disk that is verified: proved current, or written recently on a machine that is declared never to be restored.

// DefaultMaxFloorAge is how old a floor may be to count as recent. It allows for a reboot.
const DefaultMaxFloorAge = 2 * time.Minute

// diskReport is a status or an offer.
type diskReport interface {
	GetCondition() wire.DiskCondition
	GetEvidence() *wire.DiskEvidence
}

// listMinRecentFloors returns the oldest recent floor by each witness that has a time, in ascending order.
func listMinRecentFloors[T diskReport](disks []T) (minFloors []int64) {
	for _, disk := range disks {
		if value := disk.GetEvidence().GetMinRecentFloorUnixNanos(); value != 0 {
			minFloors = append(minFloors, value)
		}
	}
	slices.Sort(minFloors)
	return minFloors
}

// getMinRecentFloor returns the oldest floor that three witnesses, and so an honest one,
// call recent. It returns false if fewer than three have a time.
func getMinRecentFloor[T diskReport](disks []T) (minFloor int64, isKnown bool) {
	minFloors := listMinRecentFloors(disks)
	if len(minFloors) <= model.MaxFaultyVoterCount {
		return 0, false
	}
	return minFloors[model.MaxFaultyVoterCount], true
}

// listUnverifiedDisks returns the positions of the disks that may lack an acknowledged write.
func listUnverifiedDisks[T diskReport](disks []T) []int {
	var newestFloor int64
	for _, disk := range disks {
		newestFloor = max(newestFloor, disk.GetEvidence().GetFloorUnixNanos())
	}
	minFloor, hasTime := getMinRecentFloor(disks)
	var positions []int
	for position, disk := range disks {
		// An offer of version 0.4.0 has no evidence.
		evidence := cmp.Or(disk.GetEvidence(), &wire.DiskEvidence{MayBeSnapshot: true})
		floor := evidence.FloorUnixNanos
		if floor == 0 {
			// The disk stopped within the first boot.
			floor = newestFloor
		}
		isRecent := hasTime && floor >= max(1, minFloor) && !evidence.MayBeSnapshot
		if disk.GetCondition() != wire.DiskCondition_DISK_INTACT || evidence.AwaitsSwap || !evidence.Proved && !isRecent {
			positions = append(positions, position)
		}
	}
	return positions
}

// isFirstBoot is also true if all machines were restored to before their first boot. Their disks are unverified in both cases.
func isFirstBoot(statuses []*wire.RecoveryStatus) bool {
	return !slices.ContainsFunc(statuses, (*wire.RecoveryStatus).GetHasHistory)
}

// hasUnverifiedDisks reports whether the cold start can proceed without a loss only if an operator confirms that no disk was restored.
func hasUnverifiedDisks(statuses []*wire.RecoveryStatus) bool {
	lacksEvidence := countSpareDisks(statuses, listUnverifiedDisks(statuses)) < 0
	return !hasKnownLoss(statuses) && (lacksEvidence || hasStalledWinner(statuses) && canSpareStalledDisk(statuses))
}

func combineIncarnations(statuses []*wire.RecoveryStatus) (combined uint64) {
	for _, status := range statuses {
		combined ^= status.Incarnation
	}
	return combined
}

// isConfirmed ignores a confirmation that predates the start of a replica, whose disk may have changed since.
func isConfirmed(statuses []*wire.RecoveryStatus) bool {
	combined := combineIncarnations(statuses)
	return slices.ContainsFunc(statuses, func(status *wire.RecoveryStatus) bool { return status.ConfirmedIncarnations == combined })
}

func isLossDeclared(statuses []*wire.RecoveryStatus) bool {
	return slices.ContainsFunc(statuses, (*wire.RecoveryStatus).GetLossDeclared)
}

func awaitsConfirmation(statuses []*wire.RecoveryStatus) bool {
	return hasUnverifiedDisks(statuses) && !isConfirmed(statuses) && !isLossDeclared(statuses)
}

func needsOperator(statuses []*wire.RecoveryStatus) bool {
	return isBlockedByLoss(statuses) || isBlockedByConflict(statuses) || awaitsConfirmation(statuses)
}

// CanConfirmDisks reports whether only unverified disks block a cold start, and no loss was declared.
func (m *Machine) CanConfirmDisks(local Local) bool {
	statuses := m.getAllStatuses(membership.ListVoterNames(local.Nodes))
	return statuses != nil && needsColdStart(statuses) && hasUnverifiedDisks(statuses) && !isLossDeclared(statuses) && !m.lossDeclared
}

// ConfirmDisks lets the cold start proceed without a loss. CanConfirmDisks must
// be true. The confirmation ends when the replica has a leader, or any voter restarts.
func (m *Machine) ConfirmDisks(local Local) {
	m.confirmedIncarnations = combineIncarnations(m.getAllStatuses(membership.ListVoterNames(local.Nodes)))
	// A coordinator need not wait for its own next status.
	m.statuses[m.node].ConfirmedIncarnations = m.confirmedIncarnations
}
