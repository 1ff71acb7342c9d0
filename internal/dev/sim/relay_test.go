//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

// countEntries returns the number of log entries in the Raft message or the relay request of envelope.
func countEntries(t *testing.T, envelope *wire.Envelope) int {
	encoded := envelope.GetRaft()
	if request := envelope.GetRelayRequest(); request != nil {
		encoded = request.Append
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		t.Fatal(err)
	}
	return len(message.Entries)
}

func TestEachEntryCrossesToASiteOnceForAllItsCheckReplicas(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	entryCounts := map[string]int{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		entryCounts[path.to] += countEntries(t, envelope)
		return false
	}
	s.countStalls(s.machines[0], 3*time.Second)
	// a1 and a2 each receive their own copy, and one of them that of a3, a4 and a5.
	for _, node := range []string{"a3", "a4", "a5", "c2"} {
		if entryCounts[node] != 0 {
			t.Errorf("the leader sent %d entries directly to %s, expected none", entryCounts[node], node)
		}
	}
	ownCount, relayCount := min(entryCounts["a1"], entryCounts["a2"]), max(entryCounts["a1"], entryCounts["a2"])
	if ownCount == 0 || relayCount != 2*ownCount {
		t.Errorf("the relay received %d entries, expected twice the other voter's %d", relayCount, ownCount)
	}
}

func TestCheckReplicasAvoidARelayThatStallsRepeatedly(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	s.starveMachines(s.getMachines("a1"), 300*time.Millisecond, 300*time.Millisecond)
	// The first stall is not predictable.
	s.runFor(time.Second)
	entryCounts := map[string]int{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		entryCounts[path.to] += countEntries(t, envelope)
		return false
	}
	s.runFor(2 * time.Second)
	for _, node := range []string{"a3", "a4", "a5"} {
		if entryCounts[node] != 0 {
			t.Errorf("the leader sent %d entries directly to %s, expected that a2 relays all", entryCounts[node], node)
		}
	}
}

func TestChecksStayLocalWhileARelayFails(t *testing.T) {
	faults := map[string]func(s scenario, relay *machine, checkReplicas []*machine){
		"crash": func(_ scenario, relay *machine, _ []*machine) { relay.killProcess() },
		"cut from the leader": func(s scenario, relay *machine, _ []*machine) {
			s.network.blockTraffic([]*machine{s.getLeader()}, []*machine{relay})
		},
		"cut from its check replicas": func(s scenario, relay *machine, checkReplicas []*machine) {
			s.network.blockTraffic([]*machine{relay}, checkReplicas)
		},
	}
	for name, injectFault := range faults {
		for _, names := range [][]string{{"a1", "a3", "a4"}, {"a2", "a3", "a4"}, {"c1", "c2"}} {
			t.Run(fmt.Sprint(name, " ", names[0]), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 3})
				machines := s.getMachines(names...)
				s.requireGrant(s.getLeader(), time.Hour)
				s.runFor(100 * time.Millisecond)
				injectFault(s, machines[0], machines[1:])
				s.streamChecks(machines[1:], 2*time.Second, s.expectAllowed, modeUnary)
				s.runFor(2 * time.Second)
				for _, m := range machines[1:] {
					if count := m.getStatus().QuorumCheckCount; count > 0 {
						t.Errorf("%d checks at %s took a quorum round, expected none", count, m.name)
					}
				}
			})
		}
	}
}
