package synclease

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// The two rival triples share only the voter sharedIndex.
const (
	left, right   Voters = 0b00111, 0b11100
	sharedIndex          = 2
	roundDuration        = 50 * time.Millisecond
)

// testCluster delivers each state at once.
type testCluster struct {
	t       *testing.T
	now     time.Duration
	tables  [voterCount]*Table
	locals  [voterCount]Local
	demands [voterCount]Demand
	// startCount provides the incarnations.
	startCount uint64
}

func newTestCluster(t *testing.T) *testCluster {
	c, members := &testCluster{t: t}, &wire.Membership{}
	for index := range c.tables {
		members.Members = append(members.Members, &wire.Member{RaftId: uint64(index + 1), Role: wire.Member_VOTER})
		c.locals[index].Membership = members
		c.startProcess(index, nil)
	}
	c.runFor(2*HeldDuration, allVoters)
	return c
}

func (c *testCluster) getLocal(index int) Local {
	c.locals[index].Now, c.locals[index].LeaseClock = c.now, c.now
	return c.locals[index]
}

func (c *testCluster) startProcess(index int, saved []byte) {
	c.startCount++
	config := Config{
		VoterIndex:  index,
		RaftID:      uint64(index + 1),
		Incarnation: c.startCount << 32,
		MayResume:   true,
		Timebases:   &clock.Timebases{},
	}
	c.tables[index] = NewTable(config, c.getLocal(index))
	c.tables[index].Load(c.getLocal(index), saved)
}

// runFor connects only the voters within each of groups.
func (c *testCluster) runFor(duration time.Duration, groups ...Voters) {
	for end := c.now + duration; c.now < end; c.now += roundDuration {
		for sender, table := range c.tables {
			state := table.StartRound(c.getLocal(sender), c.demands[sender])
			for _, group := range groups {
				for recipient := range listIndexes(group) {
					if group&(1<<sender) != 0 {
						c.tables[recipient].ObserveState(c.getLocal(recipient), sender, state)
					}
				}
			}
		}
	}
}

// pinLeft lets the left triple decide index 10, and then ends the request for it.
func (c *testCluster) pinLeft() {
	c.demands[0] = Demand{Responsive: left, IsLeader: true}
	c.runFor(2*HeldDuration, left, allVoters&^left)
	c.expectQuorum(left, true, true)
	for index := range listIndexes(left) {
		c.locals[index].Promised, c.locals[index].Applied = Position{Term: 1, Index: 10}, Position{Term: 1, Index: 10}
	}
	c.demands[0] = Demand{}
}

// unpinLeft connects all voters under one leader.
func (c *testCluster) unpinLeft() {
	c.demands[0] = Demand{Responsive: allVoters, IsLeader: true}
	c.runFor(HeldDuration, allVoters)
	c.demands[0] = Demand{}
}

func (c *testCluster) applyEverywhere(position Position) {
	for index := range c.locals {
		c.locals[index].Applied = position
	}
}

func (c *testCluster) getEndorsements(index int) Endorsements {
	return NewEndorsements(c.tables[index].GetEndorsement(c.now), index)
}

func (c *testCluster) evaluateQuorum(voters Voters) (canRead, canWrite bool) {
	values, reads, writes := membership.Values{}, membership.Endorsements{}, membership.Endorsements{}
	for index := range listIndexes(voters) {
		raftID := uint64(index + 1)
		values[raftID] = 1
		reads[raftID], writes[raftID] = c.getEndorsements(index).Read, c.getEndorsements(index).Release
	}
	quorum := membership.NewQuorum(c.locals[0].Membership)
	return quorum.GetEndorsedValue(values, reads) != 0, quorum.GetEndorsedValue(values, writes) != 0
}

func (c *testCluster) expectQuorum(voters Voters, expectsRead, expectsWrite bool) {
	c.t.Helper()
	if canRead, canWrite := c.evaluateQuorum(voters); canRead != expectsRead || canWrite != expectsWrite {
		c.t.Fatalf("the voters %05b can read: %t, and write: %t; expected %t and %t", voters, canRead, canWrite, expectsRead, expectsWrite)
	}
}

func TestWritesNeedFourVotersOrAPin(t *testing.T) {
	c := newTestCluster(t)
	for _, members := range tripleMembers {
		c.expectQuorum(members, true, false)
	}
	c.runFor(2 * HeldDuration)
	c.expectQuorum(left, false, false)
	c.expectQuorum(0b11110, true, true)
}

func TestRestorationWaitsForTheBarrier(t *testing.T) {
	c := newTestCluster(t)
	c.pinLeft()
	// Both other members have voted in term 2.
	c.locals[0].Promised, c.locals[1].Promised = Position{Term: 2}, Position{Term: 2}
	c.applyEverywhere(Position{Term: 1, Index: 10})
	c.unpinLeft()
	c.expectQuorum(right, false, false)
	c.applyEverywhere(Position{Term: 2, Index: 11})
	c.runFor(roundDuration, allVoters)
	c.expectQuorum(right, true, false)
	if barrier := c.tables[3].GetReadBarrier(); barrier != 11 {
		t.Errorf("the read barrier is %d, expected 11", barrier)
	}
}

