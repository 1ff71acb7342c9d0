package lease

import "time"

const (
	// maxLag is how far a holder may trail the log without counting as lagging.
	maxLag = 300 * time.Millisecond
	// maxProgressStep is the most that one advance of the log counts for: the
	// interval of an idle leader's tick entries.
	maxProgressStep = 100 * time.Millisecond
	// sampleInterval is the resolution of the lag measurement.
	sampleInterval = 10 * time.Millisecond
)

type progressSample struct {
	progress time.Duration
	index    uint64
}

// lagMeter measures lag in log progress: time that passes only while entries
// are applied. An election stops it, and so costs no holder its lease.
type lagMeter struct {
	progress   time.Duration
	advancedAt time.Duration
	// samples are ascending and younger than getMaxLag.
	samples []progressSample
	// requiredIndex was applied at least getMaxLag of progress ago.
	requiredIndex uint64
	extraDelay    time.Duration
}

func (m *lagMeter) getMaxLag() time.Duration { return maxLag + m.extraDelay }

func (m *lagMeter) recordProgress(now time.Duration, index uint64) {
	m.progress += min(now-m.advancedAt, maxProgressStep)
	m.advancedAt = now
	for len(m.samples) > 0 && m.progress-m.samples[0].progress >= m.getMaxLag() {
		m.requiredIndex = m.samples[0].index
		m.samples = m.samples[1:]
	}
	if len(m.samples) == 0 || m.progress-m.samples[len(m.samples)-1].progress >= sampleInterval {
		m.samples = append(m.samples, progressSample{progress: m.progress, index: index})
	}
}

func (m *lagMeter) isAdvancing(now time.Duration) bool { return now-m.advancedAt < 2*maxProgressStep }

func (m *lagMeter) isLagging(appliedIndex uint64) bool { return appliedIndex < m.requiredIndex }
