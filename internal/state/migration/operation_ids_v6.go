package migration

// ExpiredLaterIDsRefuseWrites refuses a write if a later write of its batch has the same target and an operation ID that has left
// the retry window, because that write may have run. Without it, such an ID counts as unused.
var ExpiredLaterIDsRefuseWrites = newRule(Format6, "ExpiredLaterIDsRefuseWrites")
