package check

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/decisionlog"
)

// countingBackend decides every check at its first attempt.
type countingBackend struct {
	Backend
	attemptCount int
}

func (b *countingBackend) TryChecks(batch *protocol.CheckBatch) bool {
	b.attemptCount++
	return batch.Fail(errShedCheck)
}

// Thousands of first slices, each on its own goroutine, would keep the processors from the replica's leases.
func TestExpensiveCheckDoesNoWorkBeforeItsCallersTurn(t *testing.T) {
	for _, checkCount := range []int{1, SliceCheckCount + 1} {
		backend := &countingBackend{}
		p := &Pipeline{Backend: backend, Admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1))}
		running, _ := p.Admission.StartRequest("user:mallory", admission.Check)
		waiting, _ := p.Admission.StartRequest("user:mallory", admission.Check)
		testutil.RequireEqual(t, "error of the first long step", running.StartLongStep(t.Context()), nil)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		p.tryExpensiveChecks(ctx, &waiting, &protocol.CheckBatch{Checks: make([]protocol.Check, checkCount)})
		cancel()
		testutil.RequireEqual(t, "attempts during another step of the caller", backend.attemptCount, 0)

		running.Finish()
		p.tryExpensiveChecks(t.Context(), &waiting, &protocol.CheckBatch{Checks: make([]protocol.Check, checkCount)})
		testutil.RequireEqual(t, "attempts after that step", backend.attemptCount, 1+checkCount/SliceCheckCount)
	}
}

// The attempt that finds a check to be expensive costs as much as a hundred cheap checks.
func TestSingleCheckOfACallerWithABacklogWaitsForAProcessor(t *testing.T) {
	backend := &countingBackend{}
	p := &Pipeline{Backend: backend, Admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1))}
	startRequest := func() *admission.Request {
		request, _ := p.Admission.StartRequest("user:mallory", admission.Check)
		return &request
	}
	tryCheck := func() {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		p.tryChecks(ctx, startRequest(), &protocol.CheckBatch{Checks: make([]protocol.Check, 1)})
	}
	testutil.RequireEqual(t, "error of the short step", startRequest().StartStep(t.Context()), nil)
	testutil.RequireEqual(t, "error of the long step", startRequest().StartLongStep(t.Context()), nil)
	tryCheck()
	testutil.RequireEqual(t, "attempts without a backlog", backend.attemptCount, 1)

	go func() { _ = startRequest().StartLongStep(t.Context()) }()
	testutil.WaitUntil(t, time.Minute, "the caller has a backlog", func() bool { return startRequest().HasBacklog() })
	tryCheck()
	testutil.RequireEqual(t, "attempts with a backlog", backend.attemptCount, 1)
}

func TestDecisionLogHasTheChecksOfAFailedCall(t *testing.T) {
	path := filepath.Join(t.TempDir(), "decisions.jsonl")
	log, err := decisionlog.Open(path, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	p := &Pipeline{Backend: &countingBackend{}, Admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1)), DecisionLog: log}
	request, _ := p.Admission.StartRequest("user:alice", admission.Check)
	defer request.Finish()
	batch := &protocol.CheckBatch{Checks: []protocol.Check{{Decided: true, Decision: model.Decision{Reason: pb.Reason_ALLOWED}}, {}}}
	testutil.RequireEqual(t, "the error", p.DecideChecks(t.Context(), &request, batch, false), errShedCheck)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	log.Run(ctx)
	testutil.RequireEqual(t, "the lines with the error", strings.Count(testutil.ReadFile(t, path), errShedCheck.Reason), 2)
}
