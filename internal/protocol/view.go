package protocol

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
)

// The parameters and results of the methods that a Node has from its check.Checker.
type (
	// Check is one query and its answer.
	Check = check.Check
	// CheckBatch is the checks of one caller that arrived together.
	CheckBatch = check.Batch
	// Read is a linearizable query of the stored state.
	Read = check.Read
	// Wait is the condition under which an undecided call should be tried again.
	Wait = check.Wait
	// View is a snapshot of what checks and reads need from a Node.
	View = check.View
)

var (
	errRecovering = apierror.New(apierror.Recovering, "this replica has not proved its disk current; its status says what it waits for")
	errInstalling = apierror.New(apierror.Recovering, "this replica fell behind the log, and is installing an image of the state")
	// ErrStopping refuses calls during a shutdown.
	ErrStopping = apierror.New(apierror.Recovering, "this replica is shutting down")
	errLagging  = apierror.New(
		apierror.Lagging,
		"this replica has no lease and applies the log too late; its disk, processors or link to the leader are slow",
	)
)

// findRefusal returns why the replica's state is not known to be the cluster's, or nil.
func (n *Node) findRefusal() *apierror.Error {
	switch m := n.member; {
	case m == nil || !m.isServing():
		return errRecovering
	case m.divergence.MayHaveDiverged():
		return errDiverged
	case n.machine == nil:
		return errInstalling
	case !m.hasQuorum():
		return check.ErrNoQuorum
	case m.syncLeases.IsRestoring(n.tick):
		return errRestoring
	default:
		return nil
	}
}

// GetReleasedIndex is View.GetReleasedIndex, but does not return 0 only because the node is stopping.
func (n *Node) GetReleasedIndex() uint64 {
	if n.findRefusal() != nil {
		return 0
	}
	return n.member.leases.GetReleasedIndex()
}

func (n *Node) publishView() {
	n.clocks.publishTimeBounds()
	view := View{Machine: n.machine, Summary: n.summary, Estimate: n.clocks.getEstimate(), ClockFailure: n.clocks.getClockFailure()}
	view.SentRound, view.Floor = n.sentRound, n.summary.Floor
	if view.Refusal = n.findRefusal(); n.stopping {
		view.Refusal = ErrStopping
	}
	if m := n.member; view.Refusal == nil {
		view.ReleasedIndex = m.leases.GetReleasedIndex()
		view.ConfirmedRound, view.RoundBarrierIndex = m.leases.GetProvenRound()
		view.AppliedIndex, view.HistoryID, view.HasConfirmers = n.summary.Index, n.summary.GetHistoryID(), n.config.HasConfirmers()
		view.MaxFinalExpiry = m.releasedFloor.GetMaxFinalExpiry(view.ReleasedIndex)
		view.LeaseRound, view.LeaseSentAt, view.Durations = m.leases.GetLease()
		m.accessHistory = m.accessHistory.DropReleased(view.ReleasedIndex)
		view.AccessHistory, view.CheckIndex = m.accessHistory, n.machine.GetIndex().GetReader()
		view.LoadedIndex, view.ReadIndex = n.loadedIndex, max(m.leases.GetReadIndex(), n.loadedIndex)
		view.ExtraDelay = n.delays.Cluster.ToDuration()
		view.DiscoveryDigest = n.discoveryDigest.getDigest(n.trust.records.GetRecord(), n.nodes)
		view.MayFreeze, view.HasIndependentCallers = n.clocks.mayFreeze(), n.config.canUseCallerClocks()
		view.Delay = m.predictDelay(&view)
	}
	view.EncodedRetirements = n.discoveryDigest.encodedRetirements
	n.views.PublishView(&view)
}

// predictDelay returns why a check on view would be late, or nil. Under a lease it waits for nothing.
func (m *raftMember) predictDelay(view *View) *apierror.Error {
	remaining := view.GetLeaseRemaining(m.node.environment.ReadClocks())
	switch {
	case remaining <= 0 && m.node.summary.Index < m.leases.GetDueIndex():
		return errLagging
	// The next View may come only after the lease has ended.
	case view.LeaseRound != 0 && remaining <= TickInterval && m.leases.IsRoundOverdue(m.node.tick):
		return check.ErrNoQuorum
	default:
		return nil
	}
}

// canUseCallerClocks reports whether a caller timebase lets a check use the lease. It does not at a resumable machine,
// whose memory image can have forgotten a report although its lease has ended by no clock.
func (c Config) canUseCallerClocks() bool { return c.HasIndependentCallers && !c.mayResume() }

// ShareViews makes the Node pass each View to share before it sends any message that follows from that View.
func (n *Node) ShareViews(share func(*View)) { n.views.ShareViews(share) }
