package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// releaseProof is a response that proved a log index released.
type releaseProof struct {
	Call
	index uint64
}

func (r releaseProof) describeEvent() Event {
	if r.index == 0 {
		return Event{}
	}
	return Event{r.Call, fmt.Sprintf("a response proves the release of index %d", r.index)}
}

// frontier maps a time to the highest index that a response had proved released before it.
type frontier struct {
	steps []releaseProof // increasing in End and in index
	// earliestWrites has each acknowledged write whose index is below that of all that started later, latest first.
	earliestWrites []*operation
	orderError     Time
}

func (f *frontier) getBefore(start Time) releaseProof {
	count := sort.Search(len(f.steps), func(i int) bool { return f.steps[i].End+f.orderError >= start })
	if count == 0 {
		return releaseProof{}
	}
	return f.steps[count-1]
}

// getLastPossibleIndex bounds the index that any replica had applied at end. The result is below never.
func (f *frontier) getLastPossibleIndex(end Time) uint64 {
	count := sort.Search(len(f.earliestWrites), func(i int) bool { return f.earliestWrites[i].Start <= end+f.orderError })
	if count == 0 {
		return never - 1
	}
	return f.earliestWrites[count-1].effect.last - 1
}

func (f *frontier) setEarliestWrites(operations []*operation) {
	lowestIndex := never
	for _, op := range slices.SortedFunc(slices.Values(operations), func(a, b *operation) int { return cmp.Compare(b.Start, a.Start) }) {
		if op.outcome == succeeded && op.effect.last < lowestIndex {
			lowestIndex = op.effect.last
			f.earliestWrites = append(f.earliestWrites, op)
		}
	}
}

func compareCalls(a, b Call) int {
	return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Node, b.Node))
}

// earliestCalls holds the first response that proved the release of each index.
type earliestCalls map[uint64]Call

func (e earliestCalls) addCall(index uint64, call Call) {
	if known, found := e[index]; !found || (call.End <= known.End && compareCalls(call, known) < 0) {
		call.Node = strings.Clone(call.Node)
		e[index] = call
	}
}

func (c *checker) buildFrontier() {
	fromWrites := earliestCalls{}
	for _, op := range c.operations {
		if op.outcome == succeeded {
			fromWrites.addCall(op.effect.last, op.Call)
		}
	}
	c.extendFrontier(c.history, fromWrites)
}

// extendFrontier adds the proofs in fromWrites and in the reads and checks of h. It is the first pass over the checks, and counts them.
func (c *checker) extendFrontier(h *History, fromWrites earliestCalls) {
	h.reads.scanRecords(func(input *decoder) {
		read := input.readRead()
		fromWrites.addCall(max(read.Grant.GetCreatedIndex(), read.Grant.GetRevokedIndex()), read.Call)
	})
	type part struct {
		calls      earliestCalls
		checkCount int64
	}
	parts := []*part{{calls: fromWrites}}
	h.checks.scanInParallel(func() func(*decoder) {
		own := &part{calls: earliestCalls{}}
		parts = append(parts, own)
		return newCheckVisitor(func(check *Check) {
			own.calls.addCall(check.Index, check.Call)
			own.checkCount++
		})
	})

	proofs := c.frontier.steps
	for _, part := range parts {
		c.report.CheckCount += part.checkCount
		for index, call := range part.calls {
			proofs = append(proofs, releaseProof{call, index})
		}
	}
	slices.SortFunc(proofs, func(a, b releaseProof) int {
		return cmp.Or(compareCalls(a.Call, b.Call), cmp.Compare(b.index, a.index))
	})
	c.frontier.steps = nil
	var highestIndex uint64
	for _, candidate := range proofs {
		if candidate.index > highestIndex {
			highestIndex = candidate.index
			c.frontier.steps = append(c.frontier.steps, candidate)
		}
	}
}

func (c *checker) addFloorOfWrite(write *Write) {
	c.floors = append(c.floors, Floor{write.End, write.Result.GetIndex(), toTime(write.Result.GetTimeFloor())})
}

// addFloors adds the floor records of h to c.floors, sorts these, and keeps the first observation of each.
func (c *checker) addFloors(h *History) {
	h.floors.scanRecords(func(input *decoder) { c.floors = append(c.floors, input.readFloor()) })
	slices.SortFunc(c.floors, func(a, b Floor) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Floor, b.Floor), cmp.Compare(a.ObservedAt, b.ObservedAt))
	})
	c.floors = slices.CompactFunc(c.floors, func(a, b Floor) bool { return a.Index == b.Index && a.Floor == b.Floor })
}

// verifyFloors checks P6.
func (c *checker) verifyFloors() {
	for i, floor := range c.floors {
		if floor.Floor > floor.ObservedAt+c.clockError {
			c.addViolation(WrongFloor, "the floor is ahead of true time", floor)
		}
		if i == 0 {
			continue
		}
		if previous := c.floors[i-1]; previous.Index == floor.Index {
			c.addViolation(WrongFloor, "one index has two floors", floor, previous)
		} else if floor.Floor < previous.Floor {
			c.addViolation(WrongFloor, "the floor decreases", floor, previous)
		}
	}
}

// getKnownFloor returns a lower bound on the floor at index.
func (c *checker) getKnownFloor(index uint64) Time {
	count := sort.Search(len(c.floors), func(i int) bool { return c.floors[i].Index > index })
	if count == 0 {
		return unknownTime
	}
	return c.floors[count-1].Floor
}
