package replica

import (
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/membership"
)

// maxApplyLag is how far a replica without a lease may trail a majority and still
// accept checks. Each check would wait that long for its round's barriers to be applied.
const maxApplyLag = 125 / millisecondsPerTick

var errLagging = apierror.New(apierror.Lagging, "this replica has no lease and applies the log too late; its disk, processors or link to the leader are slow")

// applyLag compares this replica's applied index with that of a majority of voters.
// The reference is relative, so neither an election nor a load that slows all replicas
// counts as lag, and only a minority of voters can trail it. The zero value is usable.
type applyLag struct {
	appliedIndexes membership.Values
	// majorityIndexes is a ring with one sample per tick.
	majorityIndexes [maxApplyLag]uint64
	// dueIndex was applied by a majority maxApplyLag ago.
	dueIndex uint64
}

func (l *applyLag) observeApplied(raftID, index uint64) {
	if l.appliedIndexes == nil {
		l.appliedIndexes = membership.Values{}
	}
	l.appliedIndexes[raftID] = index
}

func (l *applyLag) recordSample(now ticks, quorum membership.Quorum) {
	slot := &l.majorityIndexes[now%maxApplyLag]
	l.dueIndex, *slot = *slot, quorum.GetMajorityValue(l.appliedIndexes)
}

// isLagging reports whether a check on view would be late. Under a lease it waits for nothing.
func (t *tenure) isLagging(view *View) bool {
	return t.summary.Index < t.leasing.lag.dueIndex && view.getLeaseRemaining(t.environment.ReadClocks()) <= 0
}
