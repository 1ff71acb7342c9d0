package service

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/queries"
)

func (s *service) ListDenyRules(ctx context.Context, request *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListDenyRules, request)
}

func (s *service) ListConditions(ctx context.Context, request *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListConditions, request)
}

func (s *service) ListOwnedItems(ctx context.Context, request *pb.ListOwnedItemsRequest) (*pb.ListOwnedItemsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListOwnedItems, request)
}
