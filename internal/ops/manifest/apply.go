package manifest

import (
	"cmp"
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	maxAtomicWriteCount = 100
	maxBatchWriteCount  = 1000
	// maxBatchDenyRuleCount keeps a batch within its timeout. The leader paces each deny rule by the number of existing ones.
	maxBatchDenyRuleCount = 25
	// maxBatchBytes leaves room for one write of the largest size below the limit of a request.
	maxBatchBytes        = 1 << 20
	maxAtomicBytes       = maxBatchBytes / 4
	concurrentBatchCount = 4
)

type plannedWrite struct {
	change *Change
	write  *pb.Write
	// direction is set in phaseRedefine and phaseRedeny.
	direction direction
	// narrowingPart is the removal of those actions that a put of an action set drops.
	narrowingPart *pb.Write
	// marker is a SetOwner that shares the batch of write, and is reverted if write fails. It can be nil.
	marker *pb.Write
	// precondition is that of change, if this is its first write.
	precondition *pb.Precondition
}

func (p *Plan) addWrite(target phase, change *Change, write *pb.Write) {
	p.writesByPhase[target] = append(p.writesByPhase[target], plannedWrite{change: change, write: write})
}

// CountWrites returns the number of writes that Apply sends.
func (p *Plan) CountWrites() (writeCount int) {
	for _, current := range p.steps {
		writeCount += len(current.writes)
	}
	return writeCount
}

// RemovesFirst reports whether p ends an object before it creates the replacement, so that a refused write can leave neither.
func (p *Plan) RemovesFirst() bool { return len(p.writesByPhase[phaseClear]) > 0 }

