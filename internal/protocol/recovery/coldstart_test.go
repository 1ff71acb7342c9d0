package recovery

import (
	"math/rand/v2"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

const (
	intact      = wire.DiskCondition_DISK_INTACT
	initialized = wire.DiskCondition_DISK_INITIALIZED
	empty       = wire.DiskCondition_DISK_EMPTY
	old         = wire.DiskCondition_DISK_OLD
)

var voterNames = []string{"a1", "a2", "b1", "b2", "c1"}

// testVoter completes every action at once, and answers probes without delay.
type testVoter struct {
	cluster *testCluster
	name    string
	machine *Machine
	local   Local
	down    bool
	source  string
	founded bool
	// recoveryCaller is that of the cold start that the voter founded.
	recoveryCaller *wire.Caller
}

type testCluster map[string]*testVoter

func newTestCluster(disks ...Local) testCluster {
	var nodes []*pb.Node
	for _, name := range voterNames {
		nodes = append(nodes, &pb.Node{Name: name, Site: name[:1], Voter: true})
	}
	cluster := testCluster{}
	for index, name := range voterNames {
		voter := &testVoter{cluster: &cluster, name: name, local: disks[index]}
		voter.local.Nodes, voter.local.Evidence = nodes, &wire.DiskEvidence{Proved: voter.local.Condition == intact}
		voter.machine = NewMachine(name, uint64(index), rand.New(rand.NewPCG(1, uint64(index))), voter)
		cluster[name] = voter
	}
	return cluster
}

func (c testCluster) runTicks() {
	const tickCount = 60
	for range tickCount {
		for _, name := range voterNames {
			if voter := c[name]; !voter.down {
				voter.machine.Tick(voter.local)
			}
		}
	}
}

func (c testCluster) listFounders() string {
	var names []string
	for _, name := range voterNames {
		if c[name].founded {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

func (v *testVoter) SendProbe(node string, probe *wire.RecoveryProbe) {
	if receiver := (*v.cluster)[node]; !receiver.down {
		v.machine.HandleStatus(node, receiver.machine.HandleProbe(receiver.local, v.name, v.machine.incarnation, probe))
	}
}

func (v *testVoter) AddLearner(string, uint64) {}
func (v *testVoter) Retire(string)             { v.local.RaftID = 0 }

func (v *testVoter) TrustPeers()               {}
func (v *testVoter) ConfirmContinuity(uint64)  {}
func (v *testVoter) ReportFork(string, uint64) {}

func (v *testVoter) SyncDisk() {}

func (v *testVoter) RaiseTerm(term uint64, condition wire.DiskCondition) {
	v.local.Term, v.local.Condition = term, condition
}

func (v *testVoter) BootstrapCluster(raftID, _ uint64, members []*wire.Member, recoveryCaller *wire.Caller) {
	v.founded, v.recoveryCaller = true, recoveryCaller
	v.local.RaftID, v.local.Membership = raftID, &wire.Membership{Index: v.local.LastIndex + 1, Members: members}
	v.machine.ObserveCurrent()
}

func (v *testVoter) ListSources() []*pb.Node {
	return membership.SortByProximity(v.local.Nodes, v.name)
}

func (v *testVoter) Fetch(source string, raftID uint64) {
	v.source, v.local.RaftID, v.local.Membership = source, raftID, (*v.cluster)[source].local.Membership
	v.machine.ObserveCurrent()
}

func newDisk(condition wire.DiskCondition, lastTerm, lastIndex uint64) Local {
	return Local{Condition: condition, Term: lastTerm, LastTerm: lastTerm, LastIndex: lastIndex}
}

func TestColdStartFoundsFromTheMostUpToDateLog(t *testing.T) {
	cluster := newTestCluster(newDisk(intact, 3, 90), newDisk(empty, 0, 0), newDisk(intact, 4, 50), newDisk(intact, 4, 51), newDisk(old, 1, 5))
	cluster.runTicks()
	if founders := cluster.listFounders(); founders != "b2" || cluster["b2"].recoveryCaller != nil {
		t.Fatalf("founders = %q with recoveryCaller = %v, expected b2 without loss", founders, cluster["b2"].recoveryCaller)
	}
	for name, voter := range cluster {
		if voter.local.RaftID == 0 || voter.local.Term != 5 {
			t.Errorf("%s has Raft ID %d and term %d, expected a nonzero ID and term 5", name, voter.local.RaftID, voter.local.Term)
		}
	}
	if source := cluster["b1"].source; source != "b2" {
		t.Errorf("b1 fetched from %q, expected its own site's b2", source)
	}
}

func TestColdStartNeedsEveryVoter(t *testing.T) {
	disk := newDisk(intact, 1, 10)
	cluster := newTestCluster(disk, disk, disk, disk, disk)
	cluster["c1"].down = true
	cluster.runTicks()
	report := cluster["b1"].machine.GetReport(cluster["b1"].local)
	if cluster.listFounders() != "" || !strings.Contains(report.WaitingFor, "no answer from c1") {
		t.Fatalf("founders = %q, report = %+v, expected a wait for c1", cluster.listFounders(), report)
	}
}

func TestFirstBootNeedsInitializedDisksAndAConfirmation(t *testing.T) {
	for condition, expected := range map[wire.DiskCondition]string{initialized: "a1", empty: ""} {
		disk := newDisk(condition, 0, 0)
		cluster := newTestCluster(disk, disk, disk, disk, disk)
		cluster.runTicks()
		if founders := cluster.listFounders(); founders != "" {
			t.Fatalf("five %s disks: founders = %q, expected none without a confirmation", condition, founders)
		}
		if operator := cluster["c1"]; operator.machine.CanConfirmDisks(operator.local) {
			operator.machine.ConfirmDisks(operator.local)
		}
		cluster.runTicks()
		if founders := cluster.listFounders(); founders != expected {
			t.Errorf("five %s disks: founders = %q, expected %q", condition, founders, expected)
		}
	}
}

func TestColdStartWithThreeLostDisksNeedsConsent(t *testing.T) {
	cluster := newTestCluster(
		newDisk(initialized, 0, 0),
		newDisk(empty, 0, 0),
		newDisk(old, 1, 5),
		newDisk(intact, 1, 9),
		newDisk(intact, 1, 8),
	)
	operator := cluster["c1"]
	caller := &wire.Caller{CertificateSerial: "1"}
	if operator.machine.CanAcceptLoss(operator.local, caller) {
		t.Fatal("CanAcceptLoss is true before any loss was known")
	}
	cluster.runTicks()
	report := operator.machine.GetReport(operator.local)
	if cluster.listFounders() != "" || !strings.Contains(report.WaitingFor, "a1, a2, b1 are old or empty") {
		t.Fatalf("founders = %q, report = %+v, expected a wait for an operator", cluster.listFounders(), report)
	}
	if !operator.machine.CanAcceptLoss(operator.local, caller) {
		t.Fatal("CanAcceptLoss is false")
	}
	operator.machine.AcceptLoss(operator.local, caller)
	other := cluster["b1"]
	other.machine.Tick(other.local)
	for _, voter := range []*testVoter{operator, other} {
		if voter.machine.CanAcceptLoss(voter.local, &wire.Caller{CertificateSerial: "2"}) {
			t.Errorf("%s would accept a second recovery certificate", voter.name)
		}
	}
	cluster.runTicks()
	if cluster.listFounders() != "b2" || cluster["b2"].recoveryCaller != caller {
		t.Fatalf("founders = %q with recoveryCaller = %v, expected b2 with %v", cluster.listFounders(), cluster["b2"].recoveryCaller, caller)
	}
}

func TestConsentAndRecoverySubjectEndWhenALeaderIsFound(t *testing.T) {
	lost := newDisk(empty, 0, 0)
	cluster := newTestCluster(lost, lost, lost, newDisk(intact, 1, 9), newDisk(intact, 1, 8))
	operator := cluster["c1"]
	getSubject := func() string {
		cluster.runTicks()
		return operator.machine.GetReport(operator.local).RecoverySubject
	}
	subject := getSubject()
	if later := getSubject(); subject == "" || later != subject {
		t.Fatalf("the recovery subject is %q and later %q, expected one value during one loss", subject, later)
	}
	operator.machine.AcceptLoss(operator.local, &wire.Caller{CertificateSerial: "1"})
	withLeader := operator.local
	withLeader.Role = RoleFollower
	operator.machine.Tick(withLeader)
	if next := getSubject(); next == "" || next == subject || cluster.listFounders() != "" {
		t.Fatalf(
			"the next loss has the subject %q and founders %q, expected a wait for a subject other than %q",
			next,
			cluster.listFounders(),
			subject,
		)
	}
}

func TestThreeCurrentVotersInAStuckJointMembershipStartCold(t *testing.T) {
	joint := &wire.Membership{Index: 9, Members: []*wire.Member{
		{RaftId: 1, Node: "a1", Role: wire.Member_LEAVING}, {RaftId: 6, Node: "a1", Role: wire.Member_ENTERING},
		{RaftId: 2, Node: "a2", Role: wire.Member_VOTER}, {RaftId: 3, Node: "b1", Role: wire.Member_VOTER},
		{RaftId: 4, Node: "b2", Role: wire.Member_VOTER}, {RaftId: 5, Node: "c1", Role: wire.Member_VOTER},
	}}
	disk := newDisk(intact, 1, 10)
	cluster := newTestCluster(disk, disk, disk, disk, disk)
	for name, raftID := range map[string]uint64{"a1": 6, "a2": 2, "b1": 3} {
		cluster[name].local.RaftID, cluster[name].local.Membership = raftID, joint
	}
	cluster.runTicks()
	if founders := cluster.listFounders(); founders != "a1" {
		t.Fatalf("founders = %q, expected a1", founders)
	}
}

// c1 has missed the rejoins of a1, a2 and b1, and returns during an election.
func TestOutdatedMembershipStartsNoColdStart(t *testing.T) {
	outdated, latest := &wire.Membership{Index: 1}, &wire.Membership{Index: 10}
	disk := newDisk(intact, 1, 10)
	cluster := newTestCluster(disk, disk, disk, disk, disk)
	for index, raftID := range []uint64{11, 12, 13, 4, 5} {
		name := voterNames[index]
		outdated.Members = append(outdated.Members, &wire.Member{RaftId: uint64(index + 1), Node: name, Role: wire.Member_VOTER})
		latest.Members = append(latest.Members, &wire.Member{RaftId: raftID, Node: name, Role: wire.Member_VOTER})
		cluster[name].local.RaftID, cluster[name].local.Membership = raftID, latest
	}
	cluster["c1"].local.Membership = outdated
	cluster.runTicks()
	if founders := cluster.listFounders(); founders != "" {
		t.Fatalf("founders = %q, expected no cold start", founders)
	}
}

func TestTermAfterALossFollowsTheCertificateWithoutWitnesses(t *testing.T) {
	const issueMicros = 1_800_000_000_000_000
	offer := &wire.Offer{Term: 1, LossDeclared: true, RecoveryCaller: &wire.Caller{NotBeforeUnixNanos: issueMicros * 1000}}
	if term := getFoundingTerm([]*wire.Offer{offer}); term != issueMicros {
		t.Errorf("the founding term is %d, expected the issue time %d", term, issueMicros)
	}
}

func TestColdStartProceedsWithOneStalledDisk(t *testing.T) {
	short, long, lost := newDisk(intact, 1, 10), newDisk(intact, 1, 11), newDisk(empty, 0, 0)
	stall := func(disk Local) Local {
		disk.IsDiskStalled, disk.Busy = true, true
		return disk
	}
	outdated := stall(short)
	outdated.IsDiskOutdated = true
	for name, test := range map[string]struct {
		disks                                     []Local
		expectedFounder, founderAfterConfirmation string
	}{
		"another log is as long":       {[]Local{stall(long), short, long, short, short}, "b1", "b1"},
		"no other log is as long":      {[]Local{stall(long), short, short, short, lost}, "", "a2"},
		"two other disks are lost":     {[]Local{stall(long), short, short, lost, lost}, "", ""},
		"two disks are stalled":        {[]Local{stall(short), stall(short), long, long, long}, "", ""},
		"its rollback is not recorded": {[]Local{outdated, short, short, lost, lost}, "", ""},
	} {
		cluster := newTestCluster(test.disks...)
		for _, expected := range []string{test.expectedFounder, test.founderAfterConfirmation} {
			cluster.runTicks()
			if founders := cluster.listFounders(); founders != expected || cluster["a1"].local.Term != 1 {
				t.Errorf("%s: founders = %q and a1 has term %d, expected %q and term 1", name, founders, cluster["a1"].local.Term, expected)
			}
			if operator := cluster["c1"]; operator.machine.CanConfirmDisks(operator.local) {
				operator.machine.ConfirmDisks(operator.local)
			}
		}
	}
}
