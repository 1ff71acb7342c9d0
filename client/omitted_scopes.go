package client

import (
	"context"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// validateRoleScopes refuses an empty list for a role that then applies to all resources. Protobuf would send it as an omitted one.
func validateRoleScopes(field string, request *pb.RoleRequest) error {
	if scopes, role := request.GetScopes(), request.GetRole(); scopes != nil && len(scopes) == 0 && (role == "checker" || role == "auditor") {
		return newInvalidError(field, "is empty; leave it nil to give the role on all resources")
	}
	return nil
}

// confirmOmittedScopes tells the cluster that the call's additions of roles have passed validateRoleScopes.
func confirmOmittedScopes(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, model.UnscopedRolesHeader, "true")
}

// forwardOmittedScopes is confirmOmittedScopes for a gateway. If ctx is that of a gRPC call, only its caller can confirm.
func forwardOmittedScopes(ctx context.Context) context.Context {
	if headers, isGRPC := metadata.FromIncomingContext(ctx); isGRPC && len(headers[model.UnscopedRolesHeader]) == 0 {
		return ctx
	}
	return confirmOmittedScopes(ctx)
}
