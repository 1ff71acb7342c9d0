package replay

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/audit"
)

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

// isFirstLost reports whether the histories fork at record, the first of the export that may differ.
func (h *history) isFirstLost(ctx context.Context, record *pb.AuditRecord) (bool, error) {
	own, err := h.findRecord(ctx, record.GetSequence())
	return own.GetSequence() <= record.GetSequence() && !bytes.Equal(own.GetHash(), record.GetHash()) || isForkInGap(record, own), err
}

// isForkInGap reports whether the histories fork at exported, although the cluster has evicted its own record of that sequence.
// next is the cluster's first later record. It would link to a shared data loss, which is a security record.
func isForkInGap(exported, next *pb.AuditRecord) bool {
	return exported.GetColdStart().GetDataLoss() && next.GetSequence() > exported.Sequence &&
		bytes.Equal(next.PreviousSecurityHash, exported.PreviousSecurityHash)
}

// ownHistory is what a replay needs of the cluster's records from the fork on.
type ownHistory struct {
	// retention merges the changes of the audit retention after the loss, and operatorRetention those that no replay made.
	retention, operatorRetention *pb.AuditRetention
	// replayedRetentionSequence is the highest lostHistory.retentionSequence that a replay has repeated.
	replayedRetentionSequence uint64
	// hasDataLoss is true from the data loss that explains the fork. The next two fields describe the records before it.
	hasDataLoss         bool
	clusterID           string
	creationsBeforeLoss []*pb.AuditEvent
	// entriesBeforeLoss has, by hashEntry, the SCIM entries that those records wrote, and the users that recreateActiveUsers has added.
	entriesBeforeLoss map[uint64]*pb.DirectoryEntry
	// hasGap is true if the cluster has evicted some of those records.
	hasGap bool
	// commitIndex is that of this data loss, or 0 if it is unknown.
	commitIndex uint64
	// These describe the records after it.
	executedWrites                    map[writeKey]bool
	changedEntryIDs, changedNodeNames map[string]bool
	// provisionedSubjects have had a user since the loss, so the cluster has that user or has recorded it as the former one.
	provisionedSubjects map[string]bool
	reinstatedSubjects  map[string]bool
	// hadSuspension is like that of lostHistory.
	hadSuspension suspensionSet
	// renamePositions has, by hashEntry, the latest position in a receipt.
	renamePositions map[uint64]uint64
	// addedNodeKeys were given to a node since the loss.
	addedNodeKeys [][]byte
	// updatedEntitlementIDs were updated since the loss.
	updatedEntitlementIDs map[string]bool
	// recoverySubject is that of the recovery certificate, or empty after the quarantine.
	recoverySubject string
	// hasSharedDataLoss is true if both histories have the same record of a data loss just before the fork.
	hasSharedDataLoss bool
	// These report a successful write after the fork, and one that a data loss follows.
	hasWrite, hasWriteBeforeLoss bool
	// These report the same of an acceptance of the grants after a data loss.
	hasAcceptance, hasAcceptanceBeforeLoss bool
	lastSequence                           uint64
	// conditionPuts are the successful puts after the loss.
	conditionPuts []*pb.PutConditionRequest
	// markerEvents are the successful changes of owners, and removals of roles and entitlements, after the loss.
	markerEvents []*pb.AuditEvent
}

func newOwnHistory() ownHistory {
	return ownHistory{
		executedWrites: map[writeKey]bool{}, changedEntryIDs: map[string]bool{}, changedNodeNames: map[string]bool{},
		provisionedSubjects: map[string]bool{}, renamePositions: map[uint64]uint64{}, entriesBeforeLoss: map[uint64]*pb.DirectoryEntry{},
		reinstatedSubjects: map[string]bool{}, hadSuspension: map[string]bool{}, updatedEntitlementIDs: map[string]bool{},
	}
}

// writeKey identifies a write without its operation ID.
type writeKey [16]byte

