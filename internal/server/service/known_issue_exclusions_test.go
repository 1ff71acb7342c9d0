package service

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

// lookupReplica is ready, and reads at the fixture's time.
type lookupReplica struct{ outageReplica }

func (lookupReplica) GetReadiness() *apierror.Error { return nil }

func (r lookupReplica) Read(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return query(r.fixture.NewReader(), r.fixture.GetInterval())
}

// The context of a JSON call has no gRPC metadata. A client of version 0.4.0 ignores the exclusions in the response.
func TestKnownIssueJSONCallerWithoutTheHeaderGetsAResultWithExclusions(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `grant {subject: "alice" resource: "ledger/**" actions: "read" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `put_deny_rule {name: "secret" resource: "ledger/secret/**" actions: "read" ttl {seconds: 3600}}`)
	bounds := model.TimeBounds{Interval: f.GetInterval(), IsConfirmed: true}
	replica := lookupReplica{outageReplica{fixture: f, bounds: bounds}}
	s := &service{Options: Options{Replica: replica, Admission: admission.NewController(1, 1<<30)}}
	ctx, request := authn.WithCaller(t.Context(), statetest.NewCaller("admin")), &pb.ListResourcesRequest{Subject: "alice", Action: "read"}
	_, err := s.ListResources(metadata.NewIncomingContext(ctx, metadata.MD{}), request)
	testutil.RequireEqual(t, "the refusal over gRPC", apierror.From(err), errUnreadExclusions)
	testutil.ExpectFailure(t, "got a result with exclusions", func() error {
		response, err := s.ListResources(ctx, request)
		if hasExclusions(response.GetResources()) {
			return errors.New("the JSON caller got a result with exclusions, although it has not stated that it reads them")
		}
		return err
	})
}
