package service

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/queries"
)

func (s *service) ListGroups(ctx context.Context, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListGroups, request)
}

func (s *service) ListMemberships(ctx context.Context, request *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListMemberships, request)
}

func (s *service) ListActionSets(ctx context.Context, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListActionSets, request)
}

func (s *service) ListDirectoryEntries(
	ctx context.Context,
	request *pb.ListDirectoryEntriesRequest,
) (*pb.ListDirectoryEntriesResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListDirectoryEntries, request)
}
