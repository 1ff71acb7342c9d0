package client_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestExpiredServerCertificateDecidesNoCheckButTakesARevocation(t *testing.T) {
	runForEachTransport(t, func(t *testing.T, cluster *fakeCluster) {
		t.Parallel()
		a1 := cluster.addReplica("a1")
		var err error
		cluster.config.TLSConfig, err = client.NewTLSConfig(cluster.config.CAFile, cluster.config.CertFile, cluster.config.KeyFile)
		testutil.RequireNoError(t, err)
		// The server's certificate expires with its authority.
		var timeSinceExpiry atomic.Int64
		timeSinceExpiry.Store(int64(time.Minute))
		cluster.config.TLSConfig.Time = func() time.Time {
			return cluster.authority.Certificate.NotAfter.Add(time.Duration(timeSinceExpiry.Load()))
		}
		sdk := cluster.newClient()
		_, checkError := sdk.Check(t.Context(), aliceQuery)
		_, err = sdk.Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
		testutil.RequireNoError(t, err)
		_, err = sdk.GetStatus(t.Context())
		testutil.RequireNoError(t, err)
		_, batchError := sdk.BatchCheck(t.Context(), []client.Query{aliceQuery})
		_, explainError := sdk.Explain(t.Context(), aliceQuery)
		_, _, feedError := sdk.DialFeed(t.Context(), "")
		for _, err := range []error{checkError, batchError, explainError, feedError} {
			if requireReason(t, err, client.ReasonUnreachable); !strings.Contains(err.Error(), "has expired") {
				t.Errorf("%v does not name the expiry", err)
			}
		}
		testutil.RequireEqual(t, "check count of a1", a1.checkCount.Load(), 0)

		timeSinceExpiry.Store(0)
		testutil.WaitUntil(t, testTimeout, "a check is decided", func() bool {
			_, err := sdk.Check(t.Context(), aliceQuery)
			return err == nil
		})
	})
}
