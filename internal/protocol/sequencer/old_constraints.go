package sequencer

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// floorMargin covers the entries of earlier leaders that have raised the floor, and that this replica has not applied.
const floorMargin = 5 * time.Minute

// OmitOldConstraints follows every FillEntry, with the format and the floor of the applied state. Below Format6, it removes each
// order constraint whose later operation ID is about to leave the retry window, or has left it. A replica of version
// 0.4.0 or 0.5.0 would enforce such a constraint only until its own reclamation had run, and so diverge from the others.
func (s *Sequencer) OmitOldConstraints(entry *wire.LogEntry, format migration.Format, floor model.Time) {
	if format.HasRule(migration.ExpiredLaterIDsRefuseWrites) {
		return
	}
	s.sequencedFloor = max(s.sequencedFloor, floor, model.Time(entry.GetClock().GetEarliestUnixNanos()))
	for _, proposal := range entry.Proposals {
		proposal.OrderConstraints = slices.DeleteFunc(proposal.OrderConstraints, func(constraint *wire.OrderConstraint) bool {
			return idempotency.IsExpiredID(constraint.LaterOperationId, s.sequencedFloor.Add(floorMargin))
		})
	}
}
