package check

import (
	"context"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/wire"
)

// stalledBackend decides the first check. The others wait for a final expiry, until that times out.
type stalledBackend struct{ Backend }

func (stalledBackend) TryChecks(batch *protocol.CheckBatch) bool {
	batch.Checks[0].Decided = true
	return batch.CountUndecided() == 0
}

func (stalledBackend) WaitForChecks(_ context.Context, batch *protocol.CheckBatch, resume func()) {
	batch.Fail(errShedCheck)
	resume()
}

func TestForwardedCheckWaitsForNoExpiryOfAnother(t *testing.T) {
	p := &Pipeline{Backend: stalledBackend{}, Admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1))}
	batch := &protocol.CheckBatch{Caller: &wire.Caller{Subject: "service:a"}, Checks: make([]protocol.Check, 2)}
	p.TryForwardedChecks(t.Context(), batch)
	testutil.RequireEqual(t, "undecided checks", batch.CountUndecided(), 1)
}
