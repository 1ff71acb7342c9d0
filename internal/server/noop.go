package server

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

var (
	errNoState  = apierror.New(apierror.FailedPrecondition, "the no-op backend has no state")
	noopSummary = &tables.Summary{Membership: &wire.Membership{}, Access: &access.Policy{}}
)

// NoopBackend answers every check with NO_GRANT at once and stores nothing. A
// Server with this Backend measures the transports alone: the benchmark's roofline.
type NoopBackend struct{}

// TryChecks denies every check.
func (NoopBackend) TryChecks(batch *protocol.CheckBatch) bool {
	for index := range batch.Checks {
		if check := &batch.Checks[index]; !check.Decided {
			check.Decided, check.Decision.Reason = true, pb.Reason_NO_GRANT
		}
	}
	return true
}

// WaitForChecks has nothing to wait for.
func (NoopBackend) WaitForChecks(_ context.Context, _ *protocol.CheckBatch, resume func()) { resume() }

// ObserveCaller ignores the stamp.
func (NoopBackend) ObserveCaller(*clock.CallerTimebase, int64) clock.Stamp { return clock.Stamp{} }

// Write refuses.
func (NoopBackend) Write(context.Context, *wire.Caller, []*pb.Write) ([]*pb.WriteResult, error) {
	return nil, errNoState
}

// Read refuses.
func (NoopBackend) Read(context.Context, *wire.Caller, func(*queries.Reader, model.Interval) error) error {
	return errNoState
}

// ReadByQuorum refuses.
func (NoopBackend) ReadByQuorum(context.Context, *wire.Caller, func(*queries.Reader, model.Interval) error) error {
	return errNoState
}

// GetAppliedState refuses.
func (NoopBackend) GetAppliedState() (state.AppliedState, *apierror.Error) {
	return state.AppliedState{}, errNoState
}

// GetStatus describes a ready node.
func (NoopBackend) GetStatus() *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Node: "noop", Phase: "serving", Ready: true}
}

// ConfirmReadiness reports ready.
func (NoopBackend) ConfirmReadiness(context.Context) *apierror.Error { return nil }

// GetReadiness reports ready.
func (NoopBackend) GetReadiness() *apierror.Error { return nil }

// StageNode refuses.
func (NoopBackend) StageNode(*wire.StagedNode) error { return errNoState }

// GetSummary returns an empty state.
func (NoopBackend) GetSummary() *tables.Summary { return noopSummary }

// GetTimeBounds implements service.Replica.
func (NoopBackend) GetTimeBounds() model.TimeBounds { return model.TimeBounds{IsConfirmed: true} }

// ConfirmDisks refuses.
func (NoopBackend) ConfirmDisks(*wire.Caller) error { return errNoState }

// AcceptDataLoss refuses.
func (NoopBackend) AcceptDataLoss(*wire.Caller, *pb.AcceptDataLossRequest) error { return errNoState }

// ServeStatus does nothing, because there are no peers.
func (NoopBackend) ServeStatus(func() *pb.GetStatusResponse) {}

// AuthenticateByPeers refuses nobody, because there are no peers.
func (NoopBackend) AuthenticateByPeers(*wire.Caller) *apierror.Error { return nil }

// CollectPeerStatuses returns none.
func (NoopBackend) CollectPeerStatuses() []*pb.GetStatusResponse { return nil }
