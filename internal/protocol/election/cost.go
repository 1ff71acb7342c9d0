package election

import (
	"cmp"
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/peers"
)

// linkTimeout is how long after a voter's last reply its link counts as broken.
const linkTimeout = 1000 / clock.MillisecondsPerTick

// A connected majority is a majority of voters that all have links with each other. Its members must
// serve, so the leader needs a link with each. Among four to six voters, one always has links with the members
// of all connected majorities, and it has the lowest leader cost. See journal/decisions/partial-partitions.md.
const (
	// connectivityUnit is the step of the part of a leader cost that counts links. It outweighs any round trip.
	connectivityUnit = 10 * time.Second
	// unreachableCost is added for each voter that would not receive the log.
	unreachableCost = 6 * connectivityUnit
	// outsideMajorityCost is added for each that would, but is in no connected majority.
	outsideMajorityCost = unreachableCost - connectivityUnit
	// unlinkedStandbyCost is added for each voter without a vote that could not catch up. Two of them stay below connectivityUnit.
	unlinkedStandbyCost = 4 * time.Second
	// ineligibleLeaderCost is the leader cost of a replica that lacks a majority or trails the log.
	ineligibleLeaderCost = time.Hour
)

// GetLeaderCost rates this replica as the leader. Besides the penalties for missing links, it estimates the part of
// the worst write latency that depends on the leader's location: the commit by a majority, plus
// the trip from the farthest origin and the one to the farthest holder.
func (c Cluster) GetLeaderCost(isEligible bool) time.Duration {
	linked, unlinked := c.splitOtherVoters(linkTimeout)
	requiredPeerCount := getRequiredPeerCount(linked, unlinked)
	if len(linked) < requiredPeerCount || !isEligible {
		return ineligibleLeaderCost
	}
	cost := time.Duration(len(unlinked)) * unreachableCost
	for _, name := range unlinked {
		// A voter without a Raft ID answers no round, but can rejoin only under a leader that it reaches.
		if peers.IsRecent(c.Peers.GetPeer(name).ProbedAt, c.Now, linkTimeout) {
			cost -= unreachableCost - outsideMajorityCost
		}
	}
	if !c.IsInConnectedMajority() {
		cost += outsideMajorityCost
	}
	cost += time.Duration(c.countUnlinkedStandbys()) * unlinkedStandbyCost
	roundTrips := []time.Duration{0}
	for _, name := range linked {
		peer := c.Peers.GetPeer(name)
		roundTrips = append(roundTrips, peer.RoundTrip)
		if peer.IsOutsideConnectedMajority {
			cost += outsideMajorityCost
		}
	}
	slices.Sort(roundTrips)
	return cost + roundTrips[requiredPeerCount] + roundTrips[len(roundTrips)-1]
}

// countUnlinkedStandbys returns the number of voters without a vote that have no link with this replica.
// A stopped one counts at every voter.
func (c Cluster) countUnlinkedStandbys() (count int) {
	for _, node := range c.Nodes {
		if !node.Voter || c.hasVote(node) || node.Name == c.Self {
			continue
		}
		// A learner answers no round, so only its own report shows the link.
		peer := c.Peers.GetPeer(node.Name)
		isReported := peer.HasRecentRequest(c.Now) && !slices.Contains(peer.UnlinkedVoters, c.Self)
		if !isReported && !peers.IsRecent(max(peer.RepliedAt, peer.ProbedAt), c.Now, linkTimeout) {
			count++
		}
	}
	return count
}

// HasReportedQuorum reports whether a quorum had confirmed the rounds of peer when it sent its latest leader cost.
func HasReportedQuorum(peer *peers.Peer) bool { return peer.LeaderCost < ineligibleLeaderCost }

// compareConnectivity orders two leader costs without their round trips.
func compareConnectivity(a, b time.Duration) int {
	return cmp.Compare(a/connectivityUnit, b/connectivityUnit)
}

// splitOtherVoters returns the names of the other voters that have answered a round within timeout, and of the rest.
func (c Cluster) splitOtherVoters(timeout clock.Ticks) (linked, unlinked []string) {
	linked = make([]string, 0, model.DefaultVoterCount)
	for _, node := range c.Nodes {
		switch {
		case !c.hasVote(node) || node.Name == c.Self:
		case peers.IsRecent(c.Peers.GetPeer(node.Name).RepliedAt, c.Now, timeout):
			linked = append(linked, node.Name)
		default:
			unlinked = append(unlinked, node.Name)
		}
	}
	return linked, unlinked
}

// getRequiredPeerCount returns how many of the voters in a result of splitOtherVoters form a quorum together with this replica.
func getRequiredPeerCount(linked, unlinked []string) int {
	return model.FaultModel{VoterCount: 1 + len(linked) + len(unlinked)}.GetQuorumSize() - 1
}

// ListUnlinkedVoters returns the names of the voters that have not recently answered a round, with or without a vote.
func (c Cluster) ListUnlinkedVoters() []string {
	c.NonvotingNodes = nil
	_, unlinked := c.splitOtherVoters(linkTimeout)
	return unlinked
}

// IsInConnectedMajority reports whether this replica belongs to a connected majority.
func (c Cluster) IsInConnectedMajority() bool {
	linked, unlinked := c.splitOtherVoters(linkTimeout)
	return c.hasClique(linked, getRequiredPeerCount(linked, unlinked))
}

// hasClique reports whether size of the voters in names all have links with each other.
func (c Cluster) hasClique(names []string, size int) bool {
	if size <= 1 {
		return len(names) >= size
	}
	for index, name := range names {
		neighbors := slices.DeleteFunc(slices.Clone(names[index+1:]), func(other string) bool {
			return slices.Contains(c.Peers.GetPeer(name).UnlinkedVoters, other) || slices.Contains(c.Peers.GetPeer(other).UnlinkedVoters, name)
		})
		if c.hasClique(neighbors, size-1) {
			return true
		}
	}
	return false
}
