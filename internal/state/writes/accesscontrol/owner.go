package accesscontrol

import (
	"cmp"
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

// MaxOwnedItemCount bounds the items of one SetOwner.
const MaxOwnedItemCount = 256

type setOwnerOperation struct{ *pb.SetOwnerRequest }

// NewSetOwner returns the operation of Write.SetOwner.
func NewSetOwner(request *pb.SetOwnerRequest) execution.Operation { return setOwnerOperation{request} }

func (o setOwnerOperation) ValidateRequest() *apierror.Error {
	if count := len(o.GetItems()); count == 0 || slices.Contains(o.Items, "") {
		return apierror.NewInvalid("items", "must contain at least one item, and no empty one")
	} else if count > MaxOwnedItemCount {
		return apierror.NewForField(apierror.LimitExceeded, "items", "has %d items, and the limit is %d", count, MaxOwnedItemCount)
	}
	failure := validation.ValidateOwner(o)
	for index, item := range o.Items {
		failure = cmp.Or(failure, model.ValidateText(fmt.Sprintf("items[%d]", index), item, validation.MaxReasonBytes))
	}
	return failure
}

// NeedsNoClock is true for a release, which gives no access.
func (o setOwnerOperation) NeedsNoClock(e *execution.Context) bool {
	return o.Owner == "" && e.HasRule(migration.OwnerReleasesNeedNoClock)
}

func (o setOwnerOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.SetOwner, access.Cluster); refusal != nil {
		return refusal
	}
	for index, item := range o.Items {
		if owner := tables.GetOwner(e.View, item); owner != o.Owner && owner != o.PreviousOwner {
			return apierror.NewForField(apierror.FailedPrecondition, fmt.Sprintf("items[%d]", index),
				"%s has the owner %q, expected previous_owner %s", model.Quote(item), owner, model.Quote(o.PreviousOwner))
		}
	}
	for _, item := range o.Items {
		tables.PutOwner(e.Transaction, item, o.Owner)
	}
	return nil
}
