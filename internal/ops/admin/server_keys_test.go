package admin

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestRetireKeysKeepsTheServerKeysOfANodeThatDoesNotAnswer(t *testing.T) {
	cluster, replica := startFakeCluster(t, func(status *pb.GetStatusResponse) {
		addTrustRecord(status)
		status.Node = "b1"
	})
	result, err := cluster.RetireNodeKeys(t.Context(), NodeRequest{Name: "a1"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "count of retirements", len(replica.serverKeys.Load().GetRetirements()), 0)
	testutil.RequireEqual(t, "presence of the note", strings.Contains(strings.Join(result.Notes, ""), "no server key is retired"), true)
}
