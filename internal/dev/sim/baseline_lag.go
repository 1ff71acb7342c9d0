package sim

import (
	"time"

	"polaris.example/grantd/internal/wire"
)

// A decision interval covers a baseline that freezes have left behind true time, because a step of the witnesses gives the
// same inputs. This file computes that lag from the injected faults alone, and the history checker permits that much more width.

// baselineLag is how far the best baseline that a machine can know is behind true time.
type baselineLag struct {
	// isKnown is false from a reboot or the loss of a disk until the machine sends or receives a baseline. duration is then 0.
	isKnown  bool
	duration time.Duration
	// While isFrozen is true, the time since frozenAt adds to duration.
	isFrozen bool
	frozenAt time.Duration
}

func (l *baselineLag) getDuration(now time.Duration) time.Duration {
	if l.isKnown && l.isFrozen {
		return l.duration + now - l.frozenAt
	}
	return l.duration
}

func (l *baselineLag) setFrozen(isFrozen bool, now time.Duration) {
	l.duration, l.isFrozen, l.frozenAt = l.getDuration(now), isFrozen, now
}

func (l *baselineLag) setUnknown() { l.isKnown, l.duration = false, 0 }

// recordSentLag attaches the lag of m to envelope, if that is a lease reply with a baseline.
func (m *machine) recordSentLag(envelope *wire.Envelope) {
	if reply := envelope.GetLeaseReply(); reply.GetBaseline() != nil {
		m.baselineLag.isKnown = true
		if lag := m.baselineLag.getDuration(m.cluster.now); lag > 0 {
			m.cluster.lagByReply[reply] = lag
		}
	}
}

// adoptSentLag gives m the lag that envelope carries, if its own is unknown or larger.
func (m *machine) adoptSentLag(envelope *wire.Envelope) {
	reply, own, now := envelope.GetLeaseReply(), &m.baselineLag, m.cluster.now
	if lag := m.cluster.lagByReply[reply]; reply.GetBaseline() != nil && (!own.isKnown || lag < own.getDuration(now)) {
		own.isKnown, own.duration, own.frozenAt = true, lag, now
	}
}
