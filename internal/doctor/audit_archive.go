package doctor

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// minArchiveFormat is that of the first release with an audit archive.
const minArchiveFormat = 2

// IsArchiveLoading reports whether status is that of a voter that serves, but does not know yet which audit records it lacks.
func IsArchiveLoading(status *pb.GetStatusResponse) bool {
	return status.GetReady() && status.GetAuditArchive() == nil &&
		findPeer(status, status.GetNode()).GetNode().GetVoter() && getSupportedFormat(status) >= minArchiveFormat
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
		case IsArchiveLoading(status) || archive.GetFetchingRecordCount() > 0:
			s.AddFinding(Warning, "audit_archive_incomplete", node, "These voters are still loading or fetching their audit archive.",
				"Wait, with every voter running. `grantd audit status --node NAME` shows what is absent."+keepDisks+runbook)
		case archive.GetOverBudgetRecordCount() > 0 && s.hasLargerArchive(archive):
			s.AddFinding(Warning, "audit_budget_low", node, "These voters have no room for audit records that other voters still have.",
				"Grow the file system, raise audit_archive_max_mib, or shorten the retention."+keepDisks+runbook)
		}
	}
}

// hasLargerArchive allows a tenth of the budget for the different boundaries of the voters' segments.
func (s *diagnosisState) hasLargerArchive(archive *pb.AuditArchiveStatus) bool {
	return slices.ContainsFunc(s.statuses, func(other *pb.GetStatusResponse) bool {
		return other.GetAuditArchive().GetSizeBytes() > archive.GetBudgetBytes()+archive.GetBudgetBytes()/10
	})
}
