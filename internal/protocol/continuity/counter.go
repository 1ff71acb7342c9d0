package continuity

import (
	"math/rand/v2"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
)

// roundTripIncrement is the most by which a peer's counter exceeds the last one received.
const roundTripIncrement = 2

// Header is what each message carries for its link.
type Header struct {
	FromEpoch, ToEpoch, Counter uint64
	// RunTime is how long the sender's machine is known to have run. Only differences within an epoch are meaningful.
	RunTime time.Duration
	// Timebases is the result of the sender's Table.GetTimebases. Only a heartbeat has it.
	Timebases clock.Reading
	// HasUnexplainedStep is the result of the sender's Table.HasUnexplainedStep. Only a heartbeat has it.
	HasUnexplainedStep bool
	// NeverResumes is true if the sender cannot continue from a memory image.
	NeverResumes bool
}

// counter is one node's copy of a number that two nodes increment in turn, in their heartbeats. It
// advances only by a round trip, so an image cannot reach on its own the values that it has forgotten.
type counter struct {
	// Each node draws its own epoch, so no message for a counter that it has lost matches a later one.
	Epoch, PeerEpoch uint64
	// Received is the highest value in a heartbeat of the peer. It is odd at one node and even at the other.
	Received uint64
}

// order is the relation of a Header to a counter.
type order int

const (
	// unrelated means that the epochs differ, so the value shows nothing.
	unrelated order = iota
	// outdated means that a heartbeat has overtaken the message, or that its sender has resumed from an image.
	outdated
	repeated
	incremented
	// skipped means that the peer has received a value that this node has forgotten.
	skipped
)

func (c *counter) getHeader() Header {
	return Header{FromEpoch: c.Epoch, ToEpoch: c.PeerEpoch, Counter: c.Received + 1}
}

func (c *counter) compareHeader(header Header) order {
	switch {
	case header.ToEpoch != c.Epoch || header.FromEpoch != c.PeerEpoch:
		return unrelated
	case header.Counter < c.Received:
		return outdated
	case header.Counter == c.Received:
		return repeated
	case header.Counter > c.Received+roundTripIncrement:
		return skipped
	default:
		return incremented
	}
}

// hasForgottenEpoch reports whether header shows two round trips under a successor of one of c's epochs. Each node adopts only
// higher epochs, so they followed c's, and a delayed message cannot complete them. If both epochs differ, their order is unknown.
func (c *counter) hasForgottenEpoch(header Header) bool {
	hasPeerRebooted := header.ToEpoch == c.Epoch && header.FromEpoch > c.PeerEpoch
	hasRebooted := header.FromEpoch == c.PeerEpoch && header.ToEpoch > c.Epoch && c.hasTwoRoundTrips()
	peer := counter{Received: max(header.Counter, 1) - 1}
	return (hasPeerRebooted || hasRebooted) && peer.hasTwoRoundTrips()
}

// raiseEpoch restarts the counter under a random epoch above minEpoch. Peers adopt only a higher epoch.
func (c *counter) raiseEpoch(minEpoch uint64, random *rand.Rand) {
	c.Epoch = minEpoch + 1 + uint64(random.Uint32())
	c.Received %= roundTripIncrement
}

func (c *counter) adoptPeerEpoch(epoch uint64) {
	c.PeerEpoch = epoch
	c.Received %= roundTripIncrement
}

func (c *counter) hasTwoRoundTrips() bool { return c.Received > 2*roundTripIncrement }
