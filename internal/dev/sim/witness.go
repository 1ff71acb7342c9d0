package sim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/witness"
)

// witnessUncertainty is the half-width of a correct observation.
const witnessUncertainty = time.Millisecond

// witnessState is a machine's production witness device, and its shared page.
type witnessState struct {
	device *witness.Device
	fault  witness.Fault
	bootID uint64
	mark   []byte
	links  savedLinks
	// runTime follows uptime while the witness runs.
	runTime clock.LinearClock
	// holdover is the counter while the witness is dead, and nil otherwise.
	holdover *clock.LinearClock
	// counterOffset continues the counter across witness restarts, as the production client does.
	counterOffset time.Duration
	// previousBoot is the boot before this one, once a replica has written it to the page.
	previousBoot clock.WitnessBoot
	// uptime is the machine's monotonic clock, which drives the device.
	uptime clock.LinearClock
}

// signMessage stands in for Ed25519, which would dominate the cost of a run.
func signMessage(key, message []byte) []byte {
	digest := xxhash.New()
	_, _ = digest.Write(key)
	_, _ = digest.Write(message)
	return digest.Sum(nil)
}

func verifySignature(key, message, signature []byte) bool {
	return bytes.Equal(signMessage(key, message), signature)
}

func (m *machine) getUptime() time.Duration { return m.witness.uptime.GetValue(m.cluster.now) }

func (m *machine) readCounter() time.Duration {
	if m.witness.holdover != nil {
		return m.witness.holdover.GetValue(m.getUptime())
	}
	return m.witness.counterOffset + m.witness.device.GetCounter().GetValue(m.getUptime())
}

func (p *process) GetWitnessBoot() clock.WitnessBoot {
	if p.witness.holdover != nil {
		return clock.WitnessBoot{}
	}
	return clock.WitnessBoot{
		ID: p.witness.bootID, CounterOffset: p.witness.counterOffset,
		PreviousID: p.witness.previousBoot.ID, PreviousCounterOffset: p.witness.previousBoot.CounterOffset,
	}
}

func (m *machine) setWitnessFault(fault witness.Fault) {
	m.witness.fault = fault
	m.witness.device.SetFault(fault, m.getUptime())
}

// killWitness ends the witness until restartWitness.
func (m *machine) killWitness() {
	m.witness.holdover = new(witness.NewHoldoverCounter(m.readCounter(), m.getUptime()))
	m.witness.runTime = m.witness.runTime.ChangeRate(m.getUptime(), 0)
}

// restartWitness blanks the page. A running replica writes its mark again.
func (m *machine) restartWitness() {
	w := &m.witness
	previousBoot := clock.WitnessBoot{ID: w.bootID, CounterOffset: w.counterOffset}
	if w.device != nil {
		w.counterOffset = m.readCounter()
	}
	w.bootID, w.mark, w.holdover, w.previousBoot = m.cluster.random.Uint64(), nil, nil, clock.WitnessBoot{}
	w.links, w.runTime = savedLinks{}, w.runTime.ChangeRate(m.getUptime(), 1)
	w.device = witness.NewDevice(witness.DeviceConfig{
		ClusterID: clusterID, Node: m.name, BootID: w.bootID,
		Sign: func(message []byte) []byte { return signMessage(m.node.WitnessKeys[0], message) },
	}, m.getUptime())
	m.setWitnessFault(w.fault)
	if p := m.process; p != nil {
		p.postEvent(func() { w.mark, w.links, w.previousBoot = p.mark, p.links, previousBoot })
	} else {
		m.baselineLag.setUnknown()
	}
}

// pollWitness returns a poll without an Observation if the witness does not answer.
func (m *machine) pollWitness() clock.Poll {
	if m.witness.holdover != nil {
		return clock.Poll{}
	}
	c := m.cluster
	nonce := c.random.Uint64()
	return m.requestObservation(nonce, c.getTrueTime().Add(c.drawDuration(-witnessUncertainty, witnessUncertainty)/2), witnessUncertainty)
}

// requestObservation is pollWitness with a time source that reports center, give or take uncertainty.
func (m *machine) requestObservation(nonce uint64, center model.Time, uncertainty time.Duration) clock.Poll {
	now := m.readClocks()
	poll := clock.Poll{Nonce: binary.BigEndian.AppendUint64(nil, nonce), BootID: m.witness.bootID, SentAt: now, ReceivedAt: now}
	if m.witness.holdover == nil {
		source := model.Interval{Earliest: center.Add(-uncertainty), Latest: center.Add(uncertainty)}
		poll.Observation = m.witness.device.Observe(poll.Nonce, m.getUptime(), source)
	}
	return poll
}

func (p *process) ProbeWitness(round, sequence uint64) {
	p.probeRound, p.probeSequence, p.isProbeDue = round, sequence, true
}

// deliverProbes answers a probe without delay, like a periodic poll. It draws no random number, so the probes shift no fault of a seed.
func (p *process) deliverProbes() {
	for p.isProbeDue && p.isAlive() {
		p.isProbeDue = false
		poll := p.requestObservation(p.probeRound, p.cluster.getTrueTime(), witnessUncertainty/4)
		if poll.Round, poll.Sequence, poll.IsProbe = p.probeRound, p.probeSequence, true; poll.Observation != nil {
			p.node.ObservePoll(poll)
			p.node.Flush()
		}
	}
}
