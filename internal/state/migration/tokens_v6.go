package migration

var (
	// SignOutsHaveNoLimit lets a subject at the limit of revoked tokens revoke one more, together with all its earlier tokens.
	SignOutsHaveNoLimit = newRule(Format6, "SignOutsHaveNoLimit")
	// ExpiredSignOutsAreKept keeps on disk the IDs of the revoked tokens that have expired, which a lower floor makes valid again.
	ExpiredSignOutsAreKept = newRule(Format6, "ExpiredSignOutsAreKept")
)
