package protocol

import (
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/recovery"
)

// fenceDelay outlasts an election, after which a lease round restores the trust in a peer.
const fenceDelay = 2000 / clock.MillisecondsPerTick

// listIgnoredVoters returns the reachable voters that this node has ignored for fenceDelay.
func (n *Node) listIgnoredVoters() (names []string) {
	for _, voter := range n.links.ListVoters() {
		linkState, age := n.links.GetState(voter)
		if linkState == continuity.Connected && age > fenceDelay && n.peers.GetPeer(voter).IsReachable(n.tick) {
			names = append(names, voter)
		}
	}
	return names
}

// isFenced reports whether the member lacks a quorum while it ignores a voter, or needs a fourth.
func (n *Node) isFenced() bool {
	return n.tick-n.quorumLostAt > fenceDelay && (len(n.listIgnoredVoters()) > 0 || n.needsFourthVoter())
}

// isConnecting reports whether the link to a reachable voter has yet to complete its round trips.
func (n *Node) isConnecting() bool {
	return slices.ContainsFunc(n.links.ListVoters(), func(voter string) bool {
		linkState, _ := n.links.GetState(voter)
		return linkState == continuity.Interrupted && n.peers.GetPeer(voter).IsReachable(n.tick)
	})
}

// getFenceReport returns false unless the possibility of a memory image keeps the member from a quorum.
func (n *Node) getFenceReport(local recovery.Local) (recovery.Report, bool) {
	if n.member == nil || n.tick-n.quorumLostAt <= fenceDelay {
		return recovery.Report{}, false
	}
	const awaited = "a majority that serves, or all five voters: "
	report := recovery.Report{Phase: recovery.PhaseRecovering, OperatorAction: "Start or reconnect the other voters."}
	switch {
	case n.links.HasUnexplainedStep():
		report.WaitingFor = fmt.Sprintf("three other voters without a step, or all four: the witness is over %v ahead of this node's timebases, "+
			"so this machine may have resumed from a memory image", continuity.MaxGap)
		report.OperatorAction = "Correct the witness if it is wrong, or start or reconnect the other voters."
	case local.IsFenced && len(n.listIgnoredVoters()) == 0:
		report.WaitingFor = "a fourth voter that has not rebooted, or all five: the sync leases among the three connected voters " +
			"were interrupted or have just been enabled, so one of them may have resumed from a memory image"
	case local.IsFenced:
		report.WaitingFor = awaited + strings.Join(n.listIgnoredVoters(), ", ") + " may have resumed from a memory image"
	case n.recovery.HasFencedVoter(local):
		report.WaitingFor = awaited + "another voter ignores a node that may have resumed from a memory image"
	default:
		return recovery.Report{}, false
	}
	if coldStart := n.recovery.GetReport(local); coldStart.Phase == recovery.PhaseColdStart {
		return coldStart, true
	}
	// With fewer current voters, a confirmation would succeed without an effect.
	if !n.member.isCheckReplica() && n.recovery.HasCurrentMajority(local) {
		report.OperatorAction += " If you cannot, and no machine was restored from a snapshot, run `grantd recover confirm-disks`."
		report.RecoverySubject, report.DisksUnverified = n.recovery.GetRecoverySubject(), true
	}
	return report, true
}
