package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/test/harness"
)

const (
	// clockError allows for the slewing of the machine's wall clock during a test.
	clockError = 2 * time.Millisecond
	// callTimeout outlasts every pause, so that a call that waited for a paused node is answered and verified.
	callTimeout = 20 * time.Second
	// refusalTimeout is how long a node that must decide nothing gets to prove otherwise.
	refusalTimeout = 1500 * time.Millisecond

	action, resource = "read", "reports/q1"
)

// checkPath is one way for a check to reach a replica.
type checkPath string

const (
	unaryPath        checkPath = "unary"
	unaryQuorumPath  checkPath = "unary quorum"
	streamPath       checkPath = "stream"
	streamQuorumPath checkPath = "stream quorum"
	// grpcStreamPath is the SDK's fallback from a direct stream.
	grpcStreamPath checkPath = "gRPC stream"
	// pendingBatchPath is a BatchCheck with allow_pending.
	pendingBatchPath checkPath = "pending batch"
)

var checkPaths = []checkPath{unaryPath, unaryQuorumPath, streamPath, streamQuorumPath, grpcStreamPath, pendingBatchPath}

// recorder sends calls to single nodes as the admin, and records them. Only the
// methods that start with "require" fail the test; the others suit any goroutine.
type recorder struct {
	t       *testing.T
	history *history.History
	// getTime is the clock of the load driver.
	getTime func() history.Time
	// stubsByNode maps the name of a node or an agent to its pb.PermissionServiceClient.
	stubsByNode sync.Map
	// The clients in proxiedSDKsByNode reach their node through a proxy that terminates TLS.
	sdksByNode, proxiedSDKsByNode map[string]*client.Client
}

func newRecorder(t *testing.T, cluster *devcluster.Cluster) *recorder {
	status, err := cluster.GetStatus(t.Context(), voters[0])
	lacksRemovalReports := err == nil && status.GetReady() && status.GetClusterFormat() < uint32(migration.Format2)
	r := &recorder{
		t:                 t,
		history:           history.New(history.Options{ClockError: clockError, LacksRemovalReports: lacksRemovalReports}),
		sdksByNode:        map[string]*client.Client{},
		proxiedSDKsByNode: map[string]*client.Client{},
	}
	tlsConfig, err := client.NewTLSConfig(cluster.CAFile, cluster.Admin.CertFile, cluster.Admin.KeyFile)
	harness.RequireNoError(t, err)
	// A short back-off reaches a restarted node in its first moments.
	reconnect := grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1, MaxDelay: 50 * time.Millisecond},
		MinConnectTimeout: callTimeout,
	}
	for _, node := range cluster.Nodes {
		connection, err := grpc.NewClient(
			node.GRPCAddress,
			grpc.WithTransportCredentials(credentials.NewTLS(tlsConfig)),
			grpc.WithConnectParams(reconnect),
		)
		harness.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		settings := client.Config{
			Endpoints: []client.Endpoint{{Address: node.GRPCAddress}}, TLSConfig: tlsConfig, DisableDiscovery: true, CheckTimeout: callTimeout,
		}
		r.stubsByNode.Store(node.Name, pb.NewPermissionServiceClient(connection))
		r.sdksByNode[node.Name] = newSDK(t, settings)
		settings.Dial = newTLSProxy(t, cluster, tlsConfig)
		r.proxiedSDKsByNode[node.Name] = newSDK(t, settings)
	}
	return r
}

func (r *recorder) getStub(node string) pb.PermissionServiceClient {
	stub, _ := r.stubsByNode.Load(node)
	return stub.(pb.PermissionServiceClient)
}

// newSDK returns a client that is closed when the test ends.
func newSDK(t *testing.T, settings client.Config) *client.Client {
	sdk, err := client.New(settings)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func newSubject() string { return "user:" + client.NewOperationID() }

func newGrant(subject string, ttl time.Duration) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: client.NewOperationID(), Subject: subject, Actions: []string{action}, Resource: resource, Ttl: durationpb.New(ttl),
	}}}
}

