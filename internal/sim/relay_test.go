package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/wire"
)

// decodeAppend returns the Raft message of envelope or of its relay request, or an empty one.
func decodeAppend(t *testing.T, envelope *wire.Envelope) *raftpb.Message {
	encoded := envelope.GetRaft()
	if request := envelope.GetRelayRequest(); request != nil {
		encoded = request.Append
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil {
		t.Fatal(err)
	}
	return message
}

func TestEachEntryCrossesToASiteOnceForAllItsCheckReplicas(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	recipients := map[uint64][]string{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		for _, entry := range decodeAppend(t, envelope).Entries {
			recipients[entry.GetIndex()] = append(recipients[entry.GetIndex()], path.to)
		}
		return false
	}
	// The margins exclude the entries that are in flight at either end.
	s.runFor(200 * time.Millisecond)
	firstIndex := s.getLeader().getStatus().AppliedIndex
	s.countStalls(s.machines[0], 3*time.Second)
	lastIndex := s.getLeader().getStatus().AppliedIndex
	s.runFor(200 * time.Millisecond)

	for index := firstIndex; index <= lastIndex; index++ {
		// Each voter receives its own copy, a1 or a2 also that of a3, a4 and a5, and c1 that of c2.
		nodes := slices.DeleteFunc(slices.Sorted(slices.Values(recipients[index])), func(node string) bool { return node == "b1" || node == "b2" })
		if !slices.Equal(nodes, []string{"a1", "a1", "a2", "c1", "c1"}) && !slices.Equal(nodes, []string{"a1", "a2", "a2", "c1", "c1"}) {
			t.Errorf("entry %d left the leader's site for %v, expected a1, a2 and c1, and one relay in each site again", index, nodes)
		}
	}
}

func TestRelayedEntriesShareAMessageWithACommit(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	var messageCount, entryCount int
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path.to == "c1" && envelope.GetRelayRequest() != nil {
			messageCount++
			entryCount += len(decodeAppend(t, envelope).Entries)
		}
		return false
	}
	for offset := time.Duration(0); offset < 2*time.Second; offset += 2 * time.Millisecond {
		s.schedule(offset, func() {
			write := newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
			s.clients.write(s.machines[0], adminSubject, write, func(*pb.WriteResult, *apierror.Error) {})
		})
	}
	s.runFor(2 * time.Second)
	// Raft sends each entry and each commit in a message of its own.
	if entryCount < 100 || messageCount > entryCount {
		t.Errorf("the relay received %d entries in %d messages, expected at least 100 entries and no more messages than entries", entryCount, messageCount)
	}
}

func TestChecksStayLocalWhileARelayFails(t *testing.T) {
	faults := map[string]func(s scenario, relay *machine, checkReplicas []*machine){
		"crash": func(_ scenario, relay *machine, _ []*machine) { relay.killProcess() },
		"cut from the leader": func(s scenario, relay *machine, _ []*machine) {
			s.network.block([]*machine{s.getLeader()}, []*machine{relay})
		},
		"cut from its check replicas": func(s scenario, relay *machine, checkReplicas []*machine) {
			s.network.block([]*machine{relay}, checkReplicas)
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