func newWriteKey(write *pb.Write) writeKey {
	write = proto.CloneOf(write)
	if _, operationID := writekind.GetRequest(write); operationID != nil {
		*operationID = ""
	}
	if request := write.GetSuspendSubject(); request != nil {
		request.OmitsOtherSubjects = false
	}
	encoded, _ := write.MarshalVT() // The generated encoder has no failing case for this message.
	hash := sha256.Sum256(encoded)
	return writeKey(hash[:])
}

func (h *ownHistory) addRecord(record *pb.AuditRecord) {
	h.lastSequence = record.Sequence
	if coldStart := record.GetColdStart(); coldStart.GetDataLoss() {
		if !h.hasDataLoss {
			h.commitIndex = coldStart.CommitIndex
		}
		h.hasDataLoss, h.recoverySubject = true, cmp.Or(coldStart.Admins...)
		h.hasWriteBeforeLoss, h.hasAcceptanceBeforeLoss = h.hasWrite, h.hasAcceptance
	}
	if !h.hasDataLoss {
		h.clusterID = cmp.Or(h.clusterID, getClusterID(record))
	} else {
		h.addReceipts(record)
	}
	for event := range audit.WalkEvents(record) {
		h.hasWrite = h.hasWrite || event.ErrorReason == ""
		if h.hasDataLoss {
			h.addEventAfterLoss(event)
		} else if newReversal(event) != nil {
			h.creationsBeforeLoss = append(h.creationsBeforeLoss, event)
		}
		entry := event.GetWrite().GetPutDirectoryEntry().GetEntry()
		isRecreated := entry.GetKind() == pb.DirectoryEntry_USER && entry.Incomplete
		if (!h.hasDataLoss || isRecreated) && event.ErrorReason == "" && entry != nil {
			h.entriesBeforeLoss[hashEntry(entry)] = entry
		}
	}
}

func (h *ownHistory) addEventAfterLoss(event *pb.AuditEvent) {
	write := event.GetWrite()
	if event.ErrorReason == "" || isTargetAbsent(write, event.ErrorReason) {
		h.executedWrites[newWriteKey(write)] = true
	}
	h.hadSuspension.addWrite(write)
	kind := cmp.Or(write.GetPutDirectoryEntry().GetEntry().GetKind(),
		write.GetDeprovision().GetKind(), write.GetDeleteDirectoryEntry().GetKind())
	entryID := cmp.Or(write.GetPutDirectoryEntry().GetEntry().GetEntryId(), write.GetDeprovision().GetEntryId())
	if event.ErrorReason == "" && kind == pb.DirectoryEntry_USER && !strings.HasPrefix(entryID, linkEntryIDPrefix) {
		h.provisionedSubjects[event.GetChange().GetSubject()] = true
	}
	switch {
	case event.ErrorReason != "":
	case write.GetPutDirectoryEntry() != nil && h.recoverySubject == "": // During the quarantine, it is a replay's.
		h.changedEntryIDs[write.GetPutDirectoryEntry().GetEntry().GetEntryId()] = true
	case write.GetReinstateSubject() != nil:
		h.reinstatedSubjects[write.GetReinstateSubject().GetSubject()] = true
	case write.GetUpdateEntitlement() != nil:
		h.updatedEntitlementIDs[event.GetChange().GetEntitlementId()] = true
	case write.GetSetOwner() != nil, write.GetRemoveRole() != nil, write.GetRevokeEntitlement() != nil:
		h.markerEvents = append(h.markerEvents, event)
	case write.GetPutCondition() != nil:
		h.conditionPuts = append(h.conditionPuts, write.GetPutCondition())
	case write.GetPutNode() != nil:
		h.addNodeChange(write.GetPutNode())
	case write.GetSetAuditRetention() != nil:
		h.addRetentionChange(write.GetSetAuditRetention())
	case write.GetAcceptGrants() != nil:
		h.recoverySubject, h.hasAcceptance = "", true
	}
}

// getClusterID returns "" for a record without a clock.
func getClusterID(record *pb.AuditRecord) string {
	return cmp.Or(record.GetEvidence()...).GetClusterId()
}

