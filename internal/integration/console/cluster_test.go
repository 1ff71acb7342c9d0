package console

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// newVoterStatus returns the status of a ready node among five voters, which honors the leases of all.
func newVoterStatus(node, reachableNodes string) *pb.GetStatusResponse {
	status := &pb.GetStatusResponse{Node: node, Ready: true}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		status.Nodes = append(status.Nodes,
			&pb.NodeStatus{Node: &pb.Node{Name: name, Voter: true}, Reachable: strings.Contains(reachableNodes, name), HoldsLease: true})
	}
	return status
}

func TestLeaseIsHeldOnlyWhileItLasts(t *testing.T) {
	status, peer := newVoterStatus("a1", "a1 a2"), newVoterStatus("a2", "a1 a2")
	peer.LeaseRemaining, status.PeerStatuses = durationpb.New(time.Second), []*pb.GetStatusResponse{peer}
	for _, row := range newClusterView(status).Nodes {
		testutil.RequireEqual(t, "lease of "+row.Node.Name, row.HasLease, row.Node.Name == "a2")
	}
}

func TestToleranceIsUnknownWithoutTheStatusOfARunningVoter(t *testing.T) {
	for reachableNodes, expected := range map[string]string{
		"a1 a2 b1":       "One more failure can stop the cluster.",
		"a1 a2 b1 b2 c1": "How many more failures the cluster tolerates is unknown, because this node has no status of b2, c1.",
	} {
		status := newVoterStatus("a1", "a1 a2 b1")
		status.PeerStatuses = []*pb.GetStatusResponse{newVoterStatus("a2", reachableNodes), newVoterStatus("b1", reachableNodes)}
		testutil.RequireEqual(t, "tolerance", newClusterView(status).DescribeTolerance(), expected)
	}
}
