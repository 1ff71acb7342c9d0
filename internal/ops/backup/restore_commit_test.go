package backup

import (
	"io"
	"math"
	"os"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// The disk has 4 entries, of which 3 are committed and none is applied.
func TestRestoreOfAnOfflineBackupRecordsItsCommitIndex(t *testing.T) {
	options, directory := newRestoreOptions(t, time.Now()), t.TempDir()
	settings, err := config.Load(options.ConfigPath)
	testutil.RequireNoError(t, err)
	coldStart := &wire.ColdStart{Members: []*wire.Member{{RaftId: 1, Node: "a1", Role: wire.Member_VOTER}}, Nodes: settings.GetNodes()}
	var entries []*raftpb.Entry
	for index, data := range []*wire.LogEntry{{ClusterFormat: storage.FormatVersion, ColdStart: coldStart}, {}, {}, {}} {
		entries = append(entries, &raftpb.Entry{Index: new(uint64(index + 1)), Term: new(uint64(1)), Data: storage.EncodeEntryData(data)})
	}
	identity := storage.Identity{ClusterID: settings.ClusterID, Node: "a1"}
	testutil.RequireNoError(t, useDisk(directory, identity, false, func(disk *storage.Disk) error {
		_, err := disk.Save(storage.Metadata{Term: 1, Commit: 3}, entries, true)
		return err
	}))
	testutil.RequireNoError(t, os.Remove(options.BackupPath))
	_, err = CreateFile(options.BackupPath, func(writer io.Writer) error { return writeDirectory(writer, directory, identity) })
	testutil.RequireNoError(t, err)
	restore, err := options.newRestore(settings)
	testutil.RequireNoError(t, err)
	report, err := Restore(options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "index of the backup", report.Backup.Index, 4)

	identity.ClusterID, restore.Admin.NotAfterUnixNanos = options.ClusterID, math.MaxInt64
	testutil.RequireNoError(t, useDisk(settings.DataDirectory, identity, true, func(disk *storage.Disk) error {
		reader, err := disk.GetMachine().NewReader()
		testutil.RequireNoError(t, err)
		export, err := reader.ExportAudit(restore.Admin, &pb.ExportAuditRequest{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "commit_index", export.Records[len(export.Records)-1].GetColdStart().GetCommitIndex(), 3)
		return reader.Close()
	}))
}
