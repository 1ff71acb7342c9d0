package client_test

import (
	"errors"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueReplacedMachineStillDecidesChecks(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.config.DisableDiscovery = false
	replaced, remaining := cluster.addReplica("a1"), cluster.addReplica("b1")
	nodes := []*pb.NodeStatus{{Node: &pb.Node{Name: "b1", Site: "b", GrpcAddress: remaining.address}}}
	replaced.nodes.Store(&nodes)
	remaining.nodes.Store(&nodes)
	sdk := cluster.newReadyClient()
	remaining.stopServer()
	testutil.ExpectFailure(t, "is trusted", func() error {
		if decision, _ := sdk.Check(t.Context(), aliceQuery); strings.HasPrefix(decision.GrantID, replaced.name) {
			return errors.New("the key of a machine that the cluster no longer lists is trusted")
		}
		return nil
	})
}
