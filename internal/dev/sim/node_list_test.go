package sim

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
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
