package election

import (
	"maps"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

const startTick clock.Ticks = 1000

// newCluster returns the input of self, which has just exchanged messages with liveNodes.
func newCluster(now clock.Ticks, self string, liveNodes ...string) Cluster {
	cluster := Cluster{Now: now, Self: self, Peers: peers.Table{}}
	for _, name := range voterNames {
		cluster.Nodes = append(cluster.Nodes, &pb.Node{Name: name, Site: name[:1], Voter: true})
	}
	linkCost := time.Duration(len(cluster.Nodes)-1-len(liveNodes)) * unreachableCost
	for index, name := range liveNodes {
		cluster.Peers[name] = &peers.Peer{
			RaftID: uint64(index + 1), HeardAt: now, RepliedAt: now, ClockValidAt: now,
			RoundTrip: 50 * time.Millisecond, LeaderCost: linkCost + time.Duration(index+1)*time.Millisecond,
		}
	}
	return cluster
}

func TestLiveVotersCampaignInOrder(t *testing.T) {
	for _, liveNodes := range [][]string{{"b2", "a1", "a2", "c1"}, {"a1", "a2", "c1"}} {
		for rank, self := range liveNodes {
			var timer Timer
			var campaigns []clock.Ticks
			leader := Leader{RaftID: 9, Term: 1, HeardAt: startTick}
			for now := startTick; now < 2*startTick; now++ {
				switch timer.Tick(newCluster(now, self, liveNodes...), leader, "b1") {
				case ForgetLeader:
					leader.RaftID = raft.None
				case Campaign:
					campaigns = append(campaigns, now)
				}
			}
			expected := []clock.Ticks{startTick + LeaderTimeout + campaignDelay + clock.Ticks(rank)*campaignSpacing}
			if !slices.Equal(campaigns, expected) {
				t.Errorf("%s among %v campaigned at ticks %v, expected %v", self, liveNodes, campaigns, expected)
			}
		}
	}
}

func TestHandoverWaitsAndThenTriesEachCandidate(t *testing.T) {
	handover := NewHandover(startTick, &PlacementBackoff{})
	leader := LeaderState{HasClock: true, HasQuorum: true, Candidates: []*wire.Member{{RaftId: 2, Node: "b2"}, {RaftId: 1, Node: "b1"}}}
	successors := map[clock.Ticks]string{}
	for elapsed := range placementDelay + firstRetryDelay + 1 {
		if successor, cause := handover.SelectSuccessor(newCluster(startTick+elapsed, "c1", "b1", "b2"), leader); successor != nil {
			successors[elapsed] = successor.Node + " " + cause
		}
	}
	expected := map[clock.Ticks]string{placementDelay: "b1 placement", placementDelay + firstRetryDelay: "b2 placement"}
	if !maps.Equal(successors, expected) {
		t.Errorf("successors by tick = %v, expected %v", successors, expected)
	}
}

func TestStalledReleaseShortensOnlyTheFirstDelay(t *testing.T) {
	for isStalled, firstTick := range map[bool]clock.Ticks{true: stallTimeout, false: placementDelay} {
		handover := NewHandover(startTick, &PlacementBackoff{})
		leader := LeaderState{HasClock: true, HasQuorum: true, ReleasedIndex: 1, Candidates: []*wire.Member{{RaftId: 1, Node: "b1"}}}
		var ticks []clock.Ticks
		for elapsed := range firstTick + firstRetryDelay + 1 {
			if !isStalled {
				leader.ReleasedIndex++
			}
			if successor, _ := handover.SelectSuccessor(newCluster(startTick+elapsed, "c1", "b1", "b2"), leader); successor != nil {
				ticks = append(ticks, elapsed)
			}
		}
		if expected := []clock.Ticks{firstTick, firstTick + firstRetryDelay}; !slices.Equal(ticks, expected) {
			t.Errorf("isStalled=%t: handovers at ticks %v, expected %v", isStalled, ticks, expected)
		}
	}
}

// The leader c1 lacks two links, and b1 only one.
func TestNewLeaderHandsOverAtOnceUnlessTheLinksHaveJustChanged(t *testing.T) {
	for name, test := range map[string]struct {
		linksChangedAt, expectedDelay clock.Ticks
		hasReported                   bool
	}{
		"old change":        {startTick - urgentDelay, 0, true},
		"recent change":     {startTick - 1, urgentDelay - 1, true},
		"unreported change": {0, urgentDelay, false},
	} {
		handover := NewHandover(startTick, &PlacementBackoff{})
		leader := LeaderState{HasClock: true, HasQuorum: true, ReleasedIndex: 1, Candidates: []*wire.Member{{RaftId: 1, Node: "b1"}}}
		delay := clock.Ticks(0)
		for ; delay < placementDelay; delay++ {
			cluster := newCluster(startTick+delay, "c1", "b1", "b2")
			cluster.Peers["b1"].LeaderCost = unreachableCost
			if test.hasReported {
				cluster.Peers.GetPeer("c1").ObserveRequest(test.linksChangedAt, &wire.LeaseRequest{UnlinkedVoters: cluster.ListUnlinkedVoters()})
			}
			if successor, _ := handover.SelectSuccessor(cluster, leader); successor != nil {
				break
			}
		}
		if delay != test.expectedDelay {
			t.Errorf("%s: the handover began after %d ticks, expected %d", name, delay, test.expectedDelay)
		}
	}
}

func TestPlacementDelayDoublesAcrossTermsUntilASuccessorLeads(t *testing.T) {
	var backoff PlacementBackoff
	now := startTick
	measureDelay := func(hasQuorum bool) clock.Ticks {
		handover, electedAt := NewHandover(now, &backoff), now
		leader := LeaderState{HasClock: true, HasQuorum: hasQuorum, Candidates: []*wire.Member{{RaftId: 1, Node: "b1"}}}
		for ; ; now++ {
			backoff.ObserveLeader(9, now)
			if successor, _ := handover.SelectSuccessor(newCluster(now, "c1", "b1", "b2"), leader); successor != nil {
				return now - electedAt
			}
		}
	}
	for attemptCount := range maxPlacementDoublingCount + 2 {
		if delay, expected := measureDelay(true), placementDelay<<min(attemptCount, maxPlacementDoublingCount); delay != expected {
			t.Fatalf("after %d attempts, the handover began after %d ticks, expected %d", attemptCount, delay, expected)
		}
	}
	if delay := measureDelay(false); delay != urgentDelay {
		t.Errorf("a leader without a quorum handed over after %d ticks, expected %d", delay, urgentDelay)
	}
	for end := now + stableTermDuration; now < end; now++ {
		backoff.ObserveLeader(1, now)
	}
	if delay := measureDelay(true); delay != placementDelay {
		t.Errorf("after a success, the handover began after %d ticks, expected %d", delay, placementDelay)
	}
}

func TestPlacementWaitsForADueReduction(t *testing.T) {
	handover := NewHandover(startTick, &PlacementBackoff{})
	leader := LeaderState{HasClock: true, HasQuorum: true, Candidates: []*wire.Member{{RaftId: 1, Node: "b1"}}}
	for elapsed := range 2*placementDelay + 1 {
		leader.IsReductionDue = elapsed < 2*placementDelay
		successor, _ := handover.SelectSuccessor(newCluster(startTick+elapsed, "c1", "b1", "b2"), leader)
		if isHandingOver := successor != nil; isHandingOver == leader.IsReductionDue {
			t.Fatalf("after %d ticks, the successor is %v with IsReductionDue=%t", elapsed, successor, leader.IsReductionDue)
		}
	}
}

// The predecessors b2 and a1 asked for pre-votes while a2 still followed its leader. One that has applied more since follows it again.
func TestCampaignSkipsPredecessorsThatHaveHadTheirTurn(t *testing.T) {
	const lastIndex = 7
	for appliedIndex, expectedRank := range map[uint64]clock.Ticks{lastIndex: 0, lastIndex + 1: 2} {
		var timer Timer
		timer.ObservePreVote("b2", 2, lastIndex, startTick-campaignSpacing)
		timer.ObservePreVote("a1", 2, lastIndex, startTick-campaignSpacing)
		leader, now := Leader{RaftID: 9, Term: 1, HeardAt: startTick - LeaderTimeout}, startTick
		for ; now < 2*startTick; now++ {
			cluster := newCluster(now, "a2", "b2", "a1", "c1")
			cluster.Peers.GetPeer("a2").LeaderCost = cluster.Peers["b2"].LeaderCost
			cluster.Peers["b2"].AppliedIndex, cluster.Peers["a1"].AppliedIndex = appliedIndex, appliedIndex
			if timer.Tick(cluster, leader, "b1") == Campaign {
				break
			}
			leader.RaftID = raft.None
		}
		if rank := (now - startTick) / campaignSpacing; rank != expectedRank {
			t.Errorf("appliedIndex=%d: a2 campaigned after %d turns, expected %d", appliedIndex, rank, expectedRank)
		}
	}
}
