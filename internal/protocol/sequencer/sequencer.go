// Package sequencer orders the writes that reach a leader, and bounds those that are not released. It is pure.
package sequencer

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

const (
	// tickEntryInterval is how often an idle leader advances the floor.
	tickEntryInterval = 100 / clock.MillisecondsPerTick
	// maxEntryWeight bounds one queue's share of a log entry, and so the time to apply it.
	maxEntryWeight = 1000
	// The ordinary bulk writes that are sequenced and not released may weigh twice the pacer's
	// window, and at least baseWindowWeight. Revocations have twice as much.
	baseWindowWeight = 6000
	// For sharingPeriod after the writes of two flows have alternated, the pacer keeps a shorter queue.
	sharingPeriod = 1000 / clock.MillisecondsPerTick
	// minEntriesPerWindow lets a replica apply one entry while the next ones travel.
	minEntriesPerWindow = 3
	// bulkLoadPeriod spans the gaps between the batches of one load.
	bulkLoadPeriod = 1000 / clock.MillisecondsPerTick
)

// Sequencer is the serial decision point of writes. It exists for one term as leader.
type Sequencer struct {
	revocations, ordinary writeQueue
	costs                 costTable
	// admitted holds the proposals that are queued or in the window, to drop duplicates.
	admitted map[proposalKey]struct{}
	// window holds the entries that are not released, in log order.
	window      []windowEntry
	lastFlow    flowKey
	sharedUntil clock.Ticks
	// bulkLoadUntil follows the last entry that left a part of a batch queued.
	bulkLoadUntil clock.Ticks
	pacer         pacer
	saturation    saturation
	// sequencedAt is the last tick at which an entry carried a clock.
	sequencedAt clock.Ticks
	// sequencedFloor is the highest time floor that OmitOldConstraints has seen in the state or in an entry.
	sequencedFloor model.Time
}

type proposalKey struct{ originIncarnation, requestID uint64 }

type windowEntry struct {
	// index is 0 until Raft has reported it.
	index uint64
	parts []windowPart
	// completed lists the proposals whose last write is in this entry.
	completed   []proposalKey
	memberships []pendingSteps
	// unboundedCount counts the writes whose weight may be far too low, because the estimator abandons long searches.
	unboundedCount int
}

// windowPart is the writes of one flow in a windowEntry.
type windowPart struct {
	queue   *writeQueue
	flow    flowKey
	weight  int
	isLight bool
}

// New returns an empty Sequencer.
func New(estimateSteps StepEstimator) *Sequencer {
	return &Sequencer{
		admitted: map[proposalKey]struct{}{}, pacer: newPacer(),
		costs: newCostTable(estimateSteps),
	}
}

// AdmitProposal queues proposal unless it is a duplicate. It returns false if its queue is full.
func (s *Sequencer) AdmitProposal(proposal *wire.Proposal) bool {
	key := proposalKey{proposal.OriginIncarnation, proposal.RequestId}
	if _, isDuplicate := s.admitted[key]; isDuplicate {
		return true
	}
	queue, flow := &s.ordinary, getFlow(proposal)
	switch {
	case writekind.AreRevocations(proposal.Writes):
		if !s.revocations.enqueueProposal(proposal) {
			return false
		}
	case flow.isBatch:
		if queued := queue.queues[flow]; s.saturation.shouldRefuseBatch(queued, len(queue.turns)) || !queue.enqueueProposal(proposal) {
			s.saturation.startShedding(queued)
			return false
		}
	case s.saturation.shouldRefuse(queue.singleWeight, queue.queues[flow] == nil) || !queue.enqueueProposal(proposal):
		return false
	}
	s.admitted[key] = struct{}{}
	return true
}

