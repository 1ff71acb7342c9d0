package sim

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// callTimeout is longer than the replica's own timeouts.
	callTimeout = 8 * time.Second
	// maxCheckWait is the production timeout of a check that waits for a round or a release.
	maxCheckWait = 3 * time.Second
	streamCount  = 2
)

// checkMode is how a client sends a check.
type checkMode int

const (
	modeUnary checkMode = iota
	modeQuorum
	// modeStream carries the caller timebase.
	modeStream
	checkModeCount
)

var errTimeout = apierror.New(apierror.Unreachable, "the call timed out")

// clients makes calls and records each in the history.
type clients struct {
	cluster *cluster
	// pauseRate is the probability that an attempt of a check is paused at a clock read.
	pauseRate    float64
	pausing      bool
	pendingCount int
}

func newClients(c *cluster) clients { return clients{cluster: c} }

func newCaller(subject string) *wire.Caller {
	return &wire.Caller{Subject: subject, CertificateSerial: "1", NotAfterUnixNanos: math.MaxInt64}
}

// newOperationID returns a UUIDv7 of true time.
func (c *cluster) newOperationID() string { return c.newOperationIDAt(c.getTrueTime()) }

func (c *cluster) newOperationIDAt(timestamp model.Time) string {
	var id uuid.UUID
	binary.BigEndian.PutUint64(id[:], uint64(timestamp.ToTime().UnixMilli())<<16|0x7000)
	binary.BigEndian.PutUint64(id[8:], c.random.Uint64()>>2|1<<63)
	return id.String()
}

// startCall sends a request to the process that runs on m when it arrives. It
// calls finish exactly once: after handle has replied, or at the timeout.
func (cl *clients) startCall(m *machine, handle func(p *process, reply func()), finish func(extent history.Call, replied bool)) {
	c := cl.cluster
	extent := history.Call{Start: history.Time(c.getTrueTime()), Node: m.name}
	finished := false
	finishOnce := func(replied bool) {
		if !finished {
			finished, extent.End = true, history.Time(c.getTrueTime())
			cl.pendingCount--
			finish(extent, replied)
		}
	}
	cl.pendingCount++
	drawLatency := func() time.Duration { return c.drawDuration(10*time.Microsecond, 300*time.Microsecond) }
	c.scheduleEvent(drawLatency(), func() {
		if m.process == nil {
			finishOnce(false)
			return
		}
		c.scheduleEvent(callTimeout, func() { finishOnce(false) })
		handle(m.process, func() { c.scheduleEvent(drawLatency(), func() { finishOnce(true) }) })
	})
}

// sendWrite makes one attempt. result is nil if it failed.
func (cl *clients) sendWrite(m *machine, subject string, request *pb.Write, done func(result *pb.WriteResult, failure *apierror.Error)) {
	var result *pb.WriteResult
	var failure *apierror.Error
	handle := func(p *process, reply func()) {
		p.postEvent(func() {
			p.node.Submit(newCaller(subject), []*pb.Write{proto.CloneOf(request)}, func(results []*pb.WriteResult, err *apierror.Error) {
				if failure = err; err == nil {
					result, failure = results[0], apierror.FromProto(results[0].Error)
				}
				reply()
			})
		})
	}
	cl.startCall(m, handle, func(extent history.Call, replied bool) {
		if !replied {
			failure = errTimeout
		}
		record := history.Write{Call: extent, Caller: subject, Request: request, Result: result}
		if failure != nil {
			result, record.Result, record.Err = nil, nil, failure
			cl.cluster.counts["write: "+failure.Reason]++
		} else {
			cl.cluster.counts["write: acknowledged"]++
		}
		cl.cluster.history.RecordWrite(record)
		done(result, failure)
	})
}

// sendCheck calls done with the finished check, whose Err is set if it was not decided.
func (cl *clients) sendCheck(m *machine, query model.Query, mode checkMode, done func(protocol.Check)) {
	c := cl.cluster
	batch := &protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: []protocol.Check{{Query: query, Quorum: mode == modeQuorum}}}
	stamp, stream := int64(m.callerClock.GetValue(c.now))+1, c.random.IntN(streamCount)
	var lag time.Duration
	handle := func(p *process, reply func()) {
		isInCheckProcess := mode != modeUnary && stream == checkProcessStream
		p.runCall(&call{wait: &batch.Wait, isInCheckProcess: isInCheckProcess, attempt: func() bool {
			switch {
			case mode != modeStream || stamp == 0:
			case isInCheckProcess:
				batch.Stamp, stamp = p.child.shared.ObserveCaller(&p.streams[stream], stamp, p.ReadClocks()), 0
			default:
				batch.Stamp, stamp = p.node.ObserveCaller(&p.streams[stream], stamp), 0
			}
			tryChecks := p.node.TryChecks
			if batch.Wait.NeedsReplica() || isInCheckProcess && batch.Wait.IsExpensive() {
				tryChecks = p.tryForwardedChecks
			} else if isInCheckProcess {
				tryChecks = p.tryInCheckProcess
			}
			lag = m.baselineLag.getDuration(c.now)
			decided := cl.attemptCheck(p, batch, tryChecks)
			if !decided {
				cl.countWait(p, batch, mode)
			} else if p.isAlive() {
				reply()
			}
			return decided
		}})
	}
	mustAnswer := m.mustAnswer
	cl.startCall(m, handle, func(extent history.Call, replied bool) {
		if wait := time.Duration(extent.End - extent.Start); mustAnswer && m.mustAnswer && wait > maxCheckWait {
			c.recordFailure("a check at the healthy %s waited %v, expected at most %v", m.name, wait, maxCheckWait)
		}
		result := batch.Checks[0]
		if !replied {
			result.Err = errTimeout
		}
		cl.recordCheck(extent, result)
		c.history.AllowBaselineLag(extent, lag)
		done(result)
	})
}

