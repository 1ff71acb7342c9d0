package migration

var (
	// MaxAccessIsEnforced refuses an access request that comes to more than its max_access.
	MaxAccessIsEnforced = newRule(Format5, "MaxAccessIsEnforced")
	// ExtensionsRequeueNotifications keeps the undelivered webhook message of break-glass access queued when any request extends it.
	ExtensionsRequeueNotifications = newRule(Format5, "ExtensionsRequeueNotifications")
	// OutcomesAreQueued adds a request that waits for approval to the webhook's queue of outcomes.
	OutcomesAreQueued = newRule(Format5, "OutcomesAreQueued")
	// AccessEndsWithLastPath applies to a requester that belongs to an entitlement's stored groups. Its access
	// ends with its last path of memberships to them, and not with the path that it had at the request.
	AccessEndsWithLastPath = newRule(Format5, "AccessEndsWithLastPath")
	// RevocationsRecordClockOutage stores whether the revocation of a subject ran without a clock, for the counts in its result.
	RevocationsRecordClockOutage = newRule(Format5, "RevocationsRecordClockOutage")
	// EndedShapesAreExempt excludes a shape from the limits of its grantee as soon as all its grants are revoked or expired.
	EndedShapesAreExempt = newRule(Format5, "EndedShapesAreExempt")
)
