package backup

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// newRestoreOptions returns options for a1 of a new deployment, with a backup whose floor is given.
func newRestoreOptions(t *testing.T, floor time.Time) RestoreOptions {
	files, directory := deployment.Deployment(t.TempDir()), t.TempDir()
	spec := deployment.Spec{HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceKernel, Admin: deployment.DefaultAdmin}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		spec.Voters = append(spec.Voters,
			deployment.NodeSpec{Name: name, Site: name[:1], Host: name + ".polaris.example", GRPCPort: 1, HTTPPort: 2, PeerPort: 3})
	}
	testutil.RequireNoError(t, files.Create(spec))
	certificates, _ := filepath.Glob(filepath.Join(files.GetClientsDirectory(), "*.crt"))
	options := RestoreOptions{
		BackupPath: filepath.Join(t.TempDir(), "backup"), ConfigPath: files.GetConfigPath("a1"),
		ClusterID: "restored", AdminCertFile: certificates[0],
	}
	settings, err := config.Load(options.ConfigPath)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.RemoveAll(settings.DataDirectory))

	identity, nanos := storage.Identity{ClusterID: settings.ClusterID, Node: "a1"}, floor.UnixNano()
	entry := &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1)), Data: storage.EncodeEntryData(&wire.LogEntry{
		ClusterFormat: storage.FormatVersion,
		ColdStart:     &wire.ColdStart{Members: []*wire.Member{{RaftId: 1, Node: "a1", Role: wire.Member_VOTER}}, Nodes: settings.GetNodes()},
		Clock: &wire.ClockRecord{
			EarliestUnixNanos: nanos, LatestUnixNanos: nanos, Evidence: []*wire.Evidence{{Observation: &wire.Observation{}}},
		},
	})}
	testutil.RequireNoError(t, useDisk(directory, identity, false, func(disk *storage.Disk) error {
		_, err := disk.Save(storage.Metadata{Term: 1}, []*raftpb.Entry{entry}, true)
		return err
	}))
	_, err = CreateFile(options.BackupPath, func(writer io.Writer) error { return writeDirectory(writer, directory, identity) })
	testutil.RequireNoError(t, err)
	return options
}

func TestRestoreLowersOnlyAFloorAfterTheLastCorrectTime(t *testing.T) {
	lastCorrectTime := time.Now().Add(-time.Minute)
	for _, offset := range []time.Duration{-time.Second, 0, time.Second} {
		options := newRestoreOptions(t, lastCorrectTime.Add(offset))
		options.LastCorrectTime = lastCorrectTime
		report, err := Restore(options)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "floor_lowered at offset "+offset.String(), report.FloorLowered, offset > 0)
	}
}
