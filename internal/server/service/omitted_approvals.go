package service

import (
	"context"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

// takeGrantsAtOnce reports whether the caller has confirmed an entitlement without approvals. It clears
// grants_at_once, so that write has the same hash through every interface and on a node of version 0.5.0.
func takeGrantsAtOnce(ctx context.Context, write *pb.Write) (isConfirmed bool) {
	if _, field := writekind.GetDefinition(write); field != nil {
		isConfirmed, *field = *field || len(metadata.ValueFromIncomingContext(ctx, model.GrantsAtOnceHeader)) > 0, false
	}
	return isConfirmed
}

// checkOmittedApprovals refuses an unconfirmed write after which an entitlement would begin to grant at once. Protobuf encodes
// 0 approvals like omitted ones. Earlier clients cannot confirm that, and are exempt below format 6.
// An update of a later revision than that in summary needs a newer summary.
func checkOmittedApprovals(summary *tables.Summary, write *pb.Write, isConfirmed bool) *apierror.Error {
	definition, _ := writekind.GetDefinition(write)
	if isConfirmed || !writekind.NeedsGrantsAtOnce(definition) || summary.GetClusterFormat() < migration.Format6 {
		return nil
	}
	if present, exists := summary.FindEntitlement(definition.EntitlementId); write.GetUpdateEntitlement() != nil && exists &&
		present.Revision >= definition.Revision && present.RequiredApprovals == 0 {
		return nil
	}
	return apierror.NewInvalid("entitlement.required_approvals",
		`is not set; require an approval, or confirm that requests are granted at once: in JSON with "required_approvals": 0, `+
			"and over gRPC with grants_at_once; with the grantd command, the provider or an agent of version 0.5.0, upgrade it")
}
