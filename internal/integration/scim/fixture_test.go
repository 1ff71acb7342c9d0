package scim

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

const (
	testToken = "0123456789abcdef0123456789abcdef"
	testTime  = 1_800_000_000 * model.Time(time.Second)

	activation    = `{"op": "replace", "path": "active", "value": true}`
	deactivation  = `{"op": "replace", "path": "active", "value": false}`
	renameFormat  = `{"op": "replace", "path": "userName", "value": %q}`
	addFormat     = `{"op": "add", "path": "members", "value": [{"value": %q}]}`
	removalFormat = `{"op": "remove", "path": "members", "value": [{"value": %q}]}`
)

// fixture is a handler whose API is one state machine. The user alice is in the group sre, which may read "prod".
type fixture struct {
	*testing.T
	grpc.ClientConnInterface
	machine *state.Machine
	handler http.Handler
	// beforeCall, if set, precedes each API call of the handler. Its error fails that call.
	beforeCall func() error
	// expectsConflict replaces the status that expectResponse requires with 409.
	expectsConflict bool
	// elapsed is added to testTime in the next entries.
	elapsed time.Duration
	// alice and sre are paths.
	aliceID, sreID, alice, sre string
}

func newCaller(subject string) *wire.Caller {
	return &wire.Caller{Subject: subject, NotAfterUnixNanos: math.MaxInt64}
}

func newEmptyFixture(t *testing.T, format migration.Format, optionSetters ...func(*Options)) *fixture {
	store, err := memorykv.NewVolume().Open("state", kv.ProfileState)
	testutil.RequireNoError(t, err)
	f := &fixture{T: t}
	f.machine, err = state.Open(store, state.Options{})
	testutil.RequireNoError(t, err)
	f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(format), ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 1, Node: "a1", Role: wire.Member_VOTER}}, Admins: []string{"admin"},
	}})
	f.runWrite("admin", `add_role {subject: %q role: "provisioner"}`, Subject)
	options := Options{
		Tokens: []string{testToken}, SubjectPrefix: "user:",
		GetArrivalIndex: func() uint64 { return f.machine.GetSummary().Index },
	}
	for _, setOptions := range optionSetters {
		setOptions(&options)
	}
	f.handler, err = NewHandler(func(*wire.Caller) grpc.ClientConnInterface { return f }, options)
	testutil.RequireNoError(t, err)
	return f
}

func newFixture(t *testing.T) *fixture { return newProvisionedFixture(t, migration.LatestFormat) }

func newFormat3Fixture(t *testing.T) *fixture { return newProvisionedFixture(t, migration.Format3) }

func newProvisionedFixture(t *testing.T, format migration.Format) *fixture {
	f := newEmptyFixture(t, format)
	f.aliceID = f.createResource("Users", `{"userName": "alice", "externalId": "x-alice"}`)
	f.sreID = f.createResource("Groups", `{"displayName": "sre", "members": [{"value": %q}]}`, f.aliceID)
	return f.finishSetup()
}

// newFormat2Fixture has the writes with which version 0.2.0 provisioned the same SCIM directory.
func newFormat2Fixture(t *testing.T) *fixture {
	f := newEmptyFixture(t, migration.Format2)
	f.aliceID, f.sreID = "u1", "g1"
	f.runWrite(Subject, `put_directory_entry {entry {kind: USER entry_id: "u1" name: "alice" external_id: "x-alice"
		target: "user:alice" active: true}}`)
	f.runWrite(Subject, `create_group {group: "sre" admins {subjects: %q}}`, Subject)
	f.runWrite(Subject, `add_member {group: "sre" subject: "user:alice" expires_at {seconds: 7258118400} reason: "SCIM"}`)
	f.runWrite(Subject, `put_directory_entry {entry {kind: GROUP entry_id: "g1" name: "sre" target: "sre" active: true}}`)
	return f.finishSetup()
}

func newUpgradedFixture(t *testing.T) *fixture {
	f := newFormat2Fixture(t)
	f.raiseFormat()
	return f
}

