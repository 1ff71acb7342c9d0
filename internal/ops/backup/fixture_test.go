package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
	"polaris.example/grantd/internal/wire"
)

var discardLogger = slog.New(slog.DiscardHandler)

// testVoter is a voter with its real disk and archives, whose log the test writes without Raft. It implements Cluster.
type testVoter struct {
	*testing.T
	// builder has the cluster's time, and builds writes and entries. It has no state machine.
	builder  *statetest.Fixture
	files    deployment.Deployment
	name     string
	settings *config.Config

	volume   *pebblekv.Volume
	disk     *storage.Disk
	archiver *logarchive.Archiver
	audit    *auditarchive.Archive
	// newArchiver returns an archiver of disk that stops at the result of getLastIndex.
	newArchiver func(getLastIndex func() uint64) *logarchive.Archiver
}

// newTestVoter founds a cluster in a new deployment. Its time is in the past, because a restore refuses a floor in the future.
func newTestVoter(t *testing.T, seed uint64) *testVoter {
	return newTestVoterOfFormat(t, seed, migration.LatestFormat)
}

func newTestVoterOfFormat(t *testing.T, seed uint64, format migration.Format) *testVoter {
	v := &testVoter{T: t, files: deployment.Deployment(t.TempDir()), name: "a1"}
	v.builder = &statetest.Fixture{
		TB:           t,
		WriteFactory: statetest.WriteFactory{Random: rand.New(rand.NewPCG(seed, 0)), Now: model.NewTime(time.Now().AddDate(0, 0, -60))},
	}
	spec := deployment.Spec{HostClock: config.HostClockMayFreeze, WitnessSource: config.WitnessSourceKernel, Admin: deployment.DefaultAdmin}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		spec.Voters = append(spec.Voters,
			deployment.NodeSpec{Name: name, Site: name[:1], Host: name + ".polaris.example", GRPCPort: 1, HTTPPort: 2, PeerPort: 3})
	}
	testutil.RequireNoError(t, v.files.Create(spec))
	v.openDisk()
	first := statetest.NewFirstEntry()
	first.ColdStart.Nodes, first.ClusterFormat = v.settings.GetNodes(), uint32(format)
	v.commitEntry(first)
	v.advanceTime(0)
	return v
}

// selectPeer returns another voter of the deployment, which is stopped.
func (v *testVoter) selectPeer(name string) *testVoter {
	peer := &testVoter{T: v.T, builder: v.builder, files: v.files, name: name}
	peer.loadSettings()
	return peer
}

func (v *testVoter) getConfigPath() string { return v.files.GetConfigPath(v.name) }

func (v *testVoter) loadSettings() {
	var err error
	v.settings, err = config.Load(v.getConfigPath())
	testutil.RequireNoError(v, err)
}

func (v *testVoter) openDisk() {
	v.loadSettings()
	archives, err := newNodeArchives(v.settings)
	testutil.RequireNoError(v, err)
	v.volume, err = pebblekv.OpenVolume(v.settings.DataDirectory, pebblekv.Options{Logger: discardLogger})
	testutil.RequireNoError(v, err)
	v.audit = archives.audit
	v.disk, err = storage.Open(v.volume, storage.Options{
		Identity: archives.signer.Identity, State: state.Options{AuditArchive: v.audit}, FlushSize: 1, TailSize: 1,
	})
	testutil.RequireNoError(v, err)
	options := logarchive.Options{Directory: archives.logDirectory, Signer: archives.signer, DiskReserveBytes: 1, Logger: discardLogger}
	v.newArchiver = func(getLastIndex func() uint64) *logarchive.Archiver {
		return logarchive.NewArchiver(options, v.disk, getLastIndex)
	}
	v.archiver = v.newArchiver(func() uint64 { return v.disk.GetAppliedPosition().Index })
	v.Cleanup(v.closeDisk)
}

func (v *testVoter) closeDisk() {
	if v.disk != nil {
		testutil.RequireNoError(v, errors.Join(v.disk.Close(), v.volume.Close()))
		v.disk = nil
	}
}

// saveEntry appends an entry to the log. It commits the whole log if isCommitted.
func (v *testVoter) saveEntry(data *wire.LogEntry, isCommitted bool) *raftpb.Entry {
	lastIndex, _ := v.disk.LastIndex()
	entry := &raftpb.Entry{Index: new(lastIndex + 1), Term: new(uint64(1)), Data: storage.EncodeEntryData(data)}
	metadata := storage.Metadata{RaftID: 1, Condition: wire.DiskCondition_DISK_INTACT, Term: 1, Commit: v.disk.GetMetadata().Commit}
	if isCommitted {
		metadata.Commit = lastIndex + 1
	}
	_, err := v.disk.Save(metadata, []*raftpb.Entry{entry}, false)
	testutil.RequireNoError(v, err)
	return entry
}

func (v *testVoter) commitEntry(data *wire.LogEntry) state.Applied {
	applied, err := v.disk.Apply([]*raftpb.Entry{v.saveEntry(data, true)})
	testutil.RequireNoError(v, err)
	return applied
}

