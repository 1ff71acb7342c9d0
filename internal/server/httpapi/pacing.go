package httpapi

import (
	"context"
	"net/http"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
)

const (
	// requestCost is the estimated processor time of a request outside its steps.
	requestCost = 30 * time.Microsecond
	// pacingTimeout is long, because a refusal costs as much as an answer and lets the client send the next request.
	pacingTimeout = 5 * time.Second
	// The reader of an HTTP/2 connection waits once for each pacedFrameBytes.
	pacedFrameBytes = 1 << 10
	// pacedFrameCost is the estimated processor time of those bytes if they hold only small requests that are canceled at once.
	pacedFrameCost = 500 * time.Microsecond
)

// paceInput waits until the connection of ctx may be read further. A flood over many
// connections would otherwise wait in the run queues, in front of the lease renewals.
func (s *Server) paceInput(ctx context.Context, subject string, class admission.Class, cost time.Duration) *apierror.Error {
	rank := authn.FindConnection(ctx).GetRank()
	return s.api.Admission.PaceInput(ctx, admission.Input{Subject: subject, Class: class, Rank: rank, Cost: cost, Timeout: pacingTimeout})
}

// paceConnection is paceInput for a request that needs no caller. That is answered even after a timeout.
func (s *Server) paceConnection(request *http.Request) {
	socket := authn.FindConnection(request.Context())
	_ = s.paceInput(request.Context(), socket.GetSubject(), getInputClass(socket), requestCost)
}

// getInputClass gives anonymous input no more weight than the handshakes of other hosts.
func getInputClass(socket *authn.Connection) admission.Class {
	if socket.IsAnonymous() {
		return admission.Session
	}
	return admission.Check
}

// paceFrames paces the reader of an HTTP/2 connection, because its frames take processor time even if they reach no handler.
func (s *Server) paceFrames(socket *authn.Connection) {
	unpacedBytes := 0
	socket.AfterRead = func(byteCount int) error {
		unpacedBytes += byteCount
		for ; unpacedBytes >= pacedFrameBytes; unpacedBytes -= pacedFrameBytes {
			input := admission.Input{
				Subject: socket.GetSubject(), Class: getInputClass(socket), Rank: socket.GetRank(),
				Cost: pacedFrameCost, Timeout: pacingTimeout,
			}
			if err := s.api.Admission.PaceInput(s.lifetime, input); err != nil {
				// A frame cannot be refused, and continuing would let a caller with many connections exceed its share.
				return err
			}
		}
		return nil
	}
}
