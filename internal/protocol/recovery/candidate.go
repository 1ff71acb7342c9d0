package recovery

import "polaris.example/grantd/internal/wire"

// candidatePhase is how far a replica has come toward a new Raft ID.
//
//	rejoin:      candidateDrawn   -> candidateJoining
//	cold start:  candidateOffered -> candidateCommitted
//
// Each arrow keeps the candidate ID. Any phase can also change to candidateNone, candidateDrawn or candidateOffered. That
// discards the ID, so no ID serves two purposes.
type candidatePhase int

const (
	// candidateNone means that the replica has a Raft ID, or has found neither a leader nor a cold start.
	candidateNone candidatePhase = iota
	// candidateDrawn means that the replica has found a leader, and waits for its links to connect.
	candidateDrawn
	// candidateJoining means that its probes ask the leader to admit the ID.
	candidateJoining
	// candidateOffered means that it offers the ID and its log position in one cold start attempt.
	candidateOffered
	// candidateCommitted means that it has agreed to one set of offers, whose winner may found the cluster.
	candidateCommitted
)

// candidate is the Raft ID that a replica holds in memory.
type candidate struct {
	phase  candidatePhase
	raftID uint64
	// attempt is set from candidateOffered on, and offers in candidateCommitted.
	attempt uint64
	offers  []*wire.Offer
	// admittedTicks counts the ticks for which some membership has contained raftID.
	admittedTicks int
	fetchCount    int
}

func (c candidate) isInColdStart() bool {
	return c.phase == candidateOffered || c.phase == candidateCommitted
}

// enterPhase makes every transition of the candidate. request is the coordinator's probe for the phases of a cold start, and else nil.
func (m *Machine) enterPhase(phase candidatePhase, request *wire.RecoveryProbe) {
	switch phase {
	case candidateJoining, candidateCommitted:
		m.candidate.phase, m.candidate.offers = phase, request.GetOffers()
		m.effects.TrustPeers()
		return
	case candidateDrawn, candidateOffered:
		m.candidate = candidate{phase: phase, raftID: m.drawID(), attempt: request.GetAttempt()}
	case candidateNone:
		m.candidate = candidate{}
	}
	// No status or request from before the new candidate may affect it.
	m.challenges = [2]uint64{m.drawID(), m.drawID()}
	m.statuses = map[string]*wire.RecoveryStatus{}
	m.minSequence = m.sequence + 1
}

// drawID returns a random value that is neither 0 nor one of Raft's reserved IDs.
func (m *Machine) drawID() uint64 { return m.random.Uint64()>>1 | 1 }

// DropCandidate voids the candidate ID.
func (m *Machine) DropCandidate() { m.enterPhase(candidateNone, nil) }
