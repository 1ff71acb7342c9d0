package protocol

import (
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
)

var errLagging = apierror.New(
	apierror.Lagging,
	"this replica has no lease and applies the log too late; its disk, processors or link to the leader are slow",
)

// predictDelay returns why a check on view would be late, or nil. Under a lease it waits for nothing.
func (m *raftMember) predictDelay(view *View) *apierror.Error {
	remaining := view.getLeaseRemaining(m.node.environment.ReadClocks())
	switch {
	case remaining <= 0 && m.node.summary.Index < m.leases.GetDueIndex():
		return errLagging
	// The next View may come only after the lease has ended.
	case view.leaseRound != 0 && remaining <= TickInterval && m.leases.IsRoundOverdue(m.node.tick):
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
