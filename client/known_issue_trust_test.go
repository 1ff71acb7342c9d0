package client_test

import (
	"errors"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// The client reaches no node that knows of the retirement, so its inputs equal those from a machine that was not replaced.
func TestKnownIssueNewClientTrustsAReplacedMachineUntilItReachesAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := newFakeCluster(t)
	cluster.config.DisableDiscovery = false
	_, replacedKey := cluster.addReplicaWithOwnKey("a1")
	sdk := cluster.newReadyClient()
	remaining, _ := cluster.addReplicaWithOwnKey("b1")
	remaining.trustRecord.Store(&pb.TrustRecord{Retirements: signRetirement(t, cluster.authority, replacedKey)})
	testutil.ExpectFailure(t, "the replaced machine", func() error {
		if _, err := sdk.Check(t.Context(), aliceQuery); err == nil {
			return errors.New("the replaced machine decided a check")
		}
		return nil
	})
}