// readFromFork reads the cluster's records from the sequence of firstLost on. A data loss must explain the fork:
// one at it, one after entries that were never committed, or one just before it that both histories recorded alike.
func (h *history) readFromFork(ctx context.Context, firstLost *pb.AuditRecord, lostClusterID string) (ownHistory, error) {
	own := newOwnHistory()
	previousHash, lastShared, err := h.readBeforeFork(ctx, firstLost.Sequence)
	if err != nil {
		return own, err
	}
	if lastShared.GetColdStart().GetDataLoss() {
		own.hasSharedDataLoss = true
		own.addRecord(lastShared)
	}
	record, err := h.findRecord(ctx, firstLost.Sequence)
	if record != nil {
		previousHash = record.GetPreviousHash()
	}
	isSameCluster := lastShared != nil || record.GetColdStart().GetDataLoss()
	if isForkInGap(firstLost, record) {
		previousHash, isSameCluster, own.hasWrite = firstLost.PreviousHash, true, true
	}
	for own.lastSequence = firstLost.Sequence - 1; record != nil; record, err = h.findRecord(ctx, record.Sequence+1) {
		own.hasGap = own.hasGap || !own.hasDataLoss && record.Sequence != own.lastSequence+1
		own.addRecord(record)
	}
	// Clusters with equal names have equal records until their first write.
	isSameCluster = isSameCluster || own.clusterID != "" && own.clusterID == lostClusterID
	if err == nil && (!own.hasDataLoss || !isSameCluster || !bytes.Equal(previousHash, firstLost.GetPreviousHash())) {
		err = fmt.Errorf("record %d of the export does not continue the cluster's audit log: "+
			"the export is of another cluster, or is not complete from the backup on; prepend the earlier exports", firstLost.Sequence)
	}
	return own, err
}

// readBeforeFork returns the hash of the record before forkSequence, and the last record before it that has a write or a data loss.
// Each is nil if the cluster has no such record.
func (h *history) readBeforeFork(ctx context.Context, forkSequence uint64) (previousHash []byte, last *pb.AuditRecord, err error) {
	for sequence := max(forkSequence, 1) - 1; sequence > 0; sequence-- {
		h.page = nil
		if last, err = h.findRecord(ctx, sequence); last.GetSequence() != sequence {
			break
		}
		if previousHash == nil {
			previousHash = last.GetHash()
		}
		if len(last.GetCalls()) > 0 || last.GetColdStart().GetDataLoss() {
			return previousHash, last, nil
		}
	}
	return previousHash, nil, err
}

// readFromExportEnd is readFromFork for an export without lost records. That must end where the cluster lost data,
// or be followed only by entries that the surviving disk did not know to be committed.
func (h *history) readFromExportEnd(ctx context.Context, export audit.Report) (ownHistory, error) {
	own := newOwnHistory()
	if export.RecordCount == 0 {
		return own, errors.New("the export has no records")
	}
	next, err := h.findRecord(ctx, export.LastSequence+1)
	isContinued := bytes.Equal(next.GetPreviousHash(), export.LastHash)
	for record := next; record != nil && isContinued; record, err = h.findRecord(ctx, record.Sequence+1) {
		own.addRecord(record)
	}
	isUncommitted := own.commitIndex != 0 && next.GetIndex() > own.commitIndex
	if err == nil && (!isContinued || !next.GetColdStart().GetDataLoss() && !isUncommitted) {
		err = fmt.Errorf(
			"the export ends with record %d and has nothing that the cluster lacks: it is older than the backup or the surviving disk, "+
				"or is of the restored cluster; if no later export exists, "+
				"review the cluster's audit log from record %d on and revoke what you cannot verify",
			export.LastSequence, export.LastSequence+1,
		)
	}
	return own, err
}

// readNewRecords adds to the cluster's history what this run has written.
func (r *replay) readNewRecords(ctx context.Context) error {
	log := &history{cluster: r.cluster}
	record, err := log.findRecord(ctx, r.own.lastSequence+1)
	for ; record != nil; record, err = log.findRecord(ctx, record.Sequence+1) {
		r.own.addRecord(record)
	}
	return err
}
