package sim

import (
	"fmt"
	"io"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// A batch of such grants exceeds the weight of one entry, so the leader declares a bulk load.
const (
	bulkBatchSize   = 250
	bulkActionCount = 32
)

// RunWithBulkLoad is Run with batches that keep starting and ending a bulk load, which changes the rules for reports and leases.
func RunWithBulkLoad(seed uint64, trace io.Writer) (Counts, error) {
	return runWithWorkloads(seed, trace, (*workload).startBatches)
}

func (w *workload) startBatches() {
	w.runAtRandomIntervals(800*time.Millisecond, func() {
		for _, m := range w.machines {
			if m.process != nil {
				m.process.grantApplyDuration = w.drawDuration(0, 500*time.Microsecond)
			}
		}
		if origin := w.drawMachine().process; origin != nil {
			w.submitBatch(origin, drawElement(w.cluster, []string{adminSubject, "user:without-role"}))
		}
	})
}

// submitBatch leaves its grants out of the history, because no check asks for them.
func (w *workload) submitBatch(origin *process, caller string) {
	writes := make([]*pb.Write, bulkBatchSize)
	for index := range writes {
		query := model.Query{Subject: fmt.Sprint("user:bulk-", index), Action: action, Resource: "wiki"}
		writes[index] = newGrantWrite(w.newOperationID(), query, time.Hour)
		for request := writes[index].GetGrant(); len(request.Actions) < bulkActionCount; {
			request.Actions = append(request.Actions, fmt.Sprint(action, len(request.Actions)))
		}
	}
	origin.postEvent(func() {
		origin.node.Submit(newCaller(caller), writes, func(results []*pb.WriteResult, _ *apierror.Error) {
			for _, result := range results {
				if result.Error != nil {
					w.counts["batched write: "+result.Error.GetReason()]++
					continue
				}
				w.counts["batched write: acknowledged"]++
				if caller != adminSubject {
					w.recordFailure("%s issued the grant %s", caller, result.Grant.GetGrantId())
				}
			}
		})
	})
}
