package service

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// constantReplica answers every write with result.
type constantReplica struct {
	Replica
	result *pb.WriteResult
}

func (constantReplica) GetSummary() *tables.Summary { return &tables.Summary{Access: &access.Policy{}} }

func (r constantReplica) Write(_ context.Context, _ *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	return slices.Repeat([]*pb.WriteResult{r.result}, len(writes)), nil
}

func TestOnlyWritesWithoutEffectAreLimited(t *testing.T) {
	const callCount, batchLength, burstCallCount = 100, 1024, refusalBurstBytes / outcomeBytes / 1024
	for name, test := range map[string]struct {
		result                  *pb.WriteResult
		batchCount, singleCount int
	}{
		"refused":   {&pb.WriteResult{Error: apierror.New(apierror.PermissionDenied, "").ToProto()}, burstCallCount, singleWritesPerSecond},
		"unmatched": {&pb.WriteResult{Removal: &pb.Removal{}}, burstCallCount, singleWritesPerSecond},
		"matched":   {&pb.WriteResult{Removal: &pb.Removal{Matched: true}}, callCount, callCount},
		"quota":     {&pb.WriteResult{Error: apierror.New(apierror.QuotaExceeded, "").ToProto()}, burstCallCount, singleWritesPerSecond},
		"no clock":  {&pb.WriteResult{Error: apierror.New(apierror.ClockUncertain, "").ToProto()}, callCount, callCount},
	} {
		testutil.RunInBubble(t, func(t *testing.T) {
			s := &service{Options: Options{Replica: constantReplica{result: test.result}}}
			countProposals := func(subject string, class admission.Class, writeCount int) (proposalCount int) {
				writes := slices.Repeat([]*pb.Write{{}}, writeCount)
				for range callCount {
					if _, err := s.proposeWrites(t.Context(), &wire.Caller{Subject: subject}, class, writes); err == nil {
						proposalCount++
					}
				}
				return proposalCount
			}
			testutil.RequireEqual(t, name+": batches", countProposals("alice", admission.Urgent, batchLength), test.batchCount)
			testutil.RequireEqual(t, name+": single writes", countProposals("alice", admission.Urgent, 1), test.singleCount)
			testutil.RequireEqual(t, name+": another class", countProposals("alice", admission.Write, batchLength), test.batchCount)
			testutil.RequireEqual(t, name+": another caller", countProposals("bob", admission.Urgent, batchLength), test.batchCount)
			time.Sleep(time.Hour)
			testutil.RequireEqual(t, name+": after an hour", countProposals("alice", admission.Urgent, batchLength), test.batchCount)
		})
	}
}

func TestFullBudgetsAreDeleted(t *testing.T) {
	var limiter refusalLimiter
	for number := range int64(1000) {
		limiter.chargeBytes(refusalKey{subject: fmt.Sprint(number)}, 1, outcomeBytes, time.Unix(number, 0))
	}
	testutil.RequireEqual(t, "budget count", len(limiter.budgets), 1)
}

func TestRefusalsAreChargedForTheGroupsOfTheirCaller(t *testing.T) {
	const groupCount, groupBytes = 256, 64
	testutil.RunInBubble(t, func(t *testing.T) {
		s := &service{Options: Options{Replica: constantReplica{result: &pb.WriteResult{Removal: &pb.Removal{}}}}}
		caller := &wire.Caller{Subject: "alice", Groups: slices.Repeat([]string{string(make([]byte, groupBytes))}, groupCount)}
		for range refusalBurstBytes/(groupCount*groupBytes) + 2*singleWritesPerSecond {
			if _, err := s.proposeWrites(t.Context(), caller, admission.Urgent, []*pb.Write{{}}); err != nil {
				return
			}
		}
		t.Errorf("the caller has added over %d bytes to the log", refusalBurstBytes)
	})
}

func TestUnmatchedStepsAndRetriesAreCharged(t *testing.T) {
	const previousIndex = 10
	removal := &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: &pb.RemoveMemberRequest{Group: "team", Subject: "alice"}}}
	precondition := &pb.Precondition{Group: "team", Subject: "alice", Absent: true}
	atomic, _ := writekind.NewAtomicWrite(&pb.BatchWriteRequest{
		Atomic: true, Writes: []*pb.Write{removal, removal}, Preconditions: []*pb.Precondition{precondition},
	})
	newResult := func(index uint64, isMatched bool) *pb.WriteResult {
		return &pb.WriteResult{Index: index, Removal: &pb.Removal{Matched: isMatched}}
	}
	newAtomicResult := func(index uint64, isFirstMatched, isSecondMatched bool) *pb.WriteResult {
		return &pb.WriteResult{Index: index, Results: []*pb.WriteResult{newResult(index, isFirstMatched), newResult(index, isSecondMatched)}}
	}
	unmatchedBytes := removal.SizeVT() + outcomeBytes
	for name, test := range map[string]struct {
		write    *pb.Write
		result   *pb.WriteResult
		expected int
	}{
		"first attempt":      {removal, newResult(previousIndex+1, true), 0},
		"retry":              {removal, newResult(previousIndex, true), removal.SizeVT()},
		"matched steps":      {atomic, newAtomicResult(previousIndex+1, true, true), 0},
		"one unmatched step": {atomic, newAtomicResult(previousIndex+1, true, false), unmatchedBytes},
		"unmatched steps":    {atomic, newAtomicResult(previousIndex+1, false, false), 2*unmatchedBytes + precondition.SizeVT()},
		"atomic retry":       {atomic, newAtomicResult(previousIndex, true, true), atomic.SizeVT()},
	} {
		testutil.RequireEqual(t, name, countRefusedBytes([]*pb.Write{test.write}, []*pb.WriteResult{test.result}, previousIndex), test.expected)
	}
}
