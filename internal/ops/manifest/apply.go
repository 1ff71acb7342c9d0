package manifest

import (
	"context"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	maxAtomicWriteCount = 100
	maxBatchWriteCount  = 1000
	// maxBatchDenyRuleCount keeps a batch within its timeout. The leader paces each deny rule by the number of existing ones.
	maxBatchDenyRuleCount = 25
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

// RemovesFirst reports whether p ends an object before it creates the replacement, so that a refused write can leave neither.
func (p *Plan) RemovesFirst() bool { return len(p.writesByPhase[phaseClear]) > 0 }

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

// Apply sends the writes, and stops at the first step with a failure. A new plan then continues from what has succeeded.
func (p *Plan) Apply(ctx context.Context, writer Writer) (Result, error) {
	a := &application{writer: writer}
	for _, current := range p.listSteps() {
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
