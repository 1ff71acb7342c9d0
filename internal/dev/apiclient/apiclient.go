// Package apiclient sends any unary call of the API through gRPC, JSON, the SDK or the command line,
// so that a benchmark or a test is written once for all interfaces.
package apiclient

import (
	"context"
	"fmt"
	"path"
	"reflect"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
)

// Transport calls method, which is a full gRPC method name, and fills in response.
type Transport func(ctx context.Context, method string, request, response proto.Message) error

// NewResponse returns an empty response of method.
func NewResponse(method string) (proto.Message, error) {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(strings.ReplaceAll(method[1:], "/", ".")))
	if err != nil {
		return nil, fmt.Errorf("find method %s: %w", method, err)
	}
	responseType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.(protoreflect.MethodDescriptor).Output().FullName())
	if err != nil {
		return nil, fmt.Errorf("find the response of method %s: %w", method, err)
	}
	return responseType.New().Interface(), nil
}

// NewGRPCTransport makes plain unary calls on connection.
func NewGRPCTransport(connection grpc.ClientConnInterface) Transport {
	return func(ctx context.Context, method string, request, response proto.Message) error {
		return connection.Invoke(ctx, method, request, response)
	}
}

// NewSDKTransport calls the method of sdk that has the name of the API's method.
func NewSDKTransport(sdk *client.Client) Transport {
	return func(ctx context.Context, method string, request, response proto.Message) error {
		result, err := callSDK(ctx, sdk, method, request)
		if err == nil {
			proto.Merge(response, result)
		}
		return err
	}
}

func callSDK(ctx context.Context, sdk *client.Client, method string, request proto.Message) (proto.Message, error) {
	switch method {
	case pb.PermissionService_Check_FullMethodName:
		decision, err := sdk.Check(ctx, toQuery(request.(*pb.CheckRequest)))
		return toCheckResponse(decision), err
	case pb.PermissionService_BatchCheck_FullMethodName:
		return callBatchCheck(ctx, sdk, request.(*pb.BatchCheckRequest))
	case pb.PermissionService_Explain_FullMethodName:
		return sdk.Explain(ctx, toQuery(request.(*pb.CheckRequest)))
	}
	if _, isStatus := request.(*pb.GetStatusRequest); isStatus {
		return sdk.GetStatus(ctx)
	}
	function := reflect.ValueOf(sdk).MethodByName(path.Base(method))
	if !function.IsValid() || function.Type().NumIn() != 2 || function.Type().In(1) != reflect.TypeOf(request) {
		return nil, fmt.Errorf("the SDK has no method %s that takes a %T", path.Base(method), request)
	}
	results := function.Call([]reflect.Value{reflect.ValueOf(ctx), reflect.ValueOf(request)})
	err, _ := results[1].Interface().(error)
	return results[0].Interface().(proto.Message), err
}

func callBatchCheck(ctx context.Context, sdk *client.Client, request *pb.BatchCheckRequest) (*pb.BatchCheckResponse, error) {
	queries := make([]client.Query, len(request.GetChecks()))
	for i, check := range request.GetChecks() {
		queries[i] = toQuery(check)
	}
	decisions, err := sdk.BatchCheck(ctx, queries)
	response := &pb.BatchCheckResponse{}
	for _, decision := range decisions {
		response.Results = append(response.Results, toCheckResponse(decision))
	}
	return response, err
}

// ToCheckRequest converts the SDK's query to the API's.
func ToCheckRequest(query client.Query) *pb.CheckRequest {
	request := &pb.CheckRequest{Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: query.Context.ToProto()}
	if query.Quorum {
		request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	}
	return request
}

func toQuery(request *pb.CheckRequest) client.Query {
	checkContext, _ := model.NewContext(request.GetContext()) // The SDK cannot send an invalid one.
	return client.Query{
		Context: checkContext,
		Subject: request.GetSubject(), Action: request.GetAction(), Resource: request.GetResource(),
		Quorum: request.GetConsistency() == pb.Consistency_CONSISTENCY_QUORUM,
	}
}

// ToDecision converts the API's answer to the SDK's.
func ToDecision(response *pb.CheckResponse) client.Decision {
	interval := response.GetInterval()
	return client.Decision{
		Allowed: response.GetAllowed(), Reason: response.GetReason(), GrantID: response.GetGrantId(), Index: response.GetIndex(),
		ExpiresAt: response.GetExpiresAt().AsTime(), Earliest: interval.GetEarliest().AsTime(), Latest: interval.GetLatest().AsTime(),
	}
}

func toCheckResponse(decision client.Decision) *pb.CheckResponse {
	response := &pb.CheckResponse{
		Allowed: decision.Allowed, Reason: decision.Reason, GrantId: decision.GrantID, Index: decision.Index,
		Interval: &pb.Interval{Earliest: timestamppb.New(decision.Earliest), Latest: timestamppb.New(decision.Latest)},
	}
	if decision.GrantID != "" {
		response.ExpiresAt = timestamppb.New(decision.ExpiresAt)
	}
	return response
}
