package cluster

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/validation"
)

// The ranges that a retention may have.
const (
	minAuditAge   = time.Hour
	maxAuditAge   = 100 * 365 * 24 * time.Hour
	MinAuditBytes = 1 << 20
	MaxAuditBytes = 1 << 40
)

type setAuditRetentionOperation struct{ *pb.SetAuditRetentionRequest }

// NewSetAuditRetention returns the operation of Write.SetAuditRetention.
func NewSetAuditRetention(request *pb.SetAuditRetentionRequest) execution.Operation {
	return setAuditRetentionOperation{request}
}

func (o setAuditRetentionOperation) ValidateRequest() *apierror.Error {
	r := o.GetRetention()
	if r.GetMaxAge() == nil && r.GetMaxBytes() == 0 && r.GetSecurityMaxAge() == nil && r.GetSecurityMaxBytes() == 0 {
		return apierror.NewInvalid("retention", "must set at least one of max_age, max_bytes, security_max_age and security_max_bytes")
	}
	return cmp.Or(
		validateAuditBounds("retention.", r.GetMaxAge(), r.GetMaxBytes()),
		validateAuditBounds("retention.security_", r.GetSecurityMaxAge(), r.GetSecurityMaxBytes()),
	)
}

func validateAuditBounds(fieldPrefix string, maxAge *durationpb.Duration, maxBytes uint64) *apierror.Error {
	if maxBytes != 0 && (maxBytes < MinAuditBytes || maxBytes > MaxAuditBytes) {
		return apierror.NewInvalid(fieldPrefix+"max_bytes", "%d is outside the range %d to %d", maxBytes, MinAuditBytes, MaxAuditBytes)
	}
	return validation.ValidateDuration(fieldPrefix+"max_age", maxAge, minAuditAge, maxAuditAge)
}

func (o setAuditRetentionOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.SetAuditRetention, access.Cluster); refusal != nil {
		return refusal
	}
	e.GetAuditChain().SetRetention(o.Retention)
	return nil
}
