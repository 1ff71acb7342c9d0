// Package webhook tells approvers of access requests and their outcomes. The queue is replicated state,
// and only the leader or its substitute sends from it. journal/decisions/approver-webhook.md has the alternatives.
package webhook

import (
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	pollInterval = 250 * time.Millisecond
	// postTimeout bounds one HTTP request. Each timeout causes a duplicate if the endpoint is only slow.
	postTimeout = 30 * time.Second
	// replicaTimeout bounds one read or write.
	replicaTimeout = 2 * time.Second
	// takeoverDelay lets the previous leader finish and record a delivery of usual length.
	// It is below postTimeout, because it delays break-glass messages too.
	takeoverDelay = 5 * time.Second
	// maxAttemptsInFlight applies to break-glass and to other messages separately, so neither waits for the other.
	maxAttemptsInFlight          = 4
	minRetryDelay, maxRetryDelay = time.Second, time.Minute
	// A scan for outcomes reads every pending request. One that finds none is followed by a pause of this multiple of its duration.
	scanPauseFactor = 50
)

// Replica is the part of *replica.Replica, which documents the methods, that a Sender needs.
type Replica interface {
	Write(ctx context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error)
	Read(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error
	GetStatus() *pb.GetStatusResponse
	CollectPeerStatuses() []*pb.GetStatusResponse
}

// Options configures a Sender.
type Options struct {
	URL string
	// Secret is the signing key in base64, with or without the prefix "whsec_".
	Secret string
	// RequestsURL, if set, precedes the request's ID in the link of each message.
	RequestsURL string
	Node        string
	Logger      *slog.Logger
}

// delivery is this node's progress with one request.
type delivery struct {
	requestID  string
	limiter    *limiter
	isInFlight bool
	// isOutcome tells which of the request's two messages this is. They are never in flight together.
	isOutcome bool
	// isPosted is true once only the recording remains.
	isPosted    bool
	backoff     wait.Backoff
	nextAttempt time.Time
}

func (d delivery) isDue(now time.Time) bool { return !d.isInFlight && now.After(d.nextAttempt) }

// limiter bounds the attempts for one type of message.
type limiter struct {
	inFlightCount int
	// pausedUntil follows the endpoint's Retry-After.
	pausedUntil time.Time
}

func (l *limiter) hasCapacity() bool {
	return l.inFlightCount < maxAttemptsInFlight && time.Now().After(l.pausedUntil)
}

// attemptResult is a delivery after one attempt.
type attemptResult struct {
	delivery
	retryAfter time.Duration
	err        error
}

// Sender delivers the queue while its node is the leader, or the substitute of a leader without a webhook.
type Sender struct {
	replica      Replica
	options      Options
	endpoint     *endpoint
	caller       *wire.Caller
	results      chan attemptResult
	attempts     sync.WaitGroup
	failureCount atomic.Int64

	// Only the goroutine of Run uses these. unfinished is by request ID.
	unfinished                        map[string]delivery
	breakGlassLimiter, pendingLimiter limiter
	nextOutcomeScan                   time.Time
	// substitutedLeader is the leader for which this node sends, or empty. It is valid until nextSubstitutionCheck.
	substitutedLeader     string
	nextSubstitutionCheck time.Time
}

// NewSender fails only for an invalid options.Secret.
func NewSender(replica Replica, options Options) (*Sender, error) {
	target, err := newEndpoint(options.URL, options.Secret)
	if err != nil {
		return nil, err
	}
	caller := &wire.Caller{Subject: "node:" + options.Node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}
	return &Sender{
		replica: replica, options: options, endpoint: target, caller: caller,
		results: make(chan attemptResult, 2*maxAttemptsInFlight), unfinished: map[string]delivery{},
	}, nil
}

// GetFailureCount returns the number of failed attempts since the last delivery. It is 0 unless this node sends.
func (s *Sender) GetFailureCount() int64 { return s.failureCount.Load() }

// Run sends until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	defer s.attempts.Wait()
	for leaderSince := time.Now(); ; {
		if s.updateSubstitution(ctx); !s.isSender() {
			leaderSince = time.Now()
			s.failureCount.Store(0)
		} else if time.Since(leaderSince) >= takeoverDelay {
			s.startDueAttempts(ctx)
		}
		select {
		case <-ctx.Done():
			return
		case result := <-s.results:
			s.finishAttempt(result)
		case <-time.After(pollInterval):
		}
	}
}

func (s *Sender) getLimiter(request *pb.AccessRequest) *limiter {
	if request.BreakGlass {
		return &s.breakGlassLimiter
	}
	return &s.pendingLimiter
}

