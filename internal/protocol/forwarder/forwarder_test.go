package forwarder

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

const incarnation = 7

var (
	applied = &pb.WriteResult{}
	refused = &pb.WriteResult{Error: apierror.New(apierror.ClockEvidenceStale, "no clock").ToProto()}
)

// testCall is one call in a Forwarder of its own.
type testCall struct {
	*Forwarder
	proposals []*wire.Proposal
	// outcome is "" while the call is pending, and then lists the reasons of its errors.
	outcome string
}

func startCall(writeCount int) *testCall {
	call := &testCall{Forwarder: New(incarnation)}
	writes := slices.Repeat([]*pb.Write{{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}}, writeCount)
	call.AddWrites(0, &wire.Caller{}, writes, func(results []*pb.WriteResult, failure *apierror.Error) {
		var reasons []string
		if failure != nil {
			reasons = append(reasons, failure.Reason)
		}
		for _, result := range results {
			reasons = append(reasons, cmp.Or(result.GetError().GetReason(), "OK"))
		}
		call.outcome = strings.Join(reasons, " ")
	})
	return call
}

func (c *testCall) sendEnvelope(envelope *wire.Envelope) {
	c.proposals = append(c.proposals, envelope.GetProposal())
}

func (c *testCall) applyWrites(index, offset uint64, results ...*pb.WriteResult) {
	requestID := c.proposals[0].RequestId + offset
	c.RecordResults(0, []state.Result{{Index: index, OriginIncarnation: incarnation, RequestID: requestID, Writes: results}})
}

func TestCallEndsAtTheReleaseOfItsLastWrite(t *testing.T) {
	call := startCall(2)
	call.SendWrites(0, 1, call.sendEnvelope)
	call.SendWrites(0, 1, call.sendEnvelope)
	call.applyWrites(5, 0, refused)
	call.applyWrites(6, 1, applied)
	call.AcknowledgeWrites(5)
	testutil.RequireEqual(t, "outcome before the release", call.outcome, "")
	call.AcknowledgeWrites(6)
	testutil.RequireEqual(t, "outcome", call.outcome, "CLOCK_EVIDENCE_STALE OK")
}

func TestRefusalBeforeAResendIsNotFinal(t *testing.T) {
	for expected, finishBatch := range map[string]func(*testCall){
		"OK OK": func(call *testCall) { call.applyWrites(6, 0, applied, applied) },
		// The rest of the first copy is applied while the second is still queued.
		"OUTCOME_UNKNOWN OK": func(call *testCall) { call.applyWrites(6, 1, applied) },
	} {
		call := startCall(2)
		call.SendWrites(0, 1, call.sendEnvelope)
		call.applyWrites(5, 0, refused)
		call.SendWrites(0, 2, call.sendEnvelope)
		finishBatch(call)
		call.AcknowledgeWrites(6)
		testutil.RequireEqual(t, "outcome", call.outcome, expected)
	}
}

func TestFailureIsFinalOnlyIfNoCopyCanBeApplied(t *testing.T) {
	unsent := startCall(1)
	unsent.Tick(writeTimeout, nil)
	testutil.RequireEqual(t, "outcome without a leader", unsent.outcome, apierror.NoQuorum)
	for refusedAt, expected := range map[clock.Ticks]string{1: apierror.Overloaded, resendInterval: apierror.OutcomeUnknown} {
		call := startCall(1)
		call.SendWrites(0, 1, call.sendEnvelope)
		call.Tick(refusedAt, call.sendEnvelope)
		call.HandleRefusal(&wire.ProposalRefusal{OriginIncarnation: incarnation, RequestId: call.proposals[0].RequestId})
		testutil.RequireEqual(t, "outcome of a refusal", call.outcome, expected)
	}
}

func TestBatchDoesNotTimeOutWhileItsPartsAreApplied(t *testing.T) {
	call := startCall(2)
	call.SendWrites(0, 1, call.sendEnvelope)
	firstPart := state.Result{
		Index:             5,
		OriginIncarnation: incarnation,
		RequestID:         call.proposals[0].RequestId,
		Writes:            []*pb.WriteResult{applied},
	}
	call.RecordResults(writeTimeout-1, []state.Result{firstPart})
	call.Tick(writeTimeout, call.sendEnvelope)
	testutil.RequireEqual(t, "outcome after progress", call.outcome, "")
	call.RecordResults(writeTimeout, []state.Result{firstPart})
	call.Tick(2*writeTimeout-1, call.sendEnvelope)
	testutil.RequireEqual(t, "outcome after a duplicate", call.outcome, apierror.OutcomeUnknown)
}

func TestBatchDoesNotTimeOutBehindAnAdvancingOne(t *testing.T) {
	call := startCall(100)
	call.AddWrites(0, &wire.Caller{}, call.pending[0].proposal.Writes, func(_ []*pb.WriteResult, failure *apierror.Error) {
		t.Errorf("the second batch ended with error %v, expected that it waits", failure)
	})
	call.SendWrites(0, 1, call.sendEnvelope)
	part := state.Result{Index: 1, OriginIncarnation: incarnation, RequestID: call.proposals[0].RequestId, Writes: []*pb.WriteResult{applied}}
	call.RecordResults(writeTimeout-1, []state.Result{part})
	call.Tick(writeTimeout, call.sendEnvelope)
	testutil.RequireEqual(t, "sent proposals", len(call.proposals), 2)
}

func TestQueuedBatchWaitsWhileTheLeaderSequencesOtherWrites(t *testing.T) {
	for _, test := range []struct {
		writeCount               int
		hasReceipts, hasProgress bool
		expected                 string
	}{
		{2, true, true, ""},
		{maxSmallWriteCount + 1, true, true, ""},
		{1, true, true, apierror.OutcomeUnknown},
		{2, false, true, apierror.OutcomeUnknown},
		{2, true, false, apierror.OutcomeUnknown},
	} {
		call := startCall(test.writeCount)
		call.SendWrites(0, 1, call.sendEnvelope)
		for now := range 3 * writeTimeout {
			if test.hasProgress {
				call.ObserveAppliedProposal(now)
			}
			if test.hasReceipts {
				call.HandleReceipts(now, []*wire.ProposalReceipt{{OriginIncarnation: incarnation, RequestId: call.proposals[0].RequestId}})
			}
			call.Tick(now, call.sendEnvelope)
		}
		if call.outcome != test.expected {
			t.Errorf("%+v: the outcome is %q", test, call.outcome)
		}
	}
}
