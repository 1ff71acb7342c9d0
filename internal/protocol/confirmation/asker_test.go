package confirmation

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

const (
	ownZone   = "own"
	roundTrip = 100 * time.Microsecond
)

var validReply = Reply{ReadIndex: 7, Interval: model.Interval{Earliest: 100, Latest: 200}}

// fixture is an Asker and its Sender. Its confirmers have answered the first probe in order, so the first is the nearest.
type fixture struct {
	*Asker
	added       []*Confirmer
	now         time.Duration
	nonceCount  uint64
	nonces      map[*Confirmer][]uint64
	result      Result
	nextFlushAt time.Duration
}

func newFixture(confirmerCount int, zones ...string) *fixture {
	f := &fixture{nonces: map[*Confirmer][]uint64{}}
	f.Asker = NewAsker(ownZone, confirmerCount, f)
	for index, zone := range zones {
		f.added = append(f.added, f.AddConfirmer(fmt.Sprint("node", index), zone))
	}
	f.advanceTime(0)
	for index := range zones {
		f.sendReply(index, validReply)
	}
	return f
}

func (f *fixture) DrawNonce() uint64 {
	f.nonceCount++
	return f.nonceCount
}

func (f *fixture) SendRequest(to *Confirmer, nonce uint64) {
	f.nonces[to] = append(f.nonces[to], nonce)
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.now += duration
	f.result, f.nextFlushAt = f.Flush(f.now)
}

func (f *fixture) addCall() (round uint64) {
	defer f.advanceTime(0)
	return f.JoinRound()
}

// sendReply answers the oldest unanswered request of a confirmer.
func (f *fixture) sendReply(index int, reply Reply) {
	from := f.added[index]
	f.now += roundTrip
	f.HandleReply(f.now, from, f.nonces[from][0], reply)
	f.nonces[from] = f.nonces[from][1:]
	f.advanceTime(0)
}

func (f *fixture) countRequests(index int) int { return len(f.nonces[f.added[index]]) }

func (f *fixture) requireConfirmed(t *testing.T, round uint64, expected bool) {
	t.Helper()
	testutil.RequireEqual(t, "the call is confirmed", f.result.Round >= round, expected)
}

func TestCallJoinsNoRoundThatWasSent(t *testing.T) {
	f := newFixture(1, "x")
	first, second, third := f.addCall(), f.addCall(), f.addCall()
	testutil.RequireEqual(t, "requests in flight", f.countRequests(0), 1)
	f.sendReply(0, validReply)
	f.requireConfirmed(t, first, true)
	f.requireConfirmed(t, second, false)
	f.sendReply(0, validReply)
	f.requireConfirmed(t, third, true)
	testutil.RequireEqual(t, "requests in flight", f.countRequests(0), 0)
}

func TestRoundsOverlapOnASlowNetwork(t *testing.T) {
	f := newFixture(1, "x")
	f.addCall()
	f.advanceTime(pipelineInterval)
	f.addCall()
	testutil.RequireEqual(t, "requests in flight", f.countRequests(0), 2)
}

func TestReplyWithAnUnknownNonceConfirmsNothing(t *testing.T) {
	f := newFixture(1, "x")
	round := f.addCall()
	for _, nonce := range []uint64{f.nonceCount - 1, f.nonceCount + 1} {
		f.HandleReply(f.now, f.added[0], nonce, validReply)
	}
	f.advanceTime(0)
	f.requireConfirmed(t, round, false)
}

func TestTwoConfirmersMustBothAnswer(t *testing.T) {
	f := newFixture(2, "x", "y")
	round := f.addCall()
	f.sendReply(0, Reply{ReadIndex: 8, Interval: model.Interval{Earliest: 50, Latest: 150}})
	f.requireConfirmed(t, round, false)
	f.sendReply(1, validReply)
	f.requireConfirmed(t, round, true)
	testutil.RequireEqual(t, "confirmed reply", f.result.Reply, Reply{ReadIndex: 8, Interval: model.Interval{Earliest: 50, Latest: 200}})
}

func TestRepliesOfDifferentHistoriesConfirmNothing(t *testing.T) {
	f := newFixture(2, "x", "y")
	round := f.addCall()
	f.sendReply(0, Reply{ReadIndex: 8, HistoryID: 1})
	f.sendReply(1, validReply)
	f.requireConfirmed(t, round, false)
}

func TestOnlyDifferentZonesCount(t *testing.T) {
	for zone, expected := range map[string]bool{"x": false, ownZone: false, "": false, "y": true} {
		t.Run("zone="+zone, func(t *testing.T) {
			f := newFixture(2, "x", zone)
			f.requireConfirmed(t, 1, expected)
			testutil.RequireEqual(t, "HasConfirmers", f.result.HasConfirmers, expected)
		})
	}
}

