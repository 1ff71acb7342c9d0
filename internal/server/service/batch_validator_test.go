package service

import (
	"context"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// stateReplica answers reads from a state machine.
type stateReplica struct {
	Replica
	fixture *statetest.Fixture
}

func (r stateReplica) GetSummary() *tables.Summary { return r.fixture.Machine.GetSummary() }

func (r stateReplica) Read(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
	return query(r.fixture.NewReader(), r.fixture.GetInterval())
}

func validateAsAdmin(f *statetest.Fixture, write *pb.Write) *apierror.Error {
	return validateAsSubject(f, "admin", write)
}

func validateAsSubject(f *statetest.Fixture, subject string, write *pb.Write) *apierror.Error {
	s := &service{Options: Options{Replica: stateReplica{fixture: f}, Admission: admission.NewController(1, 1<<30)}}
	request, _ := s.Admission.StartRequest(subject, admission.Write)
	defer request.Finish()
	validator := batchValidator{service: s, request: &request, caller: statetest.NewCaller(subject), writes: []*pb.Write{write}}
	return validator.validateWrite(f.Context(), write)
}

func TestNewRuleDoesNotRefuseARetry(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.ParseWrite(`grant {subject: "alice" resource: "docs" actions: "read,write" ttl {seconds: 60}}`)
	statetest.RequireReason(t, validateAsAdmin(f, write), apierror.InvalidArgument, "comma")
	f.ExpectWrite("admin", write, statetest.Succeeded)
	statetest.RequireReason(t, validateAsAdmin(f, write), statetest.Succeeded)
}

func TestEmptyScopesInAJSONBatchRefuseOnlyAFirstAttempt(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, kind := range []string{"add_role", "remove_role"} {
		original := f.ParseWrite(`%s {subject: "gateway" role: "checker"}`, kind)
		_, operationID := writekind.GetRequest(original)
		body := fmt.Sprintf(`{"writes": [{%q: {"operation_id": %q, "subject": "gateway", "role": "checker", "scopes": []}}]}`, kind, *operationID)
		var batch pb.BatchWriteRequest
		statetest.RequireReason(t, codec.JSON{}.Decode([]byte(body), &batch), statetest.Succeeded)
		write := batch.Writes[0]
		statetest.RequireReason(t, validateAsAdmin(f, write), apierror.InvalidArgument, "omit the field")
		// A node without that refusal must not accept the decoded write either.
		statetest.RequireReason(t, state.ValidateRetry(write), apierror.InvalidArgument)
		expectedIndex := f.ExpectWrite("admin", original, statetest.Succeeded).Index
		statetest.RequireReason(t, validateAsAdmin(f, write), statetest.Succeeded)
		testutil.RequireEqual(t, "index of the retry", f.ExpectWrite("admin", write, statetest.Succeeded).Index, expectedIndex)
	}
}

func TestUpdateMayKeepButNotAddAPaddedName(t *testing.T) {
	f := statetest.NewFixture(t)
	present := f.ExpectWrite("admin", f.ParseWrite(`create_entitlement {entitlement {
		name: "docs" resource: "docs " actions: "read,write" requesters {subjects: ["alice ", "bob"]}}}`), statetest.Succeeded).Entitlement
	for subject, expected := range map[string]string{"alice ": statetest.Succeeded, "bob ": apierror.InvalidArgument} {
		update := f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = []string{subject} })
		statetest.RequireReason(t, validateAsAdmin(f, update), expected)
	}
}

func TestOnlyAnAuthorizedCallersExpressionIsCompiled(t *testing.T) {
	const put = `put_condition {name: "c" expression: "context.mfa =="}`
	for _, text := range []string{put, "atomic_write {writes {" + put + "}}"} {
		f := statetest.NewFixture(t)
		write := f.ParseWrite("%s", text)
		statetest.RequireReason(t, validateAsAdmin(f, write), apierror.InvalidArgument, "column 15")
		statetest.RequireReason(t, validateAsSubject(f, "bob", write), statetest.Succeeded)
		f.ExpectWrite("bob", write, apierror.PermissionDenied)
	}
}
