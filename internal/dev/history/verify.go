package history

import "sync"

// checker is the model that one call of Verify builds.
type checker struct {
	collector
	history    *History
	clockError Time
	frontier   frontier
	floors     []Floor // sorted by index once all writes are read

	operations []*operation
	// grants holds every grant that exists or may exist.
	grants      []*grant
	grantsByID  map[string]*grant
	grantsByKey map[grantKey]*grant
	// pendingGrants holds, by subject, the grants whose write has an unknown outcome.
	pendingGrants map[string][]*grant
	// ambiguousGrants holds, by grant ID, the pending grants that a check may have named.
	ambiguousGrants map[string][]*grant
	// The revocations that took effect or may have, by their target.
	revokes, subjectRevokes map[string][]*operation
	// orphanRevokes name a grant ID that no write is known to have created.
	orphanRevokes []*operation
	// observedRevocations holds the lowest index at which a response showed a grant revoked.
	observedRevocations map[*grant]observation
	elevation           elevationModel
	graph               graph
	// inferenceMutex guards what parallel scans learn about writes with unknown outcomes.
	inferenceMutex sync.Mutex
}

func newChecker(h *History) *checker {
	return &checker{
		collector:           collector{report: Report{CountByKind: map[Kind]int64{}}},
		history:             h,
		clockError:          Time(h.options.ClockError),
		grantsByID:          map[string]*grant{},
		grantsByKey:         map[grantKey]*grant{},
		pendingGrants:       map[string][]*grant{},
		ambiguousGrants:     map[string][]*grant{},
		revokes:             map[string][]*operation{},
		subjectRevokes:      map[string][]*operation{},
		observedRevocations: map[*grant]observation{},
	}
}

// Verify checks the history against the promises. The history must contain every
// write that affects the checked subjects. The result is deterministic.
func (h *History) Verify() *Report {
	c := newChecker(h)
	c.readOperations()
	c.addFloors(h)
	c.verifyFloors()
	c.buildFrontier()
	c.verifyRecords()
	return &c.report
}

// verifyRecords needs the operations, the floors and the steps of the frontier.
func (c *checker) verifyRecords() {
	c.frontier.setEarliestWrites(c.operations)
	c.indexElevation()
	c.indexOperations()
	c.buildGraph()
	c.inferGrants()
	c.resolveRevocations()
	c.inferRevocations()
	c.resolveGraph()
	c.verifyGraphWrites()
	c.verifyOperations()
	c.verifyElevation()
	c.verifyReads()
	c.scanChecks(c.verifyCheck)
}

// scanChecks calls visit concurrently for each decided check. The argument is reused.
func (c *checker) scanChecks(visit func(*Check)) {
	c.history.checks.scanInParallel(func() func(*decoder) { return newCheckVisitor(visit) })
}

func newCheckVisitor(visit func(*Check)) func(*decoder) {
	check := &Check{}
	return func(input *decoder) {
		if input.readCheck(check); check.Failure == "" {
			visit(check)
		}
	}
}
