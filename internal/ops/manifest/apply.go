package manifest

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// phase orders the writes of a plan. No write depends on another of its phase, and a phase starts only if all before it succeeded.
type phase int

const (
	phaseClaim phase = iota
	// phaseClear removes what would make a later write fail.
	phaseClear
	phaseGroups
	phaseRenew
	// The phases from phaseDefine to phaseUndeny are one atomic write if they fit. Otherwise new deny rules precede new access,
	// and that precedes the revocation of the access which it replaces.
	phaseDefine
	phaseDeny
	phaseGrant
	phaseRevoke
	phaseUndeny
	// phaseAuthorize has the entitlements, the roles and the administrators of groups.
	phaseAuthorize
	phaseDelete
	phaseRelease
	phaseCount
)

const (
	maxAtomicWriteCount = 100
	maxBatchWriteCount  = 1000
	// maxBatchBytes leaves room for one write of the largest size below the limit of a request.
	maxBatchBytes        = 1 << 20
	concurrentBatchCount = 4
)

type plannedWrite struct {
	change *Change
	write  *pb.Write
}

func (p *Plan) addWrite(target phase, change *Change, write *pb.Write) {
	p.writesByPhase[target] = append(p.writesByPhase[target], plannedWrite{change, write})
}

// CountWrites returns the number of writes that Apply sends.
func (p *Plan) CountWrites() (writeCount int) {
	for _, writes := range p.writesByPhase {
		writeCount += len(writes)
	}
	return writeCount
}

// Writer is a client of a cluster, or a state machine in memory.
type Writer interface {
	BatchWrite(context.Context, *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error)
}

// Result describes the writes that have succeeded, also after an error.
type Result struct {
	WriteCount int
	// GrantID is that of one created or renewed grant.
	GrantID string
}

type application struct {
	writer Writer
	// mutex guards the remaining fields.
	mutex  sync.Mutex
	result Result
	errors errorList
}

// Apply sends the writes, and stops at the first phase with a failure. A new plan then continues from what has succeeded.
func (p *Plan) Apply(ctx context.Context, writer Writer) (Result, error) {
	a := &application{writer: writer}
	for current := phaseClaim; current < phaseCount && a.errors.count == 0; current++ {
		if atomicWrites := p.listAtomicWrites(current); len(atomicWrites) > 1 {
			a.sendBatch(ctx, atomicWrites, true)
			current = phaseUndeny
			continue
		}
		var group errgroup.Group
		group.SetLimit(concurrentBatchCount)
		for _, batch := range splitIntoBatches(p.writesByPhase[current]) {
			group.Go(func() error { a.sendBatch(ctx, batch, false); return nil })
		}
		_ = group.Wait() // The errors are in a.errors.
	}
	return a.result, a.errors.joinErrors()
}

// listAtomicWrites returns nil unless the phases that start with first fit in one atomic write.
func (p *Plan) listAtomicWrites(first phase) []plannedWrite {
	if first != phaseDefine {
		return nil
	}
	writes, nestingCount := slices.Concat(p.writesByPhase[phaseDefine:phaseUndeny+1]...), 0
	byteCount := 0
	for _, planned := range writes {
		byteCount += planned.write.SizeVT()
		if planned.write.GetAddMember().GetMemberGroup() != "" {
			nestingCount++
		}
	}
	if len(writes) > maxAtomicWriteCount || nestingCount > 1 || byteCount > maxBatchBytes/4 {
		return nil
	}
	return writes
}

func splitIntoBatches(writes []plannedWrite) (batches [][]plannedWrite) {
	start, byteCount := 0, 0
	for index, planned := range writes {
		if byteCount += planned.write.SizeVT(); index+1-start == maxBatchWriteCount || byteCount > maxBatchBytes || index+1 == len(writes) {
			batches, start, byteCount = append(batches, writes[start:index+1]), index+1, 0
		}
	}
	return batches
}

func (a *application) sendBatch(ctx context.Context, batch []plannedWrite, isAtomic bool) {
	a.mutex.Lock()
	hasFailed := a.errors.count > 0
	a.mutex.Unlock()
	if hasFailed {
		return
	}
	request := &pb.BatchWriteRequest{Atomic: isAtomic}
	for _, planned := range batch {
		request.Writes = append(request.Writes, planned.write)
	}
	response, err := a.writer.BatchWrite(ctx, request)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		a.errors.addError(0, "%w", err)
		return
	}
	for index, result := range response.GetResults() {
		failure := apierror.FromProto(result.GetError())
		switch {
		case failure == nil:
			a.result.WriteCount++
			if grant := result.GetGrant(); grant != nil {
				a.result.GrantID = grant.GrantId
			}
		case isAtomic:
			a.addAtomicFailure(batch, failure)
			return
		default:
			a.errors.addError(batch[index].change.Line, "%s: %w", batch[index].change.Key, failure)
		}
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
