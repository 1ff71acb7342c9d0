package client

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
)

const (
	// confirmationInterval is how often a session stream without changes asks for a confirmation.
	confirmationInterval = 200 * time.Millisecond
	// The sessions poll if a confirmation takes longer than the round trip and confirmationTimeout. The client looks for
	// another replica if no update has arrived either for that long, and for sessionEvaluationDuration for each session.
	confirmationTimeout       = 300 * time.Millisecond
	sessionEvaluationDuration = 10 * time.Microsecond
	// Each stream that a late confirmation ends before stableStreamDuration doubles the next one's extra timeout, up to maxExtraTimeout.
	// Registering all sessions again could otherwise prolong the overload. Each confirmation that needs no extra timeout halves it.
	stableStreamDuration             = 10 * time.Second
	minExtraTimeout, maxExtraTimeout = 100 * time.Millisecond, 2 * time.Second
	// maxRefusedStreamDelay bounds the wait before a refused stream is tried again. The sessions poll meanwhile.
	maxRefusedStreamDelay = 4 * time.Second
	// idleStreamTimeout is how long a stream stays open after the last session.
	idleStreamTimeout = 5 * time.Second
)

var (
	errStreamIdle        = newError(ReasonUnreachable, "the client had no session stream")
	errStreamUnconfirmed = newError(ReasonUnreachable, "the replica did not confirm the sessions in time")
)

// runStreams registers the sessions at one replica after another, until the monitor is idle or the client closes.
func (m *sessionMonitor) runStreams() {
	ctx := m.client.lifetime
	var extraTimeout time.Duration
	var retryBackoff backoff
	for next := m.client.openSessionStream(ctx, nil); ctx.Err() == nil; {
		if next.stream != nil {
			openedAt := readClock()
			next = m.followStream(next.stream, extraTimeout)
			if readClock()-openedAt >= stableStreamDuration {
				extraTimeout, retryBackoff = 0, backoff{}
			}
			if next.stream != nil {
				extraTimeout = min(max(2*extraTimeout, minExtraTimeout), maxExtraTimeout)
			}
		}
		var isIdle bool
		m.updateTable(func(now time.Duration) {
			m.table.resetStream(next.err, next.isRefused, now)
			isIdle = m.isIdle(now)
			m.isStreaming = !isIdle
		})
		if isIdle {
			next.closeStream()
			return
		}
		if next.stream == nil && wait.Sleep(ctx, retryBackoff.getNextDelay(minRetryDelay, next.getMaxRetryDelay())) == nil {
			next = m.client.openSessionStream(ctx, nil)
		}
	}
}

// streamFollower is the state of one call of followStream.
type streamFollower struct {
	monitor *sessionMonitor
	stream  *sessionStream
	// The timeout of the last request is the sum of these two.
	baseTimeout, extraTimeout time.Duration
	requests                  chan *pb.SessionStreamRequest
	// timer measures the timeout of a confirmation while isAwaitingConfirmation, and otherwise the time until the next request.
	timer                  *time.Timer
	isAwaitingConfirmation bool
	// replacements delivers the result of the search for another stream, which cancelSearch ends. It is nil without a search.
	replacements chan streamResult
	cancelSearch context.CancelFunc
}

