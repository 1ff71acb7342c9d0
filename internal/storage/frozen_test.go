package storage_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

const frozenAliceGrantID = "g_0000000000020001ef2a4c10"

func expectFrozenChecks(t *testing.T, disk *storage.Disk, reasonsBySubject map[string]pb.Reason) {
	t.Helper()
	summary := disk.GetMachine().GetSummary()
	horizon, now := model.Horizon{Index: summary.Index, Floor: summary.Floor}, model.Interval{Earliest: summary.Floor, Latest: summary.Floor}
	for subject, expected := range reasonsBySubject {
		decision := disk.GetMachine().GetIndex().Decide(model.Query{Subject: subject, Action: "read", Resource: "db/orders"}, horizon, now)
		testutil.RequireEqual(t, "check of "+subject, decision.Reason, expected)
	}
}

// frozenFormat is what differs between the fixtures of two formats.
type frozenFormat struct {
	// addedEntryCount and addedRecordCount count the log entries and audit records beyond those of format 1.
	addedEntryCount, addedRecordCount uint64
	verifyAdditions                   func(*testing.T, *storage.Disk)
}

var frozenFormats = map[migration.Format]frozenFormat{
	migration.Format1: {},
	migration.Format2: {addedEntryCount: format2EntryCount, addedRecordCount: format2RecordCount, verifyAdditions: verifyFormat2State},
	migration.Format3: {addedEntryCount: format3EntryCount, addedRecordCount: format3RecordCount, verifyAdditions: verifyFormat3State},
	migration.Format4: {addedEntryCount: format4EntryCount, addedRecordCount: format4RecordCount, verifyAdditions: verifyFormat4State},
	migration.Format5: {addedEntryCount: format5EntryCount, addedRecordCount: format5RecordCount, verifyAdditions: verifyFormat5State},
	migration.Format6: {addedEntryCount: format6EntryCount, addedRecordCount: format6RecordCount, verifyAdditions: verifyFormat5State},
}

// TestFrozenFixturesStayReadable must pass with every later version. If it fails,
// fix the program or add a migration: the fixtures stand for the disks of users.
func TestFrozenFixturesStayReadable(t *testing.T) {
	for format := migration.Format1; format <= migration.LatestFormat; format++ {
		name := fmt.Sprint("format-", format)
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			err := os.CopyFS(directory, os.DirFS("testdata/"+name))
			if errors.Is(err, fs.ErrNotExist) && format == migration.LatestFormat {
				t.Skip("the newest format is not frozen yet")
			}
			testutil.RequireNoError(t, err)
			verifyFixture(t, directory, format)
		})
	}
}

func TestGeneratedFixtureIsReadable(t *testing.T) {
	directory := t.TempDir()
	writeFixture(t, directory)
	verifyFixture(t, directory, migration.LatestFormat)
}

