package admin

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/membership"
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
		request.IsCompromised = true // The fake replica answers for every machine.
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
	testutil.SkipInQuickSuite(t)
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

func TestAddNodeExpectsNoEntry(t *testing.T) {
	cluster, replica := startFakeCluster(t, keepStatus)
	_, err := runNodeChange(t, cluster, "add", NodeRequest{Name: "r1"}, "")
	testutil.RequireNoError(t, err)
	if actual := replica.expectedNode.Load(); !proto.Equal(actual, &pb.Node{}) {
		t.Errorf("expected_node = %v, expected an empty message", actual)
	}
}

// addTrustRecord gives a1 the server keys "shared", which a2 has too, "old" and "new".
func addTrustRecord(status *pb.GetStatusResponse) {
	status.ServerKey = []byte("new")
	status.ClusterFormat = 5
	status.TrustRecord = &pb.TrustRecord{Generation: 7, Machines: []*pb.TrustRecord_Machine{
		{Node: "a1", ServerKeys: [][]byte{[]byte("shared"), []byte("old"), []byte("new")}}, {Node: "a2", ServerKeys: [][]byte{[]byte("shared")}},
	}}
}

func TestEveryNodeChangeExpectsItsGenerationAndRetiresOnlyEndedServerKeys(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for subcommand, expectedKeys := range map[string]string{
		"add": "", "move": "", "rotate": "", "retire-keys": "old", "replace": "old new", "remove": "old new",
	} {
		t.Run(subcommand, func(t *testing.T) {
			cluster, replica := startFakeCluster(t, addTrustRecord)
			request := NodeRequest{Name: "a1"}
			if subcommand == "add" {
				request.Name = "r1"
			}
			_, err := runNodeChange(t, cluster, subcommand, request, filepath.Join(t.TempDir(), "output"))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "expected_generation", replica.expectedGeneration.Load(), 7)
			sent := &pb.TrustRecord{Retirements: replica.serverKeys.Load().GetRetirements()}
			for _, key := range []string{"shared", "old", "new"} {
				testutil.RequireEqual(t, "the retirement of "+key, trust.IsServerKeyRetired(sent, []byte(key)), strings.Contains(expectedKeys, key))
			}
			testutil.RequireEqual(t, "unsigned keys", len(trust.ListUnsignedKeys(sent)), 0)
		})
	}
}

func TestRetirementWithoutTheAuthoritysKeyIsSignedByTheNextChange(t *testing.T) {
	cluster, replica := startFakeCluster(t, addTrustRecord)
	cluster.Files = deployment.Deployment(t.TempDir())
	result, err := runNodeChange(t, cluster, "remove", NodeRequest{Name: "a1"}, "")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "a note names ca.key", strings.Contains(strings.Join(result.Notes, ""), "ca.key"), true)

	cluster, laterReplica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		status.ClusterFormat, status.TrustRecord = 5, &pb.TrustRecord{Generation: 8, Retirements: replica.serverKeys.Load().GetRetirements()}
	})
	_, err = runNodeChange(t, cluster, "retire-keys", NodeRequest{Name: "b1"}, "")
	testutil.RequireNoError(t, err)
	sent := &pb.TrustRecord{Retirements: laterReplica.serverKeys.Load().GetRetirements()}
	if !trust.IsServerKeyRetired(sent, []byte("new")) || len(trust.ListUnsignedKeys(sent)) > 0 {
		t.Errorf("the retirements are %v, expected a signed one of the removed node's keys", sent)
	}
}

