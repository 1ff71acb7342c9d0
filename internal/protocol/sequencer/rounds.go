package sequencer

import "slices"

// After a freeze of the leader's machine, old clock evidence looks fresh. An ordinary write therefore waits for evidence
// from a lease round or a confirmation after its arrival. A revocation needs no clock, and does not wait.

// Rounds is one lease round and one round of confirmation.
type Rounds struct{ Lease, Confirmation uint64 }

func (r Rounds) hasReachedEither(first Rounds) bool {
	return r.Lease >= first.Lease || r.Confirmation >= first.Confirmation
}

// SetNextRounds records the first rounds that the leader has not sent. It must precede AdmitProposal.
func (s *Sequencer) SetNextRounds(rounds Rounds) { s.ordinary.nextRound = rounds }

// SetEvidenceRounds records the oldest lease round whose evidence the next entry may count, and the confirmation that its interval covers.
func (s *Sequencer) SetEvidenceRounds(rounds Rounds) { s.ordinary.evidenceRound = rounds }

func (q *callerQueue) hasReadyProposal(evidenceRound Rounds) bool {
	return len(q.proposals) > 0 && evidenceRound.hasReachedEither(q.proposals[0].firstRound)
}

// getSingleBacklog returns the weight of the single writes, or 0 if all of them wait for a round.
func (w *writeQueue) getSingleBacklog() int {
	isReady := func(queue *callerQueue) bool { return !queue.flow.isBatch && queue.hasReadyProposal(w.evidenceRound) }
	if !slices.ContainsFunc(w.turns, isReady) {
		return 0
	}
	return w.singleWeight
}
