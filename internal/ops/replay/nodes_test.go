package replay

import (
	"context"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// keyedCluster has machines that serve only while their entries have their keys, and spareVoterCount further voters.
type keyedCluster struct {
	stateCluster
	usesRetiredKeys bool
	spareVoterCount int
}

func (c keyedCluster) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	status, err := c.stateCluster.GetStatus(ctx)
	for _, node := range status.Nodes {
		node.Reachable, node.Interval = !c.usesRetiredKeys || len(node.Node.PeerKeys) == 2, &pb.Interval{}
	}
	for index := range 3 {
		status.Nodes = append(
			status.Nodes,
			&pb.NodeStatus{Node: &pb.Node{Voter: true}, Reachable: index < c.spareVoterCount, Interval: &pb.Interval{}},
		)
	}
	return status, err
}

func TestReplayRetiresTheKeysOfVotersWhileAMajorityRemains(t *testing.T) {
	for name, test := range map[string]struct {
		cluster       keyedCluster
		expectedCount int
		expectedError string
	}{
		"the machines have their new keys": {keyedCluster{spareVoterCount: 2}, 2, ""},
		"they have the retired keys":       {keyedCluster{usesRetiredKeys: true, spareVoterCount: 3}, 2, ""},
		"the majority needs one of those":  {keyedCluster{usesRetiredKeys: true, spareVoterCount: 2}, 1, `voter "b1" has a retired key`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			retirements := []*pb.PutNodeRequest{{Node: statetest.NewNode("a1", true, 8)}, {Node: statetest.NewNode("b1", true, 9)}}
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				for _, request := range retirements {
					request.ExpectedNode = proto.CloneOf(membership.FindNode(f.Machine.GetSummary().Nodes, request.Node.Name))
					request.ExpectedNode.PeerKeys = append(request.ExpectedNode.PeerKeys, request.Node.PeerKeys...)
					f.ExpectWrite("admin", f.NewPutNode(request.ExpectedNode), statetest.Succeeded)
				}
			})
			for _, request := range retirements {
				write := lost.NewPutNode(request.Node)
				write.GetPutNode().ExpectedNode = request.ExpectedNode
				lost.ExpectWrite("admin", write, statetest.Succeeded)
			}
			acceptDataLoss(own)
			test.cluster.stateCluster = stateCluster{own}
			_, err := RepeatRevocations(t.Context(), test.cluster, exportHistory(lost))
			if test.expectedError == "" {
				testutil.RequireNoError(t, err)
			} else {
				requireErrorText(t, err, test.expectedError)
			}
			for index, request := range retirements {
				isRetired := proto.Equal(membership.FindNode(own.Machine.GetSummary().Nodes, request.Node.Name), request.Node)
				testutil.RequireEqual(t, "the retirement at "+request.Node.Name, isRetired, index < test.expectedCount)
			}
		})
	}
}

// stagingCluster shows a staged replacement of b1.
type stagingCluster struct{ keyedCluster }

func (c stagingCluster) GetStatus(ctx context.Context) (*pb.GetStatusResponse, error) {
	status, err := c.keyedCluster.GetStatus(ctx)
	for _, node := range status.Nodes {
		if node.Node.Name == "b1" {
			node.Staged, node.CommittedNode, node.Node = true, node.Node, statetest.NewNode("b1", true, 20)
		}
	}
	return status, err
}

func TestChangesAfterTheLossHideNoRetiredKey(t *testing.T) {
	latest, rotated := statetest.NewNode("b1", true, 9), statetest.NewNode("b1", true, 10)
	for _, change := range []string{"move", "rotation", "staged replacement"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
			original := membership.FindNode(own.Machine.GetSummary().Nodes, "b1")
			newUpdate := func(f *statetest.Fixture, node *pb.Node) *pb.Write {
				write := f.NewPutNode(node)
				write.GetPutNode().ExpectedNode = original
				return write
			}
			lost.ExpectWrite("admin", newUpdate(lost, latest), statetest.Succeeded)
			acceptDataLoss(own)
			var cluster Cluster = keyedCluster{stateCluster: stateCluster{own}, spareVoterCount: 3}
			changed, expected := proto.CloneOf(original), proto.CloneOf(latest)
			switch change {
			case "move":
				changed.PeerAddress, expected.PeerAddress = "moved:1", "moved:1"
			case "rotation":
				changed.PeerKeys, expected.PeerKeys = append(changed.PeerKeys, rotated.PeerKeys...), rotated.PeerKeys
			default:
				cluster = stagingCluster{cluster.(keyedCluster)}
			}
			if !proto.Equal(changed, original) {
				own.ExpectWriteBy(statetest.RecoveryCaller, newUpdate(own, changed), statetest.Succeeded)
			}
			for range 2 {
				_, err := RepeatRevocations(t.Context(), cluster, exportHistory(lost))
				testutil.RequireNoError(t, err)
				statetest.RequireSameMessage(t, membership.FindNode(own.Machine.GetSummary().Nodes, "b1"), expected)
			}
		})
	}
}

func TestReplayAcceptsNewerKeysOfAVoterWhoseLostChangeKeptItsKeys(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	original := membership.FindNode(lost.Machine.GetSummary().Nodes, "b1")
	moved := proto.CloneOf(original)
	moved.PeerAddress = "moved:1"
	write := lost.NewPutNode(moved)
	write.GetPutNode().ExpectedNode = original
	lost.ExpectWrite("admin", write, statetest.Succeeded)
	own.ExpectWrite("admin", own.NewPutNode(statetest.NewNode("b1", true, 9)), statetest.Succeeded)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
}
