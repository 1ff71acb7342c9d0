package check

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/wire"
)

// errShedCheck has no text, because a refusal repeats it for each check.
var errShedCheck = apierror.New(apierror.Overloaded, "")

// StreamOwner is the thread and the output of a Stream.
type StreamOwner interface {
	Owner
	// SendMessage must not retain message.
	SendMessage(message []byte)
}

// Stream is the state machine of one CheckStream call or direct stream. It answers a message one slice at a
// time. The checks that must wait are answered later, so they delay no other. Only its owner's thread may call it.
type Stream struct {
	pipeline    *Pipeline
	owner       StreamOwner
	duration    prometheus.Observer
	timebase    clock.CallerTimebase
	utilization utilization
	// pendingCount is the number of pending batches.
	pendingCount int
	hasStarted   bool
	// mayBeVersion4 is true if the first message was that of the Go SDK of version 0.4.0, which version 0.5.0 sends too.
	// A check with a context resets it.
	mayBeVersion4 bool
	// retirementsDigest is the discovery digest at which the stream last sent the retirements of server keys.
	retirementsDigest trust.DiscoveryDigest

	// The remaining fields describe the message in progress. caller is nil without one.
	caller         *wire.Caller
	stamp          clock.Stamp
	startedAt      time.Duration
	nextID         uint64
	remainingCount int
	// The next isolatedCount checks are each a slice of their own.
	isolatedCount int
}

// sliceBuffers are pooled rather than kept per stream, so that an idle stream holds none.
type sliceBuffers struct {
	// The strings in batch may point into the message.
	batch protocol.CheckBatch
	ids   []uint64
}

// typicalResponseBytes holds the results of a slice.
const typicalResponseBytes = 4 << 10

var (
	slicePool    = sync.Pool{New: func() any { return newSliceBuffers() }}
	responsePool = sync.Pool{New: func() any { return new(make([]byte, 0, typicalResponseBytes)) }}
)

func newSliceBuffers() *sliceBuffers {
	return &sliceBuffers{
		batch: protocol.CheckBatch{Checks: make([]protocol.Check, 0, SliceCheckCount)},
		ids:   make([]uint64, 0, SliceCheckCount),
	}
}

func (b *sliceBuffers) releaseBuffers() {
	clear(b.batch.Checks)
	b.batch, b.ids = protocol.CheckBatch{Checks: b.batch.Checks[:0]}, b.ids[:0]
	slicePool.Put(b)
}

// RetirementSource is implemented by a Backend that knows the retirements of server keys.
type RetirementSource interface {
	// AppendRetirements sets the field retirements of the encoded CheckStreamResponse in response. They are
	// at least as recent as the discovery digest of every earlier Stamp. It does not block.
	AppendRetirements(response []byte) []byte
}

// NewStream returns a Stream that has no message in progress.
func (p *Pipeline) NewStream(owner StreamOwner) *Stream {
	return &Stream{pipeline: p, owner: owner, duration: p.Metrics.GetCallDurations("CheckStream")}
}

// HasMessage reports whether AnswerSlice must be called before the next StartMessage.
func (s *Stream) HasMessage() bool { return s.caller != nil }

// HasPendingChecks reports whether the Stream will still post a function to its owner.
func (s *Stream) HasPendingChecks() bool { return s.pendingCount > 0 }

// StartMessage begins a CheckStreamRequest that has waited since readyAt, by eventloop.ReadClock. An error ends the stream.
func (s *Stream) StartMessage(caller *wire.Caller, message []byte, readyAt time.Duration) *apierror.Error {
	parsed, err := codec.ParseStreamRequest(message)
	if err != nil {
		return err
	}
	if !s.hasStarted {
		s.hasStarted, s.mayBeVersion4 = true, parsed.CheckCount == 0 && parsed.FirstID == 0 && parsed.CallerNanos != 0
	}
	s.caller, s.stamp = caller, s.pipeline.Backend.ObserveCaller(&s.timebase, parsed.CallerNanos)
	s.nextID, s.remainingCount = parsed.FirstID, parsed.CheckCount
	s.startedAt = readyAt
	return nil
}

// answerHeartbeat sends an empty response if the replica is ready, and otherwise the cause under ID 0.
func (s *Stream) answerHeartbeat() {
	if err := s.pipeline.GetReadiness(); err != nil {
		s.sendResults([]uint64{0}, []protocol.Check{{Decided: true, Err: err}})
		return
	}
	s.sendResults(nil, nil)
}

// AnswerSlice handles the next checks in rest, the end of the message in progress, and returns what follows them.
func (s *Stream) AnswerSlice(rest []byte) []byte {
	if s.remainingCount == 0 {
		s.caller = nil
		s.answerHeartbeat()
		return nil
	}
	buffers := slicePool.Get().(*sliceBuffers)
	defer buffers.releaseBuffers()
	batch := &buffers.batch
	rest, isDone := s.startSlice(batch, rest)
	for range batch.Checks {
		buffers.ids = append(buffers.ids, s.nextID)
		s.nextID++
	}
	s.remainingCount -= len(batch.Checks)
	if !isDone {
		s.deferUndecidedChecks(buffers)
	}
	s.answerChecks(buffers)
	if s.remainingCount > 0 {
		return rest
	}
	s.caller = nil
	now := eventloop.ReadClock()
	s.duration.Observe((now - s.startedAt).Seconds())
	s.utilization.observeWork(s.startedAt, now)
	return nil
}

