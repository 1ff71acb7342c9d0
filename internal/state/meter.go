package state

// The state machine reads no clock, so it counts its work in steps of about 100 ns. The counts depend on
// caches and differ between replicas: they schedule work, and must never decide a result.
// journal/bounded-work.md has the measurements.
const (
	stepsPerGet     = 20
	stepsPerSeek    = 40
	stepsPerNextKey = 3
	stepsPerChange  = 8
	// stepsPerAction is the cost of sorting one action of an expanded set, or of looking it up in the check index.
	stepsPerAction = 2
	// stepsPerSegment is the cost of parsing and indexing one segment of a pattern with wildcards.
	stepsPerSegment = 3
	// bytesPerStep applies to the values that are decoded or encoded.
	bytesPerStep = 32
	// stepsPerSlice is the work of a Reader between two calls of its yield function.
	stepsPerSlice = 10_000
	// A query is expensive once it has taken maxCheapStepCount, or is about to search a segment of the audit archive.
	maxCheapStepCount = 15 * stepsPerSlice
)

// stepMeter counts the steps of one transaction or one Reader.
type stepMeter struct {
	stepCount int
	// yield, unless nil, is called once stepCount passes sliceEnd. Its first error stays in yieldError.
	yield          func(isExpensive bool) error
	sliceEnd       int
	yieldError     error
	hasReadArchive bool
}

// CountSteps implements index.StepCounter.
func (m *stepMeter) CountSteps(stepCount int) {
	m.stepCount += stepCount
	if m.stepCount > m.sliceEnd {
		m.endSlice()
	}
}

func (m *stepMeter) endSlice() {
	m.sliceEnd = m.stepCount + stepsPerSlice
	if m.yield != nil && m.yieldError == nil {
		m.yieldError = m.yield(m.hasReadArchive || m.stepCount > maxCheapStepCount)
	}
}

// countAccess counts one access to the store and the bytes of value. It reports whether the work may continue.
func (m *stepMeter) countAccess(stepCount int, value []byte) bool {
	m.CountSteps(stepCount + len(value)/bytesPerStep)
	return m.yieldError == nil
}

// SetYield makes the queries of r call yield after each slice of their work. yield may block. If it returns an error, so does the query.
func (r *Reader) SetYield(yield func(isExpensive bool) error) {
	r.meter.yield = yield
	r.meter.sliceEnd = r.meter.stepCount + stepsPerSlice
}
