package protocol

import (
	"cmp"
	"fmt"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/recovery"
)

// leaderSilenceTimeout is how long a silent leader still counts as one in recovery.
const leaderSilenceTimeout = 350 / clock.MillisecondsPerTick

// diskStallTimeout is how long a sync may take before recovery counts its node as missing.
const diskStallTimeout = 10_000 / clock.MillisecondsPerTick

// diskWork tracks the running tasks. At most one of each kind runs, and an
// action runs only while Raft is stopped and no append or apply is left.
type diskWork struct {
	appending, applying, compacting, fetching bool
	appendStartedAt                           clock.Ticks
	// baselineIdleAt is the latest tick at which no save of the baseline waited for the disk.
	baselineIdleAt clock.Ticks
	// syncRequestedAt is the tick at which recovery requested a sync, or 0 once one has completed.
	syncRequestedAt clock.Ticks
	// acting is true from runDiskAction until the action completes.
	acting bool
	// nextAction waits for the running append and apply.
	nextAction func() error
	// afterAction, if set, runs once the action's result is durable.
	afterAction func()
	// catchUpCount rotates through the sources of a lagging follower.
	catchUpCount int
	// fetchRetryAt is 0 unless the last transfer did not fit on the disk.
	fetchRetryAt clock.Ticks
}

// runDiskAction stops Raft and runs action in a task. Afterwards the committed
// log is applied, and Raft starts if the disk has a Raft ID.
func (n *Node) runDiskAction(action func() error) {
	if n.member != nil {
		n.member.stopConsensus()
	}
	n.diskWork.acting, n.diskWork.nextAction = true, action
}

// runSyncAction is runDiskAction for an action that takes one sync, so that its duration shows a stalled disk.
func (n *Node) runSyncAction(action func() error) {
	n.diskWork.syncRequestedAt = cmp.Or(n.diskWork.syncRequestedAt, n.tick)
	n.runDiskAction(action)
}

func (n *Node) startDiskAction() {
	action := n.diskWork.nextAction
	if action == nil || n.diskWork.appending || n.diskWork.applying {
		return
	}
	n.diskWork.nextAction = nil
	n.environment.Run(func() func() {
		err := action()
		if err == nil {
			_, err = n.disk.ApplyCommitted()
		}
		return func() { n.completeDiskAction(err) }
	})
}

func (n *Node) completeDiskAction(err error) {
	if err != nil {
		n.environment.Halt(fmt.Errorf("update the disk: %w", err))
		return
	}
	n.diskWork.acting, n.started = false, true
	n.diskWork.syncRequestedAt = 0
	if afterAction := n.diskWork.afterAction; afterAction != nil {
		n.diskWork.afterAction = nil
		afterAction()
	}
	// A cold start with data loss can lower the index, so a peer's node list must not outlive the recovery.
	if n.disk.GetMetadata().RaftID != 0 {
		n.peerNodeList = nodeList{}
	}
	if n.disk.GetMachine().GetSummary().Index > n.summary.Index {
		n.diskWork.catchUpCount = 0
	}
	n.adoptDiskState()
	switch {
	case n.member != nil:
		n.member.observeApplied()
		n.member.startConsensus()
	case n.disk.GetMetadata().RaftID != 0 && n.needsMigration():
		n.logger.Info("the disk has an earlier cluster format; waiting for a cold start to migrate it", "format", n.summary.GetClusterFormat())
		n.driver.Retire(recovery.CauseColdStart)
	case n.disk.GetMetadata().RaftID != 0:
		n.startMember()
	}
}

func (n *Node) startCompaction() {
	if n.diskWork.compacting || !n.started {
		return
	}
	n.diskWork.compacting = true
	// The state machine can be ahead of Raft, which reads the entries that it takes for unapplied before it campaigns.
	maxIndex := n.summary.Index
	if n.member != nil && n.member.consensus != nil {
		maxIndex = n.member.consensus.raft.BasicStatus().Applied
	}
	n.environment.Run(func() func() {
		err := n.disk.Compact(maxIndex)
		return func() {
			n.diskWork.compacting = false
			if err != nil {
				n.environment.Halt(fmt.Errorf("compact the log: %w", err))
			}
		}
	})
}

// isDiskStalled also judges the periodic save of the baseline, because a node without a leader appends nothing.
func (n *Node) isDiskStalled() bool {
	work := &n.diskWork
	return work.appending && n.tick-work.appendStartedAt > diskStallTimeout || n.tick-work.baselineIdleAt > diskStallTimeout ||
		work.syncRequestedAt != 0 && n.tick-work.syncRequestedAt > diskStallTimeout
}