// followStream returns why stream has ended. If that is a late confirmation, the result also has the stream that replaces it.
func (m *sessionMonitor) followStream(stream *sessionStream, extraTimeout time.Duration) streamResult {
	ctx, cancel := context.WithCancelCause(m.client.lifetime)
	defer cancel(nil)
	defer stream.cancel()
	f := &streamFollower{
		monitor: m, stream: stream, extraTimeout: extraTimeout, requests: make(chan *pb.SessionStreamRequest, 1), timer: time.NewTimer(0),
	}
	defer f.timer.Stop()
	defer f.stopSearch()
	defer close(f.requests)
	responses := make(chan *pb.SessionStreamResponse)
	go f.sendRequests()
	go func() { cancel(f.receiveResponses(ctx, responses)) }()
	for {
		isDue := false
		select {
		case response := <-responses:
			f.handleResponse(response)
		case <-m.changes:
		case <-f.timer.C:
			if isDue = true; f.isAwaitingConfirmation {
				f.startSearch()
			}
		case result := <-f.replacements:
			if result.stream != nil || result.isRefused {
				return f.finishSearch(result)
			}
			// No replica can confirm sessions, so this one may still be the first to recover.
			f.stopSearch()
			m.updateTable(func(time.Duration) { m.table.streamError = result.err })
			f.startSearch()
		case <-ctx.Done():
			failure := stream.replica.convertError(context.Cause(ctx))
			return streamResult{err: failure, isRefused: isStreamRefusal(failure)}
		}
		if !f.isAwaitingConfirmation && !f.sendNextRequest(isDue) {
			return streamResult{err: errStreamIdle}
		}
	}
}

// sendRequests runs beside followStream, because flow control can block it. receiveResponses gets the error of a failed stream.
func (f *streamFollower) sendRequests() {
	for request := range f.requests {
		_ = f.stream.stream.SendMsg(request)
	}
}

func (f *streamFollower) receiveResponses(ctx context.Context, responses chan<- *pb.SessionStreamResponse) error {
	return receiveSessionResponses(f.stream, func(response *pb.SessionStreamResponse) error {
		select {
		case responses <- response:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// sendNextRequest sends a request if isDue or if the table has changes. It returns false if the monitor is idle.
func (f *streamFollower) sendNextRequest(isDue bool) (isNeeded bool) {
	m, roundTrip := f.monitor, time.Duration(f.stream.replica.roundTrip.Load()+f.stream.replica.extraDelay.Load())
	m.mutex.Lock()
	now := readClock()
	m.table.maxConfirmationAge = confirmationInterval + confirmationTimeout + roundTrip
	isNeeded, sessionCount := !m.isIdle(now), len(m.table.sessions)
	var request *pb.SessionStreamRequest
	if isNeeded && (isDue || m.table.hasUnsentChanges()) {
		request = m.table.takeRequest(now)
	}
	m.mutex.Unlock()
	if f.isAwaitingConfirmation = request != nil; request != nil {
		f.baseTimeout = roundTrip + confirmationTimeout + time.Duration(sessionCount)*sessionEvaluationDuration
		f.timer.Reset(f.baseTimeout + f.extraTimeout)
		f.requests <- request
	}
	return isNeeded
}

func (f *streamFollower) handleResponse(response *pb.SessionStreamResponse) {
	var elapsed time.Duration
	f.monitor.updateTable(func(now time.Duration) {
		f.monitor.table.applyResponse(response, now)
		elapsed = now - f.monitor.table.requestedAt
	})
	if response.GetConfirmation() != nil {
		f.stopSearch()
		f.isAwaitingConfirmation = false
		if elapsed <= f.baseTimeout {
			f.extraTimeout /= 2
		}
		f.timer.Reset(confirmationInterval - elapsed)
	} else if f.isAwaitingConfirmation && f.replacements == nil {
		f.timer.Reset(f.baseTimeout + f.extraTimeout) // A move would discard the evaluations that the replica is working through.
	}
}

// startSearch opens a second stream. That can use the present address, which may be a load balancer's.
func (f *streamFollower) startSearch() {
	avoided, results := f.stream.replica, make(chan streamResult, 1)
	ctx, cancel := context.WithCancel(f.monitor.client.lifetime)
	f.replacements, f.cancelSearch = results, cancel
	go func() { results <- f.monitor.client.openSessionStream(ctx, avoided) }()
}

// finishSearch makes the stream of result, if any, outlast f.
func (f *streamFollower) finishSearch(result streamResult) streamResult {
	if result.stream != nil {
		result.err, result.stream.cancel, f.replacements = errStreamUnconfirmed, f.cancelSearch, nil
	}
	return result
}

func (f *streamFollower) stopSearch() {
	if f.replacements != nil {
		f.cancelSearch()
		f.replacements = nil
	}
}
