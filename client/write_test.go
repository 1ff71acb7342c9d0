package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

var errOutcomeUnknown = apierror.New(apierror.OutcomeUnknown, "timed out")

// revokeScript answers the attempts at a revoke with its errors in order, then with
// the last one for ever, and records their operation IDs.
type revokeScript struct {
	errors []error
	mutex  sync.Mutex
	ids    []string
}

func (s *revokeScript) handleRevoke(_ context.Context, request *pb.RevokeRequest) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ids = append(s.ids, request.GetOperationId())
	return s.errors[min(len(s.ids), len(s.errors))-1]
}

func (s *revokeScript) listDistinctIDs() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Compact(slices.Clone(s.ids))
}

func newTimestampError(reason, key string, instant time.Time) *apierror.Error {
	err := apierror.New(reason, "bad timestamp")
	err.Metadata = map[string]string{key: instant.Format(time.RFC3339Nano)}
	return err
}

func getOperationTime(t *testing.T, text string) time.Time {
	t.Helper()
	id, err := uuid.Parse(text)
	if err != nil || id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		t.Fatalf("%q is not a UUIDv7", text)
	}
	return time.Unix(id.Time().UnixTime())
}

func TestNewOperationIDHasTheCurrentTime(t *testing.T) {
	before := time.Now().Truncate(time.Millisecond)
	if instant := getOperationTime(t, client.NewOperationID()); instant.Before(before) || instant.After(time.Now()) {
		t.Errorf("got time %v, expected the present", instant)
	}
}

func TestWriteRetries(t *testing.T) {
	clusterTime := time.Now().Add(48 * time.Hour).Add(123 * time.Microsecond)
	errSkewed := newTimestampError(apierror.OperationIDSkewed, "cluster_time", clusterTime)
	errWindowClosed := newTimestampError(apierror.RetryWindowClosed, "min_operation_time", clusterTime)
	errNotFound := apierror.New(apierror.GrantNotFound, "no such grant")
	for _, test := range []struct {
		name            string
		callerID        string
		errors          []error
		timeout         time.Duration
		expectedReason  string
		expectedIDCount int
	}{
		{
			name: "keeps the ID across failures", errors: []error{errNoQuorum, errOutcomeUnknown, errNoQuorum, errNoQuorum, nil},
			expectedIDCount: 1,
		},
		{name: "reports a refusal", errors: []error{errNotFound, nil}, expectedReason: client.ReasonGrantNotFound, expectedIDCount: 1},
		{
			name: "reports a recorded refusal after an unknown outcome", errors: []error{errOutcomeUnknown, errNotFound},
			expectedReason: client.ReasonGrantNotFound, expectedIDCount: 1,
		},
		{
			name: "remembers an unknown outcome", errors: []error{errOutcomeUnknown, errNoQuorum}, timeout: time.Second,
			expectedReason: client.ReasonOutcomeUnknown, expectedIDCount: 1,
		},
		{name: "corrects its own skewed ID", errors: []error{errNoQuorum, errSkewed, nil}, expectedIDCount: 2},
		{name: "corrects its own ID after a data loss", errors: []error{errWindowClosed, nil}, expectedIDCount: 2},
		{name: "repeats a revoke that a data loss may have undone", errors: []error{errOutcomeUnknown, errWindowClosed, nil}, expectedIDCount: 2},
		{name: "stops correcting", errors: []error{errSkewed}, expectedReason: client.ReasonOperationIDSkewed, expectedIDCount: 3},
		{
			name: "keeps the caller's skewed ID", callerID: client.NewOperationID(), errors: []error{errSkewed, nil},
			expectedReason: client.ReasonOperationIDSkewed, expectedIDCount: 1,
		},
		{
			name: "keeps a skewed ID after an unknown outcome", errors: []error{errOutcomeUnknown, errSkewed, nil},
			expectedReason: client.ReasonOutcomeUnknown, expectedIDCount: 1,
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster := newFakeCluster(t)
			script := &revokeScript{errors: test.errors}
			cluster.addReplica("a1").onRevoke = script.handleRevoke
			if test.timeout != 0 {
				cluster.config.CallTimeout = test.timeout
			}
			request := &pb.RevokeRequest{OperationId: test.callerID, GrantId: "g"}
			_, err := cluster.newReadyClient().Revoke(t.Context(), request)
			if test.expectedReason == "" {
				testutil.RequireNoError(t, err)
			} else {
				requireReason(t, err, test.expectedReason)
			}
			ids := script.listDistinctIDs()
			if len(ids) != test.expectedIDCount || ids[len(ids)-1] != request.GetOperationId() {
				t.Fatalf("sent IDs %v and stored %q, expected %d IDs and the last stored", ids, request.GetOperationId(), test.expectedIDCount)
			}
			if test.expectedReason == client.ReasonOutcomeUnknown && client.AsError(err).Metadata["operation_id"] != ids[0] {
				t.Errorf("%+v does not carry operation ID %s", client.AsError(err), ids[0])
			}
			if test.callerID == "" && !operationid.IsReplaceable(uuid.MustParse(ids[0])) {
				t.Errorf("the client minted the ID %s, expected a replaceable one", ids[0])
			}
			if len(ids) > 1 && getOperationTime(t, ids[1]).Sub(clusterTime).Abs() > time.Minute {
				t.Errorf("the corrected ID has time %v, expected about %v", getOperationTime(t, ids[1]), clusterTime)
			}
		})
	}
}