func (s *Sender) startDueAttempts(ctx context.Context) {
	due, clusterTime, err := s.readDueRequests(ctx)
	if err != nil || !s.isSender() {
		return
	}
	for _, request := range due {
		if !s.getLimiter(request).hasCapacity() {
			continue
		}
		progress := s.unfinished[request.RequestId]
		if progress.isOutcome != isOutcome(request) {
			progress = delivery{isOutcome: isOutcome(request)}
		}
		progress.requestID, progress.limiter = request.RequestId, s.getLimiter(request)
		progress.isInFlight = true
		progress.limiter.inFlightCount++
		s.unfinished[request.RequestId] = progress
		s.attempts.Go(func() { s.results <- s.attemptDelivery(ctx, request, progress, clusterTime) })
	}
}

func (s *Sender) attemptDelivery(ctx context.Context, request *pb.AccessRequest, progress delivery, clusterTime time.Time) attemptResult {
	start := time.Now()
	result := attemptResult{delivery: progress}
	if !result.isPosted {
		result.retryAfter, result.err = s.endpoint.postMessage(
			ctx,
			getMessageID(request),
			clusterTime,
			newMessage(request, s.options.RequestsURL),
		)
		result.isPosted = result.err == nil
	}
	if result.isPosted {
		result.err = s.recordDelivery(ctx, progress, clusterTime.Add(time.Since(start)))
	}
	return result
}

func (s *Sender) finishAttempt(result attemptResult) {
	result.isInFlight = false
	result.limiter.inFlightCount--
	if result.err == nil {
		delete(s.unfinished, result.requestID)
		s.failureCount.Store(0)
		return
	}
	if pausedUntil := time.Now().Add(result.retryAfter); pausedUntil.After(result.limiter.pausedUntil) {
		result.limiter.pausedUntil = pausedUntil
	}
	result.nextAttempt = time.Now().Add(result.backoff.GetNextDelay(minRetryDelay, maxRetryDelay))
	s.unfinished[result.requestID] = result.delivery
	s.failureCount.Add(1)
	s.options.Logger.Warn("webhook attempt failed", "request_id", result.requestID, "is_posted", result.isPosted, "error", result.err)
}

// readDueRequests is linearizable, so a leader that is cut off sends nothing.
func (s *Sender) readDueRequests(ctx context.Context) (due []*pb.AccessRequest, clusterTime time.Time, err error) {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	now := time.Now()
	isDue, scansOutcomes := func(id string) bool { return s.unfinished[id].isDue(now) }, now.After(s.nextOutcomeScan)
	err = s.replica.Read(ctx, s.caller, func(reader *queries.Reader, interval model.Interval) (err error) {
		if interval.Earliest == 0 {
			return apierror.New(apierror.ClockEvidenceMissing, "the node has no time to sign")
		}
		clusterTime = interval.Earliest.ToTime()
		limit := maxAttemptsInFlight + len(s.unfinished)
		if due, err = reader.ListUnnotifiedRequests(limit, isDue); err != nil || !scansOutcomes {
			return err
		}
		scanStart := time.Now()
		outcomes, err := reader.ListUnnotifiedOutcomes(limit, isDue)
		if due = append(due, outcomes...); len(outcomes) == 0 {
			s.nextOutcomeScan = time.Now().Add(min(scanPauseFactor*time.Since(scanStart), maxRetryDelay))
		}
		return err
	})
	if err == nil && len(due) == 0 && scansOutcomes {
		// A request that was due and is not listed has left the queue.
		maps.DeleteFunc(s.unfinished, func(_ string, d delivery) bool { return d.isDue(now) })
	}
	// First attempts come first, and retries take turns, so that requests that time out starve no others.
	slices.SortStableFunc(due, func(a, b *pb.AccessRequest) int {
		return s.unfinished[a.RequestId].nextAttempt.Compare(s.unfinished[b.RequestId].nextAttempt)
	})
	return due, clusterTime, err
}

func (s *Sender) recordDelivery(ctx context.Context, posted delivery, clusterTime time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
	defer cancel()
	err := s.writeNotification(ctx, posted, clusterTime)
	if admittedTime, needsNewID := apierror.FindAdmittedTime(apierror.From(err)); needsNewID {
		return s.writeNotification(ctx, posted, admittedTime)
	}
	return err
}

func (s *Sender) writeNotification(ctx context.Context, posted delivery, operationTime time.Time) error {
	request := &pb.RecordNotificationRequest{
		OperationId: operationid.New(operationTime),
		RequestId:   posted.requestID,
		Outcome:     posted.isOutcome,
	}
	results, err := s.replica.Write(ctx, s.caller, []*pb.Write{{Operation: &pb.Write_RecordNotification{RecordNotification: request}}})
	if err == nil && results[0].GetError() != nil {
		return apierror.FromProto(results[0].Error)
	}
	return err
}
