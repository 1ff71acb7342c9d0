package migration

// ConditionsCoerceValues makes an expression treat a whole number of the context as an integer, and accept IPv4-mapped addresses
// and times in lowercase. The entry that raises the format gives every condition a new version, so all replicas and agents change together.
var ConditionsCoerceValues = newRule(Format6, "ConditionsCoerceValues")
