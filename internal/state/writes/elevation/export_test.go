package elevation

const (
	DefaultApprovalTimeout = defaultApprovalTimeout
	DefaultMaxTTL          = defaultMaxTTL
	MaxPendingRequestCount = maxPendingRequestCount
)
