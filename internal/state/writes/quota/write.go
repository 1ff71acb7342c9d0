package quota

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
)

// MaxQuotaLimit bounds both fields of a limit.
const MaxQuotaLimit = 1 << 40

type setQuotaOperation struct{ *pb.SetQuotaRequest }

// NewSetQuota returns the operation of Write.SetQuota.
func NewSetQuota(request *pb.SetQuotaRequest) execution.Operation {
	return setQuotaOperation{request}
}

func (o setQuotaOperation) ValidateRequest() *apierror.Error {
	switch largest := max(o.GetLimit().GetGrantCount(), o.GetLimit().GetSizeBytes()); {
	case o.GetDefaultQuota() == (o.GetSubject() != ""):
		return apierror.NewInvalid("subject", "exactly one of subject and default_quota is required")
	case o.GetClearLimit() == (largest > 0):
		return apierror.NewInvalid("limit", "either a grant_count or size_bytes above 0, or clear_limit, is required, but not both")
	case largest > MaxQuotaLimit:
		return apierror.NewInvalid("limit", "%d is above the maximum %d", largest, MaxQuotaLimit)
	case o.GetDefaultQuota():
		return nil
	}
	return cmp.Or(model.ValidateSubject("subject", o.Subject), model.ValidateSubjectWildcards("subject", o.Subject))
}

// ExecuteWrite ends no grant if the usage is above the new limit.
func (o setQuotaOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.SetQuota, access.Cluster); refusal != nil {
		return refusal
	}
	e.Quotas.UpdateQuotaLimit(o.Subject, o.getNewLimit)
	return nil
}

func (o setQuotaOperation) getNewLimit(previous *pb.QuotaAmount) *pb.QuotaAmount {
	if o.ClearLimit {
		return nil
	}
	return tables.OverrideLimit(previous, o.Limit)
}
