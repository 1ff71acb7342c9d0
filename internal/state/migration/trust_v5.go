package migration

// TrustRecordHasGenerations makes every change of the nodes or the authorities a new generation of the
// trust record, on which later changes are conditional. A data loss continues from the newest record that a voter knows.
var TrustRecordHasGenerations = newRule(Format5, "TrustRecordHasGenerations")