// runOnBothOrigins runs test on a new SCIM directory, and on one from format 2.
func runOnBothOrigins(t *testing.T, test func(*fixture)) {
	t.Run("new", func(t *testing.T) { test(newFixture(t)) })
	t.Run("upgraded", func(t *testing.T) { test(newUpgradedFixture(t)) })
}

func (f *fixture) finishSetup() *fixture {
	f.alice, f.sre = "Users/"+f.aliceID, "Groups/"+f.sreID
	f.runWrite("admin", `grant {group: "sre" resource: "prod" actions: "read" ttl {seconds: 3600}}`)
	f.expectAccess("alice", true)
	return f
}

func (f *fixture) raiseFormat() {
	f.applyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.LatestFormat)})
}

func (f *fixture) applyEntry(data *wire.LogEntry) state.Applied {
	now := int64(testTime.Add(f.elapsed))
	data.Clock = &wire.ClockRecord{
		EarliestUnixNanos: now, LatestUnixNanos: now, Evidence: []*wire.Evidence{{Observation: &wire.Observation{}}},
	}
	applied, err := f.machine.Apply([]state.Entry{{Index: f.machine.GetSummary().Index + 1, Term: 1, Data: data}})
	testutil.RequireNoError(f.T, err)
	return applied
}

// omitFormat4Fields turns a write of the handler into that of version 0.3.0, so that a test can set up the data of that version.
func omitFormat4Fields(write *pb.Write) {
	if request := write.GetPutDirectoryEntry(); request != nil {
		request.ReadIndex, request.ReplacesMembers = 0, false
	}
	if request := write.GetAddDirectoryMember(); request != nil {
		request.ReadIndex, request.InReplacement = 0, false
	}
}

// applyWrites validates writes as a replica does, and applies them in one entry.
func (f *fixture) applyWrites(subject string, writes ...*pb.Write) ([]*pb.WriteResult, error) {
	for _, write := range writes {
		if f.machine.GetClusterFormat() == migration.Format3 {
			omitFormat4Fields(write)
		}
		if failure := state.ValidateWrite(write); failure != nil {
			return nil, failure
		}
	}
	proposal := &wire.Proposal{Caller: newCaller(subject), Writes: writes, Format: uint32(migration.LatestFormat)}
	return f.applyEntry(&wire.LogEntry{Proposals: []*wire.Proposal{proposal}}).Results[0].Writes, nil
}

// tryWrite takes the protobuf text format, and returns the reason of the refusal or "".
func (f *fixture) tryWrite(subject, format string, arguments ...any) string {
	f.Helper()
	write := &pb.Write{}
	testutil.RequireNoError(f.T, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), write))
	_, operationID := writekind.GetRequest(write)
	*operationID = operationid.New(testTime.ToTime())
	results, err := f.applyWrites(subject, write)
	testutil.RequireNoError(f.T, err)
	return results[0].GetError().GetReason()
}

func (f *fixture) runWrite(subject, format string, arguments ...any) {
	f.Helper()
	testutil.RequireEqual(f.T, "refusal of "+format, f.tryWrite(subject, format, arguments...), "")
}

// Invoke implements grpc.ClientConnInterface.
func (f *fixture) Invoke(_ context.Context, method string, request, target any, _ ...grpc.CallOption) error {
	if f.beforeCall != nil {
		if err := f.beforeCall(); err != nil {
			return err
		}
	}
	reader, err := f.machine.NewReader()
	testutil.RequireNoError(f.T, err)
	defer reader.Close()
	var result proto.Message
	switch request := proto.Clone(request.(proto.Message)).(type) {
	case *pb.WhoAmIRequest:
		result, err = reader.WhoAmI(newCaller(Subject), request)
	case *pb.ListDirectoryEntriesRequest:
		result, err = reader.ListDirectoryEntries(newCaller(Subject), request)
	case *pb.ListMembershipsRequest:
		result, err = reader.ListMemberships(newCaller(Subject), request)
	case *pb.BatchWriteRequest:
		batch := &pb.BatchWriteResponse{}
		batch.Results, err = f.applyWrites(Subject, request.Writes...)
		result = batch
	default:
		f.Fatalf("unexpected call of %s", method)
	}
	if err == nil {
		proto.Merge(target.(proto.Message), result)
	}
	return err
}

