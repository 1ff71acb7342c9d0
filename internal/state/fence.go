package state

import (
	"cmp"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

const fenceField = "fence"

// validateFence accepts nil.
func validateFence(fence *pb.Fence) *apierror.Error {
	switch {
	case fence == nil:
		return nil
	case fence.Item == "":
		return apierror.NewInvalid(fenceField+".item", "must not be empty")
	}
	return cmp.Or(model.ValidateText(fenceField+".item", fence.Item, validation.MaxReasonBytes),
		validation.ValidateName(fenceField+".owner_prefix", fence.OwnerPrefix))
}

// takeFence removes the fence from the current write, so that neither the request hash nor the audit event has it.
// It returns nil for the proposal of a replica that does not know the field.
func takeFence(e *execution.Context) *pb.Fence {
	fence := e.Write.Fence
	if fence == nil || e.ProposalFormat < migration.Format6 {
		return nil
	}
	e.Write = &pb.Write{Operation: e.Write.Operation}
	return fence
}

// checkFence accepts nil.
func checkFence(e *execution.Context, fence *pb.Fence) *apierror.Error {
	if fence == nil {
		return nil
	}
	if refusal := e.Authorize(access.SetOwner, access.Cluster); refusal != nil {
		return refusal
	}
	if owner := tables.GetOwner(e.View, fence.Item); !strings.HasPrefix(owner, fence.OwnerPrefix) {
		return apierror.NewForField(apierror.FailedPrecondition, fenceField,
			"%s has the owner %q, expected one that starts with %s", model.Quote(fence.Item), owner, model.Quote(fence.OwnerPrefix))
	}
	return nil
}
