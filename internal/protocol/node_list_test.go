package protocol

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/peers"
)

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
		(&trustDriver{node: n}).discardRepliesOfChangedNodes([]*pb.Node{test.changed})
		if hasRoundTrip := n.peers["a2"].HasRoundTrip(n.tick); hasRoundTrip != test.expectedRoundTrip {
			t.Errorf("%s: HasRoundTrip = %t, expected %t", name, hasRoundTrip, test.expectedRoundTrip)
		}
	}
}
