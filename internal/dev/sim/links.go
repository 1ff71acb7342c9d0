package sim

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
)

// savedLinks is the replica's state of its links in the witness page.
type savedLinks struct {
	data      []byte
	writtenAt continuity.Sample
}

func (m *machine) getWitnessRunTime() time.Duration { return m.witness.runTime.GetValue(m.getUptime()) }

func (m *machine) readSample() continuity.Sample {
	return continuity.Sample{Reading: m.readClocks(), WitnessRunTime: m.getWitnessRunTime()}
}

func subtractSample(left, right continuity.Sample) continuity.Sample {
	return continuity.Sample{
		Reading:        clock.Reading{Host: left.Host - right.Host, Counter: left.Counter - right.Counter},
		WitnessRunTime: left.WitnessRunTime - right.WitnessRunTime,
	}
}

func (m *machine) readLinks() continuity.SavedState {
	return continuity.SavedState{Data: m.witness.links.data, Age: subtractSample(m.readSample(), m.witness.links.writtenAt)}
}

func (p *process) GetWitnessRunTime() time.Duration { return p.getWitnessRunTime() }

func (p *process) WriteLinks(data []byte) {
	if p.isAlive() {
		p.links = savedLinks{data: data, writtenAt: p.readSample()}
		p.witness.links = p.links
	}
}
