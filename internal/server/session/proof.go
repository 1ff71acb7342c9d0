package session

import (
	"cmp"
	"math"
	"sync"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// minProofInterval bounds the rate of proofs, whatever the number of streams.
const minProofInterval = 5 * time.Millisecond

// proofCaller reads for all streams, each of which is authorized by itself. Its subject has
// a control character, so no credential can name it and no write can suspend it.
var proofCaller = &wire.Caller{Subject: "\x00session", NotBeforeUnixNanos: math.MinInt64, NotAfterUnixNanos: math.MaxInt64}

var errNoInterval = apierror.New(apierror.ClockEvidenceMissing, "the replica had no decision interval for the confirmation of sessions")

// proof shows that the follower's latest version has every write that was acknowledged before the proof was requested.
type proof struct {
	// done is closed once the other fields are set.
	done chan struct{}
	// interval contains a true time between the request and done.
	interval model.Interval
	failure  *apierror.Error
}

// prover collects the streams that share the next proof.
type prover struct {
	mutex sync.Mutex
	// pending has not started. requested has an element while pending is not nil.
	pending   *proof
	requested chan struct{}
}

// requestProof returns a proof that starts after this call.
func (p *prover) requestProof() *proof {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pending == nil {
		p.pending = &proof{done: make(chan struct{})}
		p.requested <- struct{}{}
	}
	return p.pending
}

func (p *prover) takePending() (taken *proof) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	taken, p.pending = p.pending, nil
	return taken
}

// proveState waits for a requested proof, and completes it with one linearizable read.
// The read uses the replica's lease only where host_clock permits that.
func (f *follower) proveState() *apierror.Error {
	select {
	case <-f.prover.requested:
	case <-f.ctx.Done():
		return nil
	}
	result := f.prover.takePending()
	err := f.hub.Replica.Read(f.ctx, proofCaller, func(reader *queries.Reader, interval model.Interval) error {
		reader.SkipRelease()
		if result.interval = interval; interval.Latest == model.MaxTime {
			return cmp.Or(f.hub.Replica.GetReadiness(), errNoInterval)
		}
		return nil
	})
	result.failure = cmp.Or(apierror.From(err), f.advanceVersion())
	close(result.done)
	return result.failure
}
