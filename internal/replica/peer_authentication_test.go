package replica

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// runAuthentications starts 100 concurrent calls of fetchVerdict, for which the voters return response after 300 ms.
func runAuthentications(exchange *peerStatusExchange, response *pb.GetStatusResponse) (requestCount int) {
	var calls sync.WaitGroup
	for range 100 {
		calls.Go(func() {
			_ = exchange.fetchVerdict(func() *pb.GetStatusResponse {
				requestCount++
				time.Sleep(300 * time.Millisecond)
				return response
			})
		})
	}
	calls.Wait()
	return requestCount
}

func TestCallersShareTheResultThatNoVoterIsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exchange := &peerStatusExchange{semaphore: make(chan struct{}, 1)}
		testutil.RequireEqual(t, "requests to the voters", runAuthentications(exchange, nil), 1)
		time.Sleep(peerVerdictLifetime)
		refusal := exchange.fetchVerdict(func() *pb.GetStatusResponse {
			return &pb.GetStatusResponse{Ready: true, Error: apierror.New(apierror.Unauthenticated, "revoked").ToProto()}
		})
		testutil.RequireEqual(t, "a later caller is refused", refusal != nil, true)
	})
}

func TestAuthenticationByPeersHasABoundedDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		requestCount := runAuthentications(&peerStatusExchange{semaphore: make(chan struct{}, 1)}, &pb.GetStatusResponse{Ready: true})
		testutil.RequireEqual(t, "requests to the voters", requestCount, 4)
		testutil.RequireEqual(t, "the delay is within both timeouts", time.Since(start) <= 2*peerAuthenticationTimeout, true)
	})
}