// countWait counts why an attempt left its check undecided.
func (cl *clients) countWait(p *process, batch *protocol.CheckBatch, mode checkMode) {
	c := cl.cluster
	switch view := p.node.GetView(); {
	case batch.Wait.NeedsReplica():
		c.counts["path: attempt forwarded by the check process"]++
	case batch.Wait.IsOver(view.GetWaitState()):
		c.counts["path: check repeated at once"]++
	case batch.Wait.GetRound() <= view.SentRound:
		c.counts["path: check waits for a release"]++
	case mode == modeUnary && !c.options.MayFreeze && !c.options.DisableLeases:
		c.counts["path: check falls back to a quorum round"]++
	}
}

// attemptCheck runs one attempt, perhaps with a pause between two of its
// steps, and holds a decision against true time at the decision point.
func (cl *clients) attemptCheck(p *process, batch *protocol.CheckBatch, tryChecks func(*protocol.CheckBatch) bool) bool {
	c := cl.cluster
	if batch.Wait.IsExpensive() {
		batch.Yield = func() bool { return true }
		defer func() { batch.Yield = nil }() // As in the server, the next attempt can be one of the check process.
	}
	if !cl.pausing && cl.pauseRate > 0 && c.drawChance(cl.pauseRate) {
		p.onClockRead = cl.newPausingHook(p)
	}
	decided := tryChecks(batch)
	p.onClockRead = nil
	// A machine that froze has not seen the time pass. The history verifies it by the call's start.
	if check := batch.Checks[0]; decided && check.Err == nil && !p.clockFaulty {
		if now := c.getTrueTime(); now < check.Interval.Earliest || now > check.Interval.Latest {
			c.recordFailure("%s decided a check with an interval that misses true time by %v", p.name,
				max(check.Interval.Earliest.Sub(now), now.Sub(check.Interval.Latest)))
		}
	}
	return decided
}

// newPausingHook pauses a check, while its replica keeps running, before the
// first clock read, after it, or before the second.
func (cl *clients) newPausingHook(p *process) func() clock.Reading {
	c, step := cl.cluster, cl.cluster.random.IntN(3)
	pause := func() {
		c.recordEvent("fault: pause inside a check", p.name)
		cl.pausing, p.onClockRead = true, nil
		c.runFor(c.drawDuration(0, 1500*time.Millisecond))
		cl.pausing = false
	}
	return func() clock.Reading {
		if step == 0 {
			pause()
		}
		reading := p.readClocks()
		if step == 1 {
			pause()
		}
		step -= 2
		return reading
	}
}

func (cl *clients) recordCheck(extent history.Call, check protocol.Check) {
	record := &history.Check{Call: extent, Subject: check.Query.Subject, Action: check.Query.Action, Resource: check.Query.Resource}
	record.Level = groupload.GetLevel(check.Query.Context)
	if check.Err != nil {
		record.Failure = check.Err.Reason
		cl.cluster.counts["check: "+record.Failure]++
	} else {
		record.Reason, record.Index, record.ExpiresAt = check.Decision.Reason, check.Index, history.Time(check.Decision.ExpiresAt)
		record.Earliest, record.Latest = history.Time(check.Interval.Earliest), history.Time(check.Interval.Latest)
		if !check.Decision.GrantID.IsZero() {
			record.GrantID = check.Decision.GrantID.String()
		}
		cl.cluster.counts["check: "+record.Reason.String()]++
	}
	cl.cluster.history.RecordCheck(record)
}

// readGrant calls done with whether the read was decided.
func (cl *clients) readGrant(m *machine, grantID string, done func(decided bool)) {
	var response *pb.GetGrantResponse
	read := &protocol.Read{Caller: newCaller(adminSubject)}
	read.Query = func(reader *queries.Reader, _ model.Interval) (err error) {
		response, err = reader.GetGrant(read.Caller, &pb.GetGrantRequest{GrantId: grantID})
		return err
	}
	handle := func(p *process, reply func()) {
		p.runCall(&call{wait: &read.Wait, attempt: func() bool {
			complete := p.node.TryRead(read)
			if complete {
				reply()
			}
			return complete
		}})
	}
	cl.startCall(m, handle, func(extent history.Call, replied bool) {
		decided := replied && (read.Err == nil || apierror.From(read.Err).Reason == apierror.GrantNotFound)
		if decided {
			cl.cluster.history.RecordRead(history.Read{Call: extent, GrantID: grantID, Grant: response.GetGrant()})
		}
		done(decided)
	})
}
