package elevation

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// The quota is a token bucket on the floor. A request and the reviews that follow
// are the only security events that a caller without the admin role can cause, so
// the quota bounds its share of the audit log's security window. Break-glass has
// a bucket of its own, which ordinary requests cannot empty.
const (
	RequestBurstCount     = 60
	RequestRefillInterval = 10 * time.Minute
	// A request takes one token, and one more for each requestTokenBytes of its size.
	requestTokenBytes     = 1024
	requestRefillDuration = RequestBurstCount * RequestRefillInterval
)

// takeRequestTokens returns the requester's quota after q. The caller stores it if q succeeds.
func takeRequestTokens(e *execution.Context, q entity.Request) (*wire.StoredRequestQuota, *apierror.Error) {
	quota, floor := e.Requests.GetRequestQuota(q.Requester), e.Summary.Floor
	field := &quota.RefilledUnixNanos
	if q.BreakGlass {
		field = &quota.BreakGlassRefilledUnixNanos
	}
	refilledAt := max(model.Time(*field), floor)
	limit := floor.Add(requestRefillDuration)
	if refilledAt > limit {
		// A restore has lowered the floor.
		refilledAt = floor
	}
	tokenCount := 1 + q.SizeVT()/requestTokenBytes
	refilledAt = refilledAt.Add(time.Duration(tokenCount) * RequestRefillInterval)
	if refilledAt > limit {
		return nil, apierror.NewForField(apierror.LimitExceeded, validation.EntitlementField,
			"%s has used its quota of %d requests plus one every %s; this request is accepted from %s",
			model.Quote(q.Requester), RequestBurstCount, RequestRefillInterval, refilledAt.Add(-requestRefillDuration))
	}
	*field = int64(refilledAt)
	return quota, nil
}
