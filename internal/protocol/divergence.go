package protocol

import (
	"fmt"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/divergence"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

var errDiverged = apierror.New(apierror.Recovering, "other voters have derived other results from the same log; see this replica's status")

// divergedReport describes a replica that MayHaveDiverged.
var divergedReport = recovery.Report{
	Phase:          recovery.PhaseRecovering,
	WaitingFor:     "a quorum with the same results as this replica, or an operator: voters have derived different results from the same log",
	OperatorAction: recovery.DivergenceAction,
}

// getLocalDigest describes this replica's applied state.
func (m *raftMember) getLocalDigest() divergence.Digest {
	summary := m.node.summary
	return divergence.Digest{Index: summary.Index, LogHash: localdisk.TruncateHash(summary.Hash), OutcomeHash: summary.GetOutcomeHash()}
}

// observePeerDigest passes the applied state of envelope's sender to compareDigest.
func (m *raftMember) observePeerDigest(envelope *wire.Envelope) {
	progress := getProgress(envelope)
	m.compareDigest(envelope.FromRaftId, divergence.Digest{
		Index: progress.GetAppliedIndex(), LogHash: progress.GetAppliedHash(), OutcomeHash: progress.GetOutcomeHash(),
	})
}

// compareDigest stops this replica if a quorum agrees on other outcomes. Its disk then opens as empty, and it rejoins.
func (m *raftMember) compareDigest(raftID uint64, digest divergence.Digest) {
	isOutvoted := m.divergence.ObserveDigest(raftID, digest, m.Quorum)
	m.updateSplit()
	if !isOutvoted {
		return
	}
	n := m.node
	m.leases.ReturnLeases()
	n.environment.Run(func() func() {
		err := n.disk.MarkDiverged(fmt.Errorf("a majority has other outcomes for the same log through index %d", digest.Index))
		return func() { n.environment.Halt(err) }
	})
}

// updateSplit returns the leases when a split begins. The replica keeps its disk, because neither side is known to be right.
func (m *raftMember) updateSplit() {
	wasSplit := m.divergence.IsSplit()
	if m.divergence.HasMismatch() {
		m.node.disk.DisableFullReplay()
	}
	m.divergence.UpdateSplit(m.node.tick, m.Membership, m.Quorum)
	switch isSplit := m.divergence.IsSplit(); {
	case isSplit && !wasSplit:
		m.node.logger.Error("voters have other outcomes for the same log, and no quorum agrees with this replica; refusing all calls",
			"applied_index", m.node.summary.Index)
		m.leases.ReturnLeases()
	case wasSplit && !isSplit:
		m.node.logger.Info("a quorum agrees with the outcomes of this replica again")
	}
}
