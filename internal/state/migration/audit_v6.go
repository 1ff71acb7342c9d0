package migration

// DataLossesRecordTheirFloor stores the floor of the first data loss, before which past lookups can use the audit log.
var DataLossesRecordTheirFloor = newRule(Format6, "DataLossesRecordTheirFloor")