func newRevoke(target *pb.Grant) *pb.Write {
	return &pb.Write{
		Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: target.GetGrantId()}},
	}
}

// sendCheck checks subject once. The Failure of the result is set if the node did not decide.
func (r *recorder) sendCheck(ctx context.Context, node string, path checkPath, subject string) history.Check {
	decideCheck := func(ctx context.Context) (client.Decision, error) { return r.decideCheck(ctx, node, path, subject) }
	return r.recordCheck(ctx, node+" "+string(path), client.Query{Subject: subject, Action: action, Resource: resource}, decideCheck)
}

// recordCheck records what decideCheck answers to query. label names the node in a report.
func (r *recorder) recordCheck(
	ctx context.Context, label string, query client.Query, decideCheck func(context.Context) (client.Decision, error),
) history.Check {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	check := history.Check{
		Call: history.Call{Start: r.getTime(), Node: label}, Subject: query.Subject, Action: query.Action, Resource: query.Resource,
		Level: groupload.GetLevel(query.Context),
	}
	decision, err := decideCheck(ctx)
	check.End = r.getTime()
	if err != nil {
		check.Failure = apierror.From(err).Reason
	} else {
		check.Reason, check.GrantID, check.Index = decision.Reason, decision.GrantID, decision.Index
		check.Earliest, check.Latest = history.Time(decision.Earliest.UnixNano()), history.Time(decision.Latest.UnixNano())
		if decision.GrantID != "" {
			check.ExpiresAt = history.Time(decision.ExpiresAt.UnixNano())
		}
		if decision.Allowed != (decision.Reason == pb.Reason_ALLOWED) {
			check.Reason = pb.Reason_REASON_UNSPECIFIED // which both checkers reject
		}
	}
	r.history.RecordCheck(&check)
	return check
}

func (r *recorder) decideCheck(ctx context.Context, node string, path checkPath, subject string) (client.Decision, error) {
	query := client.Query{Subject: subject, Action: action, Resource: resource, Quorum: path == streamQuorumPath}
	request := &pb.CheckRequest{Subject: subject, Action: action, Resource: resource}
	switch path {
	case streamPath, streamQuorumPath:
		return r.sdksByNode[node].Check(ctx, query)
	case grpcStreamPath:
		return r.proxiedSDKsByNode[node].Check(ctx, query)
	case pendingBatchPath:
		return r.decideInBatch(ctx, node, request)
	case unaryQuorumPath:
		request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	}
	response, err := r.getStub(node).Check(ctx, request)
	return newDecision(response), err
}

// decideInBatch sends request beside a check that waits for no write, and then alone if it was left pending.
func (r *recorder) decideInBatch(ctx context.Context, node string, request *pb.CheckRequest) (client.Decision, error) {
	batch := &pb.BatchCheckRequest{
		AllowPending: true,
		Checks:       []*pb.CheckRequest{request, {Subject: "user:nobody", Action: action, Resource: resource}},
	}
	for ; ; batch.Checks = batch.Checks[:1] {
		response, err := r.getStub(node).BatchCheck(ctx, batch)
		if err != nil {
			return client.Decision{}, err
		}
		// Both checkers reject a PENDING result that is alone or reveals anything.
		result := response.GetResults()[0]
		if result.GetReason() != pb.Reason_PENDING || len(batch.Checks) == 1 || result.GetAllowed() || result.GetGrantId() != "" ||
			result.GetExpiresAt() != nil {
			return newDecision(result), nil
		}
	}
}

func newDecision(response *pb.CheckResponse) client.Decision {
	return client.Decision{
		Allowed: response.GetAllowed(), Reason: response.GetReason(), GrantID: response.GetGrantId(), ExpiresAt: response.GetExpiresAt().AsTime(),
		Index: response.GetIndex(), Earliest: response.GetInterval().GetEarliest().AsTime(), Latest: response.GetInterval().GetLatest().AsTime(),
	}
}

