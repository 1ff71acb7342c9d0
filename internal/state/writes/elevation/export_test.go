package elevation

import "polaris.example/grantd/internal/state/entity"

const (
	DefaultApprovalTimeout = entity.DefaultApprovalTimeout
	DefaultMaxTTL          = entity.DefaultMaxTTL
	MaxPendingRequestCount = maxPendingRequestCount
)