func TestRestorationCountsNoVoterBeforeItsSwap(t *testing.T) {
	c := newTestCluster(t)
	c.pinLeft()
	c.applyEverywhere(Position{Term: 1, Index: 10})
	// Voter 0 is replaced, but its old machine may still be pinned.
	c.startProcess(0, nil)
	c.tables[0].config.RaftID = 100
	c.demands[sharedIndex] = Demand{Responsive: allVoters, IsLeader: true}
	c.runFor(HeldDuration, right|1)
	c.expectQuorum(right, false, false)
}

func TestRestartKeepsLeasesAndPins(t *testing.T) {
	c := newTestCluster(t)
	restartAll := func(downtime time.Duration) {
		var saved [voterCount][]byte
		for index, table := range c.tables {
			saved[index] = table.Encode(c.now)
		}
		c.now += downtime
		for index, data := range saved {
			if len(data) != continuity.SyncLeasesSize {
				t.Fatalf("the saved state has %d bytes, expected %d", len(data), continuity.SyncLeasesSize)
			}
			c.startProcess(index, data)
		}
	}
	restartAll(HeldDuration / 2)
	c.expectQuorum(right, true, false)
	c.pinLeft()
	restartAll(time.Hour)
	c.runFor(HeldDuration, left)
	c.expectQuorum(left, true, true)
	c.applyEverywhere(Position{Term: 1, Index: 10})
	c.unpinLeft()
	restartAll(HeldDuration)
	c.expectQuorum(left, false, false)
}

func TestNoPinPrecedesTheExpiryOfTheLeases(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		c := newTestCluster(t)
		for index := range listIndexes(left) {
			if hasRestarted {
				c.startProcess(index, c.tables[index].Encode(c.now))
			}
		}
		c.demands[0] = Demand{Responsive: left, IsLeader: true}
		for c.tables[0].pinned == 0 {
			c.runFor(roundDuration, left)
		}
		if read := c.getEndorsements(3).Read; read.Triples != 0 {
			t.Errorf("with hasRestarted=%t, a voter holds leases against a pinned triple", hasRestarted)
		}
	}
}

// A member can be an image that granted read leases until just before it stated the expiry.
func TestReleaseWaitsForTheReadLeasesOfAnImage(t *testing.T) {
	c := newTestCluster(t)
	c.demands[0] = Demand{Responsive: left, IsLeader: true}
	for c.tables[0].expired == 0 {
		c.runFor(roundDuration, left)
	}
	c.runFor(400*time.Millisecond, left)
	c.expectQuorum(left, true, false)
	c.runFor(4*roundDuration, left)
	c.expectQuorum(left, true, true)
}

func TestPinNeedsStatementsAfterTheOwnExpiry(t *testing.T) {
	c := newTestCluster(t)
	c.demands[0] = Demand{Responsive: left, IsLeader: true}
	c.tables[0].honoredUntil[0][3] += HeldDuration / 2
	c.runFor(HeldDuration+2*roundDuration, left)
	// Until voter 0 hears them again, the other two can have granted new leases.
	c.runFor(HeldDuration * 3 / 4)
	if table := c.tables[0]; table.expired == 0 || table.pinned != 0 {
		t.Errorf("expired = %b and pinned = %b, expected an expiry without a pin", table.expired, table.pinned)
	}
}

func TestInterruptionBeforeThePinPreventsIt(t *testing.T) {
	c := newTestCluster(t)
	for index := range listIndexes(left) {
		c.demands[index] = Demand{Responsive: left}
	}
	c.runFor(HeldDuration/2, left)
	c.runFor(2 * HeldDuration)
	c.runFor(2*HeldDuration, left)
	c.expectQuorum(left, false, false)
}

func TestEachPinHasItsOwnID(t *testing.T) {
	c := newTestCluster(t)
	c.pinLeft()
	first := c.getEndorsements(0).Write
	c.unpinLeft()
	c.pinLeft()
	second := c.getEndorsements(0).Write
	endorsements := membership.Endorsements{1: second, 2: second, 3: first}
	if membership.NewQuorum(c.locals[0].Membership).GetEndorsedValue(membership.Values{1: 1, 2: 1, 3: 1}, endorsements) != 0 {
		t.Error("the messages of two pins form a quorum")
	}
}

func TestReturnedLeasesShortenTheWaitAndStayReturned(t *testing.T) {
	c := newTestCluster(t)
	var delayed []*wire.SyncState
	for index := range listIndexes(left) {
		delayed = append(delayed, c.tables[index].StartRound(c.getLocal(index), Demand{}))
		c.startProcess(index, c.tables[index].Encode(c.now))
	}
	c.demands[0] = Demand{Responsive: left, IsLeader: true}
	c.runFor(HeldDuration-2*roundDuration, allVoters)
	c.expectQuorum(left, true, true)
	for _, state := range delayed {
		c.tables[3].ObserveState(c.getLocal(3), int(state.VoterIndex), state)
	}
	if read := c.getEndorsements(3).Read; Triples(read.Triples)&right.getTriple() != 0 {
		t.Error("a voter holds leases against a pinned triple")
	}
}

// The leader is not among the responsive voters, but its links are theirs.
func TestSlowLeaderAwaitsNoVoterWithTheSameLinks(t *testing.T) {
	const leaderIndex = 3
	c := newTestCluster(t)
	c.runFor(HeldDuration, left|1<<leaderIndex)
	if possible, _ := c.tables[leaderIndex].SelectBetterLinked(left); possible != 0 {
		t.Errorf("possible = %05b, expected no voter", possible)
	}
}
