package service

import (
	"context"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
)

// resolveOmittedActions refuses an access request without actions, unless its caller has omitted them on purpose. Protobuf encodes
// an empty list like an omitted one, which asks for all. Clients of version 0.4.0 cannot confirm that, and are exempt in cluster format 4.
//
// It clears all_actions, so that the request has the same hash through every interface and on a node of version 0.4.0.
func resolveOmittedActions(ctx context.Context, format migration.Format, request *pb.RequestAccessRequest) *apierror.Error {
	if request == nil {
		return nil
	}
	isConfirmed := request.AllActions || len(metadata.ValueFromIncomingContext(ctx, model.RefusesEmptyActionsHeader)) > 0
	request.AllActions = false
	if isConfirmed || len(request.Actions) > 0 || request.EarlierRequestId != "" || format < migration.Format5 {
		return nil
	}
	return apierror.NewInvalid("actions", "is empty; name the actions, or set all_actions to request all that the entitlement allows; "+
		"with the grantd command of version 0.4.0, pass --action or upgrade it")
}
