package migration

// LargeAuditRecordsAreSplit continues the events of a log entry in another audit record once they exceed a size.
var LargeAuditRecordsAreSplit = newRule(Format5, "LargeAuditRecordsAreSplit")
