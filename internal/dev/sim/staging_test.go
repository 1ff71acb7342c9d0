package sim

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// newEntryOfC1 returns a valid entry whose peer key consists of keyByte. The simulated network ignores keys and addresses.
func (s scenario) newEntryOfC1(keyByte byte) *pb.Node {
	node := proto.CloneOf(s.getMachine("c1").node)
	node.PeerAddress, node.GrpcAddress, node.HttpUrl = "c1:1", "c1:2", "https://c1:3"
	node.PeerKeys = [][]byte{bytes.Repeat([]byte{keyByte}, 32)}
	return node
}

func (s scenario) newPutOfC1(keyByte byte) *pb.Write {
	request := &pb.PutNodeRequest{OperationId: s.newOperationID(), Node: s.newEntryOfC1(keyByte)}
	return &pb.Write{Operation: &pb.Write_PutNode{PutNode: request}}
}

// stageC1 replaces key 1 by key 2 at holder, which must have lost its majority.
func (s scenario) stageC1(holder *machine, credentialLifetime time.Duration) {
	s.t.Helper()
	s.runFor(3 * time.Second)
	caller := newCaller(adminSubject)
	caller.NotAfterUnixNanos = int64(s.getTrueTime().Add(credentialLifetime))
	staged := &wire.StagedNode{Node: s.newEntryOfC1(2), ReplacedPeerKey: s.newEntryOfC1(1).PeerKeys[0], Caller: caller}
	staged.ExpectedGeneration = holder.getStatus().GetTrustRecord().GetGeneration()
	if failure := holder.process.node.StageNode(staged); failure != nil {
		s.t.Fatal(failure)
	}
	if status := findStatusOfC1(holder); !status.Staged || !proto.Equal(status.CommittedNode, s.newEntryOfC1(1)) {
		s.t.Fatalf("the status of c1 is %v, expected key 1 in committed_node", status)
	}
	s.runFor(2 * time.Second)
}

func TestStagedReplacementIsCommitted(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, stage := range map[string]func(scenario){
		"the leader was absent": func(s scenario) {
			s.isolateNodes("a1")
			s.stageC1(s.machines[0], time.Hour)
		},
		"the holder has missed a rotation": func(s scenario) {
			s.isolateNodes("a1")
			rotation := s.newPutOfC1(1)
			node := rotation.GetPutNode().Node
			node.PeerKeys = append(node.PeerKeys, s.newEntryOfC1(3).PeerKeys...)
			s.requireWrite(s.getMachine("b1"), rotation)
			s.stageC1(s.machines[0], time.Hour)
		},
		"the holder has missed a replacement, and restarts": func(s scenario) {
			a1 := s.machines[0]
			s.isolateNodes("a1", "a2")
			s.requireWrite(s.getMachine("b1"), s.newPutOfC1(3))
			s.stageC1(a1, time.Hour)
			for _, keyByte := range []byte{1, 2, 3} {
				key := s.newEntryOfC1(keyByte).PeerKeys[0]
				staged := &wire.StagedNode{Node: s.newEntryOfC1(2), ReplacedPeerKey: key, Caller: newCaller(adminSubject)}
				if failure := a1.process.node.StageNode(staged); failure != nil {
					s.t.Fatal(failure)
				}
			}
			s.runFor(time.Second)
			restartProcesses(a1)
		},
		"the holder restarts without its file, and relearns the replacement from a peer": func(s scenario) {
			a1 := s.machines[0]
			s.isolateNodes("a1", "a2")
			s.stageC1(a1, time.Hour)
			s.runFor(time.Second)
			a1.stagedNodes = nil
			restartProcesses(a1)
		},
		"all nodes restart": func(s scenario) {
			s.network.partitionMachines(s.machines, s.machines)
			s.stageC1(s.machines[0], time.Hour)
			restartProcesses(s.machines...)
		},
		"the credential has expired": func(s scenario) {
			s.network.partitionMachines(s.machines, s.machines)
			s.stageC1(s.machines[0], time.Second)
		},
		"an earlier replacement is in the log": func(s scenario) {
			leader := s.getLeader()
			s.network.partitionMachines(s.machines, s.machines)
			s.clients.sendWrite(leader, adminSubject, s.newPutOfC1(3), ignoreWrite)
			s.stageC1(leader, time.Hour)
			// The cold start commits the longest log.
			for _, m := range s.getOthers(leader) {
				m.bootMachine()
			}
		},
		"a data loss has closed the operation IDs": func(s scenario) {
			for _, m := range s.machines[2:] {
				m.replaceDisk(memorykv.NewVolume())
			}
			s.stageC1(s.machines[0], time.Hour)
			restartProcesses(s.machines[2:]...)
			s.acceptDataLoss()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInServingFormats(t, func(s scenario) {
				s.requireWrite(s.machines[0], s.newPutOfC1(1))
				stage(s)
				s.requireCommitOfC1()
			})
		})
	}
}

