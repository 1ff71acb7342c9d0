package migration

// Rules for grants, groups, action sets and quotas.
var (
	// AsteriskIsWildcard says that a "*" segment of a resource is a wildcard. This rule is tested against the format of the write's
	// proposal.
	AsteriskIsWildcard = newRule(Format2, "AsteriskIsWildcard")
	// RevocationsAreDescribed says that a revocation stores its revoker, time and reason.
	RevocationsAreDescribed = newRule(Format2, "RevocationsAreDescribed")
	// RevocationsIdentifyWrite says that a revocation stores its position in the entry and, for a subject, its operation ID.
	RevocationsIdentifyWrite = newRule(Format4, "RevocationsIdentifyWrite")
	// RemovalsAreRecorded says that the outcome of a removal stores what it matched.
	RemovalsAreRecorded = newRule(Format2, "RemovalsAreRecorded")
	// RevokeRecordsRemoval says that the outcome of Revoke stores its report.
	RevokeRecordsRemoval = newRule(Format4, "RevokeRecordsRemoval")
	// DeletedGroupReportsNoRemoval says that the removal of a member from a deleted group reports that it ended no access.
	DeletedGroupReportsNoRemoval = newRule(Format4, "DeletedGroupReportsNoRemoval")
	// RecordsStoreBucket says that a grant stores the expiry bucket of its listings.
	RecordsStoreBucket = newRule(Format2, "RecordsStoreBucket")
	// ActionSetsHavePreconditions says that PutActionSet enforces create_only and expected_changed_index.
	ActionSetsHavePreconditions = newRule(Format3, "ActionSetsHavePreconditions")
	// RecordsAreCharged says that delegations and memberships count toward the quota of their issuer.
	RecordsAreCharged = newRule(Format2, "RecordsAreCharged")
	// IdleRenewalsAreCharged says that a renewal to the present end counts toward the quota too.
	IdleRenewalsAreCharged = newRule(Format4, "IdleRenewalsAreCharged")
	// RevokedGrantsArePurged says that a revocation schedules the deletion of the grants that it ended.
	RevokedGrantsArePurged = newRule(Format2, "RevokedGrantsArePurged")
	// MissingGrantMayBePurged says that the audited error for a missing grant names a revocation as a possible cause.
	MissingGrantMayBePurged = newRule(Format2, "MissingGrantMayBePurged")
	// PurgeWaitsForClock says that the purge of a revocation in an entry without a clock is timed from the clock's return.
	PurgeWaitsForClock = newRule(Format4, "PurgeWaitsForClock")
	// DeletedGroupsArePurged says that the purge of a deleted group also deletes the memberships in it.
	DeletedGroupsArePurged = newRule(Format3, "DeletedGroupsArePurged")
	// ShapesAreCounted says that a wildcard shape counts its grants, and the purge of the last one frees it.
	ShapesAreCounted = newRule(Format4, "ShapesAreCounted")
	// SuspendedShapesAreExempt says that the wildcard shapes of suspended issuers do not count toward a grantee's limit.
	SuspendedShapesAreExempt = newRule(Format4, "SuspendedShapesAreExempt")
	// PathSearchIsComplete says that a write finds the path of memberships that ends last, also among more than 32.
	PathSearchIsComplete = newRule(Format4, "PathSearchIsComplete")
	// RemovedActionsStayRemoved says that an action set stores when each action was added, so that no derived grant regains a removed
	// action.
	RemovedActionsStayRemoved = newRule(Format4, "RemovedActionsStayRemoved")
	// DelegationsFollowActionSets says that a delegation stores the action sets that it named, and loses an action that is removed
	// from them.
	DelegationsFollowActionSets = newRule(Format4, "DelegationsFollowActionSets")
	// LostActionsAreNotDelegated says that a delegation is refused if its parent has lost the action through an action set.
	LostActionsAreNotDelegated = newRule(Format4, "LostActionsAreNotDelegated")
	// LoweredFloorBlocksImports says that after the time floor was lowered, an import is refused if the record of an earlier one may
	// be gone.
	LoweredFloorBlocksImports = newRule(Format2, "LoweredFloorBlocksImports")
	// RepeatedImportsAreReported says that a row that was already imported gets that reason in place of any other refusal.
	RepeatedImportsAreReported = newRule(Format4, "RepeatedImportsAreReported")
)
