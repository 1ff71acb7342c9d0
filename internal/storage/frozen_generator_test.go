package storage_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

var generateFixture = flag.Bool("generate-fixture", false, "create testdata/format-N for the present format version, which must not exist")

var (
	frozenIdentity = storage.Identity{ClusterID: "frozen", Node: "a1"}
	frozenTime     = model.NewTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))
)

func newFrozenCaller(subject string) *wire.Caller {
	return &wire.Caller{Subject: subject, Groups: frozenCredentialGroups[subject], CertificateSerial: "1", NotAfterUnixNanos: math.MaxInt64}
}

// newFrozenOperationID returns a UUIDv7 with the timestamp frozenTime.
func newFrozenOperationID(number int) string {
	milliseconds := frozenTime.ToTime().UnixMilli()
	return fmt.Sprintf("%08x-%04x-7000-8000-%012x", milliseconds>>16, milliseconds&0xffff, number)
}

func newFrozenGrant(number int, subject string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
		OperationId: newFrozenOperationID(number), Subject: subject, Resource: "db/**", Actions: []string{"read", "write"},
		Ttl: durationpb.New(time.Hour), DelegationDepth: 1, Reason: "fixture",
	}}}
}

// newFrozenEntry returns an entry whose floor is index seconds after frozenTime.
func newFrozenEntry(index uint64, caller string, write *pb.Write) *raftpb.Entry {
	now := int64(frozenTime.Add(time.Duration(index) * time.Second))
	return newEntry(index, 1, encodeLogEntry(&wire.LogEntry{
		Clock: &wire.ClockRecord{
			EarliestUnixNanos: now,
			LatestUnixNanos:   now,
			Evidence:          []*wire.Evidence{{Observation: &wire.Observation{}}},
		},
		Proposals: []*wire.Proposal{{Caller: newFrozenCaller(caller), Writes: []*pb.Write{write}, Format: uint32(migration.LatestFormat)}},
	}))
}

// applyFrozenEntry commits and applies the next entry, and returns the results of its only proposal.
func applyFrozenEntry(t *testing.T, disk *storage.Disk, entry *raftpb.Entry) []*pb.WriteResult {
	t.Helper()
	metadata := disk.GetMetadata()
	metadata.Commit++
	entries := []*raftpb.Entry{entry}
	_, err := disk.Save(metadata, entries, true)
	testutil.RequireNoError(t, err)
	applied, err := disk.Apply(entries)
	testutil.RequireNoError(t, err)
	return applied.Results[0].Writes
}

// runFrozenWrite commits and applies one write.
func runFrozenWrite(t *testing.T, disk *storage.Disk, caller string, write *pb.Write) *pb.WriteResult {
	t.Helper()
	result := applyFrozenEntry(t, disk, newFrozenEntry(disk.GetMetadata().Commit+1, caller, write))[0]
	if result.GetError() != nil {
		t.Fatalf("%v: %v", write, result.GetError())
	}
	return result
}

// TestGenerateFrozenFixture is the generator; see docs/contributing/formats.md. A fixture is never generated twice.
func TestGenerateFrozenFixture(t *testing.T) {
	if !*generateFixture {
		t.Skip("needs -generate-fixture")
	}
	directory := fmt.Sprint("testdata/format-", storage.FormatVersion)
	testutil.RequireNoError(t, os.Mkdir(directory, 0o755))
	writeFixture(t, directory)
}

