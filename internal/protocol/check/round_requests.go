package check

import "sync/atomic"

// RoundRequests passes the rounds that calls wait for to the replica's thread. It is safe
// for concurrent use and holds no address, so it can be in memory that two processes share.
type RoundRequests struct {
	// highestRound is the highest round that a call has waited for.
	highestRound atomic.Uint64
	// isPaused is true while the replica may send no requested round. It reads highestRound when the pause ends.
	isPaused atomic.Bool
}

// RequestRound asks for round, and reports whether the caller must wake the replica for a Flush.
// sentRound is ProofState.SentRound. Under steady load the replica is always pausing, so no call wakes it.
func (r *RoundRequests) RequestRound(round, sentRound uint64) (needsFlush bool) {
	for {
		previous := r.highestRound.Load()
		if round <= max(previous, sentRound) {
			return false
		}
		if r.highestRound.CompareAndSwap(previous, round) {
			return !r.isPaused.Load()
		}
	}
}

// TakeRequest reports whether the replica should send a round now. If so, it starts a pause, which EndPause ends.
func (r *RoundRequests) TakeRequest(sentRound uint64) bool {
	return r.highestRound.Load() > sentRound && r.isPaused.CompareAndSwap(false, true)
}

// EndPause must be followed by TakeRequest.
func (r *RoundRequests) EndPause() { r.isPaused.Store(false) }
