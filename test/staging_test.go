package test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/protocol/trustsync"
	"polaris.example/grantd/test/harness"
)

func TestStageNodeNeedsTheAuthoritysSignatureAndSparesARunningNode(t *testing.T) {
	t.Parallel()
	cluster := harness.GetSharedCluster(t)
	admin := pb.NewAdminServiceClient(harness.DialGRPC(t, cluster, "a1", cluster.Admin))
	status, err := admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
	harness.RequireNoError(t, err)
	node := status.GetNodes()[0].GetNode()
	request := &pb.StageNodeRequest{Node: node, ReplacedPeerKey: trustsync.GetNewestPeerKey(node)}
	node.PeerKeys = [][]byte{make([]byte, 32)}
	expectRefusal := func(fragment string) {
		t.Helper()
		if _, err := admin.StageNode(t.Context(), request); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("got %v, expected a refusal with %q", err, fragment)
		}
	}
	expectRefusal("signature: ")
	harness.RequireNoError(t, deployment.Deployment(cluster.Directory).SignReplacement(request))
	expectRefusal(`"a1" is running`)
	node.PeerKeys[0][0]++
	expectRefusal("signature")
}
