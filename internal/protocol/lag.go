package protocol

import (
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

// maxApplyLag is how far a replica without a lease may trail a majority and still
// accept checks. Each check would wait that long for its round's barriers to be applied.
const maxApplyLag = 125 / clock.MillisecondsPerTick

// maxRoundSilence is how long a replica whose lease is ending may have gone without a
// confirmed round and still accept checks. They would otherwise wait until quorumTimeout.
const maxRoundSilence = 250 / clock.MillisecondsPerTick

var errLagging = apierror.New(
	apierror.Lagging,
	"this replica has no lease and applies the log too late; its disk, processors or link to the leader are slow",
)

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

func (l *applyLag) recordSample(now clock.Ticks, quorum membership.Quorum) {
	slot := &l.majorityIndexes[now%maxApplyLag]
	l.dueIndex, *slot = *slot, quorum.GetMajorityValue(l.appliedIndexes)
}

// predictDelay returns why a check on view would be late, or nil. Under a lease it waits for nothing.
func (l *leaseExchange) predictDelay(view *View) *apierror.Error {
	remaining := view.getLeaseRemaining(l.node.environment.ReadClocks())
	switch {
	case remaining <= 0 && l.node.summary.Index < l.lag.dueIndex:
		return errLagging
	// The next View may come only after the lease has ended.
	case view.leaseRound != 0 && remaining <= TickInterval && l.node.tick-l.confirmedAt >= maxRoundSilence:
		return errNoQuorum
	default:
		return nil
	}
}

// maxLeaseAge is the age of its last lease at which a replica is not ready.
const maxLeaseAge = 800 * time.Millisecond

// GetReadiness returns nil if clients should send checks here. A process that resumes from a
// pause still accepts them, but they would wait for it to reconnect and to catch up.
func (c *Checker) GetReadiness() *apierror.Error {
	view := c.GetView()
	if failure := view.getFailure(); failure != nil {
		return failure
	}
	return view.getLeaseReadiness(c.environment.ReadClocks())
}

func (v *View) getLeaseReadiness(now clock.Reading) *apierror.Error {
	if v.durations.Held-v.getLeaseRemaining(now) < maxLeaseAge {
		return nil
	}
	return errNoQuorum
}
