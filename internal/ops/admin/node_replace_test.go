package admin

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestReplacementOfAVoterRequiresThatItsMachineHasStopped(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) { status.Nodes[4].Reachable = false })
	replaceNode := func(request NodeRequest) error {
		_, err := cluster.ReplaceNode(t.Context(), request, "new.invalid", filepath.Join(t.TempDir(), "output"))
		return err
	}
	// a1 answers the command, and a2 only its peers.
	for _, name := range []string{"a1", "a2"} {
		requireErrorText(t, replaceNode(NodeRequest{Name: name}), "still runs")
	}
	testutil.RequireEqual(t, "PutNode calls", len(replica.listPutNodes()), 0)
	testutil.RequireNoError(t, replaceNode(NodeRequest{Name: "a1", IsCompromised: true}))
	testutil.RequireNoError(t, replaceNode(NodeRequest{Name: "c1"}))

	// The peers report c1 as reachable for a moment after its stop.
	justStopped := proto.CloneOf(replica.status)
	justStopped.Nodes[4].Reachable = true
	replica.staleStatus.Store(justStopped)
	testutil.RequireNoError(t, replaceNode(NodeRequest{Name: "c1"}))
}
