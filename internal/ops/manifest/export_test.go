package manifest

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
)

// SetFormat5 makes s what a replica of format 5 answers. One of version 0.5.0 lists no causes of revocations.
func (s *State) SetFormat5(listsCauses bool) {
	s.status.ClusterFormat = uint32(migration.Format5)
	for _, records := range s.endedRecordsByKey {
		for index := range records {
			if !listsCauses {
				records[index].revocationCause = pb.RevocationCause_REVOCATION_CAUSE_UNSPECIFIED
			}
		}
	}
}

// RemoveClock makes s what a replica answers during a clock outage.
func (s *State) RemoveClock() { s.status.Interval, s.status.Ready = nil, false }
