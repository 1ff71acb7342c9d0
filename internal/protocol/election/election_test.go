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
	handover := NewHandover(startTick)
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
		handover := NewHandover(startTick)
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
		handover := NewHandover(startTick)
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
