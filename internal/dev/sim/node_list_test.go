package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/state/migration"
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
	a1.syncConfiguration(a1)
	s.isolateNodes("a1")
	a1.restoreSnapshot(restored, true)
	s.runFor(time.Second)
	if actual := findStatusOfC1(a1).Node; !proto.Equal(actual, s.newEntryOfC1(1)) {
		t.Errorf("the entry of c1 is %v, expected the synced one", actual)
	}
}

// syncConfiguration does what "node sync" does with the status of source.
func (m *machine) syncConfiguration(source *machine) {
	summary := source.process.node.GetView().GetSummary()
	m.syncedRecord, m.syncedAt = summary.Trust, summary.Floor.ToTime()
}

func (s scenario) requireKeyOfC1(m *machine, keyByte byte) {
	s.t.Helper()
	if actual := findStatusOfC1(m).Node; !proto.Equal(actual, s.newEntryOfC1(keyByte)) {
		s.t.Fatalf("%s has the peer keys %x for c1, expected only key %d", m.name, actual.PeerKeys, keyByte)
	}
}

// runInServingFormats runs test in a cluster whose trust record has no generations yet, and in one where it has.
func runInServingFormats(t *testing.T, test func(scenario)) {
	for _, format := range []migration.Format{migration.Format4, migration.LatestFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MaxFormat: format})
			s.requireClusterFormat(format, s.machines...)
			test(s)
		})
	}
}

// replaceC1WithoutA1 changes c1 from key 1 to key 2 while the process of a1 is down.
func (s scenario) replaceC1WithoutA1() (a1, b1 *machine) {
	a1, b1 = s.getMachine("a1"), s.getMachine("b1")
	s.requireWrite(a1, s.newPutOfC1(1))
	s.runFor(2 * time.Second)
	a1.crashProcess()
	s.runFor(failoverTimeout)
	s.requireWrite(b1, s.newPutOfC1(2))
	return a1, b1
}

// resumeWithoutCatchingUp starts m and withholds the log from it. Unless hearsRecords, it also withholds the records of its peers.
func (s scenario) resumeWithoutCatchingUp(m *machine, hearsRecords bool) {
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if status := envelope.GetRecoveryStatus(); status != nil && !hearsRecords {
			status.Nodes, status.TrustRecord = nil, nil
		}
		return path.to == m.name && envelope.GetRaft() != nil
	}
	m.startProcess()
	s.requireCondition("a Raft ID", func() bool { return m.getStatus().RaftId != "" })
	s.runFor(time.Second)
}

func TestResumedVoterUsesItsSyncedNodesUntilItHasCaughtUp(t *testing.T) {
	runInServingFormats(t, func(s scenario) {
		a1, b1 := s.replaceC1WithoutA1()
		a1.syncConfiguration(b1)
		// The file can come from a history that a data loss has abandoned, and so appear newer than any later state.
		a1.syncedRecord, a1.syncedAt = proto.CloneOf(a1.syncedRecord), a1.syncedAt.Add(time.Hour)
		a1.syncedRecord.Generation *= 100
		s.resumeWithoutCatchingUp(a1, false)
		s.requireKeyOfC1(a1, 2)

		s.network.intercept = nil
		s.requireReady(a1)
		s.requireWrite(a1, s.newPutOfC1(3))
		s.requireKeyOfC1(a1, 3)
	})
}

func TestSyncWithinAClockOutageTakesEffect(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(failoverTimeout)
	a1, b1 := s.replaceC1WithoutA1()
	a1.syncConfiguration(b1)
	s.resumeWithoutCatchingUp(a1, false)
	s.requireKeyOfC1(a1, 2)
}

func TestOlderSyncedFileReadmitsNoKey(t *testing.T) {
	runInServingFormats(t, func(s scenario) {
		a1 := s.getMachine("a1")
		s.requireWrite(a1, s.newPutOfC1(1))
		a1.syncConfiguration(a1)
		s.requireWrite(a1, s.newPutOfC1(2))
		a1.crashProcess()
		s.resumeWithoutCatchingUp(a1, false)
		s.requireKeyOfC1(a1, 2)
	})
}

func TestReturningVoterRefusesAReplacedKeyBeforeItHasCaughtUp(t *testing.T) {
	runInServingFormats(t, func(s scenario) {
		a1, _ := s.replaceC1WithoutA1()
		s.resumeWithoutCatchingUp(a1, true)
		s.requireKeyOfC1(a1, 2)
	})
}

// Such a voter hears the leader, so it sends no probe.
func TestVoterWithAStalledDiskRefusesAReplacedKey(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	stalled := s.getOthers(leader)[0]
	s.requireWrite(leader, s.newPutOfC1(1))
	stalled.process.minTaskDelay = time.Minute
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool { return envelope.GetRecoveryProbe() != nil }
	s.requireWrite(leader, s.newPutOfC1(2))
	s.runFor(time.Second)
	s.requireKeyOfC1(stalled, 2)
}

func TestRecordOfALostHistoryOverridesNoLaterOne(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1 := s.getMachine("a1")
	snapshots := s.revokeAfterSnapshots(s.machines, time.Second)
	for keyByte := range byte(5) {
		s.requireWrite(a1, s.newPutOfC1(10+keyByte))
	}
	lostRecord := a1.getStatus().TrustRecord
	s.runFor(time.Second)
	for index, m := range s.machines {
		m.restoreSnapshot(snapshots[index], false)
	}
	s.acceptDataLoss()
	s.requireReady(a1)
	a1.process.node.AdoptTrustRecord(lostRecord)
	if record := a1.getStatus().TrustRecord; record.GetGeneration() >= lostRecord.Generation {
		t.Errorf("a1 uses generation %d of the lost history", record.GetGeneration())
	}
}

func TestDataLossContinuesFromTheOperatorsTrustRecord(t *testing.T) {
	for requestClusterID, expectedKeyByte := range map[string]byte{clusterID: 2, "another": 1} {
		s := newScenario(t, Options{Seed: 1})
		a1 := s.getMachine("a1")
		for _, m := range s.machines {
			write := s.newPutOfC1(1)
			if entry := write.GetPutNode().Node; m.name != "c1" {
				entry.Name, entry.Site, entry.WitnessKeys = m.name, m.node.Site, m.node.WitnessKeys
				entry.PeerKeys = [][]byte{bytes.Repeat([]byte(m.name), 16)}
			}
			s.requireWrite(a1, write)
		}
		snapshots := s.revokeAfterSnapshots(s.machines, time.Second)
		s.requireWrite(a1, s.newPutOfC1(2))
		request := &pb.AcceptDataLossRequest{ClusterId: requestClusterID, TrustRecord: a1.getStatus().TrustRecord}
		s.runFor(time.Second)
		for index, m := range s.machines {
			m.restoreSnapshot(snapshots[index], false)
		}
		s.requireCondition("a recovery subject", func() bool { return a1.getStatus().GetRecoverySubject() != "" })
		refusal := a1.process.node.AcceptDataLossWithRecord(newCaller(adminSubject), request)
		testutil.RequireEqual(t, "the reason for another certificate", refusal.Reason, apierror.PermissionDenied)
		s.requireKeyOfC1(a1, 1)
		s.acceptanceRequest = request
		s.acceptDataLoss()
		for _, m := range s.machines {
			s.requireKeyOfC1(m, expectedKeyByte)
		}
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
	a1.syncConfiguration(a1)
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
