package agent

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/wire"
)

func TestBatchWithSharedTextWaitsForTheMemoryOfItsCopies(t *testing.T) {
	const memoryBytes, checkCount = 16 << 20, 10_000
	testutil.RunInBubble(t, func(t *testing.T) {
		// The backend has no client, because it must forward nothing.
		b := &backend{admission: admission.NewController(1, memoryBytes)}
		check := protocol.Check{Query: model.Query{Subject: "alice", Action: "read", Resource: strings.Repeat("a", model.MaxResourceBytes)}}
		batch := &protocol.CheckBatch{Caller: &wire.Caller{Subject: "web"}, Checks: slices.Repeat([]protocol.Check{check}, checkCount)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		resumed := make(chan struct{})
		b.WaitForChecks(ctx, batch, func() { close(resumed) })
		<-resumed
		testutil.RequireEqual(t, "the last check has failed", batch.Checks[checkCount-1].Err != nil, true)
		testutil.RequireEqual(t, "used bytes", b.admission.GetUsedBytes(), 0)
	})
}
