package state

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/removals"
)

// ReportRemovals completes WriteResult.Removal in the results of writes that m has applied.
// It leaves the field nil if the state cannot be read. It replaces the result of a retry
// that comes over an hour after its write, if the counts may have changed.
//
// Grants are counted here, because a scan in Apply would delay every later write. A grant keeps the
// index that revoked it for as long as a retry is possible, so a retry gets the same count.
func (m *Machine) ReportRemovals(writes []*pb.Write, results []*pb.WriteResult) {
	var reporter *removals.Reporter
	for index, write := range writes {
		result := results[index]
		if steps := result.GetResults(); len(steps) > 0 {
			m.ReportRemovals(writekind.ListAtomicWrites(write.GetAtomicWrite()), steps)
			if position := slices.IndexFunc(steps, func(step *pb.WriteResult) bool { return step.GetError() != nil }); position >= 0 &&
				result.GetError() == nil {
				results[index] = steps[position]
			}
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
		var failure *apierror.Error
		if result.Removal, failure = reporter.ReportRemoval(describer, result); failure != nil {
			results[index] = &pb.WriteResult{Error: failure.ToProto()}
		}
	}
}
