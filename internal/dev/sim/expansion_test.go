//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// stopPartnerOfLeader stops the other voter of the leader's site. It returns the leader, and the members of the other site.
func (s scenario) stopPartnerOfLeader(members []*machine) (leader *machine, otherSite []*machine) {
	leader = s.getLeader()
	for _, m := range members {
		if m.name[0] != leader.name[0] {
			otherSite = append(otherSite, m)
		} else if m != leader {
			s.stopVoters(m.name)
		}
	}
	return leader, otherSite
}

// c1 has missed a reboot, so it is fenced, and gives up its Raft ID as soon as the statuses show a quorum that serves without it.
// It acknowledges the log before that. An expansion by its old Raft ID would then leave too few IDs for any rejoin.
func TestFencedStandbyJoinsNoExpansion(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	members, standby := s.machines[:4], s.getMachine("c1")
	s.isolateNodes("c1", "c2")
	s.requireMemberCount(members, 4)
	s.killReplicas("c2")
	rebooted := s.getOthers(s.getLeader())[0]
	rebooted.bootMachine()
	s.requireReady(members...)
	s.requireMemberCount(members, 4)
	stopped := s.getOthers(s.getLeader(), rebooted)[0]
	s.stopVoters(stopped.name)
	serving, fencedID := s.getOthers(stopped, standby, s.getMachine("c2")), standby.getStatus().RaftId

	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == standby.name && envelope.GetRecoveryStatus() != nil
	}
	s.network.healPartitions()
	s.streamChecks(serving, 6*time.Second, s.expectAllowed)
	s.runFor(3 * time.Second)
	if current := serving[0].getStatus().Membership; slices.Contains(current.Voters, standby.name) {
		t.Errorf("the membership is %v, expected that the fenced c1 is still a standby", current)
	}
	s.network.intercept = nil
	s.runFor(4 * time.Second)
	s.requireReady(standby)
	if standby.getStatus().RaftId == fencedID {
		t.Errorf("c1 serves under the Raft ID %s, expected that it was fenced and has rejoined", fencedID)
	}
}

func TestStandbysThatOnlyTheLeaderReachesStopNoMember(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	leader, otherSite := s.stopPartnerOfLeader(s.reduceWithout("c1", "c2"))
	s.network.partitionMachines(otherSite, s.machines[4:])
	s.streamChecks(append(otherSite, leader), 6*time.Second, s.expectAllowed)
	restartReplicas(s.machines[4:])
	s.runFor(7 * time.Second)
	s.network.healPartitions()
	s.requireReady(slices.Concat(otherSite, s.machines[4:])...)
}

// Each standby has a quorum of the four members, but the member that reaches neither would have none of the six.
func TestExpansionLeavesEveryServingMemberAQuorum(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	members := s.reduceWithout("c1", "c2")
	followers := slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return m == s.getLeader() })
	s.network.partitionMachines(followers[:1], slices.Concat(followers[1:2], s.machines[4:]))
	s.runFor(failoverTimeout)
	s.streamChecks(followers[:1], 6*time.Second, s.expectAllowed)
	restartReplicas(s.machines[4:])
	s.runFor(7 * time.Second)
	s.network.healPartitions()
	s.requireSixReadyVoters()
}

func TestExpansionWaitsUntilTheStandbyHasAppliedItsBacklog(t *testing.T) {
	const grantCount, grantApplyDuration = 100, 40 * time.Millisecond
	s := newScenario(t, newSixVoterOptions(1))
	leader, otherSite := s.stopPartnerOfLeader(s.reduceWithout("c1", "c2"))
	for index := range grantCount {
		query := productionQuery
		query.Resource = fmt.Sprint("db/", index)
		s.clients.sendWrite(leader, adminSubject, newGrantWrite(s.newOperationID(), query, time.Hour), ignoreWrite)
	}
	s.runFor(time.Second)
	s.streamRevokes(otherSite[0], 2*grantCount*grantApplyDuration, 500*time.Millisecond)
	standby := s.getMachine("c1")
	standby.startProcess()
	standby.process.grantApplyDuration = grantApplyDuration
	s.runFor(2*grantCount*grantApplyDuration + time.Second)
	s.requireReady(standby)
}

func TestFaultyWitnessesLowerTheToleratedFailuresInTheStatus(t *testing.T) {
	for _, fault := range []witness.Fault{{Mode: witness.ModeSilent}, {Offset: time.Minute}, {Offset: time.Second}} {
		s := newScenario(t, newSixVoterOptions(1))
		leader := s.getLeader()
		for index, expected := range []int32{2, 1} {
			s.getOthers(leader)[index].setWitnessFault(fault)
			s.runFor(2 * time.Second)
			s.expectToleratedFailures(leader, expected)
		}
		s.getOthers(leader)[2].setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
		s.runFor(2 * time.Second)
		s.expectToleratedFailures(leader, 0)
	}
}

func TestOutvotedWitnessesLowerTheToleratedFailuresInEveryStatus(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	for _, m := range s.machines[:4] {
		m.setWitnessFault(witness.Fault{Offset: time.Second})
	}
	s.runFor(3 * time.Second)
	for _, m := range s.machines[:6] {
		s.expectToleratedFailures(m, 1)
	}
}

func TestHungDisksCountAsFailedVotersInTheStatus(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	hung := s.getOthers(s.getLeader())[3:]
	for count, m := range hung {
		m.process.isDiskHung = true
		s.runFor(5500 * time.Millisecond)
		s.expectToleratedFailures(s.machines[0], int32(1-count))
		s.expectToleratedFailures(m, int32(1-count))
	}
	for _, m := range hung {
		m.process.repairHungDisk()
	}
	s.requireSixReadyVoters()
}

func TestHungDisksCauseAReduction(t *testing.T) {
	for _, hungCount := range []int{1, 2} {
		t.Run(fmt.Sprint(hungCount, " of two faulty voters"), func(t *testing.T) {
			s := newScenario(t, newSixVoterOptions(1))
			target, members, faulty := s.requireGrant(s.machines[0], time.Hour), s.machines[:4], s.machines[4:]
			for position, m := range faulty {
				if m.process.isDiskHung = true; position >= hungCount {
					m.killProcess()
				}
			}
			s.runFor(5 * time.Second)
			s.requireMemberCount(members, 4)
			s.stopVoters("a1")
			// The voters with a hung disk still count six members, and must not allow the revoked grant.
			s.streamChecks(s.machines[1:], 3*time.Second, ignoreCheck)
			s.requireRevoke(members[1], target)
			s.runFor(3 * time.Second)
			s.verifyService(members[1:])
			for _, m := range faulty[:hungCount] {
				m.process.repairHungDisk()
			}
			restartReplicas(s.machines)
			s.requireSixReadyVoters()
		})
	}
}
