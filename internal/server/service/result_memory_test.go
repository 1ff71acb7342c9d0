package service

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// observedReplica calls onWrite, and fails the write.
type observedReplica struct {
	stateReplica
	onWrite func()
}

func (observedReplica) GetTimeBounds() model.TimeBounds { return model.TimeBounds{IsConfirmed: true} }

func (r observedReplica) Write(context.Context, *wire.Caller, []*pb.Write) ([]*pb.WriteResult, error) {
	r.onWrite()
	return nil, apierror.New(apierror.NoQuorum, "injected")
}

func TestBatchOfRenewalsReservesMemoryForItsResults(t *testing.T) {
	f := statetest.NewFixture(t)
	creation := f.NewGrant("alice", time.Hour)
	creation.GetGrant().Actions = nil
	for index := range model.MaxActions {
		creation.GetGrant().Actions = append(creation.GetGrant().Actions, fmt.Sprintf("%0*d", model.MaxActionBytes, index))
	}
	granted := f.ExpectWrite("admin", creation, statetest.Succeeded).Grant
	var writes []*pb.Write
	for range 10_000 {
		writes = append(writes, f.ParseWrite(`renew {grant_id: %q ttl {seconds: 9000}}`, granted.GrantId))
	}
	controller, usedBytes := admission.NewController(1, admission.GetDefaultMemoryBytes(1)), 0
	s := &service{Options: Options{
		Admission: controller, Replica: observedReplica{stateReplica{fixture: f}, func() { usedBytes = controller.GetUsedBytes() }},
	}}
	_, err := s.runWrites(t.Context(), statetest.NewCaller("admin"), writes)
	statetest.RequireReason(t, apierror.From(err), apierror.NoQuorum, "injected")
	if resultBytes := len(writes) * granted.SizeVT(); usedBytes < resultBytes {
		t.Errorf("the batch reserved %d bytes, expected at least the %d of its results", usedBytes, resultBytes)
	}
}

// applyingReplica applies writes, and reports the memory that is charged meanwhile.
type applyingReplica struct {
	observedReplica
}

func (r applyingReplica) Write(_ context.Context, caller *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	r.onWrite()
	return r.fixture.ApplyWrites(caller.GetSubject(), writes...), nil
}

func formatLongActions(count int) (text string) {
	for index := range count {
		text += fmt.Sprintf(` actions: "%0*d"`, model.MaxActionBytes, index)
	}
	return text
}

// newLargeResultFixture returns the text of each write of admin whose result is far larger than its request.
func newLargeResultFixture(t *testing.T) (*statetest.Fixture, map[string]string) {
	f, actions := statetest.NewFixture(t), formatLongActions(model.MaxActions)
	f.RunWrite("admin", `put_action_set {name: "operator" %s}`, actions)
	f.RunWrite("admin", `put_action_set {name: "all" %s}`, formatLongActions(validation.MaxSetActionCount))
	const grantFormat = `grant {subject: "admin" resource: "db/**" %s ttl {seconds: 600} delegation_depth: 1}`
	parent, renewed := f.RunWrite("admin", grantFormat, `action_sets: "operator"`).Grant, f.RunWrite("admin", grantFormat, actions).Grant
	f.RunWrite("admin", `create_entitlement {entitlement {name: "large" requesters {subjects: "admin"} required_approvals: 1 `+
		`approvers {subjects: "bob"} resource: "db/a" %s additional_resources {resource: "db/b" %s}}}`, actions, actions)
	const request = `request_access {entitlement: "large" justification: "incident" all_actions: true}`
	first := f.ParseWrite(request)
	first.GetRequestAccess().AllActions = false
	pending := f.ExpectWrite("admin", first, statetest.Succeeded).Request
	delegation := fmt.Sprintf(`delegate {parent_grant_id: %q subject: "bob" resource: "db/a" action_sets: "operator" ttl {seconds: 60}}`,
		parent.GrantId)
	const rule = `put_deny_rule {name: "freeze" resource: "prod/**" action_sets: "all" ttl {seconds: 60}}`
	return f, map[string]string{
		"delegate": delegation, "put_deny_rule": rule, "request_access": request,
		"renew":              fmt.Sprintf(`renew {grant_id: %q ttl {seconds: 9000}}`, renewed.GrantId),
		"cancel_request":     fmt.Sprintf(`cancel_request {request_id: %q}`, pending.RequestId),
		"atomic delegations": "atomic_write {" + strings.Repeat("writes {"+delegation+"}", 10) + "}",
		"atomic deny rules":  "atomic_write {" + strings.Repeat("writes {"+rule+"}", 2) + "}",
	}
}

func TestWritesReserveTheirResultsOrAreRefused(t *testing.T) {
	f, texts := newLargeResultFixture(t)
	controller, usedBytes := admission.NewController(1, admission.GetDefaultMemoryBytes(1)), 0
	s := &service{Options: Options{
		Admission: controller, Metrics: metrics.NewRegistry(),
		Replica: applyingReplica{observedReplica{stateReplica{fixture: f}, func() { usedBytes = controller.GetUsedBytes() }}},
	}}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		// The first call has only a first attempt, the second repeats a new write, and the third repeats the second.
		repeated := f.ParseWrite("%s", texts[name])
		for _, writes := range [][]*pb.Write{{f.ParseWrite("%s", texts[name])}, cloneWrite(repeated, 100), cloneWrite(repeated, 100)} {
			results, err := s.runWrites(t.Context(), statetest.NewCaller("admin"), writes)
			testutil.RequireNoError(t, err)
			resultBytes := (&pb.BatchWriteResponse{Results: results}).SizeVT()
			if resultBytes < len(writes)*writekind.ExpandedSetBytes || usedBytes < resultBytes {
				t.Errorf("%d of %s reserved %d bytes for results of %d, expected large results within the reservation; first error: %v",
					len(writes), name, usedBytes, resultBytes, results[0].Error)
			}
		}
		if name != "delegate" && name != "renew" {
			index := f.Machine.GetSummary().Index
			_, err := s.runWrites(t.Context(), statetest.NewCaller("admin"), slices.Repeat([]*pb.Write{repeated}, 10_000))
			statetest.RequireReason(t, apierror.From(err), apierror.LimitExceeded, "smaller batches")
			testutil.RequireEqual(t, "the index after the refusal of "+name, f.Machine.GetSummary().Index, index)
		}
	}
}

func cloneWrite(write *pb.Write, count int) (clones []*pb.Write) {
	for range count {
		clones = append(clones, proto.CloneOf(write))
	}
	return clones
}

func TestReusedOperationIDDoesNotDecodeItsOutcome(t *testing.T) {
	f, texts := newLargeResultFixture(t)
	large := f.ParseWrite("%s", texts["atomic delegations"])
	f.ExpectWrite("admin", large, statetest.Succeeded)
	reuse := f.NewRevokeSubject("bob")
	reuse.GetRevokeSubject().OperationId = large.GetAtomicWrite().OperationId
	const writeCount = 100
	allocationCount := testing.AllocsPerRun(1, func() {
		results := f.ApplyWrites("admin", slices.Repeat([]*pb.Write{reuse}, writeCount)...)
		testutil.RequireEqual(t, "the reason", results[0].Error.GetReason(), apierror.OperationIDReused)
	})
	if allocationCount > writeCount*model.MaxActions {
		t.Errorf("%d writes took %v allocations, expected fewer for each than one grant of the outcome has actions", writeCount, allocationCount)
	}
}
