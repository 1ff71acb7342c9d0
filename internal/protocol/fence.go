package protocol

import (
	"fmt"
	"strings"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/recovery"
)

// fenceDelay outlasts an election, after which a lease round restores the trust in a peer.
const fenceDelay = 2000 / clock.MillisecondsPerTick

func getFenceDelay(cluster election.Cluster) clock.Ticks { return fenceDelay + 4*cluster.ExtraDelay }

// isFenced reports whether the member lacks a quorum while it ignores a voter, or needs a fourth.
func (d *recoveryDriver) isFenced() bool {
	ignoresVoter := len(d.node.links.listIgnoredVoters(d.node.getCluster())) > 0
	needsFourthVoter := d.node.member.syncLeases.GetBlockedDuration(d.node.tick) > getFenceDelay(d.node.getCluster())
	return d.node.tick-d.quorumLostAt > getFenceDelay(d.node.getCluster()) &&
		(ignoresVoter || needsFourthVoter || d.node.member.missedTime != nil)
}

// getFenceReport returns false unless the possibility of a memory image keeps the member from a quorum.
func (d *recoveryDriver) getFenceReport(local recovery.Local) (recovery.Report, bool) {
	if d.node.member == nil || d.node.tick-d.quorumLostAt <= getFenceDelay(d.node.getCluster()) {
		return recovery.Report{}, false
	}
	ignoredVoters := d.node.links.listIgnoredVoters(d.node.getCluster())
	voterCount := model.NewFaultModel(d.node.nodes).VoterCount
	awaited := "a majority that serves, or all " + recovery.SpellCount(voterCount) + " voters: "
	report := recovery.Report{Phase: recovery.PhaseRecovering, OperatorAction: "Start or reconnect the other voters."}
	switch {
	case d.node.member.missedTime != nil:
		report.WaitingFor = awaited + "this machine did not run for several seconds, and may have resumed from a memory image"
	case d.node.links.HasUnexplainedStep():
		report.WaitingFor = fmt.Sprintf("three other voters without a step, or any four: the witness is over %v ahead of this node's timebases, "+
			"so this machine may have resumed from a memory image", continuity.MaxGap)
		report.OperatorAction = "Correct the witness if it is wrong, or start or reconnect the other voters."
	case local.IsFenced && len(ignoredVoters) == 0:
		report.WaitingFor = "a fourth voter that has not rebooted, or all five: the sync leases among the three connected voters " +
			"were interrupted or have just been enabled, so one of them may have resumed from a memory image"
	case local.IsFenced:
		report.WaitingFor = awaited + strings.Join(ignoredVoters, ", ") + " may have resumed from a memory image"
	case d.recovery.HasFencedVoter(local):
		report.WaitingFor = awaited + "another voter ignores a node that may have resumed from a memory image"
	default:
		return recovery.Report{}, false
	}
	if coldStart := d.recovery.GetReport(local); coldStart.Phase == recovery.PhaseColdStart {
		return coldStart, true
	}
	if stalled := d.recovery.ListStalledVoters(local); len(stalled) > 0 {
		report.WaitingFor += "; syncs hang at " + strings.Join(stalled, ", ")
		report.OperatorAction += " Repair each disk that hangs."
	}
	// With fewer current voters, a confirmation would succeed without an effect.
	if !d.node.member.isCheckReplica() && d.recovery.HasCurrentMajority(local) {
		report.OperatorAction += " If you cannot, and no machine was restored from a snapshot, run `grantd recover confirm-disks`."
		report.RecoverySubject, report.DisksUnverified = d.recovery.GetRecoverySubject(), true
	}
	return report, true
}
