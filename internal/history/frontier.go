package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
)

// revelation is a response that showed a log index.
type revelation struct {
	Call
	index uint64
}

func (r revelation) describe() Event {
	if r.index == 0 {
		return Event{}
	}
	return Event{r.Call, fmt.Sprintf("a response reveals index %d", r.index)}
}

// frontier maps a time to the highest index that a response had revealed before it.
type frontier struct {
	steps      []revelation // increasing in End and in index
	orderError Time
}

func (f *frontier) getBefore(start Time) revelation {
	count := sort.Search(len(f.steps), func(i int) bool { return f.steps[i].End+f.orderError >= start })
	if count == 0 {
		return revelation{}
	}
	return f.steps[count-1]
}

func compareCalls(a, b Call) int {
	return cmp.Or(cmp.Compare(a.End, b.End), cmp.Compare(a.Start, b.Start), cmp.Compare(a.Node, b.Node))
}

// earliestCalls holds the first response that revealed each index.
type earliestCalls map[uint64]Call

func (e earliestCalls) addCall(index uint64, call Call) {
	if known, found := e[index]; !found || (call.End <= known.End && compareCalls(call, known) < 0) {
		call.Node = strings.Clone(call.Node)
		e[index] = call
	}
}

// buildFrontier combines the indexes in write results and reads with the one that getIndex takes from each check.
func (c *checker) buildFrontier(getIndex func(*Check) uint64) frontier {
	fromWrites := earliestCalls{}
	for _, op := range c.operations {
		if op.outcome == succeeded {
			fromWrites.addCall(op.effect.last, op.Call)
		}
	}
	c.history.reads.scan(func(input *decoder) {
		read := input.readRead()
		fromWrites.addCall(max(read.Grant.GetCreatedIndex(), read.Grant.GetRevokedIndex()), read.Call)
	})
	parts := []earliestCalls{fromWrites}
	c.history.checks.scanInParallel(func() func(*decoder) {
		part := earliestCalls{}
		parts = append(parts, part)
		return newCheckVisitor(func(check *Check) { part.addCall(getIndex(check), check.Call) })
	})

	var revelations []revelation
	for _, part := range parts {
		for index, call := range part {
			revelations = append(revelations, revelation{call, index})
		}
	}
	slices.SortFunc(revelations, func(a, b revelation) int {
		return cmp.Or(compareCalls(a.Call, b.Call), cmp.Compare(b.index, a.index))
	})
	result := frontier{orderError: c.orderError}
	var highestIndex uint64
	for _, candidate := range revelations {
		if candidate.index > highestIndex {
			highestIndex = candidate.index
			result.steps = append(result.steps, candidate)
		}
	}
	return result
}

// getRevealedIndex returns a lower bound on the index from which the check's answer
// has held. The check's own index may not be released yet, but this one must be.
func (c *checker) getRevealedIndex(check *Check) uint64 {
	var revealed uint64
	if check.Reason == pb.Reason_ALLOWED {
		if g := c.grantsByID[check.GrantID]; g != nil {
			revealed = g.creation.effect.first
		}
	} else if check.Reason != pb.Reason_NO_GRANT {
		revealed = never
		c.visitMatchingGrants(check, func(g *grant) { revealed = min(revealed, g.creation.effect.first) })
	}
	c.visitOutrankingGrants(check, func(g *grant, _ pb.Reason) {
		if g.creation.effect.last < g.revoked.first && g.revoked.first <= check.Index {
			revealed = max(revealed, g.revoked.first)
		}
	})
	if revealed > check.Index {
		return 0 // judgeCheck reports this check
	}
	return revealed
}

// hasHappened reports whether an event is certainly visible at index to a call that starts at start.
func (c *checker) hasHappened(event indexRange, index uint64, start Time) bool {
	return event.last <= index || (event.observedAt != 0 && event.observedAt+c.orderError < start)
}

// judgeFloors checks P6 and sorts c.floors.
func (c *checker) judgeFloors() {
	c.history.floors.scan(func(input *decoder) { c.floors = append(c.floors, input.readFloor()) })
	slices.SortFunc(c.floors, func(a, b Floor) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(a.Floor, b.Floor), cmp.Compare(a.ObservedAt, b.ObservedAt))
	})
	c.floors = slices.CompactFunc(c.floors, func(a, b Floor) bool { return a.Index == b.Index && a.Floor == b.Floor })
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
