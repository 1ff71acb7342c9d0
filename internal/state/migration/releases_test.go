package migration_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// If this test fails, a change to apply lacks a rule. Never change a fixture: it stands for the disks of users.
func TestReplayOfEachFixtureMatchesItsRelease(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, format migration.Format) {
		for index, f := range getFixtures(t, format) {
			actual := f.replayLog(t, func(disk *storage.Disk) {
				f.verifyAuditExport(t, disk)
				// Verifying a backup builds two Pebble stores, which takes far longer than a replay.
				if index < 4 || index%16 == 0 {
					f.verifyBackup(t, disk)
				}
			})
			if err := f.compareReplay(actual); err != nil {
				t.Error(err)
			}
		}
	})
}

// verifyAuditExport requires that the release's export verifies, and that the replay has the same records, hashes included.
func (f *fixture) verifyAuditExport(t *testing.T, replayed *storage.Disk) {
	export := f.readFile(t, "audit.jsonl")
	testutil.RequireNoError(t, new(audit.Verifier).VerifyExport(bytes.NewReader(export)))
	reader, err := replayed.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	decoder, request := audit.NewDecoder(bytes.NewReader(export)), &pb.ExportAuditRequest{}
	for {
		page, err := reader.ExportAudit(&wire.Caller{Subject: "admin"}, request)
		testutil.RequireNoError(t, err)
		if len(page.Records) == 0 {
			_, err = decoder.Decode()
			testutil.RequireEqual(t, f.name+"/audit.jsonl after the replay's last record", err, io.EOF)
			return
		}
		for _, actual := range page.Records {
			if expected, _ := decoder.Decode(); !proto.Equal(actual, expected) {
				t.Errorf("%s/audit.jsonl: the replay has\n%v\nand the released version\n%v", f.name, actual, expected)
				return
			}
			request.StartSequence = actual.Sequence + 1
		}
	}
}

func (f *fixture) verifyBackup(t *testing.T, replayed *storage.Disk) {
	path := filepath.Join(t.TempDir(), "backup")
	testutil.RequireNoError(t, os.WriteFile(path, f.readFile(t, "backup"), 0o600))
	description, err := backup.Verify(backup.Input{BackupPath: path}, "")
	testutil.RequireNoError(t, err)
	summary := replayed.GetMachine().GetSummary()
	if description.Index != summary.Index || !description.TimeFloor.Equal(summary.Floor.ToTime()) {
		t.Errorf("%s/backup has %+v, expected index %d and floor %s", f.name, description, summary.Index, summary.Floor)
	}
}
