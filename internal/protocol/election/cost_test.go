package election

import (
	"slices"
	"testing"
	"time"
)

var voterNames = []string{"a1", "a2", "b1", "b2", "c1"}

// newLinkedClusters returns each voter's input in the graph that has one bit of linkMask for each pair of voters.
func newLinkedClusters(linkMask int) (clusters map[string]Cluster, neighbors map[string][]string) {
	clusters, neighbors = map[string]Cluster{}, map[string][]string{}
	for index, a := range voterNames {
		for _, b := range voterNames[:index] {
			if linkMask&1 != 0 {
				neighbors[a], neighbors[b] = append(neighbors[a], b), append(neighbors[b], a)
			}
			linkMask >>= 1
		}
	}
	for _, name := range voterNames {
		clusters[name] = newCluster(startTick, name, neighbors[name]...)
	}
	// The first round spreads the links, and the second what follows from them.
	for range 2 {
		for _, sender := range voterNames {
			for _, receiver := range neighbors[sender] {
				peer := clusters[receiver].Peers.GetPeer(sender)
				peer.UnlinkedVoters = clusters[sender].ListUnlinkedVoters()
				peer.IsOutsideConnectedMajority = !clusters[sender].IsInConnectedMajority()
			}
		}
	}
	return clusters, neighbors
}

func TestHandoversEndAtALeaderOfEveryConnectedMajority(t *testing.T) {
	for linkMask := range 1 << 10 {
		clusters, neighbors := newLinkedClusters(linkMask)
		getCost := func(name string) time.Duration { return clusters[name].GetLeaderCost(true) }
		isInTriangle := func(a string) bool {
			return slices.ContainsFunc(neighbors[a], func(b string) bool {
				return slices.ContainsFunc(neighbors[b], func(c string) bool { return slices.Contains(neighbors[a], c) })
			})
		}
		for _, leader := range voterNames {
			isSuccessor := func(name string) bool { return compareConnectivity(getCost(name), getCost(leader)) < 0 }
			if getCost(leader) == ineligibleLeaderCost || slices.ContainsFunc(neighbors[leader], isSuccessor) {
				continue
			}
			if unlinked := clusters[leader].ListUnlinkedVoters(); slices.ContainsFunc(unlinked, isInTriangle) {
				t.Fatalf("with the links %v, %s keeps leading although one of %v is in a connected majority", neighbors, leader, unlinked)
			}
		}
	}
}
