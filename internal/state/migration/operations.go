package migration

// Rules for operation IDs and the admission of writes.
var (
	// LoweredFloorClosesIDs says that after the time floor was lowered, the operation IDs that may have been used before are refused.
	LoweredFloorClosesIDs = newRule(Format2, "LoweredFloorClosesIDs")
	// DataLossClosesRevocationIDs says that a data loss closes the operation IDs of the next five minutes for revocations too, except
	// for Revoke.
	DataLossClosesRevocationIDs = newRule(Format4, "DataLossClosesRevocationIDs")
	// OldIDsAreRefusedWithoutClock says that an operation ID that is over five minutes before the floor is refused in an entry without
	// a clock too.
	OldIDsAreRefusedWithoutClock = newRule(Format4, "OldIDsAreRefusedWithoutClock")
	// FutureCredentialsAreRefused says that a write that needs no clock is refused if its credential starts after the entry's
	// interval.
	FutureCredentialsAreRefused = newRule(Format4, "FutureCredentialsAreRefused")
	// BatchOrderIsEnforced says that a write is refused if a later write of its batch has the same target and already has an outcome.
	BatchOrderIsEnforced = newRule(Format4, "BatchOrderIsEnforced")
	// WritesReserveBundlePositions says that a write needs as many free positions in its entry as a bundle has resources.
	WritesReserveBundlePositions = newRule(Format2, "WritesReserveBundlePositions")
	// WritesReserveOffboardingPositions says that a write needs as many free positions in its entry as an offboarding can take.
	WritesReserveOffboardingPositions = newRule(Format4, "WritesReserveOffboardingPositions")
	// DerivedWritesHaveBudget says that an entry refuses directory writes and reinstatements once its budget for derived writes is
	// used up.
	DerivedWritesHaveBudget = newRule(Format3, "DerivedWritesHaveBudget")
	// EntitlementUpdatesUseBudget says that an entry also refuses UpdateEntitlement once its budget for derived writes is used up.
	EntitlementUpdatesUseBudget = newRule(Format4, "EntitlementUpdatesUseBudget")
)
