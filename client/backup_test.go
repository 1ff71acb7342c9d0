package client_test

import (
	"context"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func (r *fakeReplica) ReadAuditSegment(context.Context, *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	return r.auditSegment.Load(), nil
}

func TestReadAuditSegmentReturnsTheSegmentThatSkipsTheFewestRecords(t *testing.T) {
	const isOverdue, afterSequence = 0, 10
	for _, test := range []struct {
		firstSequences []uint64
		expected       uint64
	}{
		{[]uint64{5, 5, 5}, 5},
		{[]uint64{50, 11, 11}, 11},
		{[]uint64{isOverdue, 11, 11}, 11},
		{[]uint64{50, 20, 30}, 20},
		{[]uint64{isOverdue, 30, isOverdue}, 30},
		{[]uint64{isOverdue, isOverdue, isOverdue}, isOverdue},
	} {
		cluster := newFakeCluster(t)
		for index, first := range test.firstSequences {
			response := &pb.ReadAuditSegmentResponse{FirstSequence: first, IsOverdue: first == isOverdue}
			cluster.addReplica([]string{"a1", "b1", "c1"}[index]).auditSegment.Store(response)
		}
		response, err := cluster.newReadyClient().ReadAuditSegment(t.Context(), &pb.ReadAuditSegmentRequest{AfterSequence: afterSequence})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, fmt.Sprint("first sequence of ", test.firstSequences), response.FirstSequence, test.expected)
	}
}
