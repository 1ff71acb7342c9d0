package server

import (
	"context"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
)

// forwardingBackend decides no check at once, like a check process. A wait with a quorum check lasts until resumeWaiters is closed.
type forwardingBackend struct{ *fakeBackend }

func (forwardingBackend) TryChecks(*protocol.CheckBatch) bool { return false }

func (b forwardingBackend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	if slices.ContainsFunc(batch.Checks, func(check protocol.Check) bool { return check.Quorum }) {
		b.fakeBackend.WaitForChecks(ctx, batch, resume)
		return
	}
	b.fakeBackend.TryChecks(batch)
	resume()
}

func TestForwardedQuorumCheckDelaysNoOther(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	stream := testStream{requireValue(f.startServer(forwardingBackend{f.backend}).newClient("service:a").CheckStream(ctx)), t}
	checks := []*pb.CheckRequest{newCheckRequest("allowed/x"), newCheckRequest("allowed/y"), newCheckRequest("other")}
	checks[1].Consistency = pb.Consistency_CONSISTENCY_QUORUM
	testutil.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{FirstId: 1, Checks: checks}))
	stream.requireResults("1 ALLOWED", "3 NO_GRANT")
	close(f.backend.resumeWaiters)
	stream.requireResults("2 ALLOWED")
}
