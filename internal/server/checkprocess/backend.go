package checkprocess

import (
	"context"
	"net"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/waiters"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

func newHostError(err error) *apierror.Error {
	return apierror.New(apierror.Recovering, "the check process cannot reach its replica: %v", err)
}

// Backend is the server.CheckBackend of a check process.
type Backend struct {
	page          *page
	hostClock     *hostclock.Clock
	generation    *hostclock.GenerationGuard
	host          *rpc.Client
	signals       net.Conn
	waiters       *waiters.Set
	rights        rightsCache
	windows       sendWindows
	lastRequestID atomic.Uint64

	// indexMutex keeps the index mapped while it is read.
	indexMutex sync.RWMutex
	index      mappedIndex
}

func newBackend(shared *page, generation *hostclock.GenerationGuard, hostCalls, signals net.Conn) *Backend {
	b := &Backend{page: shared, hostClock: hostclock.New(), generation: generation, host: rpc.NewClient(hostCalls), signals: signals}
	b.waiters = waiters.NewSet(b.getWaitState, b.requestRound)
	// The flag is set before the view is loaded, and the replica reads it after storing a view, so no change is missed.
	b.waiters.WatchOnDemand(func() { shared.needsSignal.Store(true) })
	go b.followViews()
	return b
}

// mappedIndex is the latest index that the replica has sent. memory is nil if that was none.
type mappedIndex struct {
	number uint64
	memory *sharedmemory.Memory
	reader *index.Reader
}

func (b *Backend) replaceIndex(next mappedIndex) {
	b.indexMutex.Lock()
	previous := b.index
	b.index = next
	b.indexMutex.Unlock()
	if previous.memory != nil {
		previous.memory.Release()
	}
}

func (b *Backend) readClocks(state *replicaState) clock.Reading {
	now := state.clocks.ReadClocks(b.hostClock)
	// Every answer depends on a reading that follows the arrival of its check.
	b.generation.CheckGeneration()
	return now
}

// statePool holds the copies of TryChecks, which escape to the heap.
var statePool = sync.Pool{New: func() any { return new(replicaState) }}

// TryChecks implements check.Backend.
func (b *Backend) TryChecks(batch *check.Batch) bool {
	state := statePool.Get().(*replicaState)
	defer statePool.Put(state)
	b.page.state.Load(state)
	if !state.view.IsUsable() {
		return batch.Fail(b.page.loadFailure())
	}
	b.indexMutex.RLock()
	defer b.indexMutex.RUnlock()
	// The replica decides an expensive check, so that it competes with no loop for this process.
	if batch.HasExceededBudget || b.index.memory == nil || b.index.number != state.indexNumber {
		batch.Wait.RequireReplica()
		return false
	}
	readClocks := func() clock.Reading { return b.readClocks(state) }
	return state.view.TryChecks(batch, b.rights.findRights(batch.Caller), *b.index.reader, readClocks, &b.page.checkCounts)
}

// WaitForChecks implements check.Backend. Every wait for a round or a release happens in this process.
func (b *Backend) WaitForChecks(ctx context.Context, batch *check.Batch, resume func()) {
	if batch.Wait.NeedsReplica() {
		go b.tryInReplica(ctx, batch, resume)
	} else {
		b.waiters.WaitForChecks(ctx, batch, resume)
	}
}

// tryInReplica has the replica make one attempt. If that decides no check, it waits as the attempt requires.
func (b *Backend) tryInReplica(ctx context.Context, batch *check.Batch, resume func()) {
	request := newForwardRequest(batch)
	if response, err := b.callHost(ctx, request); err != nil {
		batch.Fail(newHostError(err))
	} else {
		storeResults(batch, response)
	}
	if batch.CountUndecided() < len(request.Checks) || batch.Wait.IsExpensive() {
		resume()
	} else {
		b.waiters.WaitForChecks(ctx, batch, resume)
	}
}

func (b *Backend) getWaitState() check.WaitState {
	var state replicaState
	b.page.state.Load(&state)
	return state.view.GetWaitState()
}

func (b *Backend) callHost(ctx context.Context, request *ForwardRequest) (*ForwardResponse, error) {
	request.ID = b.lastRequestID.Add(1)
	subject := request.Caller.value.GetSubject()
	window := b.windows.acquireWindow(subject)
	defer b.windows.releaseWindow(subject)
	response, err := forwardRequest(ctx, b.host, window, request)
	if err != nil {
		return nil, err
	}
	b.rights.storeRights(request.Caller.value, response.Rights)
	return response, nil
}

// ObserveCaller implements check.Backend.
func (b *Backend) ObserveCaller(timebase *clock.CallerTimebase, stamp int64) clock.Stamp {
	var state replicaState
	b.page.state.Load(&state)
	return state.view.ObserveCaller(timebase, stamp, b.readClocks(&state))
}

// GetReadiness implements check.Backend.
func (b *Backend) GetReadiness() *apierror.Error {
	var state replicaState
	b.page.state.Load(&state)
	if !state.view.IsUsable() {
		return b.page.loadFailure()
	}
	return state.view.GetLeaseReadiness(b.readClocks(&state))
}

// IsCredentialValid implements authn.Validator. A server calls it for each new connection, and
// then every second. That also renews the caller's rights ahead of most of its checks.
func (b *Backend) IsCredentialValid(caller *wire.Caller, margin time.Duration) bool {
	var state replicaState
	b.page.state.Load(&state)
	if model.Time(caller.GetNotAfterUnixNanos()) <= state.view.Floor.Add(margin) {
		return false
	}
	if rights := b.rights.findRights(caller); rights.Generation != 0 && rights.Generation == state.view.GetAccessGeneration() {
		return true
	}
	// The call bypasses the caller's sendWindow, because other callers' handshakes wait for it.
	var response ForwardResponse
	if b.host.Call(serviceName+".DecideChecks", &ForwardRequest{ID: b.lastRequestID.Add(1), Caller: encodedCaller{caller}}, &response) != nil {
		return false
	}
	b.rights.storeRights(caller, response.Rights)
	return !response.IsCredentialRevoked
}

// AuthenticateCaller implements authn.Validator.
func (b *Backend) AuthenticateCaller(_ context.Context, caller *wire.Caller) *apierror.Error {
	var response AuthenticationResponse
	if err := b.host.Call(serviceName+".AuthenticateCaller", &ForwardRequest{Caller: encodedCaller{caller}}, &response); err != nil {
		return newHostError(err)
	}
	return response.Err
}
