package auditlog

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/access"
)

// limitEvent returns what an auditor with scope may read of event, or nil.
// The write of a bundle names all its parts, so it is omitted unless each of them concerns scope.
func limitEvent(event *pb.AuditEvent, scope *access.Permission) *pb.AuditEvent {
	changes := append([]*pb.Change{event.GetChange()}, event.GetAdditionalChanges()...)
	visible := slices.DeleteFunc(slices.Clone(changes), func(change *pb.Change) bool { return !scope.CoversChange(change) })
	switch len(visible) {
	case 0:
		return nil
	case len(changes):
		return event
	default:
		return &pb.AuditEvent{ErrorReason: event.ErrorReason, Change: visible[0], AdditionalChanges: visible[1:]}
	}
}