func (v *testVoter) advanceTime(duration time.Duration) {
	v.builder.Now = v.builder.Now.Add(duration)
	v.commitEntry(v.builder.NewEntry(nil))
}

func (v *testVoter) applyWrite(caller *wire.Caller, write *pb.Write) *pb.WriteResult {
	return v.commitEntry(v.builder.NewEntry(caller, write)).Results[0].Writes[0]
}

// runWrite commits an admin's write in protobuf text format, which must succeed, a second after the previous entry.
func (v *testVoter) runWrite(format string, arguments ...any) {
	v.Helper()
	v.builder.Now = v.builder.Now.Add(time.Second)
	result := v.applyWrite(statetest.NewCaller("admin"), v.builder.ParseWrite(format, arguments...))
	statetest.RequireReason(v, apierror.FromProto(result.Error), statetest.Succeeded)
}

func (v *testVoter) issueGrant(subject string) {
	v.runWrite(`grant {subject: %q resource: "docs" actions: "read" ttl {seconds: 86400}}`, subject)
}

// updateArchives does once what a replica does in the background. Each call starts a file in the log archive.
func (v *testVoter) updateArchives() {
	ctx, cancel := context.WithCancel(v.Context())
	cancel()
	v.archiver.Run(ctx)
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(v, err)
	testutil.RequireNoError(v, errors.Join(v.audit.SealDueRecords(reader), reader.Close()))
}

func (v *testVoter) CreateBackup(_ context.Context, writer io.Writer) error {
	return writeBackup(writer, v.archiver.GetSigner(), false, v.disk.WriteImage)
}

func (v *testVoter) ReadLogSegment(_ context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	return v.archiver.ReadLogSegment(request), nil
}

func (v *testVoter) ReadAuditSegment(_ context.Context, request *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	return v.audit.ReadNextSegment(v.disk.GetMachine().GetSummary(), request.AfterSequence)
}

func createBackupFile(t *testing.T, write func(io.Writer) error) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	_, err := CreateFile(path, write)
	testutil.RequireNoError(t, err)
	return path
}

func (v *testVoter) createOnlineBackup() (path string) {
	return createBackupFile(v.T, func(writer io.Writer) error { return v.CreateBackup(v.Context(), writer) })
}

func (v *testVoter) createOfflineBackup() (path string) {
	v.closeDisk()
	return createBackupFile(v.T, func(writer io.Writer) error { return WriteOffline(writer, v.getConfigPath()) })
}

func newFollowOptions(directory string) FollowOptions {
	return FollowOptions{Directory: directory, BackupInterval: time.Hour, KeptBackupCount: 7, Once: true, Logger: discardLogger}
}

func (v *testVoter) followOnce(directory string) {
	v.Helper()
	v.updateArchives()
	testutil.RequireNoError(v, Follow(v.Context(), v, newFollowOptions(directory)))
}

// loseDisk moves the data directory away, and returns its new path.
func (v *testVoter) loseDisk() (oldDataDirectory string) {
	v.closeDisk()
	oldDataDirectory = filepath.Join(v.TempDir(), "data")
	testutil.RequireNoError(v, os.Rename(v.settings.DataDirectory, oldDataDirectory))
	return oldDataDirectory
}

func (v *testVoter) newRestoreOptions(clusterID, backupPath string, archiveDirectories ...string) RestoreOptions {
	certificates, _ := filepath.Glob(filepath.Join(v.files.GetClientsDirectory(), "*.crt"))
	return RestoreOptions{
		Input:      Input{BackupPath: backupPath, Archives: Archives{Directories: archiveDirectories}},
		ConfigPath: v.getConfigPath(), ClusterID: clusterID, AdminCertFile: certificates[0],
	}
}

// restoreAndResume runs the restore, the cold start and the acceptance of the grants.
func (v *testVoter) restoreAndResume(options RestoreOptions) RestoreReport {
	v.Helper()
	report, err := Restore(options)
	testutil.RequireNoError(v, err)
	v.openDisk()
	testutil.RequireEqual(v, "the restored state is quarantined", v.disk.GetMachine().GetSummary().Access.IsQuarantined(), true)
	v.acceptDataLoss()
	return report
}

func (v *testVoter) acceptDataLoss() {
	v.commitEntry(statetest.NewDataLossEntry())
	v.advanceTime(time.Second)
	v.advanceTime(idempotency.MaxSkew + time.Second)
	result := v.applyWrite(statetest.RecoveryCaller, v.builder.ParseWrite(`accept_grants {revocations_repeated: true}`))
	statetest.RequireReason(v, apierror.FromProto(result.Error), statetest.Succeeded)
}

func (v *testVoter) expectCheck(subject string, expected pb.Reason) {
	v.Helper()
	checker := *v.builder
	checker.Machine = v.disk.GetMachine()
	checker.ExpectCheck(subject, "docs", expected)
}

func requireErrorText(t *testing.T, err error, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if err == nil || !strings.Contains(err.Error(), fragment) {
			t.Fatalf("error = %v, expected one with %q", err, fragment)
		}
	}
}
