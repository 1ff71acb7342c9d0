package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/audit"
)

// replayBatchLength keeps a batch of the longest revocations under the request limit.
const replayBatchLength = 1000

// Cluster is the part of the SDK that ReplayAudit uses.
type Cluster interface {
	ExportAudit(context.Context, *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error)
	BatchWrite(context.Context, *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
}

// ReplayReport describes a completed replay.
type ReplayReport struct {
	// LostRecordCount counts the records of the export that the cluster's history lacks.
	LostRecordCount int `json:"lost_record_count"`
	RepeatedCount   int `json:"repeated_count"`
	// AbsentCount counts the revocations whose target does not exist in the cluster.
	AbsentCount int `json:"absent_count"`
	// EndTime is the floor of the export's last record. Later revocations are unknown.
	EndTime time.Time `json:"end_time"`
	// HasTornLine is true if part of one more record followed, which was ignored.
	HasTornLine bool `json:"has_torn_line"`
}

// ReplayAudit repeats the revocations in the part of an exported audit log that the
// cluster has lost. It repeats nothing that adds authority, and it is idempotent.
// It writes nothing unless the export is intact and continues the cluster's history without a gap.
func ReplayAudit(ctx context.Context, cluster Cluster, export io.Reader) (ReplayReport, error) {
	var report ReplayReport
	revocations, err := collectRevocations(ctx, &history{cluster: cluster}, export, &report)
	if err != nil {
		return report, err
	}
	for writes := range slices.Chunk(revocations, replayBatchLength) {
		response, err := cluster.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes})
		if err != nil {
			return report, err
		}
		for position, result := range response.GetResults() {
			switch result.GetError().GetReason() {
			case "":
				report.RepeatedCount++
			case apierror.GrantNotFound, apierror.NotFound:
				report.AbsentCount++
			default:
				return report, fmt.Errorf("repeat %v: %w", writes[position], apierror.FromProto(result.GetError()))
			}
		}
	}
	return report, nil
}

func collectRevocations(ctx context.Context, present *history, export io.Reader, report *ReplayReport) ([]*pb.Write, error) {
	var revocations []*pb.Write
	var verifier audit.Verifier
	var renames renameFinder
	decoder := audit.NewDecoder(export)
	for {
		record, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			report.HasTornLine = decoder.GetTornBytes() > 0
			break
		} else if err != nil {
			return nil, err
		}
		if err := verifier.AddRecord(record); err != nil {
			return nil, fmt.Errorf("line %d: %w", decoder.GetLineNumber(), err)
		}
		report.EndTime = record.GetTimeFloor().AsTime()
		if report.LostRecordCount == 0 {
			if isLost, err := present.isFirstLost(ctx, record); err != nil {
				return nil, err
			} else if !isLost {
				continue
			}
		}
		// Security records alone lack the revocations of ordinary grants.
		verifier.RequiresComplete = true
		report.LostRecordCount++
		revocations = appendRevocations(revocations, record)
		revocations = renames.appendDeactivations(revocations, record)
	}
	if report.LostRecordCount == 0 {
		return nil, present.checkEndsAtLoss(ctx, verifier.GetReport())
	}
	return revocations, nil
}

func appendRevocations(revocations []*pb.Write, record *pb.AuditRecord) []*pb.Write {
	for _, call := range record.GetCalls() {
		for _, event := range call.GetEvents() {
			isNarrowing := len(event.GetChange().GetRemovedActions()) > 0 || event.GetChange().GetKind() == pb.Change_ENTITLEMENT_NARROWED
			if event.GetErrorReason() == "" && (writekind.IsRevocation(event.GetWrite()) || isNarrowing) {
				revocations = append(revocations, newRepetition(event))
			}
			if isReleaseOfExtension(event) {
				// The restored cluster may lack the extension, and still have its grant under the extended request.
				revoke := &pb.RevokeRequest{GrantId: event.Change.GrantId, Reason: event.Write.GetCancelRequest().GetReason()}
				revocations = append(revocations, &pb.Write{Operation: &pb.Write_Revoke{Revoke: revoke}})
			}
		}
	}
	return revocations
}

// renameFinder matches the change of a SCIM user with the suspension that it caused. That has
// the same operation ID and comes first, in another record because it is a security event.
type renameFinder struct{ lastSuspension *pb.SuspensionRequest }

// appendDeactivations deactivates each user that record renames. The restored entry has the old subject,
// which another user may have taken. If the entry stayed active, a reinstatement would give that user its groups.
func (f *renameFinder) appendDeactivations(revocations []*pb.Write, record *pb.AuditRecord) []*pb.Write {
	for _, call := range record.GetCalls() {
		for _, event := range call.GetEvents() {
			suspension, put := event.GetWrite().GetSuspendSubject(), event.GetWrite().GetPutDirectoryEntry()
			switch {
			case event.GetErrorReason() != "":
			case suspension != nil:
				f.lastSuspension = suspension
			case put != nil && put.GetOperationId() == f.lastSuspension.GetOperationId():
				request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: put.GetEntry().GetEntryId(), KeepEntry: true}
				revocations = append(revocations, &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
			}
		}
	}
	return revocations
}

