package sequencer

import "slices"

// After a freeze of the leader's machine, old clock evidence looks fresh. An ordinary write therefore waits for evidence
// from a lease round after its arrival. A revocation needs no clock, and does not wait.

// SetSentRound records the latest lease round that the leader has sent. It must precede AdmitProposal.
func (s *Sequencer) SetSentRound(round uint64) { s.ordinary.nextRound = round + 1 }

// SetEvidenceRound records the oldest lease round whose evidence the next entry may count.
func (s *Sequencer) SetEvidenceRound(round uint64) { s.ordinary.evidenceRound = round }

func (q *callerQueue) hasReadyProposal(evidenceRound uint64) bool {
	return len(q.proposals) > 0 && q.proposals[0].firstRound <= evidenceRound
}

// getSingleBacklog returns the weight of the single writes, or 0 if all of them wait for a round.
func (w *writeQueue) getSingleBacklog() int {
	isReady := func(queue *callerQueue) bool { return !queue.flow.isBatch && queue.hasReadyProposal(w.evidenceRound) }
	if !slices.ContainsFunc(w.turns, isReady) {
		return 0
	}
	return w.singleWeight
}
