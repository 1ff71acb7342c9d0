package replay

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

// A cold start commits the whole log of a surviving disk, whose end can be entries that a deposed leader never committed.
// What they created has IDs that no client has received, so no revocation names it.
const reversalReason = "created by a write that was never acknowledged before a data loss"

// listReversals returns the writes that end what the cluster created between the fork and its data loss.
func (r *replay) listReversals() (reversals []*pb.Write) {
	if r.report.LostRecordCount == 0 {
		// Only a conflicting record in the export proves that an entry was never committed.
		// The disk's commit index does not, because it is saved without a sync.
		return nil
	}
	for _, event := range r.own.creationsBeforeLoss {
		if row := getImportedRow(event.Write); row != "" {
			// A repeated import would not replace a row that is revoked here.
			if r.lost.imports.revokedRows[row] {
				reversals = append(reversals, newReversal(event))
			}
			continue
		}
		// An export with a data loss of its own can lack acknowledged writes. It then proves only that an operation ran twice.
		if !r.lost.hasDataLoss || r.lost.creationIDs[getOperationID(event)] {
			reversals = append(reversals, newReversal(event))
		}
	}
	return reversals
}

// newReversal returns nil unless event has created something that revocations name by ID. A membership is removed by name.
func newReversal(event *pb.AuditEvent) *pb.Write {
	change, entry := event.GetChange(), event.GetWrite().GetPutDirectoryEntry().GetEntry()
	switch {
	case event.GetErrorReason() != "":
		return nil
	case change.GetKind() == pb.Change_GRANT_CREATED:
		return &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{GrantId: change.GrantId, Reason: reversalReason}}}
	case change.GetKind() == pb.Change_ENTITLEMENT_CREATED:
		request := &pb.RevokeEntitlementRequest{Entitlement: change.EntitlementId, Reason: reversalReason}
		return &pb.Write{Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: request}}
	case entry.GetKind() == pb.DirectoryEntry_USER && entry.Revision == 0:
		return newUserDeprovision(entry.EntryId, true)
	default:
		return nil
	}
}

func getOperationID(event *pb.AuditEvent) string {
	_, operationID := writekind.GetRequest(event.GetWrite())
	return strings.ToLower(*operationID)
}
