//go:build integration

package helm

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

// startLoad grants, checks, revokes and checks until stop is called. Any failed call or wrong answer fails the test.
func startLoad(t *testing.T, writer *client.Client, agents []*harness.JSONClient) (stop func()) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*commandTimeout)
	var checkCount, writeCount atomic.Int64
	verifyChecks := func(request *pb.CheckRequest, isAllowed bool) error {
		writeCount.Add(1)
		for index := range 20 {
			response := &pb.CheckResponse{}
			if err := agents[index%len(agents)].CallMethod(t.Context(), "Check", request, response); err != nil {
				return fmt.Errorf("check: %w", err)
			} else if response.GetAllowed() != isAllowed {
				return fmt.Errorf("the check of %s returned %v, expected allowed to be %t", request.Subject, response, isAllowed)
			}
			checkCount.Add(1)
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}
	runCycle := func() error {
		request := &pb.CheckRequest{Subject: "user:" + client.NewOperationID(), Action: "read", Resource: "reports/q1"}
		result, err := writer.Grant(t.Context(), harness.NewGrantRequest(request))
		if err != nil {
			return fmt.Errorf("grant: %w", err)
		}
		if err := verifyChecks(request, true); err != nil {
			return err
		}
		if _, err := writer.Revoke(t.Context(), &pb.RevokeRequest{GrantId: result.GetGrant().GetGrantId()}); err != nil {
			return fmt.Errorf("revoke: %w", err)
		}
		return verifyChecks(request, false)
	}
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			for ctx.Err() == nil {
				if err := runCycle(); err != nil {
					t.Errorf("at %s: %v", time.Now().Format(time.StampMilli), err)
					return
				}
			}
		})
	}
	return sync.OnceFunc(func() {
		cancel()
		workers.Wait()
		t.Logf("verified %d checks and %d writes", checkCount.Load(), writeCount.Load())
	})
}
