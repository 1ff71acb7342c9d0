package grpcapi

import (
	"context"

	"golang.org/x/time/rate"

	"polaris.example/grantd/internal/server/admission"
)

// Readers whose wait has timed out continue at this rate in total, which at pacingCost is a quarter of a processor.
const (
	timedOutReadsPerSecond = 1000
	timedOutReadBurst      = 16
)

// readerPacer admits the input of the connections that grpc-go serves.
type readerPacer struct {
	admission     *admission.Controller
	timedOutReads *rate.Limiter
}

func newReaderPacer(controller *admission.Controller) readerPacer {
	return readerPacer{admission: controller, timedOutReads: rate.NewLimiter(timedOutReadsPerSecond, timedOutReadBurst)}
}

// waitForTurn returns when input may be read. After input.Timeout that is outside its caller's
// share, so a caller with thousands of connections would take every processor without timedOutReads.
func (p readerPacer) waitForTurn(ctx context.Context, input admission.Input) {
	if p.admission.PaceInput(ctx, input) == nil || ctx.Err() != nil {
		return
	}
	reservation := p.timedOutReads.Reserve()
	input.Timeout = reservation.Delay()
	if input.Timeout > 0 && p.admission.PaceInput(ctx, input) == nil {
		reservation.Cancel()
	}
}
