package state

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/removals"
)

// ReportRemovals completes WriteResult.Removal in the results of writes that m has applied.
// It leaves the field nil if the state cannot be read.
//
// Grants are counted here, because a scan in Apply would delay every later write. A grant keeps the
// index that revoked it for as long as a retry is possible, so a retry gets the same count.
func (m *Machine) ReportRemovals(writes []*pb.Write, results []*pb.WriteResult) {
	var reporter *removals.Reporter
	for index, write := range writes {
		result := results[index]
		if steps := result.GetResults(); len(steps) > 0 {
			m.ReportRemovals(writekind.ListAtomicWrites(write.GetAtomicWrite()), steps)
		}
		describer, isRemoval := newOperation(write).(removals.Describer)
		if result.GetError() != nil || !isRemoval {
			continue
		}
		if reporter == nil {
			snapshot, err := m.openSnapshot()
			if err != nil {
				result.Removal = nil
				continue
			}
			defer snapshot.Close()
			reporter = removals.NewReporter(snapshot.View)
		}
		result.Removal = reporter.ReportRemoval(describer, result)
	}
}
