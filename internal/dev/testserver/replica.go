package testserver

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

const (
	// nodeName is also the cluster ID, so that every status shows what has answered.
	nodeName = "test-server"
	// confirmedRound follows the arrival of every call, because no round is ever sent. The only replica is always current.
	confirmedRound = 1
	// maxTimeOffset keeps the time within the range of model.Time.
	maxTimeOffset = 100 * 365 * 24 * time.Hour
)

var errNoCluster = apierror.New(apierror.FailedPrecondition, "a test server has no nodes or disks to recover")

// replica is a service.Replica without consensus: it commits and releases each log entry as it applies it.
// The state machine and the Checker are those of production.
type replica struct {
	store     kv.Store
	machine   *state.Machine
	archive   auditlog.MemoryArchive
	checker   *check.Checker
	startTime time.Time

	// mutex guards the remaining fields, and orders the log entries.
	mutex         sync.Mutex
	publisher     *check.Publisher
	timeOffset    time.Duration
	accessHistory *check.AccessHistory
	releasedFloor check.ReleasedFloor
}

func newReplica() (*replica, error) {
	store, err := memorykv.NewVolume().Open("state", kv.ProfileState)
	if err != nil {
		return nil, err
	}
	r, err := openReplica(store)
	if err != nil {
		return nil, err
	}
	_, err = r.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.LatestFormat), ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 1, Node: nodeName, Role: wire.Member_VOTER}},
		Nodes:   []*pb.Node{{Name: nodeName, Site: nodeName, Voter: true}},
		Admins:  []string{adminSubject},
	}})
	return r, err
}

func openReplica(store kv.Store) (_ *replica, err error) {
	r := &replica{store: store, startTime: time.Now()}
	r.checker, r.publisher = check.NewChecker(func() clock.Reading { return clock.Reading{} }, &check.RoundRequests{})
	r.machine, err = state.Open(store, state.Options{AuditArchive: &r.archive})
	return r, err
}

// readTime needs the mutex. It ignores steps of the wall clock.
func (r *replica) readTime() model.Time {
	return model.Time(r.startTime.UnixNano()).Add(time.Since(r.startTime) + r.timeOffset)
}

// advanceTime returns the new time.
func (r *replica) advanceTime(duration time.Duration) (model.Time, error) {
	r.mutex.Lock()
	if remaining := maxTimeOffset - r.timeOffset; duration < 0 || duration > remaining {
		r.mutex.Unlock()
		return 0, apierror.NewInvalid("duration", "%s is not between 0s and %s; time only advances, by 100 years in total", duration, remaining)
	}
	r.timeOffset += duration
	r.mutex.Unlock()
	err := r.applyTick()
	return r.GetSummary().Floor, err
}

// applyTick raises the time floor, which makes expiries final.
func (r *replica) applyTick() error {
	_, err := r.applyEntry(&wire.LogEntry{})
	return err
}

func (r *replica) applyEntry(data *wire.LogEntry) (state.Applied, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, previousIndex := int64(r.readTime()), r.GetSummary().Index
	if err := r.sealAuditRecords(model.Time(now)); err != nil {
		return state.Applied{}, err
	}
	data.Clock = &wire.ClockRecord{
		EarliestUnixNanos: now,
		LatestUnixNanos:   now,
		Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
	}
	// No other replica compares the hash, so it only needs to be unique.
	applied, err := r.machine.Apply([]state.Entry{{Index: previousIndex + 1, Term: 1, Hash: sha256.Sum256([]byte(rand.Text())), Data: data}})
	if err != nil {
		return applied, err
	}
	r.accessHistory = r.accessHistory.AddSummary(previousIndex, applied.Summary).DropReleased(applied.Summary.Index)
	r.releasedFloor.ObserveApplied(applied.Summary.Index, applied.Summary.Floor)
	r.publishView()
	// The store would otherwise keep every change, to simulate a crash.
	return applied, r.store.Flush()
}

// sealAuditRecords needs the mutex. It keeps the ends by cascade, which past lookups need, before nextFloor lets the state drop them.
func (r *replica) sealAuditRecords(nextFloor model.Time) error {
	if !r.archive.IsSealDue(r.GetSummary().GetLastAuditSequence(), nextFloor) {
		return nil
	}
	reader, err := r.machine.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	return r.archive.SealBacklog(reader.OpenAuditLog())
}

