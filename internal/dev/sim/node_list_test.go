package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
)

func findStatusOfC1(m *machine) *pb.NodeStatus {
	nodes := m.getStatus().Nodes
	return nodes[slices.IndexFunc(nodes, func(node *pb.NodeStatus) bool { return node.Node.Name == "c1" })]
}

func TestReplacedVoterCountsAsSilentAtOnce(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	s.requireWrite(leader, s.newPutOfC1(1))
	s.runFor(time.Second)
	s.getMachine("c1").crashProcess()
	s.requireWrite(leader, s.newPutOfC1(2))
	if status := findStatusOfC1(leader); !status.RepliesMissing {
		t.Errorf("the status of c1 is %v, expected replies_missing", status)
	}
}

func TestRestoredVoterUsesItsSyncedNodes(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1 := s.getMachine("a1")
	restored := a1.takeSnapshot()
	s.runFor(time.Second)
	s.requireWrite(a1, s.newPutOfC1(1))
	summary := a1.process.node.GetView().GetSummary()
	a1.syncedNodes, a1.syncedAt = summary.Nodes, summary.Floor.ToTime()
	s.isolateNodes("a1")
	a1.restoreSnapshot(restored, true)
	s.runFor(time.Second)
	if actual := findStatusOfC1(a1).Node; !proto.Equal(actual, s.newEntryOfC1(1)) {
		t.Errorf("the entry of c1 is %v, expected the synced one", actual)
	}
}

func TestColdStartSurvivesAnUncommittedMoveOfItsFounder(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	founder := s.getLeader()
	move := s.newPutOfC1(1)
	entry := move.GetPutNode().Node
	entry.Name, entry.Site, entry.WitnessKeys = founder.name, founder.node.Site, founder.node.WitnessKeys
	s.network.partitionMachines(s.machines, s.machines)
	s.clients.sendWrite(founder, adminSubject, move, ignoreWrite)
	s.runFor(time.Second)
	s.bootAll()
	s.network.healPartitions()
	hasNewAddress := func(node *pb.NodeStatus) bool { return node.Node.PeerAddress == entry.PeerAddress }
	others := s.getOthers(founder)
	s.requireCondition("four voters that serve", func() bool {
		for _, m := range others {
			// The machine stays at its old address.
			s.network.blocked[link{m.name, founder.name}] = slices.ContainsFunc(m.getStatus().Nodes, hasNewAddress)
		}
		return !slices.ContainsFunc(others, func(m *machine) bool { return !m.isReady() })
	})
	if !slices.ContainsFunc(others[0].getStatus().Nodes, hasNewAddress) {
		t.Error("the cold start did not commit the move")
	}
}

func TestAcknowledgedNodeChangeAppliesAfterAPowerLoss(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	// No later entry saves the commit index.
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(failoverTimeout)
	s.requireWrite(s.getLeader(), s.newPutOfC1(1))
	s.bootAll()
	s.killReplicas("c1")
	s.requireCondition("the new entry of c1", func() bool { return proto.Equal(findStatusOfC1(s.machines[0]).Node, s.newEntryOfC1(1)) })
}

func TestSyncedNodesOverrideTheOlderDisksOfOtherVoters(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayRestoreSnapshots: true})
	a1 := s.getMachine("a1")
	snapshots := s.revokeAfterSnapshots(s.machines, time.Second)
	s.requireWrite(a1, s.newPutOfC1(1))
	summary := a1.process.node.GetView().GetSummary()
	a1.syncedNodes, a1.syncedAt = summary.Nodes, summary.Floor.ToTime()
	for index, m := range s.machines {
		m.restoreSnapshot(snapshots[index], true)
	}
	s.runFor(2 * time.Second)
	for _, m := range s.machines {
		if actual := findStatusOfC1(m).Node; !proto.Equal(actual, s.newEntryOfC1(1)) {
			t.Errorf("%s has the entry %v, expected the synced one", m.name, actual)
		}
	}
}
