package client

import (
	"context"
	"errors"
	"iter"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// ListSubjects returns one page of the subjects that may perform an action on a resource.
func (c *Client) ListSubjects(ctx context.Context, request *pb.ListSubjectsRequest) (*pb.ListSubjectsResponse, error) {
	return callLookup[pb.ListSubjectsResponse](ctx, c, pb.PermissionService_ListSubjects_FullMethodName, request)
}

// ListAllSubjects iterates over the results of every page, and ends after an error.
func (c *Client) ListAllSubjects(ctx context.Context, request *pb.ListSubjectsRequest) iter.Seq2[*pb.Access, error] {
	return iteratePages(ctx, request, c.ListSubjects, (*pb.ListSubjectsResponse).GetSubjects)
}

// ListResources returns one page of the patterns on which a subject may perform an action.
func (c *Client) ListResources(ctx context.Context, request *pb.ListResourcesRequest) (*pb.ListResourcesResponse, error) {
	return callLookup[pb.ListResourcesResponse](ctx, c, pb.PermissionService_ListResources_FullMethodName, request)
}

// ListAllResources iterates over the results of every page, and ends after an error.
func (c *Client) ListAllResources(ctx context.Context, request *pb.ListResourcesRequest) iter.Seq2[*pb.Access, error] {
	return iteratePages(ctx, request, c.ListResources, (*pb.ListResourcesResponse).GetResources)
}

// ListActions returns one page of the actions that a subject may perform on a resource.
func (c *Client) ListActions(ctx context.Context, request *pb.ListActionsRequest) (*pb.ListActionsResponse, error) {
	return callEachOnce[pb.ListActionsResponse](confirmExclusions(ctx), c, pb.PermissionService_ListActions_FullMethodName, request)
}

// ListAllActions iterates over the results of every page, and ends after an error.
// Deny rules can exclude actions from a result "*". Only [Client.ListActions] reports those.
func (c *Client) ListAllActions(ctx context.Context, request *pb.ListActionsRequest) iter.Seq2[string, error] {
	return iteratePages(ctx, request, c.ListActions, (*pb.ListActionsResponse).GetActions)
}

// timedLookup is the request or the response of a lookup that can be about the past.
type timedLookup interface{ GetAt() *timestamppb.Timestamp }

// callLookup refuses the present answer that a replica of version 0.4.0 gives to a question about the past.
func callLookup[Response any](ctx context.Context, c *Client, method string, request timedLookup) (*Response, error) {
	response, err := callEachOnce[Response](confirmExclusions(ctx), c, method, request)
	if err == nil && request.GetAt() != nil && any(response).(timedLookup).GetAt() == nil {
		return nil, errors.New("the replica ignored the field at; past lookups need version 0.5.0 on every node")
	}
	return response, err
}

// confirmExclusions tells the cluster that the caller of a lookup gets the exceptions of deny rules.
func confirmExclusions(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, model.ReadsExclusionsHeader, "true")
}
