//go:build integration

package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// newSixVoterOptions returns the settings that init writes for six VMs.
func newSixVoterOptions(seed uint64) Options {
	return Options{Seed: seed, VoterCount: 6, MayFreeze: true, CallersMayFreeze: true, MayRestoreSnapshots: true, RetainLog: true}
}

func (s scenario) requireMemberCount(machines []*machine, count int) {
	s.t.Helper()
	if !s.waitForMemberCount(machines, count, reductionTimeout) {
		s.t.FailNow()
	}
}

// reduceWithout kills the named replicas, and returns the other machines once they have removed them.
func (s scenario) reduceWithout(names ...string) []*machine {
	s.t.Helper()
	s.killReplicas(names...)
	members := s.getOthers(s.getMachines(names...)...)
	s.requireMemberCount(members, 4)
	return members
}

func (s scenario) expectToleratedFailures(m *machine, expected int32) {
	s.t.Helper()
	if current := m.getStatus().GetMembership(); current.GetToleratedFailureCount() != expected {
		s.t.Errorf("%s has the membership %v, expected %d tolerated failures", m.name, current, expected)
	}
}

func (s scenario) requireSixReadyVoters() {
	s.t.Helper()
	s.requireReady(s.machines...)
	s.requireMemberCount(s.machines, 6)
	s.runFor(evidenceLifetime)
	s.verifyService(s.machines)
	s.expectToleratedFailures(s.machines[0], 2)
}

// streamRevokes sends a revoke through m every 100 ms for duration. Each must succeed within maxLatency.
func (s scenario) streamRevokes(m *machine, duration, maxLatency time.Duration) {
	query := productionQuery
	query.Resource = "db/other"
	target := s.requireWrite(m, newGrantWrite(s.newOperationID(), query, time.Hour)).Grant
	for offset := time.Duration(0); offset < duration; offset += 100 * time.Millisecond {
		s.scheduleEvent(offset, func() {
			sentAt := s.now
			s.clients.sendWrite(m, adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), func(_ *pb.WriteResult, err *apierror.Error) {
				if err != nil || s.now-sentAt > maxLatency {
					s.recordFailure("a revoke took %v and returned the error %v, expected success within %v", s.now-sentAt, err, maxLatency)
				}
			})
		})
	}
}

func TestSiteLossAndALaterRebootCauseNoOutage(t *testing.T) {
	for _, site := range []string{"a", "b", "c"} {
		for position := range 4 {
			t.Run(fmt.Sprint("site ", site, "/member ", position), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				lost := s.getMachines(site+"1", site+"2")
				rebooted := s.getOthers(lost...)[position]
				healthy := s.getOthers(lost[0], lost[1], rebooted)
				s.requireGrant(healthy[0], time.Hour)
				s.streamRevokes(healthy[0], 9*time.Second, time.Second)
				s.streamChecks(healthy, 9*time.Second, s.expectAllowed)
				s.killReplicas(lost[0].name, lost[1].name)
				s.runFor(5 * time.Second)
				s.expectToleratedFailures(healthy[0], 1)
				rebooted.bootMachine()
				s.runFor(5 * time.Second)
				s.requireReady(rebooted)
				for _, m := range lost {
					m.bootMachine()
				}
				s.requireSixReadyVoters()
			})
		}
	}
}

func TestReturningSiteIsRestoredWithoutAnOperator(t *testing.T) {
	wipeDisk := func(m *machine) { m.replaceDisk(memorykv.NewVolume()); m.bootMachine() }
	for name, test := range map[string]struct {
		absence time.Duration
		start   func(*machine)
	}{
		"restart": {0, (*machine).startProcess}, "empty disks": {0, wipeDisk},
		"restart after max_unconfirmed_outage": {130 * time.Second, (*machine).startProcess},
	} {
		t.Run(name, func(t *testing.T) {
			options := newSixVoterOptions(1)
			options.CheckReplicaCount = 1
			s := newScenario(t, options)
			s.requireGrant(s.machines[0], time.Hour)
			others := s.reduceWithout("c1", "c2")
			s.runFor(test.absence)
			s.streamRevokes(others[0], 5*time.Second, time.Second)
			s.streamChecks(others, 5*time.Second, s.expectAllowed)
			for _, m := range s.getOthers(others...) {
				test.start(m)
			}
			s.runFor(6 * time.Second)
			s.requireSixReadyVoters()
		})
	}
}

func TestOneReturningVoterReplacesALostMember(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.reduceWithout("c1", "c2")
	s.stopVoters("a1")
	s.expectToleratedFailures(s.getMachine("a2"), 0)
	s.getMachine("c1").bootMachine()
	members := s.getMachines("a2", "b1", "b2", "c1")
	s.requireReady(members...)
	s.requireMemberCount(members, 4)
	s.stopVoters("a2")
	s.verifyService(members[1:])
}

func TestOneSilentVoterStaysAMember(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.stopVoters("c2")
	s.requireMemberCount(s.machines[:5], 6)
	s.expectToleratedFailures(s.machines[0], 1)
}

