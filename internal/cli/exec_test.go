//go:build linux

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

func TestKillDelayEndsBeforeTheExpiryOfAnUndecidedSession(t *testing.T) {
	cause := &client.Error{Reason: client.ReasonDecisionPending, Metadata: map[string]string{client.MetadataExpiresIn: "1s"}}
	testutil.RequireEqual(t, "kill delay", limitKillDelay(time.Hour, cause), time.Second-client.DefaultSessionExpiryMargin)
	testutil.RequireEqual(t, "kill delay without a cause", limitKillDelay(time.Hour, nil), time.Hour)
}
