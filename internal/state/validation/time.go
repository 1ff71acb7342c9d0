package validation

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
)

// ValidateDuration accepts nil.
func ValidateDuration(field string, duration *durationpb.Duration, lowest, highest time.Duration) *apierror.Error {
	if duration != nil && (!duration.IsValid() || duration.AsDuration() < lowest || duration.AsDuration() > highest) {
		return apierror.NewInvalid(field, "%s is outside the range %s to %s", duration.AsDuration(), lowest, highest)
	}
	return nil
}

// ValidateTimestamp accepts nil.
func ValidateTimestamp(field string, timestamp *timestamppb.Timestamp) *apierror.Error {
	switch {
	case timestamp == nil:
		return nil
	case !timestamp.IsValid():
		return apierror.NewInvalid(field, "%d seconds and %d nanoseconds is not a valid timestamp", timestamp.GetSeconds(), timestamp.GetNanos())
	case timestamp.GetSeconds() < 0 || timestamp.AsTime().After(entity.MaxGrantTime.ToTime()):
		return apierror.NewInvalid(field, "%s is outside the range %s to %s", timestamp.AsTime().Format(time.RFC3339Nano), model.Time(0),
			entity.MaxGrantTime)
	}
	return nil
}

// ValidateValidity checks ttl, not_before and expires_at. It accepts a request without an end.
func ValidateValidity(request entity.ValidityRequest) *apierror.Error {
	ttl := request.GetTtl()
	notBefore := request.GetNotBefore()
	expiresAt := request.GetExpiresAt()
	if failure := cmp.Or(ValidateTimestamp("not_before", notBefore), ValidateTimestamp("expires_at", expiresAt)); failure != nil {
		return failure
	}
	switch {
	case ttl != nil && expiresAt != nil:
		return apierror.NewInvalid("ttl", "cannot be combined with expires_at")
	case ttl != nil && !ttl.IsValid():
		return apierror.NewInvalid("ttl", "%d seconds and %d nanoseconds is not a valid duration", ttl.GetSeconds(), ttl.GetNanos())
	case ttl != nil && ttl.AsDuration() <= 0:
		return apierror.NewInvalid("ttl", "%s is not positive", ttl.AsDuration())
	case notBefore != nil && expiresAt != nil:
		return entity.Validity{NotBefore: model.TimeFromProto(notBefore), ExpiresAt: model.TimeFromProto(expiresAt)}.CheckOrder()
	}
	return nil
}

// RequireEnd refuses a request for a grant or a membership, as noun says, that sets no end.
func RequireEnd(request entity.ValidityRequest, noun string) *apierror.Error {
	if request.GetTtl() == nil && request.GetExpiresAt() == nil {
		return apierror.NewInvalid("ttl", "either ttl or expires_at is required, because every %s expires", noun)
	}
	return nil
}
