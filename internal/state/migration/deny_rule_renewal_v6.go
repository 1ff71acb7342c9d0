package migration

// StoredDeniedActionsAreAccepted lets a put of a deny rule keep an action that has since become the name of an action set.
// Without it, such a rule cannot be renewed.
var StoredDeniedActionsAreAccepted = newRule(Format6, "StoredDeniedActionsAreAccepted")
