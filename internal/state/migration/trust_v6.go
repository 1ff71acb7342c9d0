package migration

var (
	// RetirementsAreKept keeps every retired server key and authority in the trust record, and removes a retirement only if
	// a later one of the same authority lists all its keys. It also keeps each removed authority until its certificates have expired.
	// Without it, the record forgets the oldest beyond 256 of each.
	RetirementsAreKept = newRule(Format6, "RetirementsAreKept")
	// RefusedRetirementsAreNotAudited omits the retirements of server keys from the audit event of a refused write.
	RefusedRetirementsAreNotAudited = newRule(Format6, "RefusedRetirementsAreNotAudited")
)