// requireCommitOfC1 heals the network, and requires that the replacement of stageC1 is committed.
func (s scenario) requireCommitOfC1() {
	s.network.healPartitions()
	s.requireCondition("the commit of the replacement", func() bool {
		return !slices.ContainsFunc(s.machines, func(m *machine) bool {
			return !proto.Equal(membership.FindNode(m.process.node.GetView().GetSummary().Nodes, "c1"), s.newEntryOfC1(2))
		})
	})
	s.runFor(time.Second)
	if slices.ContainsFunc(s.machines[1].getStatus().Nodes, (*pb.NodeStatus).GetStaged) {
		s.t.Error("a2 still has a staged replacement")
	}
}

func TestPendingReplacementAppliesToItsMachineWhateverKeysThatHas(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireWrite(s.machines[0], s.newPutOfC1(1))
	s.isolateNodes("a1")
	rotation := s.newPutOfC1(1)
	node := rotation.GetPutNode().Node
	node.PeerKeys = append(node.PeerKeys, s.newEntryOfC1(3).PeerKeys...)
	s.requireWrite(s.getMachine("b1"), rotation)
	s.requireWrite(s.getMachine("b1"), s.newPutOfC1(3))
	s.stageC1(s.machines[0], time.Hour)
	s.requireCommitOfC1()
}

// No node can tell which of the two replacements was requested first, and only the committed one was acknowledged.
func TestPendingReplacementUndoesNoCommittedOneAndIsReportedAsRejected(t *testing.T) {
	runInServingFormats(t, func(s scenario) {
		a1 := s.machines[0]
		s.requireWrite(a1, s.newPutOfC1(1))
		s.isolateNodes("a1")
		s.requireWrite(s.getMachine("b1"), s.newPutOfC1(3))
		s.stageC1(a1, time.Hour)
		s.network.healPartitions()
		s.runFor(failoverTimeout)
		for _, m := range s.machines {
			s.requireKeyOfC1(m, 3)
		}
		if status := findStatusOfC1(a1); status.Staged || !proto.Equal(status.RejectedNode, s.newEntryOfC1(2)) {
			s.t.Errorf("the status of c1 is %v, expected key 2 in rejected_node", status)
		}
	})
}

func TestDataLossKeepsTheNewerOfTheSyncedAndTheStoredNodes(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, isSyncedAfterSnapshots := range map[string]bool{"the file is newer": true, "the disks are newer": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a1, b2 := s.getMachine("a1"), s.getMachine("b2")
			changeC1 := func(keyByte byte, isSynced bool) {
				s.requireWrite(a1, s.newPutOfC1(keyByte))
				if isSynced {
					b2.syncConfiguration(a1)
				}
				s.runFor(time.Second)
			}
			changeC1(1, true)
			changeC1(2, false)
			var snapshots []snapshot
			for _, m := range s.machines {
				snapshots = append(snapshots, m.takeSnapshot())
			}
			changeC1(3, isSyncedAfterSnapshots)
			// The only synced voter does not found the cluster.
			snapshots[slices.Index(s.machines, b2)].volume = memorykv.NewVolume()
			for index, m := range s.machines {
				m.restoreSnapshot(snapshots[index], false)
			}
			s.acceptDataLoss()
			s.runFor(failoverTimeout)
			expected := s.newEntryOfC1(2)
			if isSyncedAfterSnapshots {
				expected = s.newEntryOfC1(3)
			}
			for _, m := range s.machines {
				summary := m.process.node.GetView().GetSummary()
				if actual := membership.FindNode(summary.Nodes, "c1"); summary.GetDataLossTime() == 0 || !proto.Equal(actual, expected) {
					t.Errorf("%s has the entry %v, expected %v after a data loss", m.name, actual, expected)
				}
			}
		})
	}
}
