package sim

import (
	"strings"
	"testing"
	"testing/cryptotest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// newStoppedScenario returns a cluster that an earlier version has founded in format and then stopped.
// The witnesses still run, and their marks prove the disks current.
func newStoppedScenario(t *testing.T, options Options, format migration.Format) scenario {
	cryptotest.SetGlobalRandom(t, options.Seed)
	s := scenario{cluster: newCluster(options), t: t}
	coldStart := &wire.ColdStart{Nodes: s.nodes, Admins: []string{adminSubject}}
	for index, node := range s.nodes {
		if node.Voter {
			coldStart.Members = append(coldStart.Members, &wire.Member{RaftId: uint64(index + 1), Node: node.Name, Role: wire.Member_VOTER})
		}
	}
	data := storage.EncodeEntryData(&wire.LogEntry{ClusterFormat: uint32(format), ColdStart: coldStart})
	entries := []*raftpb.Entry{{Term: new(uint64(1)), Index: new(uint64(1)), Type: raftpb.EntryNormal.Enum(), Data: data}}
	for _, m := range s.machines {
		m.killProcess()
	}
	for _, member := range coldStart.Members {
		m := s.getMachine(member.Node)
		disk, err := storage.Open(m.volume, storage.Options{Identity: m.getIdentity()})
		testutil.RequireNoError(t, err)
		_, err = disk.Save(storage.Metadata{RaftID: member.RaftId, Condition: wire.DiskCondition_DISK_INTACT, Term: 1, Commit: 1}, entries, true)
		testutil.RequireNoError(t, err)
		m.witness.mark = recovery.EncodeMark(member.RaftId, disk.GetMetadata().Token)
		testutil.RequireNoError(t, disk.Close())
	}
	return s
}

func (s scenario) requireClusterFormat(expected migration.Format, machines ...*machine) {
	s.t.Helper()
	for _, m := range machines {
		testutil.RequireEqual(s.t, "cluster format of "+m.name, m.getStatus().ClusterFormat, uint32(expected))
	}
}

// announceFormat makes the messages on the selected links appear to come from the version that introduced format.
func (s scenario) announceFormat(format migration.Format, isSelected func(link) bool) {
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if isSelected(path) {
			envelope.SupportedFormat = uint32(format)
		}
		return false
	}
}

func (s scenario) requireUpgradeAdvice(m *machine) {
	s.t.Helper()
	status := m.getStatus()
	if status.Ready || !strings.Contains(status.WaitingFor, "a1, a2, b1, b2") || !strings.Contains(status.OperatorAction, "Stop every node") {
		s.t.Fatalf("ready = %t, waiting for %q, action %q; expected the upgrade step", status.Ready, status.WaitingFor, status.OperatorAction)
	}
}

// The check replica stays down, and must not keep the cluster in an earlier format.
func TestStoppedClusterMigratesBeforeItServes(t *testing.T) {
	for format := migration.Format1; format < migration.MinServingFormat; format++ {
		s := newStoppedScenario(t, Options{Seed: 1, MayFreeze: true, CheckReplicaCount: 1}, format)
		voters := s.getMachines("a1", "a2", "b1", "b2", "c1")
		for _, m := range voters[:4] {
			m.startProcess()
		}
		if s.runUntil(failoverTimeout, voters[0].isReady) {
			t.Fatalf("format %d: a1 serves without c1, which may still run the earlier version", format)
		}
		voters[4].startProcess()
		s.requireReady(voters...)
		s.requireClusterFormat(migration.LatestFormat, voters...)
		s.verifyService(voters)
	}
}

func TestPeersOfUnsupportedVersionsAreRefused(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	upgraded := s.getMachine("c1")
	s.announceFormat(migration.MinServingFormat-1, func(path link) bool { return path.to == upgraded.name })
	s.runFor(time.Second)
	s.requireUpgradeAdvice(upgraded)
	s.network.intercept = nil
	s.requireReady(upgraded)
}

func TestPreviousVersionIsRefusedInAnEarlierFormat(t *testing.T) {
	s := newStoppedScenario(t, Options{Seed: 1}, migration.Format3)
	s.announceFormat(migration.Format4, func(path link) bool { return path.to == "c1" })
	for _, m := range s.machines {
		m.startProcess()
	}
	s.runFor(failoverTimeout)
	s.requireUpgradeAdvice(s.getMachine("c1"))
}

func TestFormatRisesWithTheLastNodeAndFailsNoCheck(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, CheckReplicaCount: 1, MaxFormat: migration.MinServingFormat})
	s.options.MaxFormat = 0
	s.announceFormat(migration.MinServingFormat, func(path link) bool { return path.from == "a3" })
	s.requireGrant(s.machines[0], time.Hour)
	s.runFor(time.Second)
	s.requireClusterFormat(migration.MinServingFormat, s.machines...)

	s.streamChecks(s.machines, 2*time.Second, s.expectAllowed)
	s.network.intercept = nil
	s.runFor(2 * time.Second)
	s.requireClusterFormat(migration.LatestFormat, s.machines...)
}

func TestDataLossKeepsTheSyncedNodesOverDisksOfFormat3(t *testing.T) {
	s := newStoppedScenario(t, Options{Seed: 1, CheckReplicaCount: 1}, migration.Format3)
	a1, voters := s.machines[0], s.getMachines("a1", "a2", "b1", "b2", "c1")
	var snapshots []snapshot
	for _, m := range s.machines {
		snapshots = append(snapshots, m.takeSnapshot())
		m.startProcess()
	}
	s.requireReady(s.machines...)
	s.runFor(time.Second)
	s.requireWrite(a1, s.newPutOfC1(1))
	a1.syncConfiguration(a1)
	s.getMachine("a3").killProcess()
	s.runFor(savedMarkInterval + time.Second)
	s.machines = voters
	for index, m := range voters {
		m.restoreSnapshot(snapshots[index], false)
	}
	s.acceptDataLoss()
	s.runFor(time.Second)
	if actual := findStatusOfC1(a1).Node; !proto.Equal(actual, s.newEntryOfC1(1)) {
		t.Errorf("the entry of c1 is %v, expected the synced one", actual)
	}
}
