package sequencer

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

const (
	// bytesPerWeight makes a large write count as several, so that the bounds also limit memory.
	bytesPerWeight = 512
	// actionsPerWeight does the same for the time to apply a grant, which the check index files under each action.
	actionsPerWeight = 8
	// maxCallerWeight bounds the queue of one caller, and maxQueueWeight all of
	// them. A caller with nothing queued is admitted up to twice that, so that
	// busy callers cannot lock it out.
	maxCallerWeight = 30_000
	maxQueueWeight  = 60_000
	// maxTurnWeight is how much of one caller is sequenced before the next caller's turn.
	maxTurnWeight = 250
	// maxLightWeight is the most that a light flow of single writes has in the window.
	maxLightWeight = 2000
	// totalWindowFactor times the limit for bulk writes bounds a queue's window, however many flows hold little in it.
	totalWindowFactor = 3
)

// flowKey separates a caller's batches from its single writes, so that its own bulk load does not delay those.
type flowKey struct {
	subject string
	isBatch bool
}

func getFlow(proposal *wire.Proposal) flowKey {
	return flowKey{proposal.Caller.GetSubject(), writekind.IsBulk(proposal.Writes)}
}

// directoryWeight accounts for the reads from the store with which a directory write resolves and checks its entries.
const directoryWeight = 4

// getWeight returns the share of a queue that write takes, and the least that it takes of a window.
func getWeight(write *pb.Write) int {
	if atomic := write.GetAtomicWrite(); atomic != nil {
		stepWeight := 0
		for _, step := range writekind.ListAtomicWrites(atomic) {
			stepWeight += getWeight(step)
		}
		// The size also has the preconditions.
		return max(stepWeight, 1+write.SizeVT()/bytesPerWeight)
	}
	if write.GetPutDirectoryEntry() != nil || write.GetAddDirectoryMember() != nil ||
		write.GetRemoveDirectoryMember() != nil || write.GetDeprovision() != nil {
		return directoryWeight
	}
	actionCount := len(write.GetGrant().GetActions()) + len(write.GetDelegate().GetActions())
	return 1 + max(write.SizeVT()/bytesPerWeight, actionCount/actionsPerWeight)
}

// getCallerWeight is getWeight for the caller, which each part of proposal carries. Only many groups make it positive.
func getCallerWeight(proposal *wire.Proposal) int { return proposal.Caller.SizeVT() / bytesPerWeight }

// writeQueue queues proposals in front of the sequencer: in order for each
// flow, and round-robin between flows. The zero value is empty.
type writeQueue struct {
	queues map[flowKey]*callerQueue
	// turns lists the queues in the order in which they are served. None is empty.
	turns []*callerQueue
	// singleWeight is the part of weight that is not in batches.
	weight, singleWeight int
	// lightWeight is the part of windowWeight that light flows added. Once it reaches lightLimit, only paced batches proceed.
	lightWeight, lightLimit int
	// windowWeight is the sum of windowWeights, the writes that are sequenced and not released. No flow proceeds beyond totalLimit.
	windowWeight, totalLimit int
	windowWeights            map[flowKey]int
	// budget is the weight that flows which are not light may add at the tick now. They had their last turn at heavyTurnAt.
	budget           int
	now, heavyTurnAt clock.Ticks
	// A new proposal must wait until evidenceRound has reached nextRound.
	nextRound, evidenceRound Rounds
}

type queuedProposal struct {
	*wire.Proposal
	// firstRound is the first lease round after the proposal's arrival.
	firstRound Rounds
	// constraints are those of the writes that are not sequenced yet.
	constraints []writekind.OrderConstraint
}

// takeConstraints removes the constraints of the next part, which is Writes[start:end].
func (p *queuedProposal) takeConstraints(start, end int) (taken []*wire.OrderConstraint) {
	for ; len(p.constraints) > 0 && p.constraints[0].WriteIndex < end; p.constraints = p.constraints[1:] {
		next := p.constraints[0]
		taken = append(taken, &wire.OrderConstraint{WriteIndex: uint32(next.WriteIndex - start), LaterOperationId: next.LaterOperationID})
	}
	return taken
}

type callerQueue struct {
	flow      flowKey
	proposals []queuedProposal
	// offset counts the writes of proposals[0] that are already sequenced.
	offset int
	weight int
	// sheddingUntil follows the last refusal of one of the flow's batches.
	sheddingUntil clock.Ticks
}

// enqueueProposal reports whether the queue had room for proposal.
func (w *writeQueue) enqueueProposal(proposal *wire.Proposal) bool {
	flow := getFlow(proposal)
	queue := w.queues[flow]
	full := w.weight >= 2*maxQueueWeight || queue != nil && (queue.weight >= maxCallerWeight || w.weight >= maxQueueWeight)
	if full || len(proposal.Writes) == 0 {
		return false
	}
	if queue == nil {
		if w.queues == nil {
			w.queues, w.windowWeights = map[flowKey]*callerQueue{}, map[flowKey]int{}
		}
		queue = &callerQueue{flow: flow}
		w.queues[flow] = queue
		w.turns = append(w.turns, queue)
	}
	queue.proposals = append(queue.proposals, queuedProposal{
		Proposal: proposal, firstRound: w.nextRound, constraints: writekind.ListOrderConstraints(proposal.Writes),
	})
	weight := getCallerWeight(proposal)
	for _, write := range proposal.Writes {
		weight += getWeight(write)
	}
	queue.weight += weight
	w.addQueuedWeight(flow, weight)
	return true
}

