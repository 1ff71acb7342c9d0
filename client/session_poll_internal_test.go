package client

import (
	"testing"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestExpiryOfAnEarlierReplicaIsNotFinalBeforeAConsecutiveGrant(t *testing.T) {
	for notBefore, expectsFinal := range map[int64]bool{10: false, 11: true} {
		decision, isFinal := findSessionExpiry(&pb.ExplainResponse{
			Decision: &pb.CheckResponse{Reason: Allowed, ExpiresAt: &timestamppb.Timestamp{Seconds: 10}},
			Candidates: []*pb.ExplainedGrant{{
				Reason: NotYetValid, ExpiresAt: &timestamppb.Timestamp{Seconds: 20},
				Chain: []*pb.Grant{{NotBefore: &timestamppb.Timestamp{Seconds: notBefore}}},
			}},
		})
		testutil.RequireEqual(t, "expiry", decision.ExpiresAt.Unix(), 10)
		testutil.RequireEqual(t, "isFinal", isFinal, expectsFinal)
	}
}
