package migration

// RevocationsFollowTheirRecords reviews the revocation of a subject or group again within one retry window, and keeps it while
// it can be retried or the group's memberships are stored.
// Without it, a revocation stays until the expiry of its grants, even if they are purged earlier.
var RevocationsFollowTheirRecords = newRule(Format6, "RevocationsFollowTheirRecords")
