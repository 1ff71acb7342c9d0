package election

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

var voterNames = []string{"a1", "a2", "b1", "b2", "c1"}

// newLinkedClusters returns each member's input in the graph that has one bit of linkMask for each pair of members.
func newLinkedClusters(members, removed []string, linkMask int) (clusters map[string]Cluster, neighbors map[string][]string) {
	clusters, neighbors = map[string]Cluster{}, map[string][]string{}
	for index, a := range members {
		for _, b := range members[:index] {
			if linkMask&1 != 0 {
				neighbors[a], neighbors[b] = append(neighbors[a], b), append(neighbors[b], a)
			}
			linkMask >>= 1
		}
	}
	var nodes []*pb.Node
	for _, name := range slices.Concat(members, removed) {
		nodes = append(nodes, &pb.Node{Name: name, Site: name[:1], Voter: true})
	}
	for _, name := range members {
		cluster := newCluster(startTick, name, neighbors[name]...)
		cluster.Nodes, cluster.NonvotingNodes = nodes, removed
		clusters[name] = cluster
	}
	// The first round spreads the links, and the second what follows from them.
	for range 2 {
		for _, sender := range members {
			for _, receiver := range neighbors[sender] {
				peer := clusters[receiver].Peers.GetPeer(sender)
				peer.UnlinkedVoters = clusters[sender].ListUnlinkedVoters()
				peer.IsOutsideConnectedMajority = !clusters[sender].IsInConnectedMajority()
			}
		}
	}
	return clusters, neighbors
}

// listConnectedMembers returns the members of all connected majorities.
func listConnectedMembers(members []string, neighbors map[string][]string) (connected []string) {
	for subset := range uint(1) << len(members) {
		if bits.OnesCount(subset) != (model.FaultModel{VoterCount: len(members)}).GetQuorumSize() {
			continue
		}
		var clique []string
		for index, name := range members {
			if subset>>index&1 != 0 && !slices.ContainsFunc(clique, func(other string) bool { return !slices.Contains(neighbors[name], other) }) {
				clique = append(clique, name)
			}
		}
		if len(clique) == bits.OnesCount(subset) {
			connected = append(connected, clique...)
		}
	}
	return connected
}

func TestHandoversEndAtALeaderOfEveryConnectedMajority(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	sixNames := append(slices.Clone(voterNames), "c2")
	for _, test := range []struct{ members, removed []string }{{voterNames, nil}, {sixNames, nil}, {sixNames[:4], sixNames[4:]}} {
		t.Run(fmt.Sprint(len(test.members), " voters"), func(t *testing.T) {
			for linkMask := range 1 << (len(test.members) * (len(test.members) - 1) / 2) {
				clusters, neighbors := newLinkedClusters(test.members, test.removed, linkMask)
				verifyLeaders(t, clusters, neighbors, listConnectedMembers(test.members, neighbors))
			}
		})
	}
}

func verifyLeaders(t *testing.T, clusters map[string]Cluster, neighbors map[string][]string, connected []string) {
	costs := map[string]time.Duration{}
	for name, cluster := range clusters {
		costs[name] = cluster.GetLeaderCost(true)
	}
	isConnected := func(name string) bool { return slices.Contains(connected, name) }
	for leader, cost := range costs {
		if cost == ineligibleLeaderCost && isConnected(leader) {
			t.Fatalf("with the links %v, %s is ineligible although it is in a connected majority", neighbors, leader)
		}
		isSuccessor := func(name string) bool { return compareConnectivity(costs[name], cost) < 0 }
		if cost == ineligibleLeaderCost || slices.ContainsFunc(neighbors[leader], isSuccessor) {
			continue
		}
		if unlinked := clusters[leader].ListUnlinkedVoters(); slices.ContainsFunc(unlinked, isConnected) {
			t.Fatalf("with the links %v, %s keeps leading although one of %v is in a connected majority", neighbors, leader, unlinked)
		}
	}
}
