package service

import (
	"context"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// isolatedReplica has a lease, and reaches no quorum.
type isolatedReplica struct{ stateReplica }

func (isolatedReplica) ReadByQuorum(context.Context, *wire.Caller, func(*queries.Reader, model.Interval) error) error {
	return check.ErrNoQuorum
}

func TestExplainTakesTheRequestedQuorumRound(t *testing.T) {
	replica := isolatedReplica{stateReplica{fixture: statetest.NewFixture(t)}}
	s := &service{Options: Options{Replica: replica, Admission: admission.NewController(1, 1<<30)}}
	ctx := authn.WithCaller(t.Context(), statetest.NewCaller("admin"))
	request := &pb.CheckRequest{Subject: "admin", Action: "read", Resource: "docs"}
	if _, err := s.Explain(ctx, request); err != nil {
		t.Fatalf("Explain under the lease failed: %v", err)
	}
	request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	_, err := s.Explain(ctx, request)
	statetest.RequireReason(t, apierror.From(err), apierror.NoQuorum)
}
