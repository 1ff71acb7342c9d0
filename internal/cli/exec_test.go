package cli

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
)

func TestFirstCheckOfASessionIsRepeatedWhileUndecided(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		undecided := &client.Error{Code: codes.Unavailable, Reason: client.ReasonNoQuorum}
		for outage, expected := range map[time.Duration]error{time.Second: client.ErrDenied, time.Minute: undecided} {
			startedAt := time.Now()
			err := retryWhileUndecided(t.Context(), 5*time.Second, func() error {
				if time.Since(startedAt) < outage {
					return undecided
				}
				return client.ErrDenied
			})
			testutil.RequireEqual(t, "error after an outage of "+outage.String(), err, expected)
		}
	})
}
