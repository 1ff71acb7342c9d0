package doctor

import (
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
)

// GetClusterFormat returns the cluster format in status. Version 0.1.0 reports none, and has format 1.
func GetClusterFormat(status *pb.GetStatusResponse) uint32 { return max(1, status.GetClusterFormat()) }

// getSupportedFormat returns the newest cluster format that the author of status can apply.
func getSupportedFormat(status *pb.GetStatusResponse) uint32 {
	return max(GetClusterFormat(status), findPeer(status, status.GetNode()).GetSupportedFormat())
}

func (s *diagnosisState) getAppliedFormat() (format uint32) {
	for _, status := range s.statuses {
		format = max(format, GetClusterFormat(status))
	}
	return format
}

// examineUnsupportedFormat names the nodes whose release cannot read the cluster's state.
func (s *diagnosisState) examineUnsupportedFormat() {
	for _, status := range s.statuses {
		if format, required := getSupportedFormat(status), s.getAppliedFormat(); format < required {
			s.AddFinding(Critical, "unsupported_format", status.GetNode(),
				fmt.Sprintf("These nodes support only format %d, so they cannot read the cluster's state, which has format %d.", format, required),
				"Install the release that the other nodes run, and restart both processes."+formatRunbookReference("Rolling upgrade"))
		}
	}
}

// examineFormat names the nodes that keep the cluster format from rising.
func (s *diagnosisState) examineFormat() {
	var newestFormat uint32
	s.ClusterFormat = s.getAppliedFormat()
	for _, status := range s.statuses {
		newestFormat = max(newestFormat, getSupportedFormat(status))
	}
	for _, status := range s.statuses {
		switch format := getSupportedFormat(status); {
		case format < s.ClusterFormat:
		case s.ClusterFormat < uint32(migration.MinServingFormat) && format < newestFormat && newestFormat > uint32(migration.MinServingFormat):
			s.AddFinding(Critical, "skipped_release", status.GetNode(),
				fmt.Sprintf("These nodes support only format %d, so the nodes of format %d refuse their messages.", format, newestFormat),
				fmt.Sprintf("Stop every node, and start each with the newest version. A cluster in format %d has no rolling upgrade.", s.ClusterFormat))
		case s.ClusterFormat < newestFormat && format < newestFormat:
			s.AddFinding(Warning, "old_cluster_format", status.GetNode(),
				fmt.Sprintf("The cluster stays at format %d, because these nodes do not support format %d.", s.ClusterFormat, newestFormat),
				"Upgrade them. After the last one, no node can be rolled back."+formatRunbookReference("Rolling upgrade"))
		}
	}
}
