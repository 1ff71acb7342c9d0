package protocol

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// retireIfDiscontinuous gives up the Raft ID if this node may have forgotten what it promised under it.
// The links keep the evidence until that is durable, so that the next process finds it again after a failed sync.
func (d *recoveryDriver) retireIfDiscontinuous() {
	switch {
	case d.node.links.IsRolledBack():
		d.logger.Warn("a peer has received messages that this node has forgotten, so the machine has resumed from a memory image")
		d.markDiskOld(recovery.CauseRollback, d.node.links.ResetLinks)
	case d.fork.isPending:
		d.markDiskOld(recovery.CauseFork, nil)
		d.fork.isPending = false
	case d.node.member != nil && d.node.member.conflictCause != "":
		d.Retire(d.node.member.conflictCause)
	// Without a Raft ID the gap stays pending, because the candidate ID may have been used after the image was taken.
	case d.node.member != nil && (d.node.member.missedTime != nil || d.node.links.HasMissedTime()):
		d.handleMissedTime(d.node.member)
	}
}

// missedTime has a member's latest lease round when it found that its machine had not run for several seconds.
type missedTime struct{ sentRound uint64 }

// handleMissedTime gives up the Raft ID of m if the node can rejoin. Otherwise m ignores all peers and is fenced,
// so that a cold start or an operator's confirmation can end the outage.
func (d *recoveryDriver) handleMissedTime(m *raftMember) {
	if m.missedTime == nil {
		d.logger.Warn("the machine did not run for several seconds, and may have resumed from a memory image", "max_gap", continuity.MaxGap)
		m.missedTime = &missedTime{sentRound: d.node.sentRound}
		m.leases.ReturnLeases()
	}
	if d.canReplaceRaftID(m) {
		d.Retire(recovery.CauseUnobservedTime)
	}
}

// canReplaceRaftID reports whether a quorum has run without this node, and so can commit its rejoin.
func (d *recoveryDriver) canReplaceRaftID(m *raftMember) bool {
	n := d.node
	if m.Quorum.GetFaultModel().VoterCount == model.DefaultVoterCount || m.isCheckReplica() {
		// The three voters that HasMissedTime requires are a quorum of five, and no quorum needs a check replica.
		return true
	}
	hasRunMore := func(voter *wire.Member) bool { return n.links.IsNearlyAhead(voter.Node) }
	return membership.CountSpareVoters(m.Membership, hasRunMore) >= 0
}

func (d *recoveryDriver) Retire(cause string) {
	if m := d.node.member; m != nil && m.missedTime != nil {
		d.retireRaftID(recovery.CauseUnobservedTime, d.disk.GetMetadata().Condition, d.node.links.AcceptMissedTime)
		return
	}
	d.retireRaftID(cause, d.disk.GetMetadata().Condition, nil)
}

// markDiskOld gives up the Raft ID and the candidate ID, either of which may have promised what the disk lacks.
func (d *recoveryDriver) markDiskOld(cause string, onDurable func()) {
	d.retireRaftID(cause, wire.DiskCondition_DISK_OLD, onDurable)
	d.recovery.DropCandidate()
}

// retireRaftID stops the member, and stores condition without a Raft ID. It then calls onDurable, unless that is nil.
func (d *recoveryDriver) retireRaftID(cause string, condition wire.DiskCondition, onDurable func()) {
	if m := d.node.member; m != nil {
		d.logger.Info("retired the Raft ID", "raft_id", membership.FormatRaftID(m.RaftID), "cause", cause)
	}
	d.node.enterPhase(phaseRecovering)
	d.retirementCause = cause
	// After any other cause, this node may have acknowledged more than the disk has.
	keepsProof := cause == recovery.CauseColdStart || cause == recovery.CauseFenced || cause == recovery.CauseForeignEntry
	d.node.links.isDiskProved = d.node.links.isDiskProved && keepsProof
	d.node.links.saveDiskProof()
	d.diskWork.ExpectSync()
	d.node.runDiskAction(func() error {
		metadata := d.disk.GetMetadata()
		metadata.RaftID, metadata.Condition = 0, condition
		return d.disk.SaveAndMark(metadata, nil)
	}, onDurable)
}
