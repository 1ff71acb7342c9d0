package protocol

import "sync/atomic"

// Checker is the part of a Node that answers checks and reads. It sees
// only the published View, and is safe for concurrent use.
type Checker struct {
	environment    Environment
	view           atomic.Pointer[View]
	roundRequested atomic.Bool
	checkCounts    checkCounts
	// shareView belongs to the Node's thread.
	shareView func(*View)
}

// RequestRound asks for a round ahead of the timer. It reports whether the
// caller must arrange a Flush; if not, one is already due.
func (c *Checker) RequestRound() bool {
	return !c.roundRequested.Load() && !c.roundRequested.Swap(true)
}
