package migration

// ExpiredDenyRulesAreSaved makes a put of a deny rule save the expired rules that it deletes, and delete a bounded number of them.
// Without it, a restore that lowers the floor finds such a rule only while the audit log has its put.
var ExpiredDenyRulesAreSaved = newRule(Format6, "ExpiredDenyRulesAreSaved")
