package checkprocess

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

func listAddressFields(path string, valueType reflect.Type) (paths []string) {
	switch kind := valueType.Kind(); {
	case kind == reflect.Array:
		return listAddressFields(path, valueType.Elem())
	case kind == reflect.Struct:
		for field := range valueType.Fields() {
			paths = append(paths, listAddressFields(path+"."+field.Name, field.Type)...)
		}
	case kind > reflect.Complex128:
		return []string{path}
	}
	return paths
}

func TestSharedTypesHoldNoAddress(t *testing.T) {
	type shared struct {
		Page     page
		Stamp    clock.Stamp
		Decision model.Decision
		Wait     check.Wait
		Progress check.Progress
	}
	// View.Share copies only an estimate whose error is nil.
	expected := []string{".Page.state.slots.view.estimate.err"}
	if paths := listAddressFields("", reflect.TypeFor[shared]()); !slices.Equal(paths, expected) {
		t.Errorf("the fields with an address are %q, expected %q", paths, expected)
	}
}

func TestFailureKeepsItsReasonAtAnyLength(t *testing.T) {
	var shared page
	for message, expected := range map[string]string{"no majority": "no majority", strings.Repeat("x", 2000): ""} {
		shared.failure.Store(encodeError(apierror.New(apierror.NoQuorum, "%s", message)))
		testutil.RequireEqual(t, "failure", shared.loadFailure().Error(), "NO_QUORUM: "+expected)
		testutil.RequireEqual(t, "the failure is retryable", shared.loadFailure().IsRetryable(), true)
	}
}

func copyThroughGob[T any](t *testing.T, value *T) *T {
	var encoded bytes.Buffer
	decoded := new(T)
	testutil.RequireNoError(t, gob.NewEncoder(&encoded).Encode(value))
	testutil.RequireNoError(t, gob.NewDecoder(&encoded).Decode(decoded))
	return decoded
}

func TestForwardingKeepsTheStampAndEachResult(t *testing.T) {
	var timebase clock.CallerTimebase
	timebase.Observe(7, clock.Reading{Host: 8, Counter: 9}, 3, 2)
	allow := model.Decision{Reason: pb.Reason_ALLOWED, GrantID: model.NewID(5, 1, [16]byte{2}), NotBefore: 1, ExpiresAt: 9, ChangedIndex: 5}
	expected := []protocol.Check{
		{Query: model.Query{Resource: "a"}, Decided: true, Decision: allow, Index: 6, Interval: model.Interval{Earliest: 2, Latest: 3}},
		{Query: model.Query{Resource: "b"}, Decided: true, Decision: model.Decision{Reason: pb.Reason_NO_GRANT}},
		{Query: model.Query{Resource: "c"}, Decided: true, Err: apierror.New(apierror.NoQuorum, "no majority")},
	}
	expected[0].Quorum = true
	// The last check holds a decision that is not released.
	batch := &protocol.CheckBatch{Caller: &wire.Caller{Subject: "user:a", Groups: []string{"g"}}, Stamp: timebase.GetStamp()}
	batch.Checks = []protocol.Check{{Query: expected[0].Query, Quorum: true}, expected[1], {Query: expected[2].Query, Decision: allow}}

	forwarded := copyThroughGob(t, newForwardRequest(batch)).newBatch()
	testutil.RequireEqual(t, "stamp", forwarded.Stamp, batch.Stamp)
	testutil.RequireEqual(t, "caller", forwarded.Caller.String(), batch.Caller.String())
	if !slices.Equal(forwarded.Checks, []protocol.Check{batch.Checks[0], {Query: expected[2].Query}}) {
		t.Fatalf("the replica got the checks %v", forwarded.Checks)
	}
	forwarded.Checks = []protocol.Check{expected[0], expected[2]}
	storeResults(batch, copyThroughGob(t, &ForwardResponse{Results: listResults(forwarded)}))
	if !reflect.DeepEqual(batch.Checks, expected) {
		t.Errorf("checks = %v, expected %v", batch.Checks, expected)
	}
}

// A certificate that starts at the Unix epoch has such a field. Without it, a reused subject's former certificate authenticates.
func TestForwardingKeepsAnOptionalZeroOfTheCaller(t *testing.T) {
	caller := &wire.Caller{Subject: "user:a", NotBeforeUnixNanos: 5, LeafNotBeforeUnixNanos: new(int64(0))}
	forwarded := copyThroughGob(t, newForwardRequest(&protocol.CheckBatch{Caller: caller})).newBatch()
	testutil.RequireEqual(t, "caller", forwarded.Caller.String(), caller.String())
}