// Every voter lacks two links, so the leader has no better successor.
func TestVotersThatOnlyTheLeaderMissesStayMembers(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	expectedIndex := s.machines[0].getStatus().Membership.Index
	for index, m := range s.machines {
		s.network.partitionMachines([]*machine{m}, []*machine{s.machines[(index+1)%len(s.machines)]})
	}
	s.runFor(2 * reductionTimeout)
	for _, m := range s.machines {
		if current := m.getStatus().Membership; current.Index != expectedIndex {
			t.Errorf("%s has the membership %v, expected no change", m.name, current)
		}
	}
}

// The four voters cannot tell this from a restore of b2 beside an image of b1.
func TestRebootBeforeTheReductionWaitsForTheSite(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	target := s.requireGrant(s.machines[0], time.Hour)
	s.killReplicas("c1", "c2")
	s.getMachine("b2").bootMachine()
	s.expectNoMajority(s.machines[:4], target)
	for _, m := range s.machines[4:] {
		m.bootMachine()
	}
	s.requireSixReadyVoters()
}

// Sites b and c are a quorum of the six, but site a and an image of b1 are one of the four.
func TestStandbysCompleteNoQuorum(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	target := s.requireGrant(s.machines[0], time.Hour)
	s.reduceWithout("c1", "c2")
	s.isolateNodes("a1", "a2")
	restartReplicas(s.machines[4:])
	s.runFor(time.Second)
	s.expectNoMajority(s.machines[2:], target)
	s.network.healPartitions()
	s.requireSixReadyVoters()
}

func TestColdStartCountsVerifiedDisksAmongTheMembers(t *testing.T) {
	for _, test := range []struct {
		isReduced     bool
		restoredNames []string
		needsOperator bool
	}{
		{false, []string{"a1", "a2", "b1"}, false},
		{false, []string{"a1", "a2", "b1", "b2"}, true},
		{true, []string{"a1", "a2", "c1", "c2"}, false},
		{true, []string{"a1", "a2", "b1"}, true},
	} {
		for isWhole, expectedCause := range map[bool]string{true: "last written", false: "old or empty"} {
			t.Run(fmt.Sprint(test, " whole machines=", isWhole), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				target, restored := s.requireGrant(s.machines[0], time.Hour), s.getMachines(test.restoredNames...)
				var snapshots []snapshot
				for _, m := range restored {
					snapshots = append(snapshots, m.takeSnapshot())
				}
				s.runFor(time.Second)
				if s.killReplicas("c1", "c2"); test.isReduced {
					s.requireMemberCount(s.machines[:4], 4)
					s.killReplicas("b2")
				}
				s.requireRevoke(s.machines[0], target)
				for index, m := range restored {
					m.restoreSnapshot(snapshots[index], isWhole)
				}
				restartReplicas(s.getOthers(restored...))
				if test.needsOperator {
					s.requireBlockedColdStart(expectedCause)
					return
				}
				s.requireSixReadyVoters()
				s.expectReasonAt(s.machines, pb.Reason_REVOKED)
			})
		}
	}
}

func TestOperatorRecoversAReducedMembership(t *testing.T) {
	t.Run("confirm-disks", func(t *testing.T) {
		s := newScenario(t, newSixVoterOptions(1))
		for _, m := range s.reduceWithout("c1", "c2")[:3] {
			m.bootMachine()
		}
		restartReplicas(s.machines[4:])
		s.requireBlockedColdStart("last written")
		s.runOperator()
		s.requireSixReadyVoters()
	})
	t.Run("accept-data-loss", func(t *testing.T) {
		s := newScenario(t, newSixVoterOptions(1))
		for _, m := range s.reduceWithout("c1", "c2")[1:] {
			m.replaceDisk(memorykv.NewVolume())
			m.bootMachine()
		}
		restartReplicas(s.machines[4:])
		s.acceptDataLoss()
		s.requireReady(s.machines...)
		s.requireMemberCount(s.machines, 6)
	})
}

func TestExpansionSurvivesTheLossOfItsLeader(t *testing.T) {
	for delay := time.Duration(0); delay < 300*time.Millisecond; delay += 60 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s := newScenario(t, newSixVoterOptions(1))
			s.reduceWithout("c1", "c2")
			leader := s.getLeader()
			s.getMachine("c1").startProcess()
			s.requireCondition("the expansion", func() bool { return leader.getStatus().Membership.Changing })
			s.runFor(delay)
			s.stopVoters(leader.name)
			s.verifyService(s.getOthers(leader, s.getMachine("c2")))
		})
	}
}

// The three remaining members need the vote of c1, which has a longer log and does not know that it may campaign.
func TestStandbyWithTheLongestLogLearnsOfItsExpansion(t *testing.T) {
	runWithAndWithoutAppliedHashes(t, verifyStandbyLearnsOfItsExpansion)
}

