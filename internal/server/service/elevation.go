package service

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/queries"
)

func (s *service) WhoAmI(ctx context.Context, request *pb.WhoAmIRequest) (*pb.WhoAmIResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).WhoAmI, request)
}

func (s *service) ListSuspendedSubjects(
	ctx context.Context,
	request *pb.ListSuspendedSubjectsRequest,
) (*pb.ListSuspendedSubjectsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListSuspendedSubjects, request)
}

func (s *service) ListEntitlements(ctx context.Context, request *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListEntitlements, request)
}

func (s *service) GetRequest(ctx context.Context, request *pb.GetRequestRequest) (*pb.GetRequestResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).GetRequest, request)
}

func (s *service) ListRequests(ctx context.Context, request *pb.ListRequestsRequest) (*pb.ListRequestsResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListRequests, request)
}

func (s *service) QueryAudit(ctx context.Context, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).QueryAudit, request)
}

func (s *service) ExportAudit(ctx context.Context, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ExportAudit, request)
}

func (s *service) ListPeople(ctx context.Context, request *pb.ListPeopleRequest) (*pb.ListPeopleResponse, error) {
	return runQuery(ctx, s, (*queries.Reader).ListPeople, request)
}
