package session

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// fakeReplica has applied a prefix of the entries of a Machine, which stands for the cluster.
type fakeReplica struct {
	mutex sync.Mutex
	// acknowledged and interval are the cluster's. A read brings applied up to the acknowledged state of its start.
	applied, acknowledged state.AppliedState
	interval              model.Interval
	roundTrip             time.Duration
	readFailure           *apierror.Error
	readCount             atomic.Int64
}

func (r *fakeReplica) editState(edit func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	edit()
}

func (r *fakeReplica) Read(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	r.readCount.Add(1)
	r.mutex.Lock()
	current, interval, roundTrip, failure := r.acknowledged, r.interval, r.roundTrip, r.readFailure
	r.mutex.Unlock()
	if failure != nil {
		return failure
	}
	if err := wait.Sleep(ctx, roundTrip); err != nil {
		return err
	}
	r.editState(func() {
		if r.applied.Summary.Index < current.Summary.Index {
			r.applied = current
		}
	})
	if failure := current.Summary.Access.AuthenticateByFloor(caller, interval.Earliest); failure != nil {
		return failure
	}
	return query(&queries.Reader{}, interval)
}

func (r *fakeReplica) GetAppliedState() (applied state.AppliedState, _ *apierror.Error) {
	r.editState(func() { applied = r.applied })
	return applied, nil
}

func (*fakeReplica) GetReadiness() *apierror.Error { return nil }

// fixture is a Hub on a real state machine, with fake time.
type fixture struct {
	*statetest.Fixture
	replica *fakeReplica
	hub     *Hub
}

func runWithFixture(t *testing.T, test func(*fixture)) {
	testutil.RunInBubble(t, func(t *testing.T) {
		f := &fixture{Fixture: statetest.NewFixture(t), replica: &fakeReplica{}}
		f.hub = &Hub{
			Replica: f.replica, Admission: admission.NewController(2, 64<<20), Logger: slog.Default(),
			GetShutdownError: func() *apierror.Error { return nil },
		}
		t.Cleanup(func() {
			synctest.Wait()
			testutil.RequireEqual(t, "session count after all streams", f.hub.GetSessionCount(), 0)
			testutil.RequireEqual(t, "charged bytes after all streams", f.hub.Admission.GetUsedBytes(), 0)
		})
		f.replicateWrites()
		test(f)
	})
}

// acknowledgeWrites leaves the replica behind the cluster until its next read.
func (f *fixture) acknowledgeWrites() {
	f.replica.editState(func() {
		f.replica.acknowledged, f.replica.interval = state.AppliedState{Machine: f.Machine, Summary: f.Machine.GetSummary()}, f.GetInterval()
	})
}

// replicateWrites returns once the Hub has seen all writes so far.
func (f *fixture) replicateWrites() {
	f.acknowledgeWrites()
	f.replica.editState(func() { f.replica.applied = f.replica.acknowledged })
	advanceTime(pollInterval)
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// fakeStream is a caller and the Transport of its stream.
type fakeStream struct {
	testing.TB
	caller   *wire.Caller
	requests chan *pb.SessionStreamRequest

	mutex                          sync.Mutex
	updates                        map[uint64]*pb.SessionUpdate
	updateCount, confirmationCount int
	// confirmedUpdateCount is updateCount at the last confirmation.
	confirmedUpdateCount int
	// result is nil while the stream is open.
	result *error
}

func (f *fixture) openStream(subject string) *fakeStream {
	s := &fakeStream{
		TB: f.TB, caller: statetest.NewCaller(subject), requests: make(chan *pb.SessionStreamRequest, 8), updates: map[uint64]*pb.SessionUpdate{},
	}
	go func() {
		err := f.hub.ServeSessions(f.Context(), s, s)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.result = &err
	}()
	return s
}

func (s *fakeStream) IdentifyCaller(context.Context) (*wire.Caller, *apierror.Error) {
	return s.caller, nil
}

func (s *fakeStream) Recv() (*pb.SessionStreamRequest, error) {
	select {
	case request, isOpen := <-s.requests:
		if !isOpen {
			return nil, io.EOF
		}
		return request, nil
	case <-s.Context().Done():
		return nil, s.Context().Err()
	}
}

func (s *fakeStream) Send(response *pb.SessionStreamResponse) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, update := range response.GetUpdates() {
		s.updates[update.GetId()] = update
	}
	if s.updateCount += len(response.GetUpdates()); response.GetConfirmation() != nil {
		s.confirmationCount, s.confirmedUpdateCount = s.confirmationCount+1, s.updateCount
	}
	return nil
}

func newRegistration(id int, subject, resource string) *pb.SessionRegistration {
	return &pb.SessionRegistration{Id: uint64(id), Check: &pb.CheckRequest{Subject: subject, Action: "read", Resource: resource}}
}

// sendRequest returns once a replica without a round trip has confirmed the request.
func (s *fakeStream) sendRequest(registrations ...*pb.SessionRegistration) {
	s.requests <- &pb.SessionStreamRequest{Registrations: registrations}
	advanceTime(minProofInterval)
}

func (s *fakeStream) getUpdate(id int) *pb.SessionUpdate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updates[uint64(id)]
}

func (s *fakeStream) requireReason(id int, expected pb.Reason) {
	s.Helper()
	testutil.RequireEqual(s, "reason of the last update", s.getUpdate(id).GetReason(), expected)
}

func (s *fakeStream) requireCounts(expectedUpdateCount, expectedConfirmationCount int) {
	s.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	testutil.RequireEqual(s, "update count", s.updateCount, expectedUpdateCount)
	testutil.RequireEqual(s, "confirmation count", s.confirmationCount, expectedConfirmationCount)
}

func (s *fakeStream) requireEnd(expectedReason string) {
	s.Helper()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.result == nil {
		s.Fatalf("the stream is open, expected its end with %q", expectedReason)
	}
	statetest.RequireReason(s, apierror.From(*s.result), expectedReason)
}