// updateLimits sets what the flows of both queues may use at now.
func (s *Sequencer) updateLimits(now clock.Ticks) {
	s.ordinary.lightLimit, s.revocations.lightLimit = s.saturation.getLightLimit(), totalWindowFactor*baseWindowWeight
	unreleasedLimit := max(baseWindowWeight, 2*int(s.pacer.window))
	s.ordinary.totalLimit, s.revocations.totalLimit = totalWindowFactor*unreleasedLimit, totalWindowFactor*unreleasedLimit
	// Cheap writes can have grown the window, and replicas would take seconds for as much weight of unbounded searches.
	if s.costs.unboundedCount > 0 {
		unreleasedLimit = baseWindowWeight
	}
	budget := min(int(s.pacer.window)-s.pacer.weight, unreleasedLimit-s.ordinary.windowWeight)
	if s.IsBulkLoad(now) {
		budget = min(budget, int(s.pacer.window)/minEntriesPerWindow)
	}
	s.ordinary.setBudget(now, budget)
	// The larger window lets bulk revocations displace other bulk writes.
	window := int(s.pacer.window + min(s.pacer.window, maxTurnWeight))
	s.revocations.setBudget(now, min(window-s.pacer.weight, 2*unreleasedLimit-s.revocations.windowWeight))
}

// IsEntryDue reports whether queued writes fit into the window, or the floor must advance.
func (s *Sequencer) IsEntryDue(now clock.Ticks) bool {
	s.updateLimits(now)
	return s.revocations.findNextFlow() >= 0 || s.ordinary.findNextFlow() >= 0 ||
		now-s.sequencedAt >= tickEntryInterval
}

// HasBacklog reports whether the writes that IsEntryDue has found would fill an entry.
func (s *Sequencer) HasBacklog() bool {
	return s.revocations.getReadyWeight()+s.ordinary.getReadyWeight() >= maxEntryWeight
}

// IsBulkLoad reports whether batches arrive faster than the replicas apply them.
func (s *Sequencer) IsBulkLoad(now clock.Ticks) bool { return now < s.bulkLoadUntil }

// FillEntry moves queued writes into entry, and reports whether the leader must append it.
// If entry has no clock and isClockExpected, only revocations are moved.
func (s *Sequencer) FillEntry(now clock.Ticks, entry *wire.LogEntry, isClockExpected bool) bool {
	var slot windowEntry
	s.updateLimits(now)
	s.revocations.dequeueWrites(entry, &slot, &s.costs)
	if entry.Clock != nil || !isClockExpected {
		s.ordinary.dequeueWrites(entry, &slot, &s.costs)
	}
	for _, part := range slot.parts {
		if s.lastFlow != part.flow && s.lastFlow != (flowKey{}) {
			s.sharedUntil = now + sharingPeriod
		}
		s.lastFlow = part.flow
	}
	if s.ordinary.hasBatch() || s.revocations.hasBatch() {
		s.bulkLoadUntil = now + bulkLoadPeriod
	}
	if entry.Clock != nil {
		s.sequencedAt = now
	} else if len(slot.parts) == 0 {
		return false
	}
	s.window = append(s.window, slot)
	return true
}

// ObserveAppended records that Raft's log, with every filled entry, ends at lastIndex.
func (s *Sequencer) ObserveAppended(now clock.Ticks, lastIndex uint64) {
	if len(s.window) == 0 || s.window[len(s.window)-1].index != 0 {
		return
	}
	slot, weight := &s.window[len(s.window)-1], 0
	for _, part := range slot.parts {
		if !part.isLight {
			weight += part.weight
		}
	}
	slot.index = lastIndex
	s.pacer.addEntry(now, lastIndex, weight)
}

// ObserveProgress removes the entries through releasedIndex from the window, and paces bulk writes by the slowest of replicas.
func (s *Sequencer) ObserveProgress(now clock.Ticks, releasedIndex uint64, replicas []Replica) {
	queueDelay := maxQueueDelay
	if now < s.sharedUntil {
		queueDelay = maxSharedQueueDelay
	}
	s.pacer.observeProgress(now, releasedIndex, replicas, queueDelay)
	s.saturation.baseDelay = s.pacer.baseDelay
	s.saturation.observeQueue(now, s.ordinary.getSingleBacklog())
	for ; len(s.window) > 0 && s.window[0].index != 0 && s.window[0].index <= releasedIndex; s.window = s.window[1:] {
		s.costs.releaseMemberships(&s.window[0])
		s.costs.unboundedCount -= s.window[0].unboundedCount
		for _, key := range s.window[0].completed {
			delete(s.admitted, key)
		}
		for _, part := range s.window[0].parts {
			part.queue.addWindowWeight(part.flow, -part.weight, part.isLight)
			s.saturation.addReleased(part.weight)
		}
	}
}
