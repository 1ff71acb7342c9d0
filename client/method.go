package client

import (
	"context"
	"path"
	"slices"
	"strings"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
)

// CallMethod runs a read or a write by its gRPC name, such as "/grantd.v1.PermissionService/Grant", with
// the retries of the Client's method of that name. It is for gateways, which pass checks to [Client.Check].
func (c *Client) CallMethod(ctx context.Context, fullMethodName string, request proto.Message) (proto.Message, error) {
	response, err := newResponse(fullMethodName, request)
	if err != nil {
		return nil, err
	}
	// A decoded request has nil actions also for an empty list, so only the gateway's caller can confirm that it has omitted them.
	if len(metadata.ValueFromIncomingContext(ctx, model.RefusesEmptyActionsHeader)) > 0 {
		ctx = confirmOmittedActions(ctx)
	}
	if len(metadata.ValueFromIncomingContext(ctx, model.GrantsAtOnceHeader)) > 0 {
		ctx = confirmGrantsAtOnce(ctx)
	}
	switch request := request.(type) {
	case *pb.BatchWriteRequest:
		return c.runBatchWrite(forwardOmittedScopes(ctx), request)
	case *pb.RoleRequest:
		ctx = forwardOmittedScopes(ctx)
	case *pb.ListSubjectsRequest, *pb.ListResourcesRequest, *pb.ListActionsRequest:
		// If ctx is that of a gRPC call, only its caller knows its schema.
		if headers, isGRPC := metadata.FromIncomingContext(ctx); !isGRPC || len(headers[model.ReadsExclusionsHeader]) > 0 {
			ctx = confirmExclusions(ctx)
		}
	case *pb.QueryAuditRequest:
		return c.QueryAudit(ctx, request)
	case *pb.ExportAuditRequest:
		return c.ExportAudit(ctx, request)
	}
	if kind := writekind.FindByMethod(path.Base(fullMethodName)); kind != nil {
		return c.runWrite(ctx, kind.WrapRequest(request))
	}
	encoded, err := callEachOnce[encodedResponse](ctx, c, fullMethodName, request)
	if err != nil {
		return nil, err
	}
	if err := proto.Unmarshal(*encoded, response); err != nil {
		return nil, AsError(err)
	}
	return response, nil
}

// newResponse returns an empty response of a unary method, other than a check, that takes request.
func newResponse(fullMethodName string, request proto.Message) (proto.Message, error) {
	name := strings.ReplaceAll(strings.TrimPrefix(fullMethodName, "/"), "/", ".")
	descriptor, _ := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
	method, isMethod := descriptor.(protoreflect.MethodDescriptor)
	if !isMethod || method.IsStreamingServer() || method.Name() == "Check" || method.Name() == "BatchCheck" {
		return nil, newInvalidError("fullMethodName", "%q is not a unary read or write", fullMethodName)
	}
	if proto.MessageName(request) != method.Input().FullName() {
		return nil, newInvalidError("request", "is a %T, expected a %s", request, method.Input().FullName())
	}
	responseType, err := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	if err != nil {
		return nil, AsError(err)
	}
	return responseType.New().Interface(), nil
}

type encodedResponse []byte

func (r *encodedResponse) UnmarshalVT(data []byte) error {
	*r = slices.Clone(data)
	return nil
}