// publishView needs the mutex. It returns the time of the new View.
func (r *replica) publishView() model.Interval {
	summary, now := r.GetSummary(), r.readTime()
	r.publisher.PublishView(&check.View{
		Machine: r.machine, Summary: summary, CheckIndex: r.machine.GetIndex().GetReader(), AccessHistory: r.accessHistory,
		Estimate: clock.NewExactEstimate(now, confirmedRound),
		ProofState: check.ProofState{
			ReleasedIndex: summary.Index, ReadIndex: summary.Index, Floor: summary.Floor,
			MaxFinalExpiry: r.releasedFloor.GetMaxFinalExpiry(summary.Index), ConfirmedRound: confirmedRound,
		},
	})
	return model.Interval{Earliest: now, Latest: now}
}

// refreshView gives the View the present time, and returns that.
func (r *replica) refreshView() model.Interval {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.publishView()
}

func (r *replica) TryChecks(batch *check.Batch) bool {
	r.refreshView()
	return r.checker.TryChecks(batch)
}

// WaitForChecks ends the only wait that can occur, which is for the next log entry.
func (r *replica) WaitForChecks(_ context.Context, batch *check.Batch, resume func()) {
	if err := r.applyTick(); err != nil {
		batch.Fail(apierror.From(err))
	}
	resume()
}

func (r *replica) Read(_ context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	r.refreshView()
	read := &check.Read{Caller: caller, Query: func(reader *queries.Reader, interval model.Interval) error {
		if interval.Latest == model.MaxTime {
			// An entry was applied between the View and the snapshot, so the View's time is below the snapshot's floor.
			interval = r.refreshView()
		}
		return query(reader, interval)
	}}
	for !r.checker.TryRead(read) {
		if err := r.applyTick(); err != nil {
			return err
		}
	}
	return read.Err
}

// ReadByQuorum is Read, because the test server is its own quorum.
func (r *replica) ReadByQuorum(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return r.Read(ctx, caller, query)
}

func (r *replica) Write(_ context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	proposal := &wire.Proposal{Caller: caller, Writes: writes, Format: uint32(migration.LatestFormat)}
	for _, constraint := range writekind.ListOrderConstraints(writes) {
		proposal.OrderConstraints = append(proposal.OrderConstraints,
			&wire.OrderConstraint{WriteIndex: uint32(constraint.WriteIndex), LaterOperationId: constraint.LaterOperationID})
	}
	applied, err := r.applyEntry(&wire.LogEntry{Proposals: []*wire.Proposal{proposal}})
	if err != nil {
		return nil, err
	}
	r.machine.ReportRemovals(writes, applied.Results[0].Writes)
	return applied.Results[0].Writes, nil
}

func (r *replica) GetStatus() *pb.GetStatusResponse {
	interval, summary := r.refreshView(), r.GetSummary()
	return &pb.GetStatusResponse{
		Node: nodeName, Site: nodeName, Leader: nodeName, ClusterId: nodeName, Phase: recovery.PhaseServing, Ready: true,
		AppliedIndex: summary.Index, CommitIndex: summary.Index, ReleasedIndex: summary.Index, HistoryId: summary.GetHistoryID(),
		TimeFloor: summary.Floor.ToProto(), Interval: interval.ToProto(),
		GrantCount: uint64(r.machine.GetGrantCount()), ClusterFormat: uint32(summary.GetClusterFormat()),
	}
}

func (r *replica) GetSummary() *tables.Summary { return r.machine.GetSummary() }

func (r *replica) GetAppliedState() (state.AppliedState, *apierror.Error) {
	return state.AppliedState{Machine: r.machine, Summary: r.GetSummary()}, nil
}

func (r *replica) GetTimeBounds() model.TimeBounds {
	return model.TimeBounds{Interval: r.refreshView(), IsConfirmed: true}
}

func (*replica) ObserveCaller(*clock.CallerTimebase, int64) clock.Stamp       { return clock.Stamp{} }
func (*replica) ConfirmReadiness(context.Context) *apierror.Error             { return nil }
func (*replica) GetReadiness() *apierror.Error                                { return nil }
func (*replica) ServeStatus(func() *pb.GetStatusResponse)                     {}
func (*replica) AuthenticateByPeers(*wire.Caller) *apierror.Error             { return nil }
func (*replica) CollectPeerStatuses() []*pb.GetStatusResponse                 { return nil }
func (*replica) StageNode(*wire.StagedNode) error                             { return errNoCluster }
func (*replica) AcceptDataLoss(*wire.Caller, *pb.AcceptDataLossRequest) error { return errNoCluster }
func (*replica) ConfirmDisks(*wire.Caller) error                              { return errNoCluster }
