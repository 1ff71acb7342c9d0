//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// measureWrite returns the simulated time from a write's first attempt to its acknowledgement.
func (s scenario) measureWrite(m *machine) time.Duration {
	start := s.now
	s.requireWrite(m, newGrantWrite(s.newOperationID(), model.Query{Subject: "user:bob", Action: action, Resource: "wiki"}, time.Hour))
	return s.now - start
}

// countStalls writes through m for duration, and counts the writes that waited for more than the network.
func (s scenario) countStalls(m *machine, duration time.Duration) int {
	stallCount := 0
	for end := s.now + duration; s.now < end; {
		if s.measureWrite(m) > 250*time.Millisecond {
			stallCount++
		}
	}
	return stallCount
}

func TestChecksStayLocalWhileTheLeaderDies(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed})
			s.requireGrant(s.machines[0], time.Hour)
			s.runFor(100 * time.Millisecond)
			leader := s.getLeader()
			survivors := s.getOthers(leader)
			leader.killProcess()
			s.streamChecks(survivors, 3*time.Second, s.expectAllowed, modeUnary)
			s.measureWrite(survivors[0])
			s.runFor(3 * time.Second)
			for _, m := range survivors {
				if count := m.getStatus().QuorumCheckCount; count > 0 {
					t.Errorf("%d checks at %s took a quorum round, expected none", count, m.name)
				}
			}
		})
	}
}

func TestLeaderMovesToTheBestPlacedSite(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			if leader := newScenario(t, Options{Seed: seed}).getLeader(); leader.node.Site != "b" {
				t.Errorf("the leader is %s, expected a node of site b", leader.name)
			}
		})
	}
}

func TestRollingRestartStallsNoWrite(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for _, m := range s.machines {
		writer := s.getOthers(m)[0]
		s.scheduleEvent(300*time.Millisecond, stopGracefully(m))
		if stallCount := s.countStalls(writer, 2*time.Second); stallCount > 0 {
			t.Errorf("the restart of %s stalled %d writes", m.name, stallCount)
		}
	}
}

func TestSlowOrFlappingHolderStallsFewWrites(t *testing.T) {
	for _, node := range []string{"c1", "a3"} {
		t.Run("slow disk on "+node, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 1, RetainLog: true})
			s.getMachine(node).process.minTaskDelay = 400 * time.Millisecond
			if stallCount := s.countStalls(s.machines[0], 20*time.Second); stallCount > 1 {
				t.Errorf("%d writes stalled, expected at most 1", stallCount)
			}
		})
		t.Run("flapping link of "+node, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 1, RetainLog: true})
			const flapCount, period = 15, 2 * time.Second
			for start := time.Duration(0); start < flapCount*period; start += period {
				s.scheduleEvent(start, func() { s.network.partitionMachines(s.getMachines(node), s.machines) })
				s.scheduleEvent(start+period/2, s.network.healPartitions)
			}
			if stallCount := s.countStalls(s.machines[0], flapCount*period); stallCount > 5 {
				t.Errorf("%d of %d flaps stalled a write, expected at most 5", stallCount, flapCount)
			}
		})
	}
}

func TestHotKeyCannotStarveChecks(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for offset := time.Duration(0); offset < 3*time.Second; offset += 20 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			s.clients.sendWrite(s.machines[0], adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Hour), ignoreWrite)
		})
		s.scheduleEvent(offset+10*time.Millisecond, func() {
			revoke := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: productionQuery.Subject}
			s.clients.sendWrite(s.machines[0], adminSubject, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: revoke}}, ignoreWrite)
		})
	}
	for end := s.now + 2500*time.Millisecond; s.now < end; {
		start := s.now
		if check := s.checkAndWait(s.drawMachine(), productionQuery, modeUnary); check.Err != nil || s.now-start > 200*time.Millisecond {
			t.Fatalf("a check took %v of simulated time with error %v, expected one release wait", s.now-start, check.Err)
		}
	}
	s.runFor(time.Second)
}

func TestLeaderWithoutAClockSkipsASuccessorWithAHungDisk(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	neighbor := s.getOthers(append(s.getMachines("a1", "a2", "c1"), leader)...)[0]
	neighbor.process.minTaskDelay = time.Hour
	// The neighbor misses an entry, which its lease keeps from being released.
	s.runFor(100 * time.Millisecond)
	leader.setWitnessFault(witness.Fault{Uncertainty: time.Second})
	s.runFor(3 * time.Second)
	if successor := s.getLeader(); successor == leader || successor == neighbor {
		t.Errorf("the leader is %s, expected a voter with a clock and a working disk", successor.name)
	}
}

