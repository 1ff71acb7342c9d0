package cli

import (
	"context"
	"strconv"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func (n *fakeNode) ListGrants(ctx context.Context, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	if request.Subject == "user:alcie" {
		return &pb.ListGrantsResponse{}, nil
	}
	return n.fakeAPI.ListGrants(ctx, request)
}

func TestRemovalOfAMisspelledSubjectFails(t *testing.T) {
	api := startFakeAPI(t)
	api.setAddresses(t, (&fakeNode{fakeAPI: api}).startServer(t))
	requireCommand(t, "", []string{"revoke-subject", "user:alcie"}, 1, "check its spelling")
	requireCommand(t, "", []string{"revoke-subject", "user:alcie", "--allow-unknown"}, 0)
	requireCommand(t, "", []string{"revoke-subject", "user:alice"}, 0, "matched nothing")
}

func (n *fakeNode) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if len(request.Writes) == 1 && request.Writes[0].GetSuspendSubject().GetReason() == "matches nothing" {
		return &pb.BatchWriteResponse{Results: []*pb.WriteResult{{Index: 7, Removal: &pb.Removal{}}}}, nil
	}
	return n.fakeAPI.BatchWrite(ctx, request)
}

func TestBatchWithAMisspelledSubjectFails(t *testing.T) {
	api := startFakeAPI(t)
	api.setAddresses(t, (&fakeNode{fakeAPI: api}).startServer(t))
	formatLine := func(subject string) string {
		return `{"suspend_subject": {"reason": "matches nothing", "subject": "` + subject + `"}}`
	}
	requireCommand(t, formatLine("user:alcie"), []string{"batch"}, 1, "user:alcie", "check its spelling")
	requireCommand(t, formatLine("user:alcie"), []string{"batch", "--allow-unknown"}, 0)
	requireCommand(t, formatLine("user:alice"), []string{"batch"}, 0)
}

func TestSubjectsOfABatchShareTheirRoundTrips(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		subjects := make([]string, 4*concurrentSearchCount)
		for index := range subjects {
			subjects[index] = strconv.Itoa(index)
		}
		expected, startedAt := subjects[concurrentSearchCount+1], time.Now()
		subject, _ := findUnknownSubject(subjects, func(subject string) bool {
			time.Sleep(time.Second)
			return subject != expected && subject != subjects[concurrentSearchCount+2]
		})
		testutil.RequireEqual(t, "first unknown subject", subject, expected)
		testutil.RequireEqual(t, "round trip count", time.Since(startedAt)/time.Second, 2)
	})
}
