package server

import (
	"context"
	"testing"

	"polaris.example/grantd/internal/protocol"
)

// roundBackend decides nothing before the first wait, as a replica without a lease.
type roundBackend struct {
	*fakeBackend
	hasWaited bool
}

func (b *roundBackend) TryChecks(batch *protocol.CheckBatch) bool {
	return b.hasWaited && b.fakeBackend.TryChecks(batch)
}

func (b *roundBackend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	if b.hasWaited {
		b.fakeBackend.WaitForChecks(ctx, batch, resume)
		return
	}
	b.hasWaited = true
	go resume()
}

func TestCheckThatWaitsAgainDelaysNoOtherOfItsRound(t *testing.T) {
	f := newFixture(t)
	stream := openStream(t, f.startServer(&roundBackend{fakeBackend: f.backend}).newClient("service:a"))
	stream.sendChecks(1, "waiting/x", "allowed/x", "waiting/y")
	stream.requireResults("2 ALLOWED")
	close(f.backend.resumeWaiters)
	stream.requireResults("1 ALLOWED", "3 ALLOWED")
}
