package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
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

func TestBatchWriteRetriesOnlyRetryableItems(t *testing.T) {
	cluster := newFakeCluster(t)
	errSkewed := newTimestampError(apierror.OperationIDSkewed, "cluster_time", time.Now())
	// The grant ID of each write selects the errors of its successive attempts.
	errorsByGrant := map[string][]*apierror.Error{
		"succeeds":  {nil},
		"retried":   {errOutcomeUnknown, errNoQuorum, nil},
		"refused":   {apierror.New(apierror.GrantNotFound, "no such grant")},
		"corrected": {errSkewed, nil},
		"unknown":   {errOutcomeUnknown, errSkewed},
	}
	idsByGrant := make(map[string][]string)
	cluster.addReplica("a1").onBatch = func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		response := &pb.BatchWriteResponse{}
		for _, write := range request.GetWrites() {
			name := write.GetRevoke().GetGrantId()
			result := &pb.WriteResult{Index: 7}
			if err := errorsByGrant[name][len(idsByGrant[name])]; err != nil {
				result = &pb.WriteResult{Error: err.ToProto()}
			}
			idsByGrant[name] = append(idsByGrant[name], client.GetOperationID(write))
			response.Results = append(response.Results, result)
		}
		return response, nil
	}
	expected := []struct {
		name, reason string
		idCount      int
	}{
		{"succeeds", "", 1}, {"retried", "", 1}, {"refused", client.ReasonGrantNotFound, 1}, {"corrected", "", 2},
		{"unknown", client.ReasonOutcomeUnknown, 1},
	}
	request := &pb.BatchWriteRequest{}
	for _, item := range expected {
		request.Writes = append(request.Writes, &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{GrantId: item.name}}})
	}
	response, err := cluster.newClient().BatchWrite(t.Context(), request)
	testutil.RequireNoError(t, err)
	for i, item := range expected {
		ids := idsByGrant[item.name]
		if result := response.GetResults()[i]; result.GetError().GetReason() != item.reason ||
			len(ids) != len(errorsByGrant[item.name]) || len(slices.Compact(slices.Clone(ids))) != item.idCount {
			t.Errorf("%s: got %v after attempts with IDs %v, expected %+v", item.name, result, ids, item)
		}
	}
}

func TestEveryKindOfWriteGetsAnOperationID(t *testing.T) {
	fields := (&pb.Write{}).ProtoReflect().Descriptor().Fields()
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

func TestBatchIsNotHedgedWhileItQueuesBehindTheClientsOwn(t *testing.T) {
	grant := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
	revoke := &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}
	for name, test := range map[string]struct {
		earlier, later   *pb.Write
		expectedIsHedged bool
	}{
		"grants behind grants":   {grant, grant, false},
		"revokes behind revokes": {revoke, revoke, false},
		"revokes beside grants":  {grant, revoke, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := newFakeCluster(t)
			batchSizes := make(chan int, 8)
			blockBatch := func(request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
				batchSizes <- len(request.GetWrites())
				<-t.Context().Done()
				return nil, errOutcomeUnknown
			}
			cluster.addReplica("a1").onBatch = blockBatch
			cluster.addReplica("a2").onBatch = blockBatch
			sdk := cluster.newReadyClient()
			startBatch := func(write *pb.Write, writeCount int) {
				request := proto.CloneOf(&pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{write}, writeCount)})
				go func() { _, _ = sdk.BatchWrite(t.Context(), request) }() // It fails when the test ends.
				testutil.RequireEqual(t, "the size of the received batch", <-batchSizes, writeCount)
			}
			startBatch(test.earlier, 2000)
			startBatch(test.later, 2)
			time.Sleep(time.Second)
			testutil.RequireEqual(t, "the later batch is hedged", len(batchSizes) > 0, test.expectedIsHedged)
		})
	}
}

func TestQueuedBatchOutlastsTheCallTimeout(t *testing.T) {
	const writeCount = 5000
	cluster := newFakeCluster(t)
	cluster.config.CallTimeout = 50 * time.Millisecond
	cluster.addReplica("a1").onBatch = func(*pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
		time.Sleep(4 * cluster.config.CallTimeout)
		return &pb.BatchWriteResponse{Results: slices.Repeat([]*pb.WriteResult{{}}, writeCount)}, nil
	}
	grant := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
	request := proto.CloneOf(&pb.BatchWriteRequest{Writes: slices.Repeat([]*pb.Write{grant}, writeCount)})
	_, err := cluster.newReadyClient().BatchWrite(t.Context(), request)
	testutil.RequireNoError(t, err)
}
