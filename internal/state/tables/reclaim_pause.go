package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
)

// reclamationPause keeps the ended grants through a jump of the floor, until the archive has sealed the cascades that precede it.
// It lasts at most as long as the pause of the purge. It is neither replicated nor stored, and changes no result.
type reclamationPause struct {
	// floor is that before the jump, and end is 0 if there is no pause.
	floor, end model.Time
	// lastSequence is the last audit record before the jump.
	lastSequence uint64
}

// GetReclamationFloor returns the floor, or an earlier one since which this replica has neither reclaimed nor purged a grant.
func (s *Summary) GetReclamationFloor() model.Time {
	if pause := s.reclamationPause; pause.floor < s.Floor && s.Floor < pause.end {
		return pause.floor
	}
	return s.Floor
}

// pauseReclamation precedes the advance of the floor to next.
func (s *Summary) pauseReclamation(next model.Time) {
	if s.Floor != 0 && next.Sub(s.Floor) > maxFloorJump {
		s.reclamationPause = reclamationPause{s.GetReclamationFloor(), next.Add(PurgePause), s.GetLastAuditSequence()}
	}
}

// updateReclamationPause reports whether the pause continues.
func (s *Summary) updateReclamationPause(archive auditlog.Archive) bool {
	if s.GetReclamationFloor() == s.Floor || archive.GetSealedSequence(s.historyID) >= s.reclamationPause.lastSequence {
		s.reclamationPause = reclamationPause{}
	}
	return s.reclamationPause.end != 0
}
