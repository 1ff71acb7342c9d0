package service

import (
	"context"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
)

// checkOmittedScopes refuses the addition of a role without scopes over gRPC, unless its caller has omitted them on purpose. Protobuf
// encodes an empty list like an omitted one, which means all resources. Earlier clients cannot confirm that, and are exempt below format 6.
func checkOmittedScopes(ctx context.Context, format migration.Format, addition *pb.RoleRequest) *apierror.Error {
	if addition == nil || len(addition.Scopes) > 0 || format < migration.Format6 {
		return nil
	}
	headers, isGRPC := metadata.FromIncomingContext(ctx)
	if role, _ := access.ParseRole(addition.Role); !role.HasOptionalScopes() || !isGRPC || len(headers[model.UnscopedRolesHeader]) > 0 {
		return nil
	}
	return apierror.NewInvalid("scopes", `is empty; name the scopes, or send the header "%s: true" to give the role %s on all resources; `+
		"with the grantd command, an agent or the Go SDK of version 0.5.0, upgrade it", model.UnscopedRolesHeader, model.Quote(addition.Role))
}