// isReleaseOfExtension reports whether event revoked a grant by canceling a request that is newer than the grant.
func isReleaseOfExtension(event *pb.AuditEvent) bool {
	change := event.GetChange()
	// IDs have a fixed width and start with their position in the log.
	return event.GetWrite().GetCancelRequest() != nil && change.GetKind() == pb.Change_GRANT_REVOKED &&
		strings.TrimPrefix(change.GrantId, "g_") < strings.TrimPrefix(change.RequestId, "r_")
}

// newRepetition returns the write of event without its operation ID, whose retry window is closed.
func newRepetition(event *pb.AuditEvent) *pb.Write {
	write := proto.CloneOf(event.GetWrite())
	switch operation := write.GetOperation().(type) {
	case *pb.Write_RevokeEntitlement:
		// In the lost history, the name may have passed to another entitlement.
		operation.RevokeEntitlement.Entitlement = event.GetChange().GetEntitlementId()
	case *pb.Write_UpdateEntitlement:
		// The restored definition allows too much, and repeating the update could also add authority.
		write.Operation = &pb.Write_RevokeEntitlement{RevokeEntitlement: &pb.RevokeEntitlementRequest{
			Entitlement: event.GetChange().GetEntitlementId(), Reason: operation.UpdateEntitlement.GetReason(),
		}}
	case *pb.Write_PutActionSet:
		// Only the part that removed authority is repeated, and a removal has no precondition.
		write.Operation = &pb.Write_RemoveActions{RemoveActions: &pb.ActionSetRequest{
			Name: operation.PutActionSet.GetName(), Actions: event.GetChange().GetRemovedActions(), Reason: operation.PutActionSet.GetReason(),
		}}
	case *pb.Write_RevokeCertificate:
		// Earlier releases accepted a serial number of over 20 octets without the prefix.
		request := operation.RevokeCertificate
		request.SerialNumber = "0x" + strings.TrimPrefix(strings.ToLower(request.SerialNumber), "0x")
	case *pb.Write_DenyRequest:
		// Unlike a denial, a cancellation succeeds for a request that is no longer pending.
		write.Operation = &pb.Write_CancelRequest{CancelRequest: operation.DenyRequest}
	}
	_, operationID := writekind.GetRequest(write)
	*operationID = ""
	return write
}

// history reads the cluster's audit log in ascending order, one page at a time.
type history struct {
	cluster Cluster
	page    []*pb.AuditRecord
}

// findRecord returns nil for a sequence after the last. For a record that is no
// longer retained it returns the next that is.
func (h *history) findRecord(ctx context.Context, sequence uint64) (*pb.AuditRecord, error) {
	for len(h.page) > 0 && h.page[0].GetSequence() < sequence {
		h.page = h.page[1:]
	}
	if len(h.page) == 0 {
		response, err := h.cluster.ExportAudit(ctx, &pb.ExportAuditRequest{StartSequence: sequence, AllowGaps: true})
		h.page = response.GetRecords()
		if len(h.page) == 0 {
			return nil, err
		}
	}
	return h.page[0], nil
}

// isFirstLost reports whether the histories part at record. They must do so where the cluster lost data.
func (h *history) isFirstLost(ctx context.Context, record *pb.AuditRecord) (bool, error) {
	own, err := h.findRecord(ctx, record.GetSequence())
	switch {
	case err != nil:
		return false, err
	case own.GetSequence() > record.GetSequence() || bytes.Equal(own.GetHash(), record.GetHash()):
		return false, nil
	case own.GetColdStart().GetDataLoss() && bytes.Equal(own.GetPreviousHash(), record.GetPreviousHash()):
		return true, nil
	default:
		return false, fmt.Errorf("record %d of the export does not continue the cluster's audit log: "+
			"the export is of another cluster, or is not complete from the backup on; prepend the earlier exports", record.GetSequence())
	}
}

// checkEndsAtLoss accepts an export without lost records only if it ends exactly where the cluster lost data.
func (h *history) checkEndsAtLoss(ctx context.Context, export audit.Report) error {
	if export.RecordCount == 0 {
		return errors.New("the export has no records")
	}
	next, err := h.findRecord(ctx, export.LastSequence+1)
	if err == nil && (!next.GetColdStart().GetDataLoss() || !bytes.Equal(next.GetPreviousHash(), export.LastHash)) {
		err = fmt.Errorf(
			"the export ends with record %d and has nothing that the cluster lacks: it is older than the backup, or of the restored cluster",
			export.LastSequence,
		)
	}
	return err
}
