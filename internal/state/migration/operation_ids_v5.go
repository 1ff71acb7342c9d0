package migration

// DataLossClosesReplaceableIDs makes a data loss close the retry window of a grant's revoke as far as that of any other write,
// if its operation ID is replaceable (operationid.NewReplaceable). Without it, a lost revoke with an ID from a fast clock runs again.
var DataLossClosesReplaceableIDs = newRule(Format5, "DataLossClosesReplaceableIDs")
