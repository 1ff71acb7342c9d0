package client_test

import (
	"os"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/pki"
)

func TestRemovedAuthorityEndsOpenConnections(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		cluster.addReplica("a1")
		sdk := cluster.newReadyClient()
		getAnsweringReplica(t, sdk)
		other, err := pki.NewAuthority("other")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, pki.WriteCertificate(cluster.config.CAFile+".new", other.Certificate))
		testutil.RequireNoError(t, os.Rename(cluster.config.CAFile+".new", cluster.config.CAFile))
		testutil.WaitUntil(t, testTimeout, "the replica is distrusted", func() bool {
			_, err := sdk.Check(t.Context(), aliceQuery)
			return err != nil
		})
	})
}