func TestWriteThatWasNeverSentHasAKnownOutcome(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1").stopServer()
	cluster.config.CallTimeout = 100 * time.Millisecond
	_, err := cluster.newClient().Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
	requireReason(t, err, client.ReasonUnreachable)
}

// The others fail at first, as during the election that follows the leader's pause.
func TestWriteLeavesASilentReplica(t *testing.T) {
	cluster := newFakeCluster(t)
	silent, others := &revokeScript{errors: []error{nil}}, &revokeScript{errors: []error{errNoQuorum, errNoQuorum, errNoQuorum, nil}}
	a1 := cluster.addReplica("a1")
	a1.onRevoke = silent.handleRevoke
	cluster.addReplica("b1").onRevoke = others.handleRevoke
	cluster.addReplica("c1").onRevoke = others.handleRevoke
	sdk := cluster.newReadyClient()
	a1.isPaused.Store(true)
	request := &pb.RevokeRequest{GrantId: "g"}
	_, err := sdk.Revoke(t.Context(), request)
	testutil.RequireNoError(t, err)
	if ids := slices.Compact(
		append(silent.listDistinctIDs(), others.listDistinctIDs()...),
	); !slices.Equal(
		ids,
		[]string{request.GetOperationId()},
	) {
		t.Errorf("sent IDs %v, expected only %s", ids, request.GetOperationId())
	}
}

func TestEveryKindOfWriteGetsAnOperationID(t *testing.T) {
	fields := (&pb.Write{}).ProtoReflect().Descriptor().Oneofs().ByName("operation").Fields()
	request := &pb.BatchWriteRequest{}
	for i := range fields.Len() {
		write := &pb.Write{}
		write.ProtoReflect().Mutable(fields.Get(i))
		request.Writes = append(request.Writes, write)
	}
	cluster := newFakeCluster(t)
	cluster.addReplica("a1").onBatch = func(*pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		return nil, apierror.New(apierror.LimitExceeded, "too large")
	}
	_, err := cluster.newClient().BatchWrite(t.Context(), request)
	requireReason(t, err, client.ReasonLimitExceeded)
	for _, write := range request.GetWrites() {
		getOperationTime(t, client.GetOperationID(write))
	}
}

func TestErrorOfAProxyIsRetriedWithTheSameID(t *testing.T) {
	cluster, script := newFakeCluster(t), &revokeScript{errors: []error{status.Error(codes.Unknown, "HTTP status code 500"), nil}}
	cluster.addReplica("a1").onRevoke = script.handleRevoke
	_, err := cluster.newReadyClient().Revoke(t.Context(), &pb.RevokeRequest{GrantId: "g"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "ID count", len(script.listDistinctIDs()), 1)
}

func TestLoweredClusterTimeReplacesTheMinimumOperationTime(t *testing.T) {
	now := time.Now()
	cluster, script := newFakeCluster(t), &revokeScript{errors: []error{
		newTimestampError(apierror.RetryWindowClosed, "min_operation_time", now.Add(24*time.Hour)),
		newTimestampError(apierror.OperationIDSkewed, "cluster_time", now), nil,
	}}
	cluster.addReplica("a1").onRevoke = script.handleRevoke
	request := &pb.RevokeRequest{GrantId: "g"}
	_, err := cluster.newReadyClient().Revoke(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "offset of the last ID", getOperationTime(t, request.OperationId).Sub(now).Round(time.Hour), 0)
}

func TestEmptyActionsAreNotSentAsAll(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	sdk := cluster.newClient()
	request := &pb.RequestAccessRequest{Entitlement: "e", Justification: "incident", Actions: []string{}}
	_, err := sdk.RequestAccess(t.Context(), request)
	requireReason(t, err, apierror.InvalidArgument)
	writes := []*pb.Write{{Operation: &pb.Write_RequestAccess{RequestAccess: request}}}
	_, err = sdk.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: writes})
	requireReason(t, err, apierror.InvalidArgument)
}

func TestCallMethodRefusesOtherMethodsAndRequests(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.addReplica("a1")
	sdk := cluster.newClient()
	for method, request := range map[string]proto.Message{
		"Grant": &pb.GrantRequest{},
		pb.PermissionService_Check_FullMethodName:  &pb.CheckRequest{},
		pb.AuditService_Watch_FullMethodName:       &pb.WatchRequest{},
		pb.PermissionService_Grant_FullMethodName:  &pb.RevokeRequest{},
		pb.PermissionService_Revoke_FullMethodName: nil,
	} {
		_, err := sdk.CallMethod(t.Context(), method, request)
		requireReason(t, err, client.ReasonInvalidArgument)
	}
}