// startSlice decodes the next checks of message into batch, and makes the first attempt at them. A message
// has the checks of unrelated subjects, so a slice that exceeds its budget is repeated one check at a time.
func (s *Stream) startSlice(batch *protocol.CheckBatch, message []byte) (rest []byte, isDone bool) {
	checkCount := SliceCheckCount
	if s.isolatedCount > 0 {
		checkCount = 1
		s.isolatedCount--
	}
	*batch = protocol.CheckBatch{Caller: s.caller, Stamp: s.stamp, Checks: batch.Checks[:0]}
	batch.Checks, rest = codec.DecodeStreamChecks(message, batch.Checks, checkCount)
	isDone = s.pipeline.StartChecks(batch)
	if isDone || len(batch.Checks) == 1 || !batch.Wait.IsExpensive() {
		return rest, isDone
	}
	s.isolatedCount = len(batch.Checks)
	clear(batch.Checks)
	return s.startSlice(batch, message)
}

// deferUndecidedChecks makes them a pending batch, or sheds them. Either way, the checks that remain in buffers are decided.
func (s *Stream) deferUndecidedChecks(buffers *sliceBuffers) {
	pending, err := s.pipeline.newPendingBatch(s.owner, &buffers.batch)
	if err != nil {
		buffers.batch.Fail(errShedCheck)
		return
	}
	s.pendingCount++
	pending.stream, pending.ids = s, buffers.moveUndecidedIDs(pending.ids)
	if forwarder, isForwarder := s.pipeline.Backend.(Forwarder); isForwarder {
		forwarder.ForwardChecks(pending.batch.Checks, (&forwardedChecks{stream: s, pending: pending, ids: pending.ids}).addDecidedCheck)
		return
	}
	pending.startWait()
}

// moveUndecidedIDs removes the undecided checks, and appends their IDs to removedIDs.
func (b *sliceBuffers) moveUndecidedIDs(removedIDs []uint64) []uint64 {
	checks, decidedCount := b.batch.Checks, 0
	for index := range checks {
		if checks[index].Decided {
			checks[decidedCount], b.ids[decidedCount] = checks[index], b.ids[index]
			decidedCount++
		} else {
			removedIDs = append(removedIDs, b.ids[index])
		}
	}
	clear(checks[decidedCount:])
	b.batch.Checks, b.ids = checks[:decidedCount], b.ids[:decidedCount]
	return removedIDs
}

// answerChecks records and sends the checks in decided, if there are any.
func (s *Stream) answerChecks(decided *sliceBuffers) {
	if len(decided.ids) > 0 {
		s.pipeline.RecordChecks(&decided.batch)
		s.sendResults(decided.ids, decided.batch.Checks)
	}
}

// sendResults sends checks in at least one message.
func (s *Stream) sendResults(ids []uint64, checks []protocol.Check) {
	if s.mayBeVersion4 = s.mayBeVersion4 && !slices.ContainsFunc(checks, hasContext); s.mayBeVersion4 {
		replacePolicyReasons(checks)
	}
	response := responsePool.Get().(*[]byte)
	defer responsePool.Put(response)
	for isFirst := true; isFirst || len(checks) > 0; isFirst = false {
		var count int
		*response, count = codec.AppendStreamResponse((*response)[:0], ids, checks)
		if len(checks) == 0 && s.stamp.IsRequired {
			*response = codec.MarkNeedsCallerClock(*response)
		}
		if count == 0 && s.stamp.ExtraDelay > 0 {
			*response = codec.AppendExtraDelay(*response, s.stamp.ExtraDelay.Milliseconds())
		}
		if count == 0 && s.stamp.DiscoveryDigest != (trust.DiscoveryDigest{}) {
			*response = codec.AppendDiscoveryDigest(*response, s.stamp.DiscoveryDigest[:])
		}
		if s.stamp.DiscoveryDigest != s.retirementsDigest {
			s.retirementsDigest = s.stamp.DiscoveryDigest
			if source, isSource := s.pipeline.Backend.(RetirementSource); isSource {
				*response = source.AppendRetirements(*response)
			}
		}
		if s.utilization.isSaturated() {
			*response = codec.MarkSaturated(*response)
		}
		s.owner.SendMessage(*response)
		ids, checks = ids[count:], checks[count:]
	}
}

// hasContext is false for every check of version 0.4.0.
func hasContext(check protocol.Check) bool { return check.Query.Context != (model.Context{}) }

// replacePolicyReasons gives NO_GRANT to the denials whose reason crashes an agent of version 0.4.0.
func replacePolicyReasons(checks []protocol.Check) {
	for index := range checks {
		if check := &checks[index]; check.Decision.Reason >= pb.Reason_DENIED_BY_RULE {
			check.Decision = model.Decision{Reason: pb.Reason_NO_GRANT}
		}
	}
}
