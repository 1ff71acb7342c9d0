package session

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/state"
)

// pollInterval is how often a follower looks for newly applied entries.
const pollInterval = 10 * time.Millisecond

// version is one state of the replica that a follower has seen.
type version struct {
	state.AppliedState
	// changes led from the previous version to this one.
	changes changeSet
	// next is guarded by dependents.mutex.
	next *version
}

// follower does the work that all streams of a replica share.
type follower struct {
	hub *Hub
	// ctx ends with the last stream, or with a cause that ends every stream.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// streamCount is guarded by Hub.mutex.
	streamCount int

	dependents dependents
	prover     prover
	// advanceMutex serializes advanceVersion.
	advanceMutex sync.Mutex
	// latest is nil until the first advanceVersion. Every session that its changes affect has been queued.
	latest atomic.Pointer[version]
}

func startFollower(hub *Hub) *follower {
	f := &follower{hub: hub, dependents: dependents{firstLinks: map[key]*link{}}, prover: prover{requested: make(chan struct{}, 1)}}
	f.ctx, f.cancel = context.WithCancelCause(context.Background())
	go f.repeatStep(f.advanceVersion, pollInterval)
	go f.repeatStep(f.proveState, minProofInterval)
	return f
}

func (f *follower) repeatStep(runStep func() *apierror.Error, interval time.Duration) {
	defer panics.ContainPanic(f.hub.Logger, func() { f.cancel(check.ErrPanicked) })
	for {
		if failure := runStep(); failure != nil {
			f.cancel(failure)
		}
		if wait.Sleep(f.ctx, interval) != nil {
			return
		}
	}
}

// advanceVersion makes latest the replica's present state.
func (f *follower) advanceVersion() *apierror.Error {
	f.advanceMutex.Lock()
	defer f.advanceMutex.Unlock()
	applied, failure := f.hub.Replica.GetAppliedState()
	if failure = cmp.Or(f.hub.GetShutdownError(), failure); failure != nil {
		return failure
	}
	previous, next := f.latest.Load(), &version{AppliedState: applied}
	if previous == nil {
		f.latest.Store(next)
		return nil
	}
	if previous.AppliedState == applied {
		return nil
	}
	if next.changes, failure = readChanges(previous.AppliedState, applied); failure != nil {
		return failure
	}
	f.dependents.appendVersion(previous, next, &f.latest)
	return nil
}
