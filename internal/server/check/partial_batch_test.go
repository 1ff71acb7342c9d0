package check

import (
	"context"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/metrics"
)

// delayingForwarder allows every check. It decides one on the resource "waiting" only in decideWaiting.
type delayingForwarder struct {
	Backend
	decideWaiting func()
}

func (*delayingForwarder) TryChecks(*protocol.CheckBatch) bool { return false }

func (*delayingForwarder) WaitForChecks(context.Context, *protocol.CheckBatch, func()) {
	panic("the batch waits for its slowest check")
}

func (f *delayingForwarder) ForwardChecks(checks []protocol.Check, onDecided func(int)) {
	for index := range checks {
		decideCheck := func() {
			checks[index].Decided, checks[index].Decision = true, model.Decision{Reason: pb.Reason_ALLOWED, ExpiresAt: model.MaxTime}
			if checks[index].Query.Resource == "expiring" {
				checks[index].Decision.ExpiresAt = 1
			}
			onDecided(index)
		}
		if checks[index].Query.Resource == "waiting" {
			f.decideWaiting = decideCheck
		} else {
			decideCheck()
		}
	}
}

func TestForwardedBatchWithAllowPendingSkipsItsSlowestCheck(t *testing.T) {
	backend := &delayingForwarder{}
	p := &Pipeline{Backend: backend, Admission: admission.NewController(1, admission.GetDefaultMemoryBytes(1)), Metrics: metrics.NewRegistry()}
	expected := map[string]pb.Reason{"prompt": pb.Reason_ALLOWED, "waiting": pb.Reason_PENDING, "expiring": pb.Reason_PENDING}
	batch := &protocol.CheckBatch{}
	for resource := range expected {
		batch.Checks = append(batch.Checks, protocol.Check{Query: model.Query{Resource: resource}})
	}
	request, _ := p.Admission.StartRequest("user:a", admission.Check)
	testutil.RequireEqual(t, "the error", p.DecideChecks(t.Context(), &request, batch, true), nil)
	request.Finish()
	testutil.RequireEqual(t, "the outstanding check is charged", p.Admission.GetUsedBytes() > 0, true)
	backend.decideWaiting()
	testutil.RequireEqual(t, "the used bytes after its result", p.Admission.GetUsedBytes(), 0)
	for _, check := range batch.Checks {
		testutil.RequireEqual(t, "the reason of "+check.Query.Resource, check.Decision.Reason, expected[check.Query.Resource])
	}
}