// finalIntercept applies after the faults. The set-up always withholds the applied hashes.
func verifyStandbyLearnsOfItsExpansion(t *testing.T, finalIntercept func(link, *wire.Envelope) bool) {
	s := newScenario(t, newSixVoterOptions(1))
	s.reduceWithout("c1", "c2")
	s.runFor(time.Second)
	leader, target := s.getLeader(), s.requireGrant(s.machines[0], time.Hour)
	reducedIndex, expansionIndex := leader.getStatus().Membership.Index, uint64(math.MaxUint64)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		removeAppliedHash(path, envelope)
		message := &raftpb.Message{}
		testutil.RequireNoError(t, proto.Unmarshal(envelope.GetRaft(), message))
		for _, entry := range message.Entries {
			if entry.GetType() == raftpb.EntryConfChangeV2 && entry.GetIndex() > reducedIndex && entry.GetIndex() < expansionIndex {
				expansionIndex = entry.GetIndex()
				s.clients.sendWrite(leader, adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
			}
		}
		switch path.to {
		case "c1":
			return message.GetCommit() >= expansionIndex || envelope.GetConditionalCommit() != nil
		case leader.name:
			return false
		default:
			return len(message.Entries) > 0 && message.GetIndex()+uint64(len(message.Entries)) > expansionIndex
		}
	}
	s.getMachine("c1").startProcess()
	s.requireCondition("the expansion", func() bool { return leader.getStatus().Membership.Changing })
	s.runFor(150 * time.Millisecond)
	leader.killProcess()
	s.runFor(drainDuration)
	s.network.intercept = finalIntercept
	s.runFor(failoverTimeout)
	s.verifyService(s.getOthers(leader, s.getMachine("c2")))
}

func newPromotionScenario(t *testing.T) scenario {
	options := newSixVoterOptions(1)
	options.StartsWithFiveVoters, options.CheckReplicaCount = true, 1
	return newScenario(t, options)
}

func TestPromotionInterruptsNoCallAndEndsSyncLeases(t *testing.T) {
	s := newPromotionScenario(t)
	s.requireGrant(s.machines[0], time.Hour)
	s.streamRevokes(s.getMachine("c2"), 3*time.Second, time.Second)
	s.streamChecks(s.machines, 3*time.Second, s.expectAllowed)
	s.requireWrite(s.machines[0], s.newPromotion())
	s.requireMemberCount(s.machines, 6)
	s.runFor(failoverTimeout)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if envelope.Endorsement != nil || len(envelope.GetLinkHeartbeat().GetSyncStates()) > 0 {
			s.recordFailure("%s still uses sync leases", path.from)
		}
		return false
	}
	s.reduceWithout("a1", "a2")
	s.stopVoters("b1")
	s.verifyService(s.machines[3:])
}

// Site a still uses sync leases when it returns, and the others have ended theirs.
func TestVotersThatMissAPromotionCatchUp(t *testing.T) {
	s := newPromotionScenario(t)
	leader := s.getLeader()
	s.clients.sendWrite(leader, adminSubject, s.newPromotion(), ignoreWrite)
	s.requireCondition("the joint membership", func() bool { return leader.getStatus().Membership.Changing })
	s.isolateNodes("a1", "a2")
	s.runFor(failoverTimeout)
	s.requireMemberCount(s.machines[2:], 4)
	s.network.healPartitions()
	s.requireSixReadyVoters()
}

// Such a reply has no endorsement, so three of them would be a quorum for a replica that still counts five voters.
func TestRepliesOfSixVotersRequireTheirMembership(t *testing.T) {
	s, replyCount := newPromotionScenario(t), 0
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		reply, sender := envelope.GetLeaseReply(), s.getMachine(path.from)
		if reply == nil || envelope.Endorsement != nil || sender.countMembers() != 6 {
			return false
		}
		replyCount++
		if index := sender.getStatus().Membership.Index; reply.Progress.AppliedIndex >= index && reply.BarrierIndex < index {
			s.recordFailure("%s sent the barrier %d, below its membership's index %d", path.from, reply.BarrierIndex, index)
		}
		return false
	}
	s.requireWrite(s.machines[0], s.newPromotion())
	if s.runFor(2 * time.Second); replyCount == 0 {
		t.Error("no voter of the six sent a reply")
	}
}

// The first delays cover the change of the node list, and the others the joint membership.
func TestSiteLossDuringAPromotionStopsNoService(t *testing.T) {
	for _, site := range []string{"a", "b"} {
		for _, milliseconds := range []time.Duration{30, 60, 90, 120, 1590, 1620, 1650, 1680, 1710, 1770} {
			t.Run(fmt.Sprint(site, "/", milliseconds*time.Millisecond), func(t *testing.T) {
				s := newPromotionScenario(t)
				// The voters trust no check replica whose link they have not had since their own start.
				s.getMachine("c2").bootMachine()
				s.requireReady(s.machines...)
				s.clients.sendWrite(s.getLeader(), adminSubject, s.newPromotion(), ignoreWrite)
				s.runFor(milliseconds * time.Millisecond)
				s.stopVoters(site+"1", site+"2")
				s.verifyService(s.getOthers(s.getMachines(site+"1", site+"2")...))
			})
		}
	}
}
