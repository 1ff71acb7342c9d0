package publisher

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const (
	maxRequestSize   = 128 << 10
	maxHeartbeatSize = 256
	// minHeartbeatInterval is far below an agent's own, and bounds the work that one can cause.
	minHeartbeatInterval = 10 * time.Millisecond
	// streamTimeout is how long an agent may send no heartbeat, or block the sending of one update.
	streamTimeout      = 5 * time.Second
	streamTimeoutTicks = int32(streamTimeout / sublease.Interval)
)

// Stream is the connection of one agent. One goroutine may send while another receives.
type Stream interface {
	SendMessage(message []byte) error
	// ReceiveMessage fails once the agent's credential is no longer accepted.
	ReceiveMessage(maxSize int) ([]byte, error)
	// Close makes the other methods fail, also while they block.
	Close()
}

// subscriber is the stream of one agent. It queues no update: a sender that was blocked continues from its cursor.
type subscriber struct {
	publisher *Publisher
	subject   string
	stream    Stream
	hasOffer  chan struct{}
	buffer    []byte
	// endRetention is set from the start of a snapshot until the agent has the changes that followed it.
	endRetention func()
	// The ticks since the last heartbeat, and since the last update.
	heartbeatAge, sendAge atomic.Int32

	mutex        sync.Mutex
	subscription *sublease.Subscription
}

// Serve feeds one agent until ctx ends or an error occurs. The caller must then close stream.
func (p *Publisher) Serve(ctx context.Context, caller *wire.Caller, stream Stream) error {
	// A caller without the roles gets neither a buffer for its request nor a share of MaxAgentCount.
	if failure := p.node.GetSummary().Access.AuthorizeAnywhere(caller, access.CheckLocally); failure != nil {
		return failure
	}
	request := &wire.FeedRequest{}
	if err := receiveMessage(stream, maxRequestSize, request); err != nil {
		return err
	}
	subscription, failure := sublease.NewSubscription(caller, request)
	if failure != nil {
		return failure
	}
	if failure := subscription.Authorize(p.node.GetSummary()); failure != nil {
		return failure
	}
	s := &subscriber{publisher: p, subject: caller.GetSubject(), stream: stream, hasOffer: make(chan struct{}, 1), subscription: subscription}
	if err := p.addSubscriber(s); err != nil {
		return err
	}
	defer p.removeSubscriber(s)
	defer s.replaceRetention(nil)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(s.receiveHeartbeats(ctx)) }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-s.hasOffer:
			if err := s.sendUpdates(ctx); err != nil {
				return err
			}
		}
	}
}

func receiveMessage(stream Stream, maxSize int, target interface{ UnmarshalVT([]byte) error }) error {
	message, err := stream.ReceiveMessage(maxSize)
	if err != nil {
		return err
	}
	if err := target.UnmarshalVT(message); err != nil {
		return apierror.NewInvalid("body", "%v", err)
	}
	return nil
}

func (s *subscriber) receiveHeartbeats(ctx context.Context) error {
	for {
		heartbeat := &wire.FeedHeartbeat{}
		if err := receiveMessage(s.stream, maxHeartbeatSize, heartbeat); err != nil {
			return err
		}
		s.heartbeatAge.Store(0)
		s.mutex.Lock()
		s.publisher.node.ObserveHeartbeat(s.subscription, heartbeat)
		s.mutex.Unlock()
		if err := wait.Sleep(ctx, minHeartbeatInterval); err != nil {
			return err
		}
	}
}

// advanceTimers closes a stream that has timed out, and reports whether the agent needs a sublease.
func (s *subscriber) advanceTimers() (needsSublease bool) {
	if max(s.heartbeatAge.Add(1), s.sendAge.Add(1)) > streamTimeoutTicks {
		s.stream.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.subscription.NeedsSublease()
}

func (s *subscriber) signalOffer() {
	select {
	case s.hasOffer <- struct{}{}:
	default:
	}
}

// sendUpdates brings the agent up to the latest offer.
func (s *subscriber) sendUpdates(ctx context.Context) error {
	for {
		s.mutex.Lock()
		offer := s.publisher.offer.Load()
		update, hasMore, err := s.subscription.BuildUpdate(offer)
		s.mutex.Unlock()
		if errors.Is(err, sublease.ErrSnapshotNeeded) {
			s.replaceRetention(offer.Machine.GetFeedLog().ExtendRetention())
			return s.sendSnapshot(ctx)
		}
		if update.GetCursor() != nil && !hasMore {
			s.replaceRetention(nil)
		}
		if update != nil {
			err = s.sendUpdate(update)
		}
		if err != nil || !hasMore {
			return err
		}
	}
}

func (s *subscriber) replaceRetention(endRetention func()) {
	if s.endRetention != nil {
		s.endRetention()
	}
	s.endRetention = endRetention
}

func (s *subscriber) sendUpdate(update *wire.FeedUpdate) error {
	defer s.sendAge.Store(0)
	size := update.SizeVT()
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	if _, err := update.MarshalToSizedBufferVT(s.buffer); err != nil {
		return err
	}
	return s.stream.SendMessage(s.buffer)
}