// sendWrites makes one attempt. It returns the first failure, of the call or of a write.
func (r *recorder) sendWrites(ctx context.Context, node string, writes ...*pb.Write) ([]*pb.WriteResult, *apierror.Error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	call := history.Call{Start: r.getTime(), Node: node}
	response, err := r.getStub(node).BatchWrite(ctx, &pb.BatchWriteRequest{Writes: writes})
	call.End = r.getTime()
	failure := apierror.From(err)
	for index, write := range writes {
		record := history.Write{Call: call, Caller: deployment.DefaultAdmin, Request: write, Err: err}
		if err == nil {
			record.Result = response.GetResults()[index]
		}
		if failure == nil {
			failure = apierror.FromProto(record.Result.GetError())
		}
		r.history.RecordWrite(record)
	}
	return response.GetResults(), failure
}

// requireOutcome repeats writes at node until their outcome is known.
func (r *recorder) requireOutcome(node string, writes ...*pb.Write) (results []*pb.WriteResult, failure *apierror.Error) {
	r.t.Helper()
	harness.WaitUntil(r.t, func() error {
		if results, failure = r.sendWrites(r.t.Context(), node, writes...); failure != nil && history.IsOutcomeUnknown(failure) {
			return fmt.Errorf("write {%v} at %s: %w", writes[0], node, failure)
		}
		return nil
	})
	return results, failure
}

func (r *recorder) requireWrite(node string, write *pb.Write) *pb.WriteResult {
	r.t.Helper()
	results, failure := r.requireOutcome(node, write)
	if failure != nil {
		r.t.Fatalf("write {%v} at %s: %v", write, node, failure)
	}
	return results[0]
}

// requireGrant issues a one-hour grant to a new subject.
func (r *recorder) requireGrant(node string) *pb.Grant {
	r.t.Helper()
	return r.requireWrite(node, newGrant(newSubject(), time.Hour)).GetGrant()
}

// requireRetry fails unless write returns its original result at each of nodes.
func (r *recorder) requireRetry(write *pb.Write, original *pb.WriteResult, nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		if result := r.requireWrite(node, write); !proto.Equal(result, original) {
			r.t.Fatalf("the retry at %s returned {%v}, expected the original {%v}", node, result, original)
		}
	}
}

func (r *recorder) requireRejection(node string, write *pb.Write, expectedReason string) {
	r.t.Helper()
	if _, failure := r.requireOutcome(node, write); failure == nil || failure.Reason != expectedReason {
		r.t.Fatalf("write {%v} at %s returned %v, expected %s", write, node, failure, expectedReason)
	}
}

// requireReason checks the subject of target at each of nodes. A node may refuse at first, but its first decision is final.
func (r *recorder) requireReason(target *pb.Grant, expected pb.Reason, nodes ...string) {
	r.t.Helper()
	for _, node := range nodes {
		var check history.Check
		harness.WaitUntil(r.t, func() error {
			if check = r.sendCheck(r.t.Context(), node, unaryPath, target.GetSubject()); check.Failure != "" {
				return fmt.Errorf("check at %s: %s", node, check.Failure)
			}
			return nil
		})
		if check.Reason != expected {
			r.t.Fatalf("the check of {%v} returned %+v, expected %s", target, check, expected)
		}
	}
}

// requireUndecidedChecks checks the subject of target at each of nodes on every path, and fails if any is decided.
func (r *recorder) requireUndecidedChecks(target *pb.Grant, nodes ...string) {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), refusalTimeout)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, node := range nodes {
		for _, path := range checkPaths {
			calls.Go(func() {
				if check := r.sendCheck(ctx, node, path, target.GetSubject()); check.Failure == "" {
					r.t.Errorf("a check was decided, expected a refusal: %+v", check)
				}
			})
		}
	}
}
