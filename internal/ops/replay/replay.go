// Package replay repeats, on a cluster that has lost data, the revocations in an exported audit log.
//
// It exists for the exports of versions 0.1.0 to 0.4.0, which had no log archive, and is frozen:
// it infers compensating writes from audit records, and learns no new inference. Package backup
// applies the archived log instead, which needs none. Package manifest says which markers keep apply from undoing a replay.
//
// The cluster has format 4 or later, because a cold start raises any earlier one.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/ops/manifest"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/migration"
)

// replayBatchLength keeps a batch of the longest revocations under the request limit.
const replayBatchLength = 500

// Cluster is the part of the SDK that RepeatRevocations uses.
type Cluster interface {
	manifest.RecordLister
	GetStatus(context.Context) (*pb.GetStatusResponse, error)
	ExportAudit(context.Context, *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error)
	ListDirectoryEntries(context.Context, *pb.ListDirectoryEntriesRequest) (*pb.ListDirectoryEntriesResponse, error)
	ListDenyRules(context.Context, *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error)
	ListActionSets(context.Context, *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error)
	ListConditions(context.Context, *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error)
	ListGroups(context.Context, *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error)
	ListSuspendedSubjects(context.Context, *pb.ListSuspendedSubjectsRequest) (*pb.ListSuspendedSubjectsResponse, error)
	BatchWrite(context.Context, *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
}

// Report describes a completed replay.
type Report struct {
	// LostRecordCount counts the records of the export that the cluster's history lacks.
	LostRecordCount int `json:"lost_record_count"`
	RepeatedCount   int `json:"repeated_count"`
	// AbsentCount counts the revocations whose target does not exist in the cluster.
	AbsentCount int `json:"absent_count"`
	// SkippedCount counts the revocations that the cluster has already executed since the loss.
	SkippedCount int `json:"skipped_count"`
	// UnacknowledgedCount counts the revocations of what only the unacknowledged end of a surviving log created.
	UnacknowledgedCount int `json:"unacknowledged_count"`
	// ChangedVoterCount counts the voters whose lost change of keys was repeated.
	ChangedVoterCount int `json:"changed_voter_count"`
	// EndTime is the floor of the export's last record. Later revocations are unknown.
	EndTime time.Time `json:"end_time"`
	// HasTornLine is true if part of one more record followed, which was ignored.
	HasTornLine bool `json:"has_torn_line"`
}

// replay is one run of RepeatRevocations.
type replay struct {
	cluster Cluster
	status  *pb.GetStatusResponse
	report  Report
	lost    *lostHistory
	own     ownHistory
	// failures has the removals that could not be repeated. They stop no other.
	failures []error
}

// RepeatRevocations repeats the revocations in the part of an exported audit log that the cluster has lost.
// It leaves no added authority, and repeats nothing that an earlier run has repeated.
// It writes nothing unless the export is intact and continues the cluster's history without a gap.
func RepeatRevocations(ctx context.Context, cluster Cluster, export io.Reader) (report Report, err error) {
	r := &replay{cluster: cluster, lost: newLostHistory()}
	if r.status, err = cluster.GetStatus(ctx); err != nil {
		return r.report, err
	}
	if err := r.readExport(ctx, export); err != nil {
		return r.report, err
	}
	if err := r.trackRestoredSuspensions(ctx); err != nil {
		return r.report, err
	}
	earlierEventCount := len(r.own.markerEvents)
	writes, err := r.planWrites(ctx)
	if err != nil {
		return r.report, err
	}
	for _, batch := range splitIntoBatches(writes) {
		if err := r.sendBatch(ctx, batch); err != nil {
			return r.report, fmt.Errorf("the replay is incomplete, so run it again: %w", err)
		}
	}
	for _, runStep := range []func(context.Context) error{
		func(ctx context.Context) error { return repeatMarkers(ctx, r, earlierEventCount) },
		r.repeatSubjectChanges, r.recreateActiveUsers, r.finishRenames, r.linkSuspensionsToUsers, r.checkEntitlementAuthors, r.retireVoterKeys,
		r.retireServerKeys, r.repeatRuleActions,
	} {
		if err := runStep(ctx); err != nil {
			return r.report, fmt.Errorf("the replay is incomplete, so run it again: %w", err)
		}
	}
	if len(r.failures) > 0 {
		err = fmt.Errorf("all removals were repeated except the following; correct their causes and run the command again: %w",
			errors.Join(r.failures...))
	}
	if demand := r.checkExportCoversLoss(); demand != nil && err == nil {
		err = fmt.Errorf("%w, but %w", ErrOtherExportNeeded, demand)
	} else if demand != nil {
		err = fmt.Errorf("%w\nthe export does not suffice either: %w", err, demand)
	}
	return r.report, err
}

// ErrOtherExportNeeded reports a replay without a failure, whose export alone does not cover the data loss.
var ErrOtherExportNeeded = errors.New("the export's revocations were repeated")

// checkExportCoversLoss fails if the export's history left the cluster's through a data loss of its own, before the state that
// the cluster has recovered. Such an export can lack the revocations that followed that state.
func (r *replay) checkExportCoversLoss() error {
	if r.own.hasWriteBeforeLoss && (r.lost.hasDataLoss || r.own.hasSharedDataLoss) {
		return errors.New("it is of a cluster that was restored to an older state than this one, " +
			"so it can lack those that followed this cluster's backup; " +
			"before accept-grants, also replay the export of the cluster that created the backup, unless you already have; " +
			"with SCIM, this export must be the last that you replay")
	}
	if r.own.hasAcceptanceBeforeLoss {
		return errors.New("it ends at an earlier data loss, after which service resumed; " +
			"before accept-grants, also replay the export of the cluster that was recovered then")
	}
	return nil
}

// readExport finds the first record that the cluster lacks, and reads both histories from there.
func (r *replay) readExport(ctx context.Context, export io.Reader) error {
	var verifier audit.Verifier
	decoder, present := audit.NewDecoder(export), &history{cluster: r.cluster}
	var firstLost *pb.AuditRecord
	var listError error // The wrong cluster can cause it, which the fork then explains.
	for {
		record, err := decoder.Decode()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		if err := verifier.AddRecord(record); err != nil {
			return fmt.Errorf("line %d: %w", decoder.GetLineNumber(), err)
		}
		r.report.EndTime = record.GetTimeFloor().AsTime()
		if firstLost == nil {
			if isLost, err := present.isFirstLost(ctx, record); err != nil {
				return err
			} else if !isLost {
				continue
			}
			// Security records alone lack the revocations of ordinary grants.
			firstLost, verifier.RequiresComplete = record, true
			listError = readLoweredRecords(ctx, r, record.GetIndex())
		}
		r.report.LostRecordCount++
		r.lost.addRecord(record)
	}
	r.report.HasTornLine = decoder.GetTornBytes() > 0
	var err error
	if firstLost == nil {
		r.own, err = present.readFromExportEnd(ctx, verifier.GetReport())
	} else {
		r.own, err = present.readFromFork(ctx, firstLost, r.lost.clusterID)
	}
	return cmp.Or(err, listError)
}

// readLoweredRecords does nothing in a format without owners.
func readLoweredRecords(ctx context.Context, r *replay, firstLostIndex uint64) error {
	if !hasFormat(r.status, migration.Format5) {
		return nil
	}
	return r.lost.fileItems.ReadLoweredRecords(ctx, r.cluster, firstLostIndex)
}

// planWrites returns the writes that remain to be sent.
func (r *replay) planWrites(ctx context.Context) ([]*pb.Write, error) {
	if err := r.addEntriesOfGap(ctx); err != nil {
		return nil, err
	}
	if err := r.conjoinConditions(ctx); err != nil {
		return nil, err
	}
	reversals := r.listReversals()
	r.report.UnacknowledgedCount = len(reversals)
	deactivations, err := r.listDeactivations(ctx)
	if err != nil {
		return nil, err
	}
	groupDeletions, err := r.listRecreatedGroupDeletions(ctx)
	if err != nil {
		return nil, err
	}
	renames, err := r.listGroupRenames(ctx)
	if err != nil {
		return nil, err
	}
	memberRemovals, err := r.listRecreatedGroupRemovals(ctx)
	if err != nil {
		return nil, err
	}
	handovers, err := r.listHandovers(ctx)
	if err != nil {
		return nil, err
	}
	userRenames, err := r.listUserRenames(ctx)
	if err != nil {
		return nil, err
	}
	formerUsers, err := r.listFormerUsers(ctx)
	if err != nil {
		return nil, err
	}
	inactiveUsers, inactiveReuses, err := r.listInactiveUsers(ctx)
	if err != nil {
		return nil, err
	}
	recoveryEntryID, err := r.findRecoveryEntryID(ctx)
	if err != nil {
		return nil, err
	}
	var byID []*pb.Write
	byName := r.listRetentionWrites()
	for _, write := range slices.Concat(
		userRenames, inactiveUsers, r.lost.revocations, deactivations, formerUsers, inactiveReuses,
		memberRemovals, groupDeletions, renames, handovers, r.listNodeRemovals(), reversals,
	) {
		adaptFields(r.status, write) // An earlier run has executed the adapted write.
		switch {
		case r.own.executedWrites[newWriteKey(write)], r.lost.isSupersededRule(write.GetPutDenyRule().GetName(), r.own.renamePositions):
			r.report.SkippedCount++
		case r.own.recoverySubject != "" && write.GetSuspendSubject().GetSubject() == r.own.recoverySubject,
			recoveryEntryID != "" && write.GetDeprovision().GetEntryId() == recoveryEntryID:
			r.failures = append(r.failures, fmt.Errorf(
				"the suspension of %q would refuse the recovery certificate, so it must follow accept-grants", r.own.recoverySubject))
		case hasTargetID(write):
			byID = append(byID, write)
		default:
			byName = append(byName, write)
		}
	}
	// Only a write by name can affect later state, so the next run must find it even if it was refused.
	// The refusals of the others could exhaust the audit log's quota.
	return append(byName, byID...), nil
}

// splitIntoBatches separates a revocation from an earlier write that it ends, which could otherwise not be sent again.
func splitIntoBatches(writes []*pb.Write) (batches [][]*pb.Write) {
	var earlier writekind.OrderSet
	for _, write := range writes {
		last := len(batches) - 1
		isRemoval := writekind.IsRevocation(write) || write.GetDeleteDirectoryEntry() != nil
		if last < 0 || len(batches[last]) == replayBatchLength || isRemoval && earlier.DependsOnOrder(write) {
			batches, last, earlier = append(batches, nil), last+1, writekind.OrderSet{}
		}
		batches[last] = append(batches[last], write)
		earlier.AddWrite(write)
	}
	return batches
}

func (r *replay) sendBatch(ctx context.Context, writes []*pb.Write) error {
	if writes = r.adaptToFormat(writes); len(writes) == 0 {
		return nil
	}
	response, err := r.cluster.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes})
	if refusal, isRefusal := errors.AsType[*apierror.Error](err); response == nil && isRefusal && refusal.Reason == apierror.InvalidArgument {
		return r.splitRefusedBatch(ctx, writes, err)
	}
	var absentKeys []writeKey
	for position, result := range response.GetResults() {
		switch reason := result.GetError().GetReason(); {
		case reason == "":
			r.report.RepeatedCount++
		case hasRuleExpired(writes[position], result.GetError()):
			r.report.AbsentCount++
		case isTargetAbsent(writes[position], reason):
			r.report.AbsentCount++
			if !hasTargetID(writes[position]) {
				absentKeys = append(absentKeys, newWriteKey(writes[position]))
			}
		default:
			r.failures = append(r.failures, r.lost.explainRefusal(writes[position], apierror.FromProto(result.GetError())))
		}
	}
	if err := r.sendReceipts(ctx, absentKeys); err != nil {
		r.failures = append(r.failures, fmt.Errorf("record %d removals whose targets do not exist: %w", len(absentKeys), err))
	}
	return err
}

// hasTargetID reports whether write names its target by ID, so that its repetition cannot end anything later.
func hasTargetID(write *pb.Write) bool {
	return write.GetRevoke() != nil || write.GetCancelRequest() != nil
}

// isTargetAbsent reports whether the refusal of write with reason leaves nothing to repeat.
func isTargetAbsent(write *pb.Write, reason string) bool {
	return isAbsence(reason) && !putsPolicy(write)
}

func isAbsence(reason string) bool {
	return reason == apierror.GrantNotFound || reason == apierror.NotFound
}
