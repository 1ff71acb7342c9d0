package client_test

import (
	"context"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// ListSuspendedSubjects answers as version 0.4.0 does.
func (*fakeReplica) ListSuspendedSubjects(
	_ context.Context,
	r *pb.ListSuspendedSubjectsRequest,
) (*pb.ListSuspendedSubjectsResponse, error) {
	if r.PageSize != 0 {
		return nil, apierror.NewInvalid("body", "unknown field number 2 in grantd.v1.ListSuspendedSubjectsRequest")
	}
	return &pb.ListSuspendedSubjectsResponse{Subjects: []string{"user:alice"}}, nil
}

func TestWholeListIsReadFromAReplicaWithoutPages(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	response, err := cluster.newReadyClient().ListSuspendedSubjects(t.Context(), &pb.ListSuspendedSubjectsRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "subject count", len(response.GetSubjects()), 1)
}
