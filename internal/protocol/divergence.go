package protocol

import (
	"fmt"

	"polaris.example/grantd/internal/protocol/divergence"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/wire"
)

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

// compareDigest stops this replica if its state is damaged. Its disk then opens as empty, and it rejoins.
func (m *raftMember) compareDigest(raftID uint64, digest divergence.Digest) {
	if !m.divergence.ObserveDigest(raftID, digest, m.Quorum) {
		return
	}
	n := m.node
	m.leases.ReturnLeases()
	n.environment.Run(func() func() {
		err := n.disk.MarkCorrupt(fmt.Errorf("a majority has other outcomes for the same log through index %d", digest.Index))
		return func() { n.environment.Halt(err) }
	})
}
