package local

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

const (
	// All agents of a parent lose it at once, so each waits a random part of the delay.
	minRedialDelay = 100 * time.Millisecond
	maxRedialDelay = 2 * time.Second
	// maxUpdateSize admits the changes of the largest log entry.
	maxUpdateSize = 64 << 20
)

var errStalled = errors.New("the parent has been silent or without a lease for 1 s")

// parentStream is the connection to one parent.
type parentStream struct {
	*directstream.Stream
	address string
	// cancel closes the connection.
	cancel context.CancelCauseFunc
	// heartbeats holds one that is not sent yet, so that a full socket does not block the ticker.
	heartbeats chan *wire.FeedHeartbeat
}

func (s *parentStream) sendEncoded(message interface{ MarshalVT() ([]byte, error) }) {
	encoded, err := message.MarshalVT()
	if err == nil {
		err = s.SendMessage(encoded)
	}
	if err != nil {
		s.cancel(err)
	}
}

func (s *parentStream) sendRequests(ctx context.Context, request *wire.FeedRequest) {
	s.sendEncoded(request)
	for {
		select {
		case <-ctx.Done():
			return
		case heartbeat := <-s.heartbeats:
			s.sendEncoded(heartbeat)
		}
	}
}

// isRefusal reports whether err will recur until an operator acts.
func isRefusal(err error) bool {
	refusals := []codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.PermissionDenied, codes.Unauthenticated}
	return slices.Contains(refusals, status.Code(err))
}

func (d *Decider) runTicker(ctx context.Context) {
	for wait.Sleep(ctx, mirror.TickInterval) == nil {
		d.advanceTimers()
	}
}

func (d *Decider) advanceTimers() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	switch heartbeat := d.mirror.Tick(); {
	case d.stream == nil:
	case d.mirror.IsStalled():
		d.stream.cancel(errStalled)
	case heartbeat != nil && len(d.stream.heartbeats) == 0:
		d.stream.heartbeats <- heartbeat
	}
}

// followParents receives from one parent after another until ctx ends.
func (d *Decider) followParents(ctx context.Context) {
	var address string
	var backoff wait.Backoff
	for {
		var err error
		address, err = d.followParent(ctx, address)
		if errors.Is(err, directstream.ErrFeedMoved) {
			d.endStream(err)
			continue
		}
		if d.endStream(err) && ctx.Err() == nil {
			d.options.Logger.Warn("lost the feed; forwarding checks until a replica provides it", "parent", address, "error", err)
			backoff = wait.Backoff{}
		}
		if wait.Sleep(ctx, rand.N(backoff.GetNextDelay(minRedialDelay, maxRedialDelay))) != nil {
			return
		}
	}
}

// followParent returns the address that it dialed, and the error that ended the stream.
func (d *Decider) followParent(ctx context.Context, failedAddress string) (string, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	connection, address, err := d.options.DialFeed(ctx, failedAddress)
	if err != nil {
		return address, err
	}
	stream := &parentStream{
		Stream: directstream.New(connection), address: address, cancel: cancel, heartbeats: make(chan *wire.FeedHeartbeat, 1),
	}
	request := d.startStream(stream)
	d.goroutines.Go(func() { stream.sendRequests(ctx, request) })
	for err == nil {
		err = d.receiveUpdate(stream)
	}
	cancel(err)
	return address, context.Cause(ctx)
}

func (d *Decider) startStream(stream *parentStream) *wire.FeedRequest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	request, heartbeat := d.mirror.StartStream()
	stream.heartbeats <- heartbeat
	d.stream = stream
	d.streamCount++
	return request
}

// endStream reports whether err is the first failure since the feed last worked.
func (d *Decider) endStream(err error) (isFirst bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isFirst = d.streamError == nil
	d.stream, d.streamError = nil, err
	return isFirst
}

func (d *Decider) receiveUpdate(stream *parentStream) error {
	message, err := stream.ReceiveMessage(maxUpdateSize)
	if err != nil {
		return err
	}
	update := &wire.FeedUpdate{}
	if err := update.UnmarshalVT(message); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.mirror.HandleUpdate(update); err != nil {
		return err
	}
	d.recordUpdate(update)
	return nil
}

// recordUpdate keeps the log and the metrics. It requires d.mutex.
func (d *Decider) recordUpdate(update *wire.FeedUpdate) {
	if update.StartsSnapshot {
		d.snapshotCount++
		d.options.Logger.Info("receiving a snapshot of the scope", "parent", d.stream.address)
	}
	if d.streamError != nil && !update.LacksLease {
		d.streamError = nil
		d.options.Logger.Info("the feed has resumed", "parent", d.stream.address)
	}
	if update.Sublease != nil && d.options.ObserveDelay != nil {
		if delay := d.mirror.GetStatus().Delay; delay > 0 {
			d.options.ObserveDelay(delay)
		}
	}
}
