package queries

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/wire"
)

// FindRetries returns the writes of batch whose operation IDs have an outcome for caller. Apply executes none of them.
func (r *Reader) FindRetries(caller *wire.Caller, batch *pb.BatchWriteRequest) (map[*pb.Write]bool, error) {
	retries := map[*pb.Write]bool{}
	for _, write := range batch.GetWrites() {
		if _, text := writekind.GetRequest(write); text != nil {
			id, failure := idempotency.ParseOperationID(*text)
			retries[write] = failure == nil && r.view.HasOutcome(id, caller.GetSubject())
		}
	}
	return retries, r.finishQuery(0, nil)
}
