package access

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// CheckValidity returns nil only if caller's credential is valid throughout bounds.
func CheckValidity(caller *wire.Caller, bounds model.Interval) *apierror.Error {
	switch notAfter := model.Time(caller.GetNotAfterUnixNanos()); {
	case notAfter > bounds.Latest || notAfter == model.MaxTime:
		return nil
	case notAfter <= bounds.Earliest:
		return NewExpiryError(caller)
	default:
		return apierror.New(apierror.ClockEvidenceMissing,
			"the replica has no clock, and cannot decide whether the credential of %s has reached its expiry at %s; revocations still work",
			model.Quote(caller.GetSubject()), notAfter)
	}
}

// CheckValidityWithoutClock refuses a credential that has expired, or may have. Only confirmed bounds decide that.
func CheckValidityWithoutClock(caller *wire.Caller, bounds model.TimeBounds) *apierror.Error {
	if !bounds.IsConfirmed {
		bounds.Interval = model.Interval{Latest: model.MaxTime}
	}
	return CheckValidity(caller, bounds.Interval)
}
