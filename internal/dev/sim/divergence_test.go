//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage/memorykv"
)

// splitOutcomes makes damaged refuse a renewal that the other replicas execute.
func (s scenario) splitOutcomes(origin *machine, damaged []*machine) {
	s.t.Helper()
	query := model.Query{Subject: "user:bob", Action: action, Resource: "db/staging"}
	target := s.requireWrite(origin, newGrantWrite(s.newOperationID(), query, time.Hour)).Grant
	s.runFor(time.Second)
	id, _ := model.ParseID(target.GrantId)
	for _, m := range damaged {
		m.process.disk.GetMachine().GetIndex().Revoke(id, id.GetIndex())
	}
	renewal := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(2 * time.Hour)}
	s.clients.sendWrite(origin, adminSubject, &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}}, ignoreWrite)
}

// expectSplit requires that the replicas of both sides run, refuse, and name exactly the voters of the other side.
func (s scenario) expectSplit(sides ...[]*machine) {
	s.t.Helper()
	s.streamChecks(slices.Concat(sides...), time.Second, s.expectUndecided)
	s.runFor(2 * time.Second)
	for position, side := range sides {
		for _, m := range side {
			status := m.getStatus()
			if status.GetReady() || status.GetOperatorAction() != recovery.DivergenceAction {
				s.t.Fatalf("%s has ready=%v and waits for %q, expected a split", m.name, status.GetReady(), status.GetWaitingFor())
			}
			for _, peer := range status.Nodes {
				isExpected := slices.Contains(sides[1-position], s.getMachine(peer.Node.Name))
				if peer.Node.Voter && isExpected != (peer.OutcomeMismatchIndex != 0) {
					s.t.Errorf("%s has outcome_mismatch_index %d for %s", m.name, peer.OutcomeMismatchIndex, peer.Node.Name)
				}
			}
		}
	}
}

func (s scenario) expectEqualOutcomes() {
	s.t.Helper()
	s.runFor(2 * time.Second)
	expected := s.machines[0].process.node.GetView().GetSummary().GetOutcomeHash()
	for _, m := range s.machines {
		hasMismatch := slices.ContainsFunc(m.getStatus().GetNodes(), func(peer *pb.NodeStatus) bool { return peer.OutcomeMismatchIndex != 0 })
		if m.process == nil || hasMismatch || m.process.node.GetView().GetSummary().GetOutcomeHash() != expected {
			s.t.Fatalf("%s has stopped or reports a mismatch, expected the outcome hash of %s", m.name, s.machines[0].name)
		}
	}
}

// The operator keeps the damaged side, whose state no replay of the log reproduces.
func TestSplitVotersRefuseUntilAnOperatorKeepsOneSide(t *testing.T) {
	for name, test := range map[string]struct{ kept, stopped []string }{
		"three against three": {kept: []string{"a1", "b1", "c1"}},
		"two against two":     {kept: []string{"a1", "b1"}, stopped: []string{"c1", "c2"}},
	} {
		t.Run(name, func(t *testing.T) {
			options := newSixVoterOptions(1)
			options.CheckReplicaCount = 1
			s := newScenario(t, options)
			s.requireGrant(s.machines[0], time.Hour)
			if test.stopped != nil {
				s.reduceWithout(test.stopped...)
			}
			kept := s.getMachines(test.kept...)
			others := s.getOthers(slices.Concat(kept, s.getMachines(test.stopped...))...)
			s.splitOutcomes(kept[0], kept)
			s.runFor(500 * time.Millisecond)
			s.expectSplit(kept, others)

			s.streamChecks(others[:1], 3*time.Second, s.expectUndecided)
			others[0].killProcess()
			others[0].startProcess()
			s.runFor(3 * time.Second)
			s.expectSplit(kept, others)

			for _, m := range s.getOthers(kept...) {
				m.replaceDisk(memorykv.NewVolume())
				m.bootMachine()
			}
			s.requireReady(s.machines...)
			s.expectEqualOutcomes()
			s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
		})
	}
}

// No replica stores the split, and two voters of each side do not show that the other two could not complete a quorum.
func TestRestartOfSplitVotersGivesNoAnswer(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	damaged := s.getMachines("a1", "b1", "c1")
	s.splitOutcomes(damaged[0], damaged)
	s.runFor(time.Second)
	for _, m := range s.machines {
		// A graceful stop keeps the state, which a replay would repair.
		testutil.RequireNoError(t, m.process.disk.Close())
		m.killProcess()
	}
	s.runFor(time.Second)
	restartReplicas(s.machines[:4])
	s.streamChecks(s.machines[:4], 3*time.Second, s.expectUndecided)
	s.runFor(4 * time.Second)
	restartReplicas(s.machines[4:])
	s.runFor(time.Second)
	s.expectSplit(damaged, s.getOthers(damaged...))
}

func TestReturningVoterEndsASplit(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.requireGrant(s.machines[0], time.Hour)
	s.stopVoters("c1")
	intact, damaged := s.getMachines("a1", "b1"), s.getMachines("a2", "b2")
	s.splitOutcomes(intact[0], damaged)
	s.runFor(1500 * time.Millisecond)
	s.expectSplit(intact, damaged)

	for _, m := range damaged {
		m.process.isStateDamaged = true
	}
	s.getMachine("c1").startProcess()
	s.requireCondition("the stop of the damaged replicas", func() bool { return damaged[0].process == nil && damaged[1].process == nil })
	s.requireReady(s.getOthers(damaged...)...)
	restartReplicas(damaged)
	s.requireReady(s.machines...)
	s.expectEqualOutcomes()
	for _, m := range damaged {
		m.killProcess()
		m.startProcess()
		if stores := m.getStatus().RetainedStores; len(stores) != 2 {
			t.Errorf("%s has retained the stores %v, expected its log and its state", m.name, stores)
		}
	}
}

func TestTwoDamagedVotersOfSixStopNoOtherReplica(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	damaged := s.getMachines("c1", "c2")
	for _, m := range damaged {
		m.process.isStateDamaged = true
	}
	s.streamChecks(s.machines[:4], 5*time.Second, s.expectAllowed)
	s.splitOutcomes(s.machines[0], damaged)
	s.runFor(4 * time.Second)
	if damaged[0].process != nil || damaged[1].process != nil {
		t.Error("a replica still runs with a damaged state")
	}
}
