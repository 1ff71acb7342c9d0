package lease

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

var holderA = HolderID{Node: "a1", Incarnation: 1}

func newQuorum(roles ...wire.Member_Role) membership.Quorum {
	current := &wire.Membership{}
	for index, role := range roles {
		current.Members = append(current.Members, &wire.Member{RaftId: uint64(index + 1), Role: role})
	}
	return membership.NewQuorum(current)
}

func newFiveVoterQuorum() membership.Quorum {
	return newQuorum(wire.Member_VOTER, wire.Member_VOTER, wire.Member_VOTER, wire.Member_VOTER, wire.Member_VOTER)
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

// newSettledGrantor returns a grantor whose restart wait ended at time 0, with index 10 cleared.
func newSettledGrantor() *Grantor {
	grantor := NewGrantor(&clock.Timebases{}, -MaxHonoredDuration, 10, 10)
	grantor.AdvanceCleared(0)
	return grantor
}

func TestGrantorClearsOnlyWhatHonoredHoldersApplied(t *testing.T) {
	grantor := newSettledGrantor()
	reply := grantor.HandleRequest(0, holderA, Request{Round: 1, ReportedIndex: 10, AppliedIndex: 10, HonoredDuration: MaxHonoredDuration})
	expectEqual(t, "reply", reply, Reply{Round: 1, BarrierIndex: 10, Granted: true})

	grantor.SetApplied(0, 20)
	expectEqual(t, "cleared", grantor.AdvanceCleared(0), 10)
	grantor.ObserveReport(HolderID{Node: "a1", Incarnation: 2}, 20, false)
	expectEqual(t, "cleared after another incarnation's progress", grantor.AdvanceCleared(0), 10)
	grantor.ObserveReport(holderA, 15, false)
	expectEqual(t, "cleared just before expiry", grantor.AdvanceCleared(MaxHonoredDuration-1), 15)
	expectEqual(t, "cleared at expiry", grantor.AdvanceCleared(MaxHonoredDuration), 20)
}

// The second request is that of a memory image from before the report.
func TestBarrierCoversAReportThatTheHolderHasForgotten(t *testing.T) {
	grantor := newSettledGrantor()
	request := Request{Round: 1, ReportedIndex: 10, AppliedIndex: 10, HonoredDuration: MaxHonoredDuration}
	grantor.HandleRequest(0, holderA, request)
	grantor.SetApplied(0, 20)
	grantor.ObserveReport(holderA, 15, false)
	expectEqual(t, "cleared", grantor.AdvanceCleared(0), 15)
	request.Round++
	expectEqual(t, "barrier", grantor.HandleRequest(0, holderA, request).BarrierIndex, 15)
}

func TestGrantorIgnoresReturnOfOlderRound(t *testing.T) {
	grantor := newSettledGrantor()
	grantor.HandleRequest(0, holderA, Request{Round: 5, ReportedIndex: 10, AppliedIndex: 10, HonoredDuration: MaxHonoredDuration})
	grantor.SetApplied(0, 20)
	grantor.HandleReturn(holderA, 4)
	expectEqual(t, "cleared after a delayed return", grantor.AdvanceCleared(0), 10)
	grantor.HandleReturn(holderA, 5)
	expectEqual(t, "cleared after the return", grantor.AdvanceCleared(0), 20)
}

func TestRestartedGrantorWaitsAndReportsItsLogAsBarrier(t *testing.T) {
	grantor := NewGrantor(&clock.Timebases{}, 0, 10, 30)
	expectEqual(t, "cleared during the restart wait", grantor.AdvanceCleared(MaxHonoredDuration-1), 0)
	expectEqual(t, "barrier", grantor.HandleRequest(0, holderA, Request{Round: 1}).BarrierIndex, 30)
	grantor.ObserveTruncation(25)
	expectEqual(t, "barrier after truncation", grantor.HandleRequest(0, holderA, Request{Round: 2}).BarrierIndex, 25)
	expectEqual(t, "cleared after the restart wait", grantor.AdvanceCleared(MaxHonoredDuration), 10)
}

// advanceLog applies one entry every 50 ms for duration, and returns the end time.
func advanceLog(grantor *Grantor, start, duration time.Duration) time.Duration {
	for now := start; now <= start+duration; now += 50 * time.Millisecond {
		grantor.SetApplied(now, grantor.appliedIndex+1)
	}
	return start + duration
}

func TestGrantorMeasuresLagInLogProgress(t *testing.T) {
	grantor := newSettledGrantor()
	request := Request{Round: 1, ReportedIndex: 10, AppliedIndex: 10, HonoredDuration: continuousHonoredDuration}
	grantor.SetApplied(0, 11)
	grantor.SetApplied(time.Minute, 12)
	expectEqual(t, "granted after an election", grantor.HandleRequest(time.Minute, holderA, request).Granted, true)
	now := advanceLog(grantor, time.Minute, maxLag)
	expectEqual(t, "granted while lagging", grantor.HandleRequest(now, holderA, request).Granted, false)
}

func TestHungHolderIsRefusedOnceASilentOneWouldHaveExpired(t *testing.T) {
	const roundInterval = 50 * time.Millisecond
	for name, test := range map[string]struct {
		request  Request
		expected time.Duration
	}{
		"continuous": {Request{HonoredDuration: continuousHonoredDuration}, continuousHonoredDuration},
		"may-freeze": {Request{HonoredDuration: MaxHonoredDuration}, MaxHonoredDuration},
		"bulk load":  {Request{HonoredDuration: continuousHonoredDuration, IsBulkLoad: true}, MaxHonoredDuration},
	} {
		grantor, request := newSettledGrantor(), test.request
		request.AppliedIndex = grantor.appliedIndex
		var now time.Duration
		for now < time.Minute && grantor.HandleRequest(now, holderA, request).Granted {
			now += roundInterval
			grantor.SetApplied(now, grantor.appliedIndex+1)
		}
		if (now - test.expected).Abs() > roundInterval {
			t.Errorf("%s: the first refusal came after %v, expected within one round of %v", name, now, test.expected)
		}
	}
}

func TestGrantorBacksOffFromRepeatedStalls(t *testing.T) {
	grantor := newSettledGrantor()
	var now time.Duration
	requestLease := func() bool {
		return grantor.HandleRequest(
			now,
			holderA,
			Request{ReportedIndex: grantor.appliedIndex, AppliedIndex: grantor.appliedIndex, HonoredDuration: MaxHonoredDuration},
		).Granted
	}
	stall := func() {
		now = advanceLog(grantor, now, MaxHonoredDuration)
		grantor.AdvanceCleared(now)
	}
	requestLease()
	stall()
	expectEqual(t, "granted after one stall", requestLease(), true)
	stall()
	expectEqual(t, "granted after two stalls", requestLease(), false)
	now += initialBackoff
	expectEqual(t, "granted after the back-off", requestLease(), true)
}

func TestHolderCountsOnlyAppliedBarriers(t *testing.T) {
	quorum, holder := newFiveVoterQuorum(), NewHolder(0, 10)
	sentAt := clock.Reading{Host: 7, Counter: 7}
	round, _ := holder.StartRound(sentAt, 0, Durations{})
	holder.ObserveReply(1, Reply{Round: round, BarrierIndex: 10, Granted: true})
	holder.ObserveReply(2, Reply{Round: round, BarrierIndex: 10, Granted: true})
	holder.ObserveReply(3, Reply{Round: round, BarrierIndex: 12, Granted: true})
	expectEqual(t, "confirmed round below the barrier", holder.GetConfirmedRound(quorum), 0)

	holder.SetApplied(12)
	expectEqual(t, "confirmed round", holder.GetConfirmedRound(quorum), round)
	leaseRound, leaseSentAt := holder.GetLease(quorum)
	expectEqual(t, "lease round", leaseRound, round)
	expectEqual(t, "lease start", leaseSentAt, sentAt)
}

func TestHolderIgnoresGrantsOfReturnedRounds(t *testing.T) {
	quorum, holder := newFiveVoterQuorum(), NewHolder(0, 10)
	round, _ := holder.StartRound(clock.Reading{}, 0, Durations{})
	holder.ReturnLease(3)
	for grantor := uint64(1); grantor <= 3; grantor++ {
		holder.ObserveReply(grantor, Reply{Round: round, Granted: true})
	}
	leaseRound, _ := holder.GetLease(quorum)
	expectEqual(t, "lease round", leaseRound, 0)
	expectEqual(t, "confirmed round", holder.GetConfirmedRound(quorum), round)
}

func TestReleaseNeedsBothHalvesAndOwnApply(t *testing.T) {
	joint := newQuorum(wire.Member_LEAVING, wire.Member_VOTER, wire.Member_VOTER, wire.Member_VOTER, wire.Member_VOTER, wire.Member_ENTERING)
	release := NewRelease()
	for voter := uint64(1); voter <= 3; voter++ {
		release.ObserveGrantor(voter, Promise{}, 20)
	}
	expectEqual(t, "released by the old half", release.AdvanceReleased(joint, 15), 0)
	release.ObserveGrantor(4, Promise{}, 20)
	expectEqual(t, "released by both halves", release.AdvanceReleased(joint, 15), 15)
}

func TestReleaseNeedsTheReportOfEveryPromisedHolder(t *testing.T) {
	quorum, release := newFiveVoterQuorum(), NewRelease()
	release.ObserveGrantor(1, Promise{Index: 20, Incarnations: []uint64{7}}, 0)
	release.ObserveGrantor(2, Promise{Index: 18, Incarnations: []uint64{7}}, 0)
	release.ObserveGrantor(3, Promise{Index: 20, Incarnations: []uint64{7, 8}}, 0)
	release.ObserveReport(7, 20)
	expectEqual(t, "released without the second holder", release.AdvanceReleased(quorum, 20), 0)
	release.ObserveReport(8, 15)
	expectEqual(t, "released by the reports", release.AdvanceReleased(quorum, 20), 15)
	release.ObserveReport(8, 20)
	expectEqual(t, "released by the promises", release.AdvanceReleased(quorum, 20), 18)
}

func TestBarrierIsThePromiseAtTheStartOfTheLease(t *testing.T) {
	grantor, request := newSettledGrantor(), Request{Round: 1, AppliedIndex: 10, HonoredDuration: time.Second / 4}
	grantor.HandleRequest(0, holderA, request)
	grantor.SetApplied(0, 20)
	expectEqual(t, "barrier of a renewal", grantor.HandleRequest(0, holderA, request).BarrierIndex, 10)
	expectEqual(t, "barrier of a new lease", grantor.HandleRequest(0, HolderID{Node: "a2", Incarnation: 2}, request).BarrierIndex, 20)
}

func TestExitEndsALeaseAfterItsGraceAndForGood(t *testing.T) {
	const grace = 60 * time.Millisecond
	grantor, request := newSettledGrantor(), Request{Round: 1, AppliedIndex: 10, HonoredDuration: MaxHonoredDuration, ExitGrace: grace}
	grantor.HandleRequest(0, holderA, request)
	grantor.SetApplied(0, 20)
	grantor.HandleExit(0, holderA)
	expectEqual(t, "delayed request granted", grantor.HandleRequest(0, holderA, request).Granted, false)
	expectEqual(t, "cleared within the grace", grantor.AdvanceCleared(grace-1), 10)
	expectEqual(t, "cleared after the grace", grantor.AdvanceCleared(grace), 20)
}

func TestReplyMustRepeatTheWholeNonce(t *testing.T) {
	const nonce = 1<<63 | 5
	holder := NewHolder(0, 0)
	sentRound, id := holder.StartRound(clock.Reading{}, nonce, Durations{})
	for repeatedNonce, expected := range map[uint64]uint64{nonce: sentRound, nonce % (1 << nonceBitCount): 0} {
		if round, _ := holder.FindRound(id, repeatedNonce); round != expected {
			t.Errorf("FindRound with the nonce %#x = %d, expected %d", repeatedNonce, round, expected)
		}
	}
}
