package migration

// Rules for recovery from a data loss.
var (
	// RecoveryMatchesSubject says that the recovery certificate must match by its subject as well as by its serial number.
	RecoveryMatchesSubject = newRule(Format2, "RecoveryMatchesSubject")
	// RecoverySubjectIsNoAdmin says that the recovery subject does not count when a write must leave another admin.
	RecoverySubjectIsNoAdmin = newRule(Format4, "RecoverySubjectIsNoAdmin")
	// DataLossAdoptsSyncedNodes says that a data loss adopts the nodes of a configuration that was synced after the surviving state.
	DataLossAdoptsSyncedNodes = newRule(Format4, "DataLossAdoptsSyncedNodes")
	// AcceptGrantsNeedsStatement says that AcceptGrants is refused unless it sets revocations_repeated.
	AcceptGrantsNeedsStatement = newRule(Format4, "AcceptGrantsNeedsStatement")
)
