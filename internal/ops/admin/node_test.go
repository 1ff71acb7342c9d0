package admin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/recovery"
)

// runNodeChange calls the method behind the subcommand of "grantd node".
func runNodeChange(t *testing.T, cluster *Cluster, subcommand string, request NodeRequest, outputDirectory string) (*NodeResult, error) {
	switch subcommand {
	case "add":
		return cluster.AddNode(t.Context(), request, "a", "new.invalid")
	case "remove":
		return cluster.RemoveNode(t.Context(), request)
	case "replace":
		return cluster.ReplaceNode(t.Context(), request, "new.invalid", outputDirectory)
	case "move":
		return cluster.MoveNode(t.Context(), request, "new.invalid", outputDirectory)
	case "rotate":
		return cluster.RotateNode(t.Context(), request, deployment.Rotation{PeerKey: true}, outputDirectory)
	case "retire-keys":
		return cluster.RetireNodeKeys(t.Context(), request)
	}
	panic("unknown subcommand " + subcommand)
}

func keepStatus(*pb.GetStatusResponse) {}

func addSecondPeerKey(status *pb.GetStatusResponse) {
	status.Nodes[0].Node.PeerKeys = append(status.Nodes[0].Node.PeerKeys, make([]byte, 32))
}

func TestUnsafeNodeChangeWritesNothing(t *testing.T) {
	stopServing := func(status *pb.GetStatusResponse) { status.Phase = recovery.PhaseRejoining }
	disconnectSiteB := func(status *pb.GetStatusResponse) {
		status.Nodes[2].Reachable, status.Nodes[3].Reachable = false, false
	}
	silenceSiteB := func(status *pb.GetStatusResponse) {
		status.Nodes[2].RepliesMissing, status.Nodes[3].RepliesMissing = true, true
	}
	for _, test := range []struct {
		subcommands         []string
		editStatus          func(*pb.GetStatusResponse)
		node, expectedError string
	}{
		{[]string{"replace", "move", "retire-keys"}, disconnectSiteB, "a1", "no majority without"},
		{[]string{"replace", "move", "retire-keys"}, silenceSiteB, "a1", "no majority without"},
		{[]string{"remove", "move", "rotate", "retire-keys"}, stopServing, "a1", "may be outdated"},
		{[]string{"replace", "move", "rotate", "retire-keys"}, keepStatus, "r1", "has no node"},
		{[]string{"add"}, stopServing, "r1", "no node is serving"},
		{[]string{"add"}, keepStatus, "a1", "already has a node"},
		{[]string{"rotate"}, addSecondPeerKey, "a1", "unfinished rotation"},
	} {
		for _, subcommand := range test.subcommands {
			t.Run(subcommand+"/"+test.expectedError, func(t *testing.T) {
				cluster, replica := startFakeCluster(t, test.editStatus)
				outputDirectory := filepath.Join(t.TempDir(), "output")
				_, err := runNodeChange(t, cluster, subcommand, NodeRequest{Name: test.node}, outputDirectory)
				requireErrorText(t, err, test.expectedError)
				testutil.RequireEqual(t, "PutNode calls", len(replica.listPutNodes()), 0)
				_, err = os.Stat(outputDirectory)
				testutil.RequireEqual(t, "outputDirectory is absent", errors.Is(err, fs.ErrNotExist), true)
			})
		}
	}
}

func TestRepeatedRotationSendsTheSameKeys(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	outputDirectory := filepath.Join(t.TempDir(), "output")
	first, err := runNodeChange(t, cluster, "rotate", NodeRequest{Name: "a1"}, outputDirectory)
	testutil.RequireNoError(t, err)
	_, err = runNodeChange(t, cluster, "rotate", NodeRequest{Name: "a1", OperationID: first.OperationID}, outputDirectory)
	testutil.RequireNoError(t, err)
	nodes := replica.listPutNodes()
	if len(nodes) < 2 || len(nodes[0].PeerKeys) != 2 || !proto.Equal(nodes[0], nodes[len(nodes)-1]) {
		t.Errorf("PutNode received %v, expected the same entry twice, with two peer keys", nodes)
	}
}

func TestRetireNodeKeysKeepsTheNewestKey(t *testing.T) {
	cluster, replica := startFakeCluster(t, addSecondPeerKey)
	_, err := cluster.RetireNodeKeys(t.Context(), NodeRequest{Name: "a1"})
	testutil.RequireNoError(t, err)
	expected := proto.CloneOf(replica.status.Nodes[0].Node)
	expected.PeerKeys = expected.PeerKeys[1:]
	if actual := replica.listPutNodes()[0]; !proto.Equal(actual, expected) {
		t.Errorf("PutNode received %v, expected %v", actual, expected)
	}
}

func TestNodeChangeIgnoresTheStatusOfALaggingReplica(t *testing.T) {
	for _, subcommand := range []string{"move", "rotate", "retire-keys"} {
		t.Run(subcommand, func(t *testing.T) {
			cluster, replica := startFakeCluster(t, keepStatus)
			staleStatus := proto.CloneOf(replica.status)
			staleStatus.Nodes[0].Node.PeerKeys[0] = make([]byte, 32)
			replica.staleStatus.Store(staleStatus)
			_, err := runNodeChange(t, cluster, subcommand, NodeRequest{Name: "a1"}, filepath.Join(t.TempDir(), "output"))
			testutil.RequireNoError(t, err)
			actual, expected := replica.listPutNodes()[0].PeerKeys[0], replica.status.Nodes[0].Node.PeerKeys[0]
			testutil.RequireEqual(t, "peer key", [32]byte(actual), [32]byte(expected))
		})
	}
}

// The status never lists r1, as after its removal.
func TestAddNodeReusesOnlyTheKeysOfAnUnfinishedAttempt(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	addNode := func(expectedError string) [32]byte {
		replica.refusesWrites.Store(expectedError != "")
		_, err := runNodeChange(t, cluster, "add", NodeRequest{Name: "r1"}, "")
		requireErrorText(t, err, expectedError)
		nodes := replica.listPutNodes()
		return [32]byte(nodes[len(nodes)-1].PeerKeys[0])
	}
	firstKey := addNode("refusesWrites is set")
	testutil.RequireEqual(t, "the key of the repeated attempt", addNode(""), firstKey)
	testutil.RequireEqual(t, "a later node has the same key", addNode("") == firstKey, false)
}

func TestReplacementIsRepeatedWithoutAQuorum(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	outputDirectory := filepath.Join(t.TempDir(), "output")
	first, err := runNodeChange(t, cluster, "replace", NodeRequest{Name: "c1"}, outputDirectory)
	testutil.RequireNoError(t, err)
	recovering := proto.CloneOf(replica.status)
	recovering.Phase = recovery.PhaseRecovering
	replica.staleStatus.Store(recovering)
	_, err = runNodeChange(t, cluster, "replace", NodeRequest{Name: "c1", OperationID: first.OperationID}, outputDirectory)
	testutil.RequireNoError(t, err)
	if actual, expected := replica.stagedNode.Load(), replica.listPutNodes()[0]; !proto.Equal(actual, expected) {
		t.Errorf("StageNode received %v, expected %v", actual, expected)
	}
}

func TestNodeChangeIsRetriedAfterTheFormatHasRisen(t *testing.T) {
	cluster, _ := startFakeCluster(t, func(status *pb.GetStatusResponse) { status.ClusterFormat = 4 })
	_, err := cluster.RetireNodeKeys(t.Context(), NodeRequest{Name: "a1", OperationID: operationIDOfFormat3})
	testutil.RequireNoError(t, err)
}
