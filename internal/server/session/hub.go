// Package session evaluates the sessions that callers register, and sends each new expiry and each end.
//
// One follower for each replica reads the changes of the check index, and queues the sessions that a change can
// affect. Each stream evaluates its own queued sessions within its caller's share of the processors.
// docs/contributing/sessions.md has the design.
package session

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// Replica is the part of *replica.Replica, which documents the methods, that sessions need.
type Replica interface {
	Read(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error
	GetAppliedState() (state.AppliedState, *apierror.Error)
	GetReadiness() *apierror.Error
}

// Transport is one call of SessionStream. Recv and Send run concurrently, and Recv can outlast the call's handler.
type Transport interface {
	Recv() (*pb.SessionStreamRequest, error)
	Send(response *pb.SessionStreamResponse) error
}

// Credentials identify the caller of a stream.
type Credentials interface {
	IdentifyCaller(ctx context.Context) (*wire.Caller, *apierror.Error)
}

// Hub serves the session streams of one replica. It does no work while there are none.
type Hub struct {
	Replica   Replica
	Admission *admission.Controller
	// GetShutdownError returns nil until the server is stopping.
	GetShutdownError func() *apierror.Error
	// Logger receives the panic that ends a follower.
	Logger *slog.Logger

	sessionCount atomic.Int64

	mutex    sync.Mutex
	follower *follower
}

// GetSessionCount returns the number of registered sessions.
func (h *Hub) GetSessionCount() int { return int(h.sessionCount.Load()) }

// ServeSessions serves one stream. It returns nil only after the caller has closed its side.
func (h *Hub) ServeSessions(ctx context.Context, credentials Credentials, transport Transport) error {
	caller, failure := credentials.IdentifyCaller(ctx)
	if failure != nil {
		return failure
	}
	request, failure := h.Admission.StartRequest(caller.GetSubject(), admission.Watch)
	defer request.Finish()
	if failure != nil {
		return failure
	}
	source := h.joinFollower()
	defer h.leaveFollower(source)
	s := newStream(source, &request, credentials, transport)
	defer s.removeAllSessions()
	return s.serveRequests(ctx)
}

// joinFollower starts a follower unless one is running.
func (h *Hub) joinFollower() *follower {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.follower == nil || h.follower.ctx.Err() != nil {
		h.follower = startFollower(h)
	}
	h.follower.streamCount++
	return h.follower
}

func (h *Hub) leaveFollower(f *follower) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if f.streamCount--; f.streamCount > 0 {
		return
	}
	f.cancel(nil)
	if h.follower == f {
		h.follower = nil // It would keep a replaced check index in memory.
	}
}
