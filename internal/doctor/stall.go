package doctor

import (
	"fmt"
	"time"
)

// maxStallDuration is far above a healthy sync, and above the interval at which a leader raises the floor.
const maxStallDuration = 5 * time.Second

// examineStalls finds a log that does not advance. Leases need no disk, so every node can be ready meanwhile.
func (s *diagnosisState) examineStalls() {
	floor := s.getHighestFloor()
	for _, status := range s.statuses {
		interval := status.GetInterval()
		if status.GetReady() && interval != nil && floor.Unix() > 0 && interval.GetEarliest().AsTime().Sub(floor) > maxStallDuration {
			s.AddFinding(Critical, "log_stalled", status.GetNode(),
				fmt.Sprintf("These nodes answer checks, but have applied no entry for over %s, so revocations do not reach them.", maxStallDuration),
				"Writes need a quorum of voters whose disks sync. Check the disks first, then the processors and the network.")
		}
		if status.GetRunningSyncDuration().AsDuration() > maxStallDuration {
			s.AddFinding(Warning, "disk_stalled", status.GetNode(),
				fmt.Sprintf("A write to the log has not completed for over %s.", maxStallDuration),
				"Check the storage of the data directory. The replica resumes by itself once the write completes.")
		}
	}
}
