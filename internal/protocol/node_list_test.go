package protocol

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/state/tables"
)

func TestNodeListOfAnAbandonedHistoryIsOlder(t *testing.T) {
	abandoned, recovered := nodeList{index: 900, term: 7}, nodeList{index: 100, term: 1_000_002}
	if abandoned.isNewerThan(recovered) || !recovered.isNewerThan(abandoned) {
		t.Errorf("%+v does not rank above %+v", recovered, abandoned)
	}
}

func TestRepliesOfAChangedNodeNoLongerCount(t *testing.T) {
	for name, test := range map[string]struct {
		changed           *pb.Node
		expectedRoundTrip bool
	}{
		"replacement": {&pb.Node{Name: "a2", PeerKeys: [][]byte{{2}}}, false},
		"move":        {&pb.Node{Name: "a2", PeerKeys: [][]byte{{1}}, PeerAddress: "other:1"}, false},
		"rotation":    {&pb.Node{Name: "a2", PeerKeys: [][]byte{{1}, {2}}}, true},
	} {
		n := &Node{tick: 1, nodes: []*pb.Node{{Name: "a2", PeerKeys: [][]byte{{1}}}}, peers: peers.Table{"a2": {RepliedAt: 1}}}
		n.discardRepliesOfChangedNodes([]*pb.Node{test.changed})
		if hasRoundTrip := n.peers["a2"].HasRoundTrip(n.tick); hasRoundTrip != test.expectedRoundTrip {
			t.Errorf("%s: HasRoundTrip = %t, expected %t", name, hasRoundTrip, test.expectedRoundTrip)
		}
	}
}

func TestSyncedConfigurationOverridesAnOlderDisk(t *testing.T) {
	n := &Node{
		summary: &tables.Summary{Index: 1, Floor: 1, Nodes: []*pb.Node{{Name: "a2", PeerAddress: "stored:1"}}},
		config:  Config{NodesAsOf: time.Unix(1, 0), Nodes: []*pb.Node{{Name: "a2", PeerAddress: "synced:1"}}},
	}
	if address := n.getStoredNodeList().nodes[0].PeerAddress; address != "synced:1" {
		t.Errorf("the address of a2 is %q, expected that of the configuration", address)
	}
}
