package service

import (
	"context"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// laggingReplica has a state in which every caller is valid. Its peers answer with refusal.
type laggingReplica struct {
	outageReplica
	isReady bool
	refusal *apierror.Error
}

func (r laggingReplica) AuthenticateByPeers(*wire.Caller) *apierror.Error { return r.refusal }
func (laggingReplica) ConfirmReadiness(context.Context) *apierror.Error   { return nil }

func (r laggingReplica) GetStatus() *pb.GetStatusResponse {
	return &pb.GetStatusResponse{Ready: r.isReady, Phase: recovery.PhaseRejoining}
}

func TestReplicaThatIsBehindRefusesItsStatusToACallerThatAPeerRefuses(t *testing.T) {
	f, revoked := statetest.NewFixture(t), apierror.New(apierror.Unauthenticated, "the certificate is revoked")
	for _, test := range []struct {
		isReady           bool
		refusal, expected *apierror.Error
	}{{false, revoked, revoked}, {false, nil, nil}, {true, revoked, nil}} {
		bounds := model.TimeBounds{Interval: model.Interval{Earliest: f.Now, Latest: f.Now}, IsConfirmed: true}
		s := &service{Options: Options{Replica: laggingReplica{outageReplica{fixture: f, bounds: bounds}, test.isReady, test.refusal}}}
		status, err := s.GetStatus(authn.WithCaller(t.Context(), statetest.NewCaller("alice")), &pb.GetStatusRequest{})
		testutil.RequireEqual(t, "the refusal", apierror.From(err), test.expected)
		testutil.RequireEqual(t, "the presence of a status", status != nil, test.expected == nil)
	}
}
