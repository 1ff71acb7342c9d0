package checkprocess

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/replica/witness"
	servercheck "polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/state/index"
)

// Host is the replica's side. It shares the replica's state, and supervises the child.
type Host struct {
	pageMemory   *sharedmemory.Memory
	page         *page
	logger       *slog.Logger
	flushReplica func()
	// view is the one in page.
	view atomic.Pointer[check.View]
	// state and failure are those in page. They belong to ShareView.
	state   replicaState
	failure *apierror.Error
	// retirementsDigest is the discovery digest of the retirements in page. It belongs to ShareView.
	retirementsDigest trust.DiscoveryDigest
	// signals leads to the latest child. It is set before that child starts.
	signals atomic.Pointer[net.UnixConn]
	// started is the latest child that has reported its start.
	started atomic.Pointer[startedChild]

	currentIndex atomic.Pointer[numberedIndex]
	// indexChanges has capacity 1.
	indexChanges chan struct{}
	// connections is received from only while a child is responsive.
	connections  chan passedConnection
	restartCount atomic.Uint64

	// metricsMutex guards the remaining fields.
	metricsMutex sync.Mutex
	// running is nil between two children.
	running *child
	// endedMetrics sums the counters of the earlier children, as of their last scrape.
	endedMetrics metrics.Families
}

type numberedIndex struct {
	number uint64
	// index is nil while the replica installs an image.
	index *index.Index
}

// NewHost returns a Host that has no child yet.
func NewHost(logger *slog.Logger) (*Host, error) {
	// An index that could not be shared later would leave the child with nothing to answer from.
	probe, err := sharedmemory.Create("grantd-index", index.SharedMemoryBytes)
	if err != nil {
		return nil, err
	}
	probe.Release()
	memory, err := sharedmemory.Create("grantd-view", pageBytes)
	if err != nil {
		return nil, err
	}
	h := &Host{
		pageMemory: memory, page: getPage(memory), logger: logger,
		indexChanges: make(chan struct{}, 1), connections: make(chan passedConnection),
	}
	h.currentIndex.Store(&numberedIndex{})
	return h, nil
}

// NewIndex returns an empty index that a child can read.
func (h *Host) NewIndex() *index.Index {
	memory, err := sharedmemory.Create("grantd-index", index.SharedMemoryBytes)
	if err != nil {
		h.logger.Error("cannot share the check index; the check process will forward all checks", "error", err)
		return index.New()
	}
	return index.NewShared(memory)
}

// ShareView makes view the one that every later check of the child uses. It never blocks. Only the Node's thread may call it.
func (h *Host) ShareView(view *check.View, clocks witness.ClockMapping) {
	shared, failure := view.Share()
	if failure != nil && failure != h.failure {
		h.failure = failure
		h.page.failure.Store(encodeError(failure))
	}
	h.shareRetirements(view)
	state := replicaState{view: shared, clocks: clocks, indexNumber: h.updateIndex(view)}
	if state != h.state {
		mayEndWaits := shared.GetWaitState() != h.state.view.GetWaitState()
		h.state = state
		h.page.state.Store(&h.state)
		if mayEndWaits {
			h.signalViewChange()
		}
	}
	h.view.Store(view)
}

func (h *Host) updateIndex(view *check.View) (number uint64) {
	var latest *index.Index
	if machine := view.GetMachine(); machine != nil {
		latest = machine.GetIndex()
	}
	previous := h.currentIndex.Load()
	if latest == previous.index {
		return previous.number
	}
	h.currentIndex.Store(&numberedIndex{previous.number + 1, latest})
	select {
	case h.indexChanges <- struct{}{}:
	default:
	}
	return previous.number + 1
}

// GetCheckCount returns the number of checks that all children have decided by themselves with a proof of kind.
func (h *Host) GetCheckCount(kind freshness.ProofKind) uint64 { return h.page.checkCounts[kind].Load() }

// hostService answers the calls of one child.
type hostService struct {
	ctx      context.Context
	host     *Host
	checks   *servercheck.Pipeline
	requests *runningRequests
}

// DecideChecks makes one attempt at the checks of request. The child waits for the undecided ones, and records all.
func (s hostService) DecideChecks(request *ForwardRequest, response *ForwardResponse) error {
	ctx, finish := s.requests.startRequest(s.ctx, request)
	defer finish()
	batch := request.newBatch()
	s.checks.TryForwardedChecks(ctx, batch)
	view := s.host.view.Load()
	*response = ForwardResponse{
		Results:             listResults(batch),
		Wait:                newRawValue(batch.Wait),
		Rights:              view.GetCallerRights(batch.Caller),
		IsCredentialRevoked: !view.GetSummary().Access.IsCredentialValid(batch.Caller, model.MinTime),
	}
	return nil
}

// AuthenticationResponse holds the refusal of a caller, if any.
type AuthenticationResponse struct{ Err *apierror.Error }

// AuthenticateCaller judges the caller of request. The replica limits its wait.
func (s hostService) AuthenticateCaller(request *ForwardRequest, response *AuthenticationResponse) error {
	response.Err = s.checks.Validator.AuthenticateCaller(s.ctx, request.Caller.value)
	return nil
}
