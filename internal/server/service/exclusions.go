package service

import (
	"context"
	"slices"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

var errUnreadExclusions = apierror.New(apierror.FailedPrecondition,
	`a deny rule excludes a part of the result; read exclusions and denied_actions and send the header "%s: true", `+
		"or upgrade a grantd command, an agent or a Go SDK of version 0.5.0 or earlier", model.ReadsExclusionsHeader)

type lookupRequest interface{ GetContext() *structpb.Struct }

// readsExclusions is false for a gRPC caller that may have the schema of version 0.4.0, which drops the exceptions of deny rules.
func readsExclusions(ctx context.Context, request lookupRequest) bool {
	headers, isGRPC := metadata.FromIncomingContext(ctx)
	timed, isTimed := request.(interface{ GetAt() *timestamppb.Timestamp })
	hasLaterField := request.GetContext() != nil || isTimed && timed.GetAt() != nil
	return !isGRPC || len(headers[model.ReadsExclusionsHeader]) > 0 || hasLaterField
}

func hasExclusions(results []*pb.Access) bool {
	return slices.ContainsFunc(results, func(result *pb.Access) bool { return len(result.GetExclusions()) > 0 })
}
