package migration

// Rules for the audit log.
var (
	// RefusalsHaveAuditQuota says that a caller's writes without effect are omitted from the audit log once they exceed its quota.
	RefusalsHaveAuditQuota = newRule(Format2, "RefusalsHaveAuditQuota")
	// RecoveryHasNoAuditQuota says that every write of the recovery certificate is recorded in the audit log.
	RecoveryHasNoAuditQuota = newRule(Format4, "RecoveryHasNoAuditQuota")
	// LargeRefusalsAreTruncated says that a refusal of over 4 KiB that exhausts its caller's audit quota is recorded without its
	// fields.
	LargeRefusalsAreTruncated = newRule(Format4, "LargeRefusalsAreTruncated")
	// DataLossAuditsCommitIndex says that the audit record of a data loss has the commit index of the surviving disk.
	DataLossAuditsCommitIndex = newRule(Format4, "DataLossAuditsCommitIndex")
)
