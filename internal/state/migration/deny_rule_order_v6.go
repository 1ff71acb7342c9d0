package migration

// RulesWithMissingNamesNeedClock makes a deny rule wait for the clock while one of its groups or action sets does not exist.
// An earlier write of its batch may create that, and needs the clock. Without it, the rule is refused permanently.
var RulesWithMissingNamesNeedClock = newRule(Format6, "RulesWithMissingNamesNeedClock")