// isLight reports whether a flow has so little in progress that it never waits for another's writes.
func (w *writeQueue) isLight(queue *callerQueue) bool {
	if w.lightWeight >= w.lightLimit {
		return false
	}
	if queue.flow.isBatch {
		return queue.weight+w.windowWeights[queue.flow] <= maxTurnWeight
	}
	return w.windowWeights[queue.flow] < maxLightWeight
}

func (w *writeQueue) setBudget(now clock.Ticks, budget int) { w.now, w.budget = now, budget }

// findNextFlow returns the index in turns of the first flow that may add to the window, or -1.
func (w *writeQueue) findNextFlow() int {
	if w.windowWeight >= w.totalLimit {
		return -1
	}
	isTurnDue := w.now-w.heavyTurnAt >= minTurnInterval && w.windowWeight == w.lightWeight
	return slices.IndexFunc(w.turns, func(queue *callerQueue) bool {
		canBePaced := queue.flow.isBatch || w.lightWeight < w.lightLimit
		return queue.hasReadyProposal(w.evidenceRound) && (canBePaced && (w.budget > 0 || isTurnDue) || w.isLight(queue))
	})
}

func (w *writeQueue) getTurnLimit(isLight bool) int {
	switch {
	case isLight:
		return maxTurnWeight
	case w.budget > 0:
		return min(w.budget, maxTurnWeight)
	default:
		return minWindowWeight
	}
}

func (w *writeQueue) hasBatch() bool { return w.weight > w.singleWeight }

// getReadyWeight estimates how much of the queue may be sequenced now.
func (w *writeQueue) getReadyWeight() int { return min(w.weight, w.singleWeight+max(w.budget, 0)) }

func (w *writeQueue) addQueuedWeight(flow flowKey, weight int) {
	w.weight += weight
	if !flow.isBatch {
		w.singleWeight += weight
	}
}

func (w *writeQueue) addWindowWeight(flow flowKey, weight int, isLight bool) {
	if isLight {
		w.lightWeight += weight
	}
	w.windowWeight += weight
	if w.windowWeights[flow] += weight; w.windowWeights[flow] == 0 {
		delete(w.windowWeights, flow)
	}
}

// dequeueWrites moves at most about maxEntryWeight of writes into entry, and accounts for them in slot.
func (w *writeQueue) dequeueWrites(entry *wire.LogEntry, slot *windowEntry, costs *costTable) {
	for limit := w.windowWeight + maxEntryWeight; w.windowWeight < limit; {
		index := w.findNextFlow()
		if index < 0 {
			return
		}
		queue := w.turns[index]
		copy(w.turns[1:], w.turns[:index])
		w.turns = w.turns[1:]
		isLight := w.isLight(queue)
		queuedWeight, weight := queue.dequeueTurn(entry, slot, costs, w.getTurnLimit(isLight), w.evidenceRound)
		if !isLight {
			w.budget -= weight
			w.heavyTurnAt = w.now
		}
		w.addQueuedWeight(queue.flow, -queuedWeight)
		w.addWindowWeight(queue.flow, weight, isLight)
		slot.parts = append(slot.parts, windowPart{w, queue.flow, weight, isLight})
		if len(queue.proposals) > 0 {
			w.turns = append(w.turns, queue)
		} else {
			delete(w.queues, queue.flow)
		}
	}
}

// dequeueTurn returns the weights of what it moved in the queue and in the window. A proposal may be split: each
// part's request ID is that of the whole plus the offset of the part's first write.
func (q *callerQueue) dequeueTurn(
	entry *wire.LogEntry, slot *windowEntry, costs *costTable, limit int, evidenceRound Rounds,
) (queuedWeight, weight int) {
	for q.hasReadyProposal(evidenceRound) && weight < limit {
		proposal, start := q.proposals[0], q.offset
		for ; q.offset < len(proposal.Writes) && weight < limit; q.offset++ {
			write, remaining := proposal.Writes[q.offset], proposal.Writes[start:]
			key := state.NewCostKey(q.flow.subject, remaining, q.offset-start)
			writeWeight := costs.estimateWeight(key, write)
			if weight += writeWeight; writeWeight >= convertToWeight(maxPendingStepCount) {
				slot.unboundedCount++
				costs.unboundedCount++
			}
			costs.addPendingMembership(key, write, slot)
			// An expensive first write does not end the turn of its repeats, or each of them would have to search again.
			if queuedWeight == 0 && len(remaining) > 1 && state.NewCostKey(q.flow.subject, remaining, 1).IsRepeat {
				limit += weight - getWeight(write)
			}
			queuedWeight += getWeight(write)
		}
		entry.Proposals = append(entry.Proposals, &wire.Proposal{
			OriginIncarnation: proposal.OriginIncarnation,
			Format:            proposal.Format,
			RequestId:         proposal.RequestId + uint64(start),
			Caller:            proposal.Caller,
			Writes:            proposal.Writes[start:q.offset],
			OrderConstraints:  q.proposals[0].takeConstraints(start, q.offset),

			LatestArrivalUnixNanos: proposal.LatestArrivalUnixNanos,
		})
		callerWeight := getCallerWeight(proposal.Proposal)
		weight += callerWeight
		if q.offset == len(proposal.Writes) {
			queuedWeight += callerWeight
			slot.completed = append(slot.completed, proposalKey{proposal.OriginIncarnation, proposal.RequestId})
			q.proposals[0] = queuedProposal{}
			q.proposals, q.offset = q.proposals[1:], 0
		}
	}
	q.weight -= queuedWeight
	return queuedWeight, weight
}
