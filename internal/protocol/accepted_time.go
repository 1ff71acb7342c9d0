package protocol

import (
	"math"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// An accepted time is right only when it is given. A replica that replays the entry, or applies
// it after a partition, would admit witnesses that are behind by that delay. So it bounds the entry's age.

// logProbe says that the leader appended every entry after lastIndex later than sentAt.
type logProbe struct {
	isSet     bool
	lastIndex uint64
	sentAt    clock.Reading
}

// entryAge bounds the age of the entries that a replica has yet to apply.
type entryAge struct {
	// applied is the newest probe whose lastIndex is applied. pending waits for that.
	applied, pending logProbe
}

// observeLeaderReply records the end of the leader's log, from its reply to the lease round sent at sentAt.
func (a *entryAge) observeLeaderReply(lastIndex uint64, sentAt clock.Reading, appliedIndex uint64) {
	if !a.pending.isSet || lastIndex <= a.pending.lastIndex {
		a.pending = logProbe{isSet: true, lastIndex: lastIndex, sentAt: sentAt}
	}
	if a.pending.lastIndex <= appliedIndex {
		a.applied, a.pending = a.pending, logProbe{}
	}
}

// observeAcceptedTime must precede the setSummary of next.
func (m *raftMember) observeAcceptedTime(next *tables.Summary) {
	if probe := m.entryAge.applied; probe.isSet && next.AcceptedTime != m.node.summary.AcceptedTime {
		m.node.clocks.tracker.AcceptTime(next.AcceptedTime, probe.sentAt, m.node.environment.ReadClocks())
	}
}

func (c Config) getMinImageAge() time.Duration {
	switch {
	case c.HasGenerationCounter || c.SavedMarkBeyondRestore:
		return math.MaxInt64
	case c.SnapshotsNeverRestored:
		return c.MaxFloorAge
	default:
		return 0
	}
}

// getStepRecoverySubject is empty without a quorum, because ConfirmDisks then has another purpose.
func (n *Node) getStepRecoverySubject() string {
	if n.GetView().Refusal != nil || !membership.FindNode(n.nodes, n.config.Node).GetVoter() {
		return ""
	}
	return n.clocks.stepRecoverySubject
}

// confirmStep reports whether caller has the certificate that confirms the disks after a step.
func (n *Node) confirmStep(caller *wire.Caller) bool {
	if subject := n.getStepRecoverySubject(); subject == "" || caller.Subject != subject || caller.CertificateSerial == "" {
		return false
	}
	n.clocks.tracker.ConfirmStep(n.environment.ReadClocks())
	n.clocks.updateStepRecoverySubject()
	n.logger.Warn("disks confirmed after a step of the witness", "caller", caller.Subject, "certificate_serial", caller.CertificateSerial)
	return true
}
