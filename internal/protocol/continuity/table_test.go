package continuity

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
)

const testTimeout = 20 * time.Second

var testNodes = []*pb.Node{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "d", Voter: true}}

// testMachine is a Table with its clocks and its witness page.
type testMachine struct {
	*Table
	now, savedAt Sample
	savedData    []byte
	sentRound    uint64
}

func newTestMachine(name string, random *rand.Rand) *testMachine {
	m := &testMachine{Table: NewTable(Config{Node: name, Timeout: testTimeout, Random: random}, Sample{})}
	m.SetNodes(testNodes)
	m.saveState()
	return m
}

func (m *testMachine) saveState() {
	m.Tick(m.now, false)
	m.savedData, m.savedAt = m.EncodeState(), m.now
}

// cloneFromPage returns a restarted process. The original is not affected, so the result can serve as an image.
func (m *testMachine) cloneFromPage() *testMachine {
	next := &testMachine{Table: NewTable(m.config, m.now), now: m.now}
	next.SetNodes(testNodes)
	next.LoadState(SavedState{Data: m.savedData, Age: Sample{
		Reading:        clock.Reading{Host: m.now.Host - m.savedAt.Host, Counter: m.now.Counter - m.savedAt.Counter},
		WitnessRunTime: m.now.WitnessRunTime - m.savedAt.WitnessRunTime,
	}})
	next.saveState()
	return next
}

func (m *testMachine) advanceClocks(host, counter, witness time.Duration) {
	m.now.Host += host
	m.now.Counter += counter
	m.now.WitnessRunTime += witness
}

func runMachines(duration time.Duration, machines ...*testMachine) {
	for range duration / clock.TickInterval {
		for _, m := range machines {
			m.advanceClocks(clock.TickInterval, clock.TickInterval, clock.TickInterval)
			m.Tick(m.now, false)
		}
	}
}

func (m *testMachine) createHeader(to *testMachine, kind Kind) Header {
	if kind == Heartbeat {
		m.saveState()
	}
	return m.GetHeader(to.config.Node, m.now)
}

func (m *testMachine) receiveHeader(from *testMachine, header Header, kind Kind) bool {
	return m.ObserveMessage(from.config.Node, header, kind, m.now, m.sentRound)
}

func (m *testMachine) acceptsMessage(from *testMachine, kind Kind) bool {
	return m.receiveHeader(from, from.createHeader(m, kind), kind)
}

func (m *testMachine) confirmRound() {
	m.sentRound++
	m.ObserveConfirmedRound(m.sentRound)
	m.TrustPeers(m.sentRound - 1)
}

func exchangeHeartbeats(machines ...*testMachine) {
	for range 6 {
		runMachines(clock.TickInterval, machines...)
		for _, from := range machines {
			for _, to := range machines {
				if from != to && !from.IsRolledBack() {
					to.acceptsMessage(from, Heartbeat)
				}
			}
		}
	}
}

func newTrustingMachines(count int) (machines []*testMachine) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, node := range testNodes[:count] {
		machines = append(machines, newTestMachine(node.Name, random))
	}
	exchangeHeartbeats(machines...)
	for _, m := range machines {
		m.confirmRound()
		m.saveState()
	}
	return machines
}

func newTrustingPair() (voter, peer *testMachine) {
	machines := newTrustingMachines(2)
	return machines[0], machines[1]
}

func TestOnlyARoundAfterTheConnectionGivesTrust(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	voter, peer := newTestMachine("a", random), newTestMachine("b", random)
	voter.confirmRound()
	exchangeHeartbeats(voter, peer)
	voter.RestoreTrust(voter.ListVoters()[0], voter.sentRound, 0)
	if voter.acceptsMessage(peer, Unordered) {
		t.Fatal("a round from before the connection made the peer trusted")
	}
	voter.confirmRound()
	if !voter.acceptsMessage(peer, Append) {
		t.Fatal("the peer is not trusted after a later round")
	}
}

func TestTrustAfterASilence(t *testing.T) {
	const gap = MaxGap + time.Second
	for name, test := range map[string]struct {
		// The voter measures silence. The peer's clocks advance by the other three in one step.
		silence, host, counter, witness time.Duration
		isExempt, isTrusted             bool
	}{
		"paused replica":                {silence: gap, host: gap, counter: gap, witness: gap, isTrusted: true},
		"short freeze":                  {silence: MaxGap - time.Second, isTrusted: true},
		"stopped clocks":                {silence: gap},
		"advanced clocks":               {silence: gap, host: gap, counter: gap},
		"one fast timebase":             {silence: gap, host: 100 * gap, witness: gap},
		"timeout":                       {silence: 2 * testTimeout, host: 2 * testTimeout, counter: 2 * testTimeout, witness: 2 * testTimeout},
		"timeout with a VMClock device": {silence: 2 * testTimeout, isExempt: true, isTrusted: true},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restarts=", restarts), func(t *testing.T) {
				voter, peer := newTrustingPair()
				peer.config.HasGenerationCounter = test.isExempt
				runMachines(test.silence, voter)
				peer.advanceClocks(test.host, test.counter, test.witness)
				if restarts {
					voter, peer = voter.cloneFromPage(), peer.cloneFromPage()
				}
				for range 2 {
					if isTrusted := voter.acceptsMessage(peer, Append); isTrusted != test.isTrusted {
						t.Fatalf("ObserveMessage = %t, expected %t", isTrusted, test.isTrusted)
					}
					exchangeHeartbeats(voter, peer)
				}
				voter.confirmRound()
				if !voter.acceptsMessage(peer, Append) {
					t.Fatal("the peer is not trusted after a confirmed round")
				}
			})
		}
	}
}

