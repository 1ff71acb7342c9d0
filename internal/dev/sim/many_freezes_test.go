//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// These scenarios exceed maxFaultyCount, which bounds the freezes of the random faults.

func stopMachines(machines []*machine) {
	for _, m := range machines {
		m.clockFaulty, m.process.paused = true, true
		m.stopTimebases()
	}
}

func resumeMachines(machines []*machine) {
	for _, m := range machines {
		m.startTimebases()
		m.process.resumeExecution()
	}
}

// listLeaderAndOnePerOtherSite returns the leader first.
func (s scenario) listLeaderAndOnePerOtherSite() []*machine {
	leader := s.getLeader()
	isInLeaderSite := func(m *machine) bool { return m.node.Site == leader.node.Site }
	return append([]*machine{leader}, slices.DeleteFunc(s.getMachines("a1", "b1", "c1"), isInLeaderSite)...)
}

// After the thaw, the frozen voters forward observations from before the freeze, and their witnesses answer only later.
// The history checker requires true time in the interval of every check.
func TestThreeFreezesHideNoExpiry(t *testing.T) {
	const freezeDuration, pollDelay = 3 * time.Second, 600 * time.Millisecond
	for name, options := range map[string]Options{
		"quorum rounds":       {Seed: 1, MayFreeze: true, MarkBeyondRestore: true, CallersMayFreeze: true},
		"sync leases":         {Seed: 1, MayFreeze: true, CallersMayFreeze: true},
		"independent callers": {Seed: 1, MayFreeze: true, HasVMClock: true},
		"confirmers":          getConfirmedOptions(1),
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, options)
			frozen := s.listLeaderAndOnePerOtherSite()
			others := s.getOthers(frozen...)
			target := s.requireGrant(frozen[0], 2*time.Second)
			s.streamChecks(frozen, 500*time.Millisecond, ignoreCheck)
			s.runFor(500 * time.Millisecond)
			setWitnessFaults(frozen, witness.Fault{Mode: witness.ModeSilent})
			if options.VoterCount == 0 {
				s.network.partitionMachines(others, frozen)
			}
			stopMachines(frozen)
			s.runFor(freezeDuration)
			renewal := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(time.Hour)}
			s.clients.sendWrite(frozen[0], adminSubject, &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}}, ignoreWrite)
			s.streamChecks(frozen, 2*pollDelay, ignoreCheck)
			s.runFor(time.Millisecond)
			resumeMachines(frozen)
			s.runFor(pollDelay)
			s.setAllWitnessFaults(witness.Fault{})
			s.network.healPartitions()
			s.runFor(failoverTimeout)
			s.requireNarrowIntervals()
			s.expectReasonAt(s.machines, pb.Reason_EXPIRED)
		})
	}
}

// A write needs a probe of the leader's witness, although the earlier observation is still live.
func TestDeadWitnessOfTheLeaderStallsWritesForAtMostASecond(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		leader, startedAt := s.getLeader(), s.now
		leader.killWitness()
		if s.requireGrant(s.getOthers(leader)[0], time.Hour); s.now-startedAt > time.Second {
			t.Errorf("the write took %v, expected at most 1 s", s.now-startedAt)
		}
	})
}

func TestRoundOverrulesNoConfirmerThatIsAhead(t *testing.T) {
	for _, omitsEvidenceRound := range []bool{false, true} {
		newScenario(t, getConfirmedOptions(1)).checkAfterThreeFreezesWithAWrongWitness(modeUnary, omitsEvidenceRound)
	}
}

// The local witness is the wrong one, so the other voters must probe theirs.
func TestOldEvidenceOfTwoFrozenVotersConfirmsNoWrongWitnessOfAThird(t *testing.T) {
	newScenario(t, getConfirmedOptions(1)).checkAfterThreeFreezesWithAWrongWitness(modeQuorum, false)
}

// checkAfterThreeFreezesWithAWrongWitness sends checks to a frozen follower, whose witness is behind by the length of the freeze.
// The leader is frozen too, because its entries would raise the floor above that witness.
func (s scenario) checkAfterThreeFreezesWithAWrongWitness(mode checkMode, omitsEvidenceRound bool) {
	const freezeDuration = 300 * time.Millisecond
	s.runFor(time.Second)
	frozen := s.listLeaderAndOnePerOtherSite()
	frozen[0], frozen[1] = frozen[1], frozen[0]
	isFrozen := func(name string) bool { return slices.Contains(frozen, s.getMachine(name)) }
	setWitnessFaults(frozen[1:], witness.Fault{Mode: witness.ModeSilent})
	// Neither the evidence nor the baselines of the running voters reach the frozen ones.
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if reply := envelope.GetLeaseReply(); reply != nil && !isFrozen(path.from) && isFrozen(path.to) {
			reply.Evidence, reply.Baseline = nil, nil
		} else if reply != nil && omitsEvidenceRound {
			// With replies as from version 0.5.0, only the confirmer exposes the freeze.
			reply.EvidenceRound = nil
		}
		return false
	}
	stopMachines(frozen)
	s.runFor(freezeDuration)
	frozen[0].setWitnessFault(witness.Fault{Offset: -freezeDuration})
	resumeMachines(frozen)
	s.streamChecks(frozen[:1], freezeDuration, ignoreCheck, mode)
	s.runFor(time.Second)
}
