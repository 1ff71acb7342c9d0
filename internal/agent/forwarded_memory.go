package agent

import (
	"context"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
)

// coveredTextBytes of each check's text are covered by the charge for the check itself.
const coveredTextBytes = 512

// countUnchargedBytes returns the memory that forwarding checks takes beyond their charge. The items of
// an AuthZEN batch can share their text, whereas each forwarded check has a copy.
func countUnchargedBytes(checks []protocol.Check) (byteCount int) {
	for index := range checks {
		if check := &checks[index]; !check.Decided {
			byteCount += check.Query.GetTextBytes() - coveredTextBytes
		}
	}
	return byteCount
}

// reserveAndForward waits for byteCount bytes, and holds them while it forwards batch. The charge is
// in another class than the request, so that it does not wait for memory that the caller's waiting batches hold.
func (b *backend) reserveAndForward(ctx context.Context, batch *protocol.CheckBatch, byteCount int, resume func()) {
	charge, refusal := b.admission.StartRequest(batch.Caller.GetSubject(), admission.Bulk)
	if refusal == nil {
		refusal = charge.ReserveMemory(ctx, byteCount, true)
	}
	finishBatch := func() {
		charge.Finish()
		resume()
	}
	if refusal != nil {
		batch.Fail(refusal)
		finishBatch()
		return
	}
	b.forwardBatch(ctx, batch, finishBatch)
}