// Writer is a client of a cluster, or a state machine in memory.
type Writer interface {
	BatchWrite(context.Context, *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
}

// Result describes the writes that have succeeded, also after an error.
type Result struct {
	WriteCount int
	// RecordID is that of one created or renewed grant or membership.
	RecordID string
	// Warnings name the removed members that still belong to their groups.
	Warnings []string
	// HasUnknownOutcome is true if a further write may have succeeded, or may yet succeed.
	HasUnknownOutcome bool
}

type application struct {
	writer Writer
	plan   *Plan
	// mutex guards the remaining fields.
	mutex  sync.Mutex
	result Result
	errors errorList
	// endedMarkerKeys has the markers of the revocations that have ended a record.
	endedMarkerKeys []string
}

// Apply sends the writes, and stops at the first step with a failure. A new plan then continues from what has succeeded.
// When ctx ends, it finishes the batches in progress.
func (p *Plan) Apply(ctx context.Context, writer Writer) (Result, error) {
	a := &application{writer: writer, plan: p}
	for _, current := range p.steps {
		if current.isAtomic {
			a.sendBatch(ctx, current.writes, true)
			continue
		}
		var group errgroup.Group
		group.SetLimit(concurrentBatchCount)
		for _, batch := range splitIntoBatches(current.writes) {
			group.Go(func() error { a.sendBatch(ctx, batch, false); return nil })
		}
		_ = group.Wait() // The errors are in a.errors.
	}
	if a.errors.count > 0 {
		if err := storeEndedMarkers(context.WithoutCancel(ctx), writer, a.endedMarkerKeys); err != nil {
			a.errors.addError(0, "the records that this run has ended have no markers, so the next run may omit their items: %w", err)
		}
	}
	return a.result, a.errors.joinErrors()
}

func splitIntoBatches(writes []plannedWrite) (batches [][]plannedWrite) {
	start, byteCount := 0, 0
	for index, planned := range writes {
		maxWriteCount := maxBatchWriteCount
		if planned.write.GetPutDenyRule() != nil {
			maxWriteCount = maxBatchDenyRuleCount
		}
		if byteCount += planned.write.SizeVT(); index+1-start >= maxWriteCount || byteCount > maxBatchBytes || index+1 == len(writes) {
			batches, start, byteCount = append(batches, writes[start:index+1]), index+1, 0
		}
	}
	return batches
}

func (a *application) sendBatch(ctx context.Context, batch []plannedWrite, isAtomic bool) {
	a.mutex.Lock()
	if a.errors.count == 0 && ctx.Err() != nil {
		a.errors.addError(0, "%w", ctx.Err())
	}
	hasFailed := a.errors.count > 0
	a.mutex.Unlock()
	if hasFailed {
		return
	}
	request, writeIndexes := newBatchRequest(batch, isAtomic)
	// The cluster would run a canceled batch all the same, and its outcome would be unknown. The client's timeout bounds the call.
	response, err := a.writer.BatchWrite(context.WithoutCancel(ctx), request)
	revertError := revertMarkers(context.WithoutCancel(ctx), a.writer, batch, writeIndexes, response)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if revertError != nil {
		a.errors.addError(0, "the markers of the refused roles or entitlements stay, so a later run may omit them: %w", revertError)
	}
	if err != nil {
		a.result.HasUnknownOutcome = a.result.HasUnknownOutcome || client.AsError(err).Reason == client.ReasonOutcomeUnknown
		a.errors.addError(0, "%w", err)
		return
	}
	for position, result := range response.GetResults() {
		index, isPlanned := slices.BinarySearch(writeIndexes, position)
		failure := apierror.FromProto(result.GetError())
		a.result.HasUnknownOutcome = a.result.HasUnknownOutcome || failure != nil && failure.Reason == client.ReasonOutcomeUnknown
		switch {
		case failure == nil && !isPlanned:
		case failure == nil:
			a.addSuccess(batch[index].change, result)
			// A write with a precondition is the only step of an atomic write. One without a match may have followed a revocation by hand.
			if cmp.Or(cmp.Or(result.GetResults()...), result).GetRemoval().GetMatched() {
				a.endedMarkerKeys = append(a.endedMarkerKeys, a.plan.endedMarkerKeys[batch[index].write]...)
			}
		case failure.Reason == client.ReasonFailedPrecondition && failure.Metadata["field"] == "fence":
			a.errors.addError(0, "%w", errLockLost)
			return
		case strings.HasPrefix(failure.Metadata["field"], "preconditions[") && failure.Reason == client.ReasonFailedPrecondition:
			a.errors.addError(0, "a record that the file shortens was revoked during this run: %w", failure)
			if isAtomic {
				return
			}
		case !isPlanned:
			a.errors.addError(0, "update the marker of a role or an entitlement: %w", failure)
		case isAtomic:
			a.addAtomicFailure(batch, failure)
			return
		default:
			a.errors.addError(batch[index].change.Line, "%s: %w", batch[index].change.Key, failure)
		}
	}
}

func (a *application) addSuccess(change *Change, result *pb.WriteResult) {
	a.result.WriteCount++
	a.result.RecordID = cmp.Or(result.GetGrant().GetGrantId(), result.GetMembership().GetMembershipId(), a.result.RecordID)
	if path := result.GetRemoval().GetRemainingPath(); len(path) == 1 && change.Action == Delete && change.item.Kind == Membership {
		a.result.Warnings = append(a.result.Warnings,
			change.Key+` is deleted, but another owner's record keeps the member in the group; "grantd group remove-member" ends all`)
	}
}

var atomicStepPattern = regexp.MustCompile(`^writes\[(\d+)\](\.|: )`)

// addAtomicFailure replaces the index of the refused step with its item.
func (a *application) addAtomicFailure(batch []plannedWrite, failure *apierror.Error) {
	if match := atomicStepPattern.FindStringSubmatch(failure.Message); match != nil {
		if index, _ := strconv.Atoi(match[1]); index < len(batch) {
			failure.Message = strings.TrimSuffix(failure.Message[len(match[0]):], "; no write of the batch was applied")
			a.errors.addError(batch[index].change.Line, "%s: %w", batch[index].change.Key, failure)
			return
		}
	}
	a.errors.addError(0, "%w", failure)
}