func TestRefusalGoesToTheNextConfirmer(t *testing.T) {
	f := newFixture(1, "x", "y")
	round := f.addCall()
	testutil.RequireEqual(t, "requests to the farther confirmer", f.countRequests(1), 0)
	f.sendReply(0, Reply{})
	f.requireConfirmed(t, round, false)
	f.sendReply(1, validReply)
	f.requireConfirmed(t, round, true)

	status := &pb.ProofStatus{Confirmers: []*pb.ConfirmerStatus{{Node: "node0"}}}
	f.DescribeConfirmers(status)
	testutil.RequireEqual(t, "state", status.Confirmers[0].State, pb.ConfirmerStatus_REFUSING)
	testutil.RequireEqual(t, "live confirmers", status.LiveConfirmerCount, 1)
}

func TestSilenceCostsAnotherConfirmerAndThenAQuorumRound(t *testing.T) {
	f := newFixture(1, "x", "y")
	round, startedAt := f.addCall(), f.now
	f.advanceTime(f.nextFlushAt - f.now)
	testutil.RequireEqual(t, "requests to the farther confirmer", f.countRequests(1), 1)
	testutil.RequireEqual(t, "HasConfirmers", f.result.HasConfirmers, true)
	f.advanceTime(f.nextFlushAt - f.now)
	if elapsed := f.now - startedAt; f.result.HasConfirmers || elapsed > 5*time.Millisecond {
		t.Fatalf("HasConfirmers is %t after %v, expected false within 5 ms", f.result.HasConfirmers, elapsed)
	}
	f.sendReply(0, validReply)
	f.requireConfirmed(t, round, true)
	testutil.RequireEqual(t, "HasConfirmers", f.result.HasConfirmers, true)
}

func TestConfirmerIsLiveOnlyOnceItAnswersInTime(t *testing.T) {
	f := newFixture(1, "x")
	f.addCall()
	f.advanceTime(maxTimeout)
	f.sendReply(0, validReply)
	testutil.RequireEqual(t, "HasConfirmers after a late reply", f.result.HasConfirmers, false)
	f.addCall()
	f.sendReply(0, validReply)
	testutil.RequireEqual(t, "HasConfirmers after a timely reply", f.result.HasConfirmers, true)
}

func TestNewConnectionReplacesAnEndedOne(t *testing.T) {
	f := newFixture(1, "x")
	round := f.addCall()
	f.RemoveConfirmer(f.added[0])
	f.advanceTime(0)
	testutil.RequireEqual(t, "HasConfirmers", f.result.HasConfirmers, false)
	f.added[0] = f.AddConfirmer("node0", "x")
	f.advanceTime(0)
	f.sendReply(0, validReply)
	f.requireConfirmed(t, round, true)
}

func TestUnansweredRequestsTakeBoundedMemory(t *testing.T) {
	f := newFixture(1, "x")
	for range 3 * maxPendingCount {
		f.advanceTime(ProbeInterval)
	}
	testutil.RequireEqual(t, "pending requests", len(f.added[0].pending), maxPendingCount)
}

func TestCallOnASlowNetworkWaitsForNoFurtherEventToBeSent(t *testing.T) {
	f := newFixture(1, "x")
	for range 2 * roundTripWeight {
		f.addCall()
		f.advanceTime(time.Millisecond)
		f.sendReply(0, validReply)
	}
	f.addCall()
	dueAt := f.now + pipelineInterval
	f.advanceTime(pipelineInterval / 2)
	f.addCall()
	testutil.RequireEqual(t, "time of the next flush", f.nextFlushAt, dueAt)
	f.advanceTime(dueAt - f.now)
	testutil.RequireEqual(t, "requests in flight", f.countRequests(0), 2)
}

func TestStatusReportsAConfirmerAsUnreachableOnlyAfterSeveralProbes(t *testing.T) {
	f := newFixture(1, "x")
	status := &pb.ProofStatus{Confirmers: []*pb.ConfirmerStatus{{Node: "node0"}}}
	f.addCall()
	f.advanceTime(maxTimeout)
	f.DescribeConfirmers(status)
	testutil.RequireEqual(t, "confirmers for calls", f.result.HasConfirmers, false)
	testutil.RequireEqual(t, "state after one late reply", status.Confirmers[0].State, pb.ConfirmerStatus_LIVE)
	testutil.RequireEqual(t, "live confirmers after one late reply", status.LiveConfirmerCount, 1)
	for range 3 {
		f.advanceTime(ProbeInterval)
	}
	f.DescribeConfirmers(status)
	testutil.RequireEqual(t, "state after three probes", status.Confirmers[0].State, pb.ConfirmerStatus_UNREACHABLE)
	testutil.RequireEqual(t, "live confirmers after three probes", status.LiveConfirmerCount, 0)
}
