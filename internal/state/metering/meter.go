package metering

// The state machine reads no clock, so it counts its work in steps of about 100 ns. The counts depend on
// caches and differ between replicas: they schedule work, and must never decide a result.
// journal/decisions/bounded-work.md has the measurements.
const (
	StepsPerGet     = 20
	stepsPerSeek    = 40
	StepsPerNextKey = 3
	StepsPerChange  = 8
	// StepsPerAction is the cost of sorting one action of an expanded set, or of looking it up in the check index.
	StepsPerAction = 2
	// StepsPerSegment is the cost of parsing and indexing one segment of a pattern with wildcards.
	StepsPerSegment = 3
	// BytesPerStep applies to the values that are decoded or encoded.
	BytesPerStep = 32
	// StepsPerSlice is the work of a query between two calls of its yield function.
	StepsPerSlice = 10_000
	// A query is expensive once it has taken maxCheapStepCount, or is about to search a segment of the audit archive.
	maxCheapStepCount = 15 * StepsPerSlice
)

// Meter counts the steps of one transaction or one snapshot.
type Meter struct {
	stepCount int
	// yield, unless nil, is called once stepCount passes sliceEnd. Its first error stays in yieldError.
	yield          func(isExpensive bool) error
	sliceEnd       int
	yieldError     error
	hasReadArchive bool
}

// CountSteps implements index.StepCounter.
func (m *Meter) CountSteps(stepCount int) {
	m.stepCount += stepCount
	if m.stepCount > m.sliceEnd {
		m.endSlice()
	}
}

func (m *Meter) endSlice() {
	m.sliceEnd = m.stepCount + StepsPerSlice
	if m.yield != nil && m.yieldError == nil {
		m.yieldError = m.yield(m.hasReadArchive || m.stepCount > maxCheapStepCount)
	}
}

// CountAccess counts one access to the store and the bytes of value. It reports whether the work may continue.
func (m *Meter) CountAccess(stepCount int, value []byte) bool {
	m.CountSteps(stepCount + len(value)/BytesPerStep)
	return m.yieldError == nil
}

// SetYield makes m call yield after each slice of steps from now on.
func (m *Meter) SetYield(yield func(isExpensive bool) error) {
	m.yield = yield
	m.sliceEnd = m.stepCount + StepsPerSlice
}

// GetError returns the first error of the yield function, or nil.
func (m *Meter) GetError() error { return m.yieldError }

// GetStepCount returns the steps so far.
func (m *Meter) GetStepCount() int { return m.stepCount }
