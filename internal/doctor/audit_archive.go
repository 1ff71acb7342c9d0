package doctor

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// IsArchiveLoading reports whether status is that of a voter that serves, but does not know yet which audit records it lacks.
func IsArchiveLoading(status *pb.GetStatusResponse) bool {
	return status.GetReady() && status.GetAuditArchive() == nil && !status.GetDetailsWithheld() &&
		findPeer(status, status.GetNode()).GetNode().GetVoter()
}

// examineAuditArchives names the voters that may lack records of which another disk has the last copy.
func (s *diagnosisState) examineAuditArchives() {
	const keepDisks = " Until then, replace no other disk, and delete no old data directory."
	runbook := formatRunbookReference("Audit archive")
	for _, status := range s.statuses {
		node, archive := status.GetNode(), status.GetAuditArchive()
		switch {
		case !status.GetReady():
		case archive.GetError() != "":
			s.AddFinding(Warning, "audit_archive_failing", node, "The voter cannot maintain its audit archive: "+archive.GetError()+".",
				"Correct the space or the permissions of data/audit.archive."+keepDisks+runbook)
		case IsArchiveLoading(status) || archive.GetFetchingRecordCount() > 0 || s.hasArchiveWithFewerGaps(archive):
			s.AddFinding(Warning, "audit_archive_incomplete", node, "These voters are still loading or fetching their audit archive.",
				"Wait, with every voter running. `grantd audit status --node NAME` shows what is absent."+keepDisks+runbook)
		case archive.GetOverBudgetRecordCount() > 0 && s.hasLargerArchive(archive):
			s.AddFinding(Warning, "audit_budget_low", node, "These voters have no room for audit records that other voters still have.",
				"Grow the file system, raise audit_archive_max_mib, or shorten the retention."+keepDisks+runbook)
		}
	}
}

func countMissingRecords(archive *pb.AuditArchiveStatus) uint64 {
	return archive.GetLostRecordCount() + archive.GetFetchingRecordCount() + archive.GetOverBudgetRecordCount()
}

// hasArchiveWithFewerGaps reports whether another voter has records that archive takes for lost, until its next fetch.
func (s *diagnosisState) hasArchiveWithFewerGaps(archive *pb.AuditArchiveStatus) bool {
	return slices.ContainsFunc(s.statuses, func(status *pb.GetStatusResponse) bool {
		other := status.GetAuditArchive()
		return status.GetReady() && other != nil && other.GetError() == "" && countMissingRecords(other) < archive.GetLostRecordCount()
	})
}

// hasLargerArchive allows a tenth of the budget between voters that both drop records, because their segments have different boundaries.
func (s *diagnosisState) hasLargerArchive(archive *pb.AuditArchiveStatus) bool {
	return slices.ContainsFunc(s.statuses, func(status *pb.GetStatusResponse) bool {
		other := status.GetAuditArchive()
		return other.GetOverBudgetRecordCount() == 0 && other.GetSizeBytes() > archive.GetSizeBytes() &&
			countMissingRecords(other) < countMissingRecords(archive) ||
			other.GetSizeBytes() > archive.GetBudgetBytes()+archive.GetBudgetBytes()/10
	})
}
