package cli

import (
	"context"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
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