func TestResentWriteOfASuspendedCallerIsNotReportedAsRefused(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	origin, leader := s.getMachine("a1"), s.getLeader()
	const subject = "user:carol"
	var failure *apierror.Error
	request := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: subject}
	s.clients.sendWrite(origin, subject, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}},
		func(_ *pb.WriteResult, err *apierror.Error) { failure = err })
	// The write takes effect, and the origin learns of it only from an image, which holds no results.
	s.network.blockTraffic(s.getOthers(origin), []*machine{origin})
	s.runFor(200 * time.Millisecond)
	for range 100 {
		s.clients.sendWrite(leader, adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Hour), ignoreWrite)
	}
	suspension := &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: subject}
	s.requireWrite(leader, &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: suspension}})
	s.runFor(time.Second)
	s.network.healPartitions()
	s.runFor(3 * time.Second)
	if failure == nil || failure.Reason != apierror.OutcomeUnknown {
		t.Errorf("the write ended with error %v, expected %s", failure, apierror.OutcomeUnknown)
	}
}

func TestPartlyRefusedBatchThatIsResentReportsNoFalseRefusal(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	origin, leader := s.getMachine("a1").process, s.getLeader().process
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(3 * time.Second)
	var writes []*pb.Write
	for index := range 1500 {
		query := model.Query{Subject: "user:bob", Action: action, Resource: fmt.Sprint("wiki/", index)}
		writes = append(writes, newGrantWrite(s.newOperationID(), query, time.Hour))
	}
	// The leader refuses one entry's share of the batch, and is paused before the next.
	leader.extraCooldown = time.Second
	var results []*pb.WriteResult
	origin.node.Submit(newCaller(adminSubject), writes, func(released []*pb.WriteResult, _ *apierror.Error) { results = released })
	s.runFor(300 * time.Millisecond)
	leader.paused = true
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(4 * time.Second)
	if grantCount := origin.getStatus().GrantCount; len(results) != len(writes) || grantCount != uint64(len(writes)) {
		t.Fatalf("%d results and %d grants, expected %d of each", len(results), grantCount, len(writes))
	}
	for _, result := range results {
		if result.Error != nil {
			t.Fatalf("a grant that exists has the result %s", result.Error.Reason)
		}
	}
}

// a2 hears the isolated leader longest, so it has the longest log, and misses a failed election of the others.
func TestVoterWithAStaleTermCampaignsAgain(t *testing.T) {
	var latencies []time.Duration
	for seed := range uint64(7) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed})
			leader, healthy := s.getLeader(), s.getMachines("a1", "a2", "c1")
			s.runFor(s.drawDuration(0, time.Second))
			s.network.blockTraffic(s.machines, []*machine{leader})
			s.network.blockTraffic([]*machine{leader}, s.getOthers(s.getMachine("a2")))
			faulty := s.getOthers(append(healthy, leader)...)[0]
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				message := &raftpb.Message{}
				isRaft := envelope.GetRaft() != nil && proto.Unmarshal(envelope.GetRaft(), message) == nil
				return path.from == faulty.name && isRaft && message.GetType() != raftpb.MsgPreVoteResp
			}
			latencies = append(latencies, s.measureWrite(s.getMachine("c1")))
		})
	}
	// Raft's random timer disturbs some elections.
	if slices.Sort(latencies); len(latencies) > 0 && latencies[len(latencies)/2] > 2200*time.Millisecond {
		t.Errorf("the write took %v of simulated time, expected a median of at most 2.2s", latencies)
	}
}

func TestLeaderWithAHungDiskHandsOverDuringAClockOutage(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	follower := s.getOthers(leader)[0]
	target := s.requireGrant(follower, time.Hour)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(placementTimeout)
	if !leader.isLeader() {
		t.Fatalf("%s handed over without a hung disk", leader.name)
	}
	leader.process.minTaskDelay = time.Hour
	for end := s.now + placementTimeout; s.now < end; s.runFor(50 * time.Millisecond) {
		s.clients.sendWrite(follower, adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
	}
	if name := follower.getStatus().Leader; name == leader.name || name == "" {
		t.Errorf("the leader is %q, expected a voter whose disk works", name)
	}
}
