package recovery

import (
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// A replica is fenced if it has no quorum while it ignores a voter that may have resumed from a memory image.
// It trusts that voter again under a new Raft ID, whose history has every acknowledged write, or on an operator's word.

const (
	// connectTimeout is how long a recovery waits for the links to connect. A new Raft ID trusts only the connected ones.
	connectTimeout = 10
	// connectRoundTripCount covers a failed dial, the handshake and the link counter.
	connectRoundTripCount = 8
	// confirmationLifetime lets every fenced voter fetch a confirmation.
	confirmationLifetime = 50
)

// confirmation is an operator's statement, made at this replica, that no machine had resumed from a memory image.
type confirmation struct {
	// rounds has the latest lease round that each voter had reported at that time.
	rounds   []*wire.ConfirmedRound
	sequence uint64
}

// canLeaveFence reports whether a fenced replica would get a new Raft ID: by a rejoin or, failing that, by a cold start.
func (m *Machine) canLeaveFence(local Local, leader *wire.RecoveryStatus) bool {
	if leader == nil {
		return false
	}
	voters := membership.ListVoterNames(local.Nodes)
	serving := membership.Values{}
	for _, voter := range voters {
		if status := m.getFreshStatus(voter); status.GetHasQuorum() && voter != m.node && !status.DiskStalled && m.hasSynced(status) {
			serving[status.RaftId] = 1
		}
	}
	canRejoin := membership.NewQuorum(leader.Membership).GetMajorityValue(serving) != 0
	return canRejoin || m.haveAllSynced(m.getAllStatuses(voters))
}

// isAwaitingLinks reports whether the admission of the candidate ID should wait.
func (m *Machine) isAwaitingLinks(local Local) bool {
	timeout := connectTimeout + connectRoundTripCount*local.ExtraDelay
	if m.candidate.isInColdStart() {
		// Voters that have all restarted have measured no ExtraDelay. The doubled timeout still ends before attemptTimeout.
		timeout = max(timeout, 2*connectTimeout)
	}
	return local.IsConnecting && m.sequence < m.minSequence+timeout
}

// HasFencedVoter reports whether some voter says that it is fenced.
func (m *Machine) HasFencedVoter(local Local) bool {
	return slices.ContainsFunc(membership.ListVoterNames(local.Nodes), func(voter string) bool { return m.getFreshStatus(voter).GetFenced() })
}

// HasCurrentMajority reports whether a quorum of the members answers with a Raft ID.
func (m *Machine) HasCurrentMajority(local Local) bool {
	return membership.CountSpareVoters(
		local.Membership,
		func(voter *wire.Member) bool { return m.getFreshStatus(voter.Node).GetCurrent() },
	) >= 0
}

// ConfirmPeers ends the fence of this replica, and of every voter that it can reach.
func (m *Machine) ConfirmPeers(local Local) {
	m.effects.ConfirmContinuity(local.SentRound)
	m.confirmation = confirmation{sequence: m.sequence}
	for _, voter := range membership.ListVoterNames(local.Nodes) {
		if status := m.getFreshStatus(voter); status != nil {
			m.confirmation.rounds = append(m.confirmation.rounds, &wire.ConfirmedRound{Incarnation: status.Incarnation, Round: status.SentRound})
		}
	}
}

func (m *Machine) getConfirmedRounds() []*wire.ConfirmedRound {
	if m.sequence-m.confirmation.sequence > confirmationLifetime {
		return nil
	}
	return m.confirmation.rounds
}

// spreadConfirmation reaches the voters that hold leases without this replica, and so ask for no status.
func (m *Machine) spreadConfirmation(local Local) {
	if rounds := m.getConfirmedRounds(); rounds != nil {
		for _, voter := range membership.ListVoterNames(local.Nodes) {
			m.effects.SendProbe(voter, &wire.RecoveryProbe{Sequence: m.sequence, ConfirmedRounds: rounds})
		}
	}
}

// adoptConfirmation trusts only the links that had connected before the operator's statement.
func (m *Machine) adoptConfirmation(rounds []*wire.ConfirmedRound) {
	isOwn := func(round *wire.ConfirmedRound) bool { return round.Incarnation == m.incarnation }
	if index := slices.IndexFunc(rounds, isOwn); index >= 0 {
		m.effects.ConfirmContinuity(rounds[index].Round)
	}
}
