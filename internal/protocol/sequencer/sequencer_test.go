package sequencer

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

var (
	grantWrite  = &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{}}}
	revokeWrite = &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{}}}
)

func newProposal(subject string, callNumber uint64, write *pb.Write, writeCount int) *wire.Proposal {
	return &wire.Proposal{
		RequestId: callNumber << 16, Caller: &wire.Caller{Subject: subject}, Writes: slices.Repeat([]*pb.Write{write}, writeCount),
	}
}

// appendEntry returns the number of writes of each subject in the next entry, which gets index.
func appendEntry(s *Sequencer, index uint64, record *wire.ClockRecord) map[string]int {
	entry, writeCounts := &wire.LogEntry{Clock: record}, map[string]int{}
	s.FillEntry(0, entry, true)
	s.ObserveAppended(0, index)
	for _, proposal := range entry.Proposals {
		writeCounts[proposal.Caller.Subject] += len(proposal.Writes)
	}
	return writeCounts
}

func TestBatchDelaysNoOtherCaller(t *testing.T) {
	s := New(estimateNoSteps)
	s.AdmitProposal(newProposal("loader", 1, grantWrite, 10_000))
	s.AdmitProposal(newProposal("alice", 2, grantWrite, 1))
	testutil.RequireEqual(t, "writes of alice", appendEntry(s, 1, &wire.ClockRecord{})["alice"], 1)
}

func TestFullWindowHoldsGrantsButNoRevoke(t *testing.T) {
	s, index := New(estimateNoSteps), uint64(1)
	s.AdmitProposal(newProposal("loader", 1, grantWrite, 10_000))
	for ; s.IsEntryDue(0); index++ {
		appendEntry(s, index, &wire.ClockRecord{})
	}
	s.AdmitProposal(newProposal("alice", 2, revokeWrite, 1))
	writeCounts := appendEntry(s, index, &wire.ClockRecord{})
	testutil.RequireEqual(t, "writes of alice and the loader", [2]int{writeCounts["alice"], writeCounts["loader"]}, [2]int{1, 0})
	s.ObserveProgress(0, index, nil)
	testutil.RequireEqual(t, "entry due after the release", s.IsEntryDue(0), true)
}

func TestDuplicateIsDroppedUntilItsRelease(t *testing.T) {
	s, proposal := New(estimateNoSteps), newProposal("alice", 1, grantWrite, 1)
	for index, expected := range []int{1, 0, 1} {
		s.AdmitProposal(proposal)
		testutil.RequireEqual(t, "write count", appendEntry(s, uint64(index+1), &wire.ClockRecord{})["alice"], expected)
		s.ObserveProgress(0, uint64(index), nil)
	}
}

func TestOnlyRevokesPassWhileAClockIsExpected(t *testing.T) {
	s := New(estimateNoSteps)
	s.AdmitProposal(newProposal("alice", 1, grantWrite, 1))
	s.AdmitProposal(newProposal("bob", 2, revokeWrite, 1))
	writeCounts := appendEntry(s, 1, nil)
	testutil.RequireEqual(t, "writes of alice and bob", [2]int{writeCounts["alice"], writeCounts["bob"]}, [2]int{0, 1})
	testutil.RequireEqual(t, "entry while a clock is expected", s.FillEntry(0, &wire.LogEntry{}, true), false)
	testutil.RequireEqual(t, "entry after the wait", s.FillEntry(0, &wire.LogEntry{}, false), true)
}

func TestFloodHoldsNoOtherCallerAndThenIsPaced(t *testing.T) {
	for flood, windowWeight := range map[*pb.Write]int{grantWrite: initialWindowWeight, revokeWrite: initialWindowWeight + maxTurnWeight} {
		s, index := New(estimateNoSteps), uint64(0)
		fillWindow := func(subject string) (writeCount int) {
			for s.IsEntryDue(0) {
				index++
				writeCount += appendEntry(s, index, &wire.ClockRecord{})[subject]
			}
			return writeCount
		}
		s.AdmitProposal(newProposal("noisy", 1, flood, 30_000))
		testutil.RequireEqual(t, "writes of a lone caller", fillWindow("noisy"), windowWeight)
		s.AdmitProposal(newProposal("alice", 2, grantWrite, 1))
		s.AdmitProposal(newProposal("alice", 3, revokeWrite, 1))
		testutil.RequireEqual(t, "writes of alice before any release", fillWindow("alice"), 2)
		s.ObserveProgress(0, index, []Replica{{RaftID: 1}})
		testutil.RequireEqual(t, "further writes while a replica has applied none", fillWindow("noisy"), 0)
	}
}
