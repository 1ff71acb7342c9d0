package audit

import (
	"fmt"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

var explanationsByCause = map[pb.AuditGap_Cause]string{
	pb.AuditGap_EXPIRED:             "are older than the retention",
	pb.AuditGap_OVER_BUDGET:         "were dropped to keep this voter's audit archive within its disk budget",
	pb.AuditGap_FETCHING:            "are not on this voter yet; try again later, or at another voter",
	pb.AuditGap_LOST:                "are on no voter's disk",
	pb.AuditGap_NOT_COPIED:          "are not in this copy of the archive",
	pb.AuditGap_CHECK_REPLICA:       "are kept only by voters, and this is a check replica",
	pb.AuditGap_CASCADE_UNKNOWN:     "do not list all grants that their revocations ended by cascade",
	pb.AuditGap_MEMBERSHIPS_UNKNOWN: "are unavailable, so a membership that began in them and has since expired is unknown",
	pb.AuditGap_INHERITANCE_LIMIT:   "have more groups, memberships or grants of this member than one search can follow; search by group",
}

// DescribeGap returns a sentence without its capital letter and period.
func DescribeGap(gap *pb.AuditGap) string {
	return fmt.Sprintf("records %d to %d, up to %s, %s",
		gap.GetFirstSequence(), gap.GetLastSequence(), gap.GetEndTime().AsTime().Format(time.RFC3339), explanationsByCause[gap.GetCause()])
}

// DescribeOmissions returns one sentence, as DescribeGap does, for each thing that the result of a query lacks.
func DescribeOmissions(matches []*pb.AuditMatch, gaps []*pb.AuditGap) (omissions []string) {
	for _, match := range matches {
		if until := match.GetEvent().GetRefusalsOmittedUntil(); until != nil {
			omissions = append(
				omissions,
				fmt.Sprintf("the refused and repeated writes of %q after record %d and before %s exceeded its quota and were not recorded",
					match.GetCaller().GetSubject(), match.GetSequence(), until.AsTime().Format(time.RFC3339)),
			)
		}
	}
	for _, gap := range gaps {
		omissions = append(omissions, DescribeGap(gap))
	}
	return omissions
}

// AppendGaps appends the gaps of a later page, and merges adjacent ones of the same cause.
func AppendGaps(gaps []*pb.AuditGap, older ...*pb.AuditGap) []*pb.AuditGap {
	for _, gap := range older {
		if last := len(gaps) - 1; last >= 0 && gaps[last].Cause == gap.Cause && gaps[last].FirstSequence <= gap.LastSequence+1 {
			gaps[last].FirstSequence = min(gaps[last].FirstSequence, gap.FirstSequence)
		} else {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}