// interceptCall runs action before the handler's API call with callIndex, counted from now. It returns whether action has run.
func (f *fixture) interceptCall(callIndex int, action func() error) (hasRun func() bool) {
	f.beforeCall = func() error {
		callIndex--
		if callIndex >= 0 {
			return nil
		}
		f.beforeCall = nil
		return action()
	}
	return func() bool {
		f.beforeCall = nil
		return callIndex < 0
	}
}

func (f *fixture) sendRequest(method, path, body string) *httptest.ResponseRecorder {
	request := httptest.NewRequestWithContext(f.Context(), method, Path+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+testToken)
	recorder := httptest.NewRecorder()
	f.handler.ServeHTTP(recorder, request)
	return recorder
}

// expectResponse requires that the response's body contains each of fragments, and returns it.
func (f *fixture) expectResponse(status int, method, path, body string, fragments ...string) (decoded object) {
	f.Helper()
	recorder := f.sendRequest(method, path, body)
	if f.expectsConflict {
		status = http.StatusConflict
	}
	for _, fragment := range append(fragments, "") {
		if recorder.Code != status || !strings.Contains(recorder.Body.String(), fragment) {
			f.Fatalf("%s %s %.500s returned %d %.500s, expected %d and %q", method, path, body, recorder.Code, recorder.Body, status, fragment)
		}
	}
	if status != http.StatusNoContent {
		testutil.RequireNoError(f.T, json.Unmarshal(recorder.Body.Bytes(), &decoded))
	}
	return decoded
}

func formatPatch(operationsFormat string, arguments ...any) string {
	return `{"schemas": ["` + messageSchemaPrefix + `PatchOp"], "Operations": [` + fmt.Sprintf(operationsFormat, arguments...) + `]}`
}

func (f *fixture) expectPatch(status int, path, operationsFormat string, arguments ...any) {
	f.Helper()
	f.expectResponse(status, http.MethodPatch, path, formatPatch(operationsFormat, arguments...))
}

func (f *fixture) patchResource(path, operationsFormat string, arguments ...any) {
	f.Helper()
	status := http.StatusOK
	if strings.HasPrefix(path, "Groups") {
		status = http.StatusNoContent
	}
	f.expectPatch(status, path, operationsFormat, arguments...)
}

func (f *fixture) createResource(path, bodyFormat string, arguments ...any) (id string) {
	f.Helper()
	return f.expectResponse(http.StatusCreated, http.MethodPost, path, fmt.Sprintf(bodyFormat, arguments...))["id"].(string)
}

func (f *fixture) deleteResource(path string) {
	f.Helper()
	f.expectResponse(http.StatusNoContent, http.MethodDelete, path, "")
}

func (f *fixture) expectAccess(userName string, expected bool) {
	f.Helper()
	query := model.Query{Subject: "user:" + userName, Action: "read", Resource: "prod"}
	horizon := model.Horizon{Index: f.machine.GetSummary().Index, Floor: testTime}
	decision := f.machine.GetIndex().Decide(query, horizon, model.Interval{Earliest: testTime, Latest: testTime})
	testutil.RequireEqual(f.T, "access of "+userName, decision.Reason == pb.Reason_ALLOWED, expected)
}

func (f *fixture) expectSuspension(userName string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f.T, "suspension of "+userName, f.machine.GetSummary().Access.IsSuspended("user:"+userName), expected)
}

func (f *fixture) expectMemberCount(path string, expected int) {
	f.Helper()
	testutil.RequireEqual(f.T, "member count", len(f.expectResponse(http.StatusOK, http.MethodGet, path, "")["members"].([]any)), expected)
}
