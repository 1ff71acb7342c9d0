package apiclient

import (
	"fmt"
	"path"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// FormatCommand returns the arguments and the standard input of the grantd command that sends request.
// It panics for a request that it does not know.
func FormatCommand(method string, request proto.Message) (arguments []string, input string) {
	if batch, isBatch := request.(*pb.BatchWriteRequest); isBatch {
		var lines strings.Builder
		for _, write := range batch.GetWrites() {
			lines.WriteString(protojson.MarshalOptions{}.Format(write) + "\n")
		}
		if batch.GetAtomic() {
			return []string{"batch", "--atomic"}, lines.String()
		}
		return []string{"batch"}, lines.String()
	}
	arguments = formatArguments(strings.ToLower(path.Base(method)), request)
	if write, isWrite := request.(interface{ GetOperationId() string }); isWrite && write.GetOperationId() != "" {
		arguments = append(arguments, "--operation-id", write.GetOperationId())
	}
	return arguments, ""
}

func formatArguments(verb string, request proto.Message) []string {
	switch request := request.(type) {
	case *pb.GrantRequest:
		return append([]string{verb}, formatGrantArguments(request)...)
	case *pb.DelegateRequest:
		return append([]string{verb, request.GetParentGrantId()}, formatGrantArguments(request)...)
	case *pb.RevokeRequest:
		return []string{verb, request.GetGrantId()}
	case *pb.RevokeSubjectRequest:
		return []string{"revoke-subject", request.GetSubject()}
	case *pb.RoleRequest:
		return []string{"role", strings.TrimSuffix(verb, "role"), request.GetSubject(), request.GetRole()}
	case *pb.CheckRequest:
		arguments := []string{verb, request.GetSubject(), request.GetAction(), request.GetResource()}
		if request.Context != nil {
			arguments = append(arguments, "--context", protojson.Format(request.Context))
		}
		if verb == "check" {
			arguments = append(arguments, "--quorum="+strconv.FormatBool(toQuery(request).Quorum))
		}
		return arguments
	case *pb.GetGrantRequest:
		return []string{"get", request.GetGrantId()}
	case *pb.ListGrantsRequest:
		return formatListArguments(request)
	case *pb.ListRolesRequest:
		return []string{"role", "list"}
	case *pb.GetStatusRequest:
		return []string{"status"}
	default:
		panic(fmt.Sprintf("no command is known for a %T", request))
	}
}

func formatListArguments(request *pb.ListGrantsRequest) []string {
	arguments := []string{"list"}
	filters := map[string]string{
		"--subject":  request.GetSubject(),
		"--resource": request.GetResource(),
		"--parent":   request.GetParentGrantId(),
	}
	for flag, value := range filters {
		if value != "" {
			arguments = append(arguments, flag, value)
		}
	}
	return arguments
}

// grantFields is what GrantRequest and DelegateRequest have in common.
type grantFields interface {
	GetOperationId() string
	GetSubject() string
	GetResource() string
	GetActions() []string
	GetTtl() *durationpb.Duration
	GetExpiresAt() *timestamppb.Timestamp
	GetNotBefore() *timestamppb.Timestamp
	GetDelegationDepth() uint32
}

func formatGrantArguments(request grantFields) []string {
	arguments := []string{
		request.GetSubject(), strings.Join(request.GetActions(), ","), request.GetResource(),
		"--operation-id", request.GetOperationId(), fmt.Sprint("--delegation-depth=", request.GetDelegationDepth()),
	}
	if request.GetTtl() != nil {
		arguments = append(arguments, "--ttl="+request.GetTtl().AsDuration().String())
	}
	if request.GetExpiresAt() != nil {
		arguments = append(arguments, "--expires-at="+request.GetExpiresAt().AsTime().Format(time.RFC3339Nano))
	}
	if request.GetNotBefore() != nil {
		arguments = append(arguments, "--not-before="+request.GetNotBefore().AsTime().Format(time.RFC3339Nano))
	}
	return arguments
}
