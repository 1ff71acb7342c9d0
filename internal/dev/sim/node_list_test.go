package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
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

// resumeWithoutCatchingUp starts m with nodes in its configuration, and withholds the log and the node lists of its peers.
func (s scenario) resumeWithoutCatchingUp(m *machine, nodes []*pb.Node, syncedAt time.Time) {
	m.syncedNodes, m.syncedAt = nodes, syncedAt
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if status := envelope.GetRecoveryStatus(); status != nil {
			status.Nodes, status.NodesIndex, status.NodesTerm = nil, 0, 0
		}
		return path.to == m.name && envelope.GetRaft() != nil
	}
	m.startProcess()
	s.requireCondition("a Raft ID", func() bool { return m.getStatus().RaftId != "" })
	s.runFor(time.Second)
}

func TestResumedVoterUsesItsSyncedNodesUntilItHasCaughtUp(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, b1 := s.getMachine("a1"), s.getMachine("b1")
	s.requireWrite(a1, s.newPutOfC1(1))
	s.runFor(2 * time.Second)
	a1.crashProcess()
	s.runFor(failoverTimeout)
	s.requireWrite(b1, s.newPutOfC1(2))
	// A restore or a data loss can leave the floor before the time of the file.
	summary := b1.process.node.GetView().GetSummary()
	s.resumeWithoutCatchingUp(a1, summary.Nodes, summary.Floor.ToTime().Add(time.Hour))
	// The file omits the former key even during a rotation.
	expected := s.newEntryOfC1(1)
	expected.PeerKeys = append(expected.PeerKeys, s.newEntryOfC1(2).PeerKeys...)
	if actual := findStatusOfC1(a1).Node; !proto.Equal(actual, expected) {
		t.Errorf("before a1 has caught up, the entry of c1 is %v, expected the stored and the synced key", actual)
	}

	s.network.intercept = nil
	s.requireReady(a1)
	s.requireWrite(a1, s.newPutOfC1(3))
	if actual := findStatusOfC1(a1).Node; !proto.Equal(actual, s.newEntryOfC1(3)) {
		t.Errorf("after a1 has caught up, the entry of c1 is %v, expected the replicated one", actual)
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
