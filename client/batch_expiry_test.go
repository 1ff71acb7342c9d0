package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestFindLatestAllow(t *testing.T) {
	newTime := func(second int64) *timestamppb.Timestamp { return timestamppb.New(time.Unix(second, 0)) }
	for name, test := range map[string]struct {
		reason                               Reason
		notBefore, expiresAt, expectedExpiry int64
		isTruncated, expectsFinal            bool
	}{
		"shorter grant":         {reason: Allowed, expiresAt: 5, expectedExpiry: 10, expectsFinal: true},
		"longer grant":          {reason: Allowed, expiresAt: 20, expectedExpiry: 20, expectsFinal: true},
		"truncated allows":      {reason: Allowed, expiresAt: 20, isTruncated: true, expectedExpiry: 20},
		"truncated denials":     {reason: Revoked, expiresAt: 20, isTruncated: true, expectedExpiry: 10, expectsFinal: true},
		"overlapping successor": {reason: NotYetValid, notBefore: 9, expiresAt: 20, expectedExpiry: 10},
		"starting successor":    {reason: ValidityUncertain, notBefore: 9, expiresAt: 20, expectedExpiry: 10},
		"successor after a gap": {reason: NotYetValid, notBefore: 11, expiresAt: 20, expectedExpiry: 10, expectsFinal: true},
	} {
		decision, isFinal := findLatestAllow(&pb.ExplainResponse{
			Decision: &pb.CheckResponse{Reason: Allowed, ExpiresAt: newTime(10)}, Truncated: test.isTruncated,
			Candidates: []*pb.ExplainedGrant{
				{Reason: test.reason, ExpiresAt: newTime(test.expiresAt), Chain: []*pb.Grant{{NotBefore: newTime(test.notBefore)}}},
			},
		})
		testutil.RequireEqual(t, name+": expiry", decision.ExpiresAt.Unix(), test.expectedExpiry)
		testutil.RequireEqual(t, name+": isFinal", isFinal, test.expectsFinal)
	}
}

func TestAllowThatContinuesIsNotFinal(t *testing.T) {
	response := &pb.ExplainResponse{
		Decision:       &pb.CheckResponse{Reason: Allowed, GrantId: "first", ExpiresAt: &timestamppb.Timestamp{Seconds: 10}},
		ContinuesUntil: &timestamppb.Timestamp{Seconds: 20},
	}
	latest, isFinal := findLatestAllow(response)
	testutil.RequireEqual(t, "expiry for a batch", latest.ExpiresAt.Unix(), 10)
	testutil.RequireEqual(t, "isFinal", isFinal, false)
}

func TestStalledCallOfABatchUsesTheClockOfAFasterOne(t *testing.T) {
	var clock batchClock
	recordAllow := func(clusterTime, sentAt, receivedAt time.Duration) time.Duration {
		decidedAt := time.Unix(0, 0).Add(clusterTime)
		return clock.recordDecision(Decision{Allowed: true, Earliest: decidedAt, Latest: decidedAt}, sentAt, receivedAt)
	}
	testutil.RequireEqual(t, "bound of a stalled first call", recordAllow(time.Second, 0, time.Second), 0)
	testutil.RequireEqual(t, "an equally slow call is repeatable", clock.isRepeatable(time.Second, 1), false)
	testutil.RequireEqual(t, "bound of a fast call", recordAllow(time.Second, time.Second, time.Second), time.Second)
	testutil.RequireEqual(t, "bound of a stalled request", recordAllow(2*time.Second, time.Second, 2*time.Second), 1999*time.Millisecond)
	testutil.RequireEqual(t, "bound of a stalled response", recordAllow(2*time.Second, 2*time.Second, 3*time.Second), 2*time.Second)
	testutil.RequireEqual(t, "a stalled call is repeatable", clock.isRepeatable(time.Second, 1), true)
	testutil.RequireEqual(t, "it is repeatable in the last round", clock.isRepeatable(time.Second, maxRepeatableRoundCount), false)
	testutil.RequireEqual(t, "bound after readClock stood still", recordAllow(time.Minute, 3*time.Second, 4*time.Second), 3*time.Second)
}
