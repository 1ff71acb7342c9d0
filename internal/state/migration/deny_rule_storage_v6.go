package migration

// RemainingExceptionsAreStoredApart makes the deletion of a group store
// only the remaining exceptions of each deny rule, without its actions.
var RemainingExceptionsAreStoredApart = newRule(Format6, "RemainingExceptionsAreStoredApart")
