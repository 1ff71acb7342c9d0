package migration

// PurgeSkipsEmptyBuckets lets one step of the purge pass over every bucket that lists no dependent of its record.
// Without it, each bucket takes a step, and the purge falls behind frequent revocations of delegable grants.
var PurgeSkipsEmptyBuckets = newRule(Format5, "PurgeSkipsEmptyBuckets")