// writeFixture writes a history that starts in format 1, as that of an upgraded cluster does.
func writeFixture(t *testing.T, directory string) {
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, storage.Initialize(volume, frozenIdentity))
	disk, err := storage.Open(volume, storage.Options{Identity: frozenIdentity, FlushSize: 1, TailSize: 1 << 10})
	testutil.RequireNoError(t, err)
	metadata := storage.Metadata{RaftID: 7, Condition: wire.DiskCondition_DISK_INTACT, Term: 1, Vote: 7, Commit: 1}
	_, err = disk.Save(metadata, []*raftpb.Entry{newEntry(1, 1, encodeLogEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{
		Members: []*wire.Member{{RaftId: 7, Node: "a1", Role: wire.Member_VOTER}}, Admins: []string{"admin"},
		Nodes: []*pb.Node{{Name: "a1", Site: "a", Voter: true, PeerAddress: "a1:7402", PeerKeys: [][]byte{make([]byte, 32)}}},
	}}))}, true)
	testutil.RequireNoError(t, err)
	_, err = disk.ApplyCommitted()
	testutil.RequireNoError(t, err)

	writeFrozenHistory(t, disk)
	writeFormat2History(t, disk)
	writeFormat3History(t, disk)
	writeFormat4History(t, disk)
	writeFormat5History(t, disk)
	writeFormat6History(t, disk)
	testutil.RequireNoError(t, disk.Compact(math.MaxUint64))

	// The tail has a committed entry and one that is not.
	metadata = disk.GetMetadata()
	metadata.Commit++
	revocation := &pb.Write{
		Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: newFrozenOperationID(30), Subject: "tail"}},
	}
	_, err = disk.Save(metadata, []*raftpb.Entry{
		newFrozenEntry(metadata.Commit, "admin", revocation), newFrozenEntry(metadata.Commit+1, "admin", newFrozenGrant(31, "uncommitted")),
	}, true)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, disk.Close())
	testutil.RequireNoError(t, volume.Close())
}

func writeFrozenHistory(t *testing.T, disk *storage.Disk) {
	id := newFrozenOperationID
	run := func(caller string, write *pb.Write) *pb.WriteResult { return runFrozenWrite(t, disk, caller, write) }
	delegate := func(number int, parent *pb.Grant, subject string) {
		run(parent.Subject, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId: id(number), ParentGrantId: parent.GrantId, Subject: subject, Resource: "db/orders", Actions: []string{"read"},
		}}})
	}
	request := func(number int, subject string) string {
		access := &pb.RequestAccessRequest{OperationId: id(number), Entitlement: "orders", Justification: "incident"}
		return run(subject, &pb.Write{Operation: &pb.Write_RequestAccess{RequestAccess: access}}).Request.RequestId
	}

	delegate(2, run("admin", newFrozenGrant(1, "alice")).Grant, "alice-child")
	revoked := run("admin", newFrozenGrant(3, "revoked")).Grant
	delegate(4, revoked, "revoked-child")
	imported := newFrozenGrant(7, "imported")
	imported.GetGrant().Ttl, imported.GetGrant().ExpiresAt, imported.GetGrant().ImportOptions = nil, frozenTime.Add(
		time.Hour,
	).ToProto(), &pb.ImportOptions{}
	for _, write := range []*pb.Write{
		{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: id(5), GrantId: revoked.GrantId}}},
		newFrozenGrant(6, "leaver"),
		imported,
		{Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: id(8), Subject: "leaver"}}},
		newFrozenGrant(9, "tail"),
		{Operation: &pb.Write_AddRole{AddRole: &pb.RoleRequest{OperationId: id(10), Subject: "gateway", Role: "checker"}}},
		{Operation: &pb.Write_AddRole{AddRole: &pb.RoleRequest{OperationId: id(11), Group: "security", Role: "auditor"}}},
		{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: &pb.RevokeCertificateRequest{OperationId: id(12), SerialNumber: "bad"}}},
		{Operation: &pb.Write_SuspendSubject{SuspendSubject: &pb.SuspensionRequest{OperationId: id(13), Subject: "suspended"}}},
		{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: &pb.CreateEntitlementRequest{OperationId: id(14), Entitlement: &pb.Entitlement{
			Name: "orders", Resource: "db/orders", Actions: []string{"read"}, RequiredApprovals: 1,
			Requesters: &pb.Principals{Subjects: []string{"approved", "pending"}}, Approvers: &pb.Principals{Subjects: []string{"approver"}},
		}}}},
	} {
		run("admin", write)
	}
	run(
		"approver",
		&pb.Write{
			Operation: &pb.Write_ApproveRequest{ApproveRequest: &pb.ReviewRequest{OperationId: id(16), RequestId: request(15, "approved")}},
		},
	)
	request(17, "pending")
}
