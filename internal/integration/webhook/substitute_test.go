package webhook

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// followerReplica is the voter b1, whose leader is c1.
type followerReplica struct {
	fixtureReplica
	peers []*pb.GetStatusResponse
}

func (r followerReplica) CollectPeerStatuses() []*pb.GetStatusResponse { return r.peers }

func (followerReplica) GetStatus() *pb.GetStatusResponse {
	status := &pb.GetStatusResponse{Node: "b1", Leader: "c1", Ready: true}
	for _, name := range []string{"a1", "b1", "b2", "c1"} {
		status.Nodes = append(status.Nodes, &pb.NodeStatus{Node: &pb.Node{Name: name, Voter: true}})
	}
	return status
}

func TestFirstVoterWithTheWebhookSendsForALeaderWithoutIt(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RequestAccess(1)
	newPeer := func(name string, hasWebhook bool) *pb.GetStatusResponse {
		return &pb.GetStatusResponse{Node: name, Ready: true, HasWebhook: &hasWebhook}
	}
	for name, test := range map[string]struct {
		peers    []*pb.GetStatusResponse
		expected bool
	}{
		"the leader lacks it":              {[]*pb.GetStatusResponse{newPeer("a1", false), newPeer("b2", true), newPeer("c1", false)}, true},
		"an earlier check replica has it":  {[]*pb.GetStatusResponse{newPeer("a0", true), newPeer("c1", false)}, true},
		"an earlier voter has it":          {[]*pb.GetStatusResponse{newPeer("a1", true), newPeer("c1", false)}, false},
		"the leader has it":                {[]*pb.GetStatusResponse{newPeer("c1", true)}, false},
		"the leader runs an older version": {[]*pb.GetStatusResponse{{Node: "c1", Ready: true}}, false},
		"the leader does not answer":       {nil, false},
	} {
		sender, err := NewSender(followerReplica{fixtureReplica{fixture: f}, test.peers}, Options{Node: "b1", Secret: strings.Repeat("A", 32)})
		testutil.RequireNoError(t, err)
		sender.updateSubstitution(t.Context())
		testutil.RequireEqual(t, "b1 sends if "+name, sender.isSender(), test.expected)
	}
}
