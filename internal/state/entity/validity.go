package entity

import (
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// MaxGrantTime is 2200-01-01T00:00:00Z. It leaves 62 years to the end of
// model.Time, so that adding a retry window to a grant's time cannot overflow.
const MaxGrantTime = 7_258_118_400 * model.Time(time.Second)

// MinRenewalMargin is the validity that must remain at a renewal. It exceeds the usual
// time to a write's release, because a replica denies a grant only once the released floor is within this margin of its end.
const MinRenewalMargin = 500 * time.Millisecond

// The values of an entitlement that omits max_ttl or approval_timeout.
const (
	DefaultMaxTTL          = 15 * time.Minute
	DefaultApprovalTimeout = time.Hour
)

// Validity is the period [NotBefore, ExpiresAt).
type Validity struct{ NotBefore, ExpiresAt model.Time }

// CheckOrder refuses an empty period.
func (v Validity) CheckOrder() *apierror.Error {
	if v.ExpiresAt <= v.NotBefore {
		return apierror.NewInvalid("expires_at", "%s is not after not_before %s", v.ExpiresAt, v.NotBefore)
	}
	return nil
}

// ValidityRequest is a request that sets a validity.
type ValidityRequest interface {
	GetTtl() *durationpb.Duration
	GetExpiresAt() *timestamppb.Timestamp
	GetNotBefore() *timestamppb.Timestamp
}

// GetEndField names the field that sets the end of the request's validity.
func GetEndField(request ValidityRequest) string {
	if request.GetTtl() != nil {
		return "ttl"
	}
	return "expires_at"
}

// ResolveValidity fills in from defaults what a validated request leaves out.
func ResolveValidity(request ValidityRequest, defaults Validity, floor model.Time) (Validity, *apierror.Error) {
	result := defaults
	if request.GetNotBefore() != nil {
		result.NotBefore = model.TimeFromProto(request.GetNotBefore())
	}
	if request.GetExpiresAt() != nil {
		result.ExpiresAt = model.TimeFromProto(request.GetExpiresAt())
	}
	if ttl := request.GetTtl(); ttl != nil {
		// AsDuration saturates, and the comparison precedes the addition.
		if ttl.AsDuration() > MaxGrantTime.Sub(result.NotBefore) {
			return result, apierror.NewInvalid("ttl", "%d seconds from %s ends after the limit %s", ttl.GetSeconds(), result.NotBefore,
				MaxGrantTime)
		}
		result.ExpiresAt = result.NotBefore.Add(ttl.AsDuration())
	}
	if result.ExpiresAt <= floor {
		return result, apierror.NewInvalid(GetEndField(request), "the end %s is not after the cluster's time %s", result.ExpiresAt, floor)
	}
	return result, result.CheckOrder()
}