func TestDelayedMessageCostsNoTrust(t *testing.T) {
	voter, peer := newTrustingPair()
	delayed := peer.createHeader(voter, Heartbeat)
	runMachines(2*MaxGap, voter, peer)
	if voter.receiveHeader(peer, delayed, Heartbeat) {
		t.Error("a message that is behind was accepted")
	}
	exchangeHeartbeats(voter, peer)
	if !voter.acceptsMessage(peer, Append) {
		t.Error("the peer lost its trust through a delayed message")
	}
}

func TestOutdatedCounterRefusesOnlyAppends(t *testing.T) {
	voter, peer := newTrustingPair()
	overtaken := peer.createHeader(voter, Unordered)
	exchangeHeartbeats(voter, peer)
	if voter.receiveHeader(peer, overtaken, Append) || !voter.receiveHeader(peer, overtaken, Unordered) {
		t.Error("expected the refusal of the append, and the acceptance of the other message")
	}
}

func TestMissedTimeNeedsThreeVoters(t *testing.T) {
	machines := newTrustingMachines(4)
	runMachines(2*MaxGap, machines[1:]...)
	for index, voter := range machines[1:] {
		exchangeHeartbeats(machines[0], voter)
		if hasMissedTime := machines[0].HasMissedTime(); hasMissedTime != (index+1 == confirmingVoterCount) {
			t.Errorf("HasMissedTime = %t with %d voters ahead", hasMissedTime, index+1)
		}
	}
	machines[0].AcceptMissedTime()
	exchangeHeartbeats(machines...)
	if machines[0].HasMissedTime() {
		t.Error("the same gap was reported again")
	}
}

func TestStateOfALargeClusterKeepsTheVoters(t *testing.T) {
	voter, peer := newTrustingPair()
	var nodes []*pb.Node
	for index := range 100 {
		nodes = append(nodes, &pb.Node{Name: fmt.Sprint("check-", index)})
	}
	voter.SetNodes(append(nodes, testNodes...))
	voter.saveState()
	if len(voter.savedData) > MaxStateSize || !voter.cloneFromPage().acceptsMessage(peer, Append) {
		t.Errorf("the state has %d bytes; expected at most %d, and the trust in the voter", len(voter.savedData), MaxStateSize)
	}
	voter.savedData[0]++
	if voter.cloneFromPage().acceptsMessage(peer, Append) {
		t.Error("a state of an unknown format gave trust")
	}
}

// Messages are lost, repeated and reordered, and both machines restart and reboot.
func TestOnlyAnImageSeesASkippedValue(t *testing.T) {
	type message struct {
		header Header
		kind   Kind
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		machines := []*testMachine{newTestMachine("a", random), newTestMachine("b", random)}
		var inboxes [2][]message
		for step := range 300 {
			runMachines(clock.TickInterval, machines...)
			index := random.IntN(2)
			m, other, inbox := machines[index], machines[1-index], inboxes[index]
			switch action := random.IntN(100); {
			case action == 0:
				machines[index] = newTestMachine(m.config.Node, random)
			case action < 5:
				machines[index] = m.cloneFromPage()
			case action < 50:
				kind := Kind(random.IntN(int(Heartbeat) + 1))
				inboxes[1-index] = append(inboxes[1-index], message{m.createHeader(other, kind), kind})
			case len(inbox) > 0:
				delivered := inbox[len(inbox)-1]
				if action < 60 {
					delivered = inbox[random.IntN(len(inbox))]
				}
				m.receiveHeader(other, delivered.header, delivered.kind)
			}
			if m.IsRolledBack() {
				t.Fatalf("seed %d, step %d: %s is rolled back without an image", seed, step, m.config.Node)
			}
		}
		runMachines(time.Second, machines...)
		exchangeHeartbeats(machines...)
		image := machines[0].cloneFromPage()
		exchangeHeartbeats(machines...)
		if image.acceptsMessage(machines[1], Unordered) || !image.IsRolledBack() {
			t.Fatalf("seed %d: the image did not notice its rollback", seed)
		}
	}
}