func verifyFixture(t *testing.T, directory string, format migration.Format) {
	expected := frozenFormats[format]
	appliedIndex := 18 + expected.addedEntryCount
	volume, err := pebblekv.OpenVolume(directory, pebblekv.Options{})
	testutil.RequireNoError(t, err)
	defer volume.Close()
	disk, err := storage.Open(volume, storage.Options{Identity: frozenIdentity})
	testutil.RequireNoError(t, err)
	defer disk.Close()

	metadata := disk.GetMetadata()
	metadata.Token, metadata.PreviousToken = [16]byte{}, [16]byte{}
	testutil.RequireEqual(
		t,
		"metadata",
		metadata,
		storage.Metadata{RaftID: 7, Condition: wire.DiskCondition_DISK_INTACT, Term: 1, Vote: 7, Commit: appliedIndex + 1},
	)
	lastIndex, _ := disk.LastIndex()
	testutil.RequireEqual(t, "last index", lastIndex, appliedIndex+2)
	testutil.RequireEqual(t, "applied index", disk.GetMachine().GetSummary().Index, appliedIndex)
	testutil.RequireEqual(t, "cluster format", disk.GetMachine().GetClusterFormat(), format)
	expectFrozenChecks(t, disk, map[string]pb.Reason{"tail": pb.Reason_ALLOWED})

	summary, err := disk.ApplyCommitted()
	testutil.RequireNoError(t, err)
	expectFrozenChecks(t, disk, map[string]pb.Reason{
		"alice": pb.Reason_ALLOWED, "alice-child": pb.Reason_ALLOWED, "imported": pb.Reason_ALLOWED, "approved": pb.Reason_ALLOWED,
		"revoked": pb.Reason_REVOKED, "revoked-child": pb.Reason_REVOKED, "leaver": pb.Reason_REVOKED, "tail": pb.Reason_REVOKED,
		"pending": pb.Reason_NO_GRANT, "uncommitted": pb.Reason_NO_GRANT,
	})
	testutil.RequireEqual(t, "member", summary.Membership.Members[0].RaftId, 7)
	testutil.RequireEqual(t, "peer address", summary.Nodes[0].PeerAddress, "a1:7402")
	policy := summary.Access
	testutil.RequireEqual(t, "subject's role", policy.IsAuthorized(newFrozenCaller("gateway"), access.CheckAnySubject, access.Cluster), true)
	testutil.RequireEqual(
		t,
		"group's role",
		policy.IsAuthorized(&wire.Caller{Groups: []string{"security"}}, access.ReadAnyRecord, access.Cluster),
		true,
	)
	stolen := newFrozenCaller("admin")
	stolen.CertificateSerial = "bad"
	for _, caller := range []*wire.Caller{stolen, newFrozenCaller("suspended")} {
		testutil.RequireEqual(t, "is refused", policy.AuthenticateByFloor(caller, summary.Floor) != nil, true)
	}
	pendingID := verifyFrozenQueries(t, disk, 19+expected.addedRecordCount)
	if expected.verifyAdditions != nil {
		expected.verifyAdditions(t, disk)
	}

	// New entries build on the stored outcomes, requests and entitlements.
	retry := runFrozenWrite(t, disk, "admin", newFrozenGrant(1, "alice"))
	testutil.RequireEqual(t, "index of a retry", retry.Index, 2)
	testutil.RequireEqual(t, "grant of a retry", retry.Grant.GrantId, frozenAliceGrantID)
	runFrozenWrite(t, disk, "approver", &pb.Write{Operation: &pb.Write_ApproveRequest{
		ApproveRequest: &pb.ReviewRequest{OperationId: newFrozenOperationID(40), RequestId: pendingID},
	}})
	expectFrozenChecks(t, disk, map[string]pb.Reason{"pending": pb.Reason_ALLOWED})
	runFrozenWrite(t, disk, "admin", &pb.Write{Operation: &pb.Write_RevokeEntitlement{
		RevokeEntitlement: &pb.RevokeEntitlementRequest{OperationId: newFrozenOperationID(41), Entitlement: "orders"},
	}})
	expectFrozenChecks(t, disk, map[string]pb.Reason{"pending": pb.Reason_REVOKED, "approved": pb.Reason_REVOKED})
}

// verifyFrozenQueries reads the listings and the audit log, and returns the ID of the pending request.
func verifyFrozenQueries(t *testing.T, disk *storage.Disk, expectedRecordCount uint64) string {
	reader, err := disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	admin := newFrozenCaller("admin")

	grants, err := reader.ListGrants(admin, &pb.ListGrantsRequest{Subject: "alice-child"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "listed grant count", len(grants.Grants), 1)
	testutil.RequireEqual(t, "parent", grants.Grants[0].ParentGrantId, frozenAliceGrantID)

	export, err := reader.ExportAudit(admin, &pb.ExportAuditRequest{})
	testutil.RequireNoError(t, err)
	var verifier audit.Verifier
	for _, record := range export.Records {
		testutil.RequireNoError(t, verifier.AddRecord(record))
	}
	testutil.RequireEqual(t, "audit record count", uint64(verifier.GetReport().RecordCount), expectedRecordCount)

	requests, err := reader.ListRequests(newFrozenCaller("pending"), &pb.ListRequestsRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "listed request count", len(requests.Requests), 1)
	testutil.RequireEqual(t, "request state", requests.Requests[0].State, pb.AccessRequest_PENDING)
	return requests.Requests[0].RequestId
}