// The fake replica reports the index 1 for the removal, so with the applied index 2 the node was added again since.
func TestRetriedRemovalKeepsALaterNodeInTheTemplate(t *testing.T) {
	for appliedIndex, isKept := range map[uint64]bool{0: false, 2: true} {
		cluster, _ := startFakeCluster(t, func(status *pb.GetStatusResponse) {
			node := proto.CloneOf(status.Nodes[0].Node)
			node.Name, node.Voter = "r1", false
			node.PeerKeys[0][0]++
			node.WitnessKeys[0][0]++
			status.AppliedIndex, status.Nodes = appliedIndex, append(status.Nodes, &pb.NodeStatus{Node: node})
		})
		_, err := runNodeChange(t, cluster, "remove", NodeRequest{Name: "r1"}, "")
		testutil.RequireNoError(t, err)
		nodes, err := cluster.Files.LoadTemplateNodes()
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the template has r1", membership.FindNode(nodes, "r1") != nil, isKept)
	}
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

func TestNodeChangeExpectsTheEntryThatItsFirstAttemptRead(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, subcommand := range []string{"replace", "move", "rotate"} {
		t.Run(subcommand, func(t *testing.T) {
			setFormat4 := func(status *pb.GetStatusResponse) { status.ClusterFormat = 4 }
			cluster, replica := startFakeCluster(t, setFormat4)
			expected, outputDirectory := replica.status.Nodes[0].Node, filepath.Join(t.TempDir(), "output")
			first, err := runNodeChange(t, cluster, subcommand, NodeRequest{Name: "a1"}, outputDirectory)
			testutil.RequireNoError(t, err)
			// The retry reads an entry with other keys.
			cluster, laterReplica := startFakeCluster(t, setFormat4)
			_, err = runNodeChange(t, cluster, subcommand, NodeRequest{Name: "a1", OperationID: first.OperationID}, outputDirectory)
			testutil.RequireNoError(t, err)
			for _, actual := range []*pb.Node{replica.expectedNode.Load(), laterReplica.expectedNode.Load()} {
				if !proto.Equal(actual, expected) {
					t.Errorf("expected_node = %v, expected %v", actual, expected)
				}
			}
		})
	}
}

func TestStagedReplacementCoversTheKeysThatOnlyTheTemplateHas(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		status.Phase = recovery.PhaseRecovering
		for _, node := range status.Nodes {
			node.Node.PeerKeys[0][0]++
		}
	})
	committed, err := cluster.Files.LoadTemplateNodes()
	testutil.RequireNoError(t, err)
	for _, name := range []string{"c1", "b2"} {
		_, err := cluster.ReplaceNode(t.Context(), NodeRequest{Name: name}, "new-"+name+".invalid", filepath.Join(t.TempDir(), "output"))
		testutil.RequireNoError(t, err)
		staged, _ := replica.stagedNodesByKey.Load(string(membership.FindNode(committed, name).PeerKeys[0]))
		if actual, _ := staged.(*pb.Node); !proto.Equal(actual, replica.stagedNode.Load()) {
			t.Fatalf("the committed key of %s is replaced by %v, expected %v", name, actual, replica.stagedNode.Load())
		}
	}
}

func TestEveryStagedReplacementExpectsTheGenerationThatOnlyTheTemplateHas(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		addTrustRecord(status)
		status.Phase = recovery.PhaseRecovering
	})
	nodes, err := cluster.Files.LoadTemplateNodes()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, cluster.Files.RecordNodes(replica.status.ClusterId, nodes, &pb.TrustRecord{Generation: 9, Nodes: nodes}))
	// The nodes lose the first replacement of c1.
	for _, name := range []string{"c1", "b2", "c1"} {
		result, err := cluster.ReplaceNode(t.Context(), NodeRequest{Name: name}, "new-"+name+".invalid", filepath.Join(t.TempDir(), "output"))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the change is pending", result.Write == nil, true)
		testutil.RequireEqual(t, "expected_generation", replica.expectedGeneration.Swap(0), 9)
	}
}

func TestChangeOfAStagedNodeExpectsTheCommittedEntry(t *testing.T) {
	committed := &pb.Node{Name: "a1", PeerKeys: [][]byte{make([]byte, 32)}}
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		status.ClusterFormat, status.Nodes[0].Staged, status.Nodes[0].CommittedNode = 4, true, committed
	})
	_, err := runNodeChange(t, cluster, "replace", NodeRequest{Name: "a1"}, filepath.Join(t.TempDir(), "output"))
	testutil.RequireNoError(t, err)
	if actual := replica.expectedNode.Load(); !proto.Equal(actual, committed) {
		t.Errorf("expected_node = %v, expected %v", actual, committed)
	}
}
