package election

import (
	"testing"

	"polaris.example/grantd/internal/protocol/peers"
)

// The refusals of the first campaign tell the follower of a later term, in which it has not voted.
func TestCampaignWithAStaleTermIsRepeated(t *testing.T) {
	var timer Timer
	cluster := Cluster{Now: LeaderTimeout, Self: "a2", Peers: peers.Table{}}
	timer.Tick(cluster, Leader{RaftID: 1, Term: 1}, "b1")
	for _, term := range []uint64{1, 2} {
		deadline := cluster.Now + 2*campaignSpacing
		for cluster.Now++; timer.Tick(cluster, Leader{Term: term}, "") != Campaign; cluster.Now++ {
			if cluster.Now > deadline {
				t.Fatalf("no campaign in term %d, expected one within %d ticks", term, 2*campaignSpacing)
			}
		}
	}
}
