package recovery

import (
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

const (
	// triggerThreshold is how many consecutive ticks must show that no leader can be elected.
	triggerThreshold = 2
	// attemptTimeout is how long an attempt may take to collect offers and commits.
	attemptTimeout = 30
	// takeoverThreshold is how long every earlier voter must lack a voter before a later one coordinates.
	takeoverThreshold = 20
)

// coordinatorPhase is what the probes of a coordinator ask for.
// The phases follow each other in this order, and any can return to the first.
type coordinatorPhase int

const (
	// coordinatorIdle asks only for statuses, until they show that no leader can be elected.
	coordinatorIdle coordinatorPhase = iota
	// coordinatorCollecting asks every voter to retire its Raft ID and to make an offer.
	coordinatorCollecting
	// coordinatorCommitting asks every voter to agree to the collected offers and to store the founding term.
	coordinatorCommitting
	// coordinatorDecided lets the winner found the cluster.
	coordinatorDecided
)

// coordinator is the state of the cold start that this replica drives.
type coordinator struct {
	phase coordinatorPhase
	// triggerTicks counts the consecutive ticks that showed the need for a cold start, and attemptTicks those of the attempt.
	triggerTicks, attemptTicks int
	// attempt is set from coordinatorCollecting on, and offers from coordinatorCommitting on.
	attempt uint64
	offers  []*wire.Offer
}

// isOutsideAttempt reports whether the sender of status has not joined the attempt, or has left it.
func (c *coordinator) isOutsideAttempt(status *wire.RecoveryStatus) bool {
	return status.Attempt != c.attempt
}

// hasFailed reports whether the attempt cannot or should not be completed.
func (c *coordinator) hasFailed(statuses []*wire.RecoveryStatus) bool {
	hasLostOffer := c.phase >= coordinatorCommitting &&
		(slices.ContainsFunc(statuses, c.isOutsideAttempt) || hasStalledSinceOffer(statuses, c.offers))
	return hasLostOffer || c.attemptTicks > attemptTimeout && c.phase != coordinatorDecided
}

// selectCoordinator reports whether this replica is the first of voters that reaches all of them.
// Two coordinators would only delay each other, because a candidate ID belongs to one attempt.
func (m *Machine) selectCoordinator(voters []string) bool {
	position := slices.Index(voters, m.node)
	if position <= 0 {
		return position == 0
	}
	reachesAll := func(voter string) bool {
		status := m.getFreshStatus(voter)
		return status != nil && !status.LacksVoter
	}
	m.takeoverTicks++
	if slices.ContainsFunc(voters[:position], reachesAll) || m.coordinator.phase == coordinatorIdle && m.getAllStatuses(voters) == nil {
		m.takeoverTicks, m.coordinator = 0, coordinator{}
	}
	return m.takeoverTicks >= takeoverThreshold
}

// advanceCoordinator makes the coordinator's transition of one tick.
func (m *Machine) advanceCoordinator(voters []string) {
	c, statuses := &m.coordinator, m.getAllStatuses(voters)
	// The timeout stops during a sync, because a new attempt would need the same syncs again.
	isSyncing := func(status *wire.RecoveryStatus) bool { return status.Attempt == c.attempt && status.Offer == nil }
	if c.phase != coordinatorIdle && !slices.ContainsFunc(statuses, isSyncing) {
		c.attemptTicks++
	}
	switch {
	case c.phase == coordinatorIdle:
		c.triggerTicks++
		if statuses == nil || !needsColdStart(statuses) || needsOperator(statuses) {
			*c = coordinator{}
		} else if m.verifySyncs(statuses) && c.triggerTicks >= triggerThreshold {
			c.phase, c.attempt = coordinatorCollecting, m.drawID()
		}
	case m.findLeader(voters) != nil || c.hasFailed(statuses):
		*c = coordinator{}
	case statuses == nil || slices.ContainsFunc(statuses, c.isOutsideAttempt):
		// The attempt waits for that voter until its timeout.
	case c.phase == coordinatorCollecting:
		if c.offers = collectOffers(statuses); c.offers != nil {
			c.phase = coordinatorCommitting
		}
	case countMatches(statuses, (*wire.RecoveryStatus).GetCommitted) == len(statuses):
		c.phase = coordinatorDecided
	}
}

// collectOffers returns every voter's offer, or nil if the set is incomplete or not allowed.
func collectOffers(statuses []*wire.RecoveryStatus) []*wire.Offer {
	if needsOperator(statuses) || hasStalledWinner(statuses) {
		return nil
	}
	return listOffers(statuses)
}

// needsColdStart reports whether no leader can be elected. Counting the current
// voters is not enough: three can be stuck in a joint membership. A candidate
// ID counts as present, because its node is about to fetch. A voter that is fenced or has a stalled disk does not.
func needsColdStart(statuses []*wire.RecoveryStatus) bool {
	present := membership.Values{}
	for _, status := range statuses {
		if status.Leader {
			return false
		}
		if !status.Fenced && !status.DiskStalled {
			present[status.RaftId] = 1
		}
	}
	anyCurrent := false
	for _, status := range statuses {
		if canRunRaft(status) && membership.NewQuorum(status.Membership).GetMajorityValue(present) == 0 && !hasMissedRejoins(status, statuses) {
			return true
		}
		anyCurrent = anyCurrent || canRunRaft(status)
	}
	return !anyCurrent
}

// hasMissedRejoins reports whether the Raft ID of status belongs to a later membership,
// whose voters decide whether a leader can be elected.
func hasMissedRejoins(status *wire.RecoveryStatus, statuses []*wire.RecoveryStatus) bool {
	return !membership.IsJoint(status.Membership) && slices.ContainsFunc(statuses, func(other *wire.RecoveryStatus) bool {
		return other.Membership.GetIndex() > status.Membership.GetIndex() && membership.FindMember(other.Membership, status.RaftId) != nil
	})
}
