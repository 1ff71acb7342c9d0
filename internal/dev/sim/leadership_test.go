package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// The next leader may hold older evidence of some witness than the last entry recorded.
func TestWritesSucceedAcrossALeaderChange(t *testing.T) {
	for name, endLeader := range map[string]func(*machine){
		"kill":     (*machine).killProcess,
		"handover": func(m *machine) { stopGracefully(m) },
	} {
		for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 20 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", phase), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				leader := s.getLeader()
				// Only the old leader keeps receiving the evidence of c1.
				far := s.getMachine("c1")
				origins := s.getOthers(leader, far)
				s.network.blockTraffic([]*machine{far}, origins)
				for offset := time.Duration(0); offset < time.Second; offset += 5 * time.Millisecond {
					s.scheduleEvent(offset, func() {
						request := newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
						s.clients.sendWrite(drawElement(s.cluster, origins), adminSubject, request, func(_ *pb.WriteResult, failure *apierror.Error) {
							if failure != nil {
								s.recordFailure("a write across the leader change failed: %v", failure)
							}
						})
					})
				}
				s.scheduleEvent(200*time.Millisecond+phase, func() { endLeader(leader) })
				s.runFor(3 * time.Second)
			})
		}
	}
}

// A voter that cannot reach the farthest one has the shortest round trips, yet must not lead.
func TestLeaderReachesEveryVoter(t *testing.T) {
	for _, node := range []string{"b1", "b2"} {
		for name, isOneWay := range map[string]bool{"both ways": false, "one way": true} {
			t.Run(fmt.Sprint(node, " to c1/", name), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				near, far := s.getMachines(node), s.getMachines("c1")
				if s.network.blockTraffic(near, far); !isOneWay {
					s.network.blockTraffic(far, near)
				}
				s.runFor(placementTimeout)
				leader := s.getLeader()
				s.verifyService(s.machines)
				if s.runFor(placementTimeout); s.getLeader() != leader {
					t.Errorf("the leadership moved on from %s to %s, expected no further handover", leader.name, s.getLeader().name)
				}
			})
		}
	}
}

// Raft keeps a leader whose own disk hangs, because the followers commit without
// it. It applies nothing, so it would never complete a rejoin or drain its window.
func TestLeaderWithAHungDiskHandsOver(t *testing.T) {
	runWithAndWithoutVMClock(t, rebootBesideAHungLeader)
}

func rebootBesideAHungLeader(t *testing.T, hasVMClock bool) {
	s := newScenario(t, Options{Seed: 1, HasVMClock: hasVMClock})
	hung, rebooted := s.getLeader(), s.getMachine("c1")
	hung.process.minTaskDelay = time.Hour
	s.runFor(time.Second)
	rebooted.bootMachine()
	s.requireReady(rebooted)
	s.requireWrite(rebooted, newGrantWrite(s.newOperationID(), model.Query{Subject: "user:bob", Action: action, Resource: "wiki"}, time.Hour))
}
