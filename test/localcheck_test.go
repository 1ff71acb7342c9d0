//go:build integration

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/localcheck"
	"polaris.example/grantd/test/harness"
)

var _ middleware.Checker = (*localcheck.Checker)(nil)

func newClientAs(t *testing.T, cluster *devcluster.Cluster, credentials devcluster.Credentials) *client.Client {
	sdk, err := cluster.NewClient("a", credentials)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// startLocalChecker also starts a witness.
func startLocalChecker(t *testing.T, sdk *client.Client, scope string) (_ *localcheck.Checker, stopWitness func()) {
	// The path of t.TempDir can be too long for a socket.
	directory, err := os.MkdirTemp("", "grantd-witness-") //nolint:usetesting // See above.
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	socket := filepath.Join(directory, "witness.sock")
	ctx, stopWitness := context.WithCancel(t.Context())
	go func() { _ = witness.RunCounter(ctx, witness.Options{SocketPath: socket}) }()
	checker, err := localcheck.New(sdk, localcheck.Config{Scope: []string{scope}, WitnessSocket: socket, HasContinuousClock: true})
	harness.RequireNoError(t, err)
	t.Cleanup(checker.Close)
	return checker, stopWitness
}

// requireLocalReason fails at the first answer with another reason, and returns after a local one.
func requireLocalReason(t *testing.T, checker *localcheck.Checker, query client.Query, expected client.Reason) (decision client.Decision) {
	t.Helper()
	for ctx, isLocal := harness.NewContext(t), false; !isLocal; {
		var err error
		if decision, isLocal = checker.TryCheck(query); !isLocal {
			decision, err = checker.Check(ctx, query)
		}
		if err == nil && (decision.Reason != expected || decision.Allowed != (expected == client.Allowed)) || ctx.Err() != nil {
			t.Fatalf("the check returned %+v, %v with the status %+v; expected a local %v", decision, err, checker.GetStatus(), expected)
		}
	}
	return decision
}

func TestInProcessChecksFollowEveryAcknowledgedWrite(t *testing.T) {
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	admin, request := newClientAs(t, cluster, cluster.Admin), harness.NewCheckRequest(t)
	query := client.Query{Subject: request.Subject, Action: request.Action, Resource: request.Resource}
	checker, stopWitness := startLocalChecker(t, admin, "reports/**")
	harness.RequireNoError(t, checker.WaitUntilReady(ctx))
	requireLocalReason(t, checker, query, client.NoGrant)
	writer := harness.NewCaller(t, harness.GRPC, cluster, "c1", cluster.Admin)
	for range 5 {
		created := writer.RequireGrant(request)
		decision := requireLocalReason(t, checker, query, client.Allowed)
		if !decision.Allowed || decision.GrantID != created.GrantId || !decision.ExpiresAt.Equal(created.ExpiresAt.AsTime()) {
			t.Fatalf("the decision is %+v, expected one by {%v}", decision, created)
		}
		writer.RequireWrite(&pb.RevokeRequest{GrantId: created.GrantId})
		requireLocalReason(t, checker, query, client.Revoked)
	}

	quorum, outside, invalid := query, query, query
	quorum.Quorum, outside.Resource, invalid.Resource = true, "mail/inbox", "reports//q1"
	for _, forwarded := range []client.Query{quorum, outside, invalid} {
		if decision, isLocal := checker.TryCheck(forwarded); isLocal {
			t.Errorf("%+v got the local answer %+v, expected none", forwarded, decision)
		}
	}
	if counts := checker.GetStatus().ForwardedCounts; counts["quorum"] != 1 || counts["out_of_scope"] != 1 {
		t.Errorf("the forwarded checks are %v, expected one each for quorum and out_of_scope", counts)
	}
	stopWitness()
	harness.WaitUntil(t, func() error {
		if err := checker.GetStatus().Err; !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("the status has the error %w, expected that the witness's socket is missing", err)
		}
		return nil
	})
	if decision, isLocal := checker.TryCheck(query); isLocal {
		t.Errorf("got the local answer %+v without a witness, expected none", decision)
	}
}

func TestFeedNeedsTheRoleForItsScope(t *testing.T) {
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	subject := harness.NewCheckRequest(t).Subject
	credentials, err := cluster.IssueCredentials(subject)
	harness.RequireNoError(t, err)
	admin, sdk := newClientAs(t, cluster, cluster.Admin), newClientAs(t, cluster, credentials)
	requireRefusal := func(checker *localcheck.Checker, _ func()) {
		t.Helper()
		defer checker.Close()
		if err := checker.WaitUntilReady(ctx); status.Code(err) != codes.PermissionDenied {
			t.Fatalf("WaitUntilReady returned %v, expected PERMISSION_DENIED", err)
		}
	}
	requireRefusal(startLocalChecker(t, sdk, "reports/**"))
	_, err = admin.AddRole(ctx, &pb.RoleRequest{Subject: subject, Role: "checker"})
	harness.RequireNoError(t, err)
	requireRefusal(startLocalChecker(t, sdk, "reports/**"))

	_, err = admin.AddRole(ctx, &pb.RoleRequest{Subject: subject, Role: "agent", Scopes: []string{"reports/**"}})
	harness.RequireNoError(t, err)
	requireRefusal(startLocalChecker(t, sdk, "*/q1"))
	checker, _ := startLocalChecker(t, sdk, "reports/*/summary")
	harness.WaitUntil(t, func() error { return checker.GetStatus().Err })

	_, err = admin.RemoveRole(ctx, &pb.RoleRequest{Subject: subject, Role: "agent"})
	harness.RequireNoError(t, err)
	requireRefusal(checker, nil)
}
