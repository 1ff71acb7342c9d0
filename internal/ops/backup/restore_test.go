package backup

import (
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// requireRefusedRestore also requires that the restore leaves neither data nor a changed configuration.
func (v *testVoter) requireRefusedRestore(options RestoreOptions, fragments ...string) {
	v.Helper()
	configuration := testutil.ReadFile(v, options.ConfigPath)
	_, err := Restore(options)
	requireErrorText(v.T, err, fragments...)
	testutil.RequireEqual(v, "configuration", testutil.ReadFile(v, options.ConfigPath), configuration)
	if paths, _ := filepath.Glob(filepath.Join(v.settings.DataDirectory, "[^L]*")); len(paths) > 0 {
		v.Fatalf("the refused restore left %q", paths)
	}
}

func TestOffboardingAfterARestoreFindsARenamedUserWhoseFormerNameWasReused(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.runWrite(statetest.PutUserFormat, "u", "dana", 0)
	v.followOnce(directory)
	v.runWrite(statetest.PutUserFormat, "u", "erin", 1)
	v.runWrite(statetest.PutUserFormat, "v", "dana", 0)
	v.issueGrant("erin")
	v.followOnce(directory)
	v.loseDisk()
	v.restoreAndResume(v.newRestoreOptions("restored", directory))
	v.expectCheck("erin", pb.Reason_ALLOWED)
	v.runWrite(`deprovision {kind: USER entry_id: "u"}`)
	v.expectCheck("erin", pb.Reason_REVOKED)
	testutil.RequireEqual(t, "erin is suspended", v.disk.GetMachine().GetSummary().Access.IsSuspended("erin"), true)
}

func TestSecondRestoreOfOneBackupKeepsTheRenameOfAGroup(t *testing.T) {
	t.Parallel()
	const groupFormat = `put_directory_entry {entry {kind: GROUP entry_id: "e" target: "sre" name: %q revision: %d}}`
	v := newTestVoter(t, 1)
	backupPath := v.createOnlineBackup()
	for revision, name := range []string{"sre", "dba"} {
		v.runWrite(groupFormat, name, revision)
		v.updateArchives()
		v.restoreAndResume(v.newRestoreOptions("restored-"+name, backupPath, v.loseDisk()))
	}
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	page, err := reader.ListDirectoryEntries(statetest.NewCaller("admin"), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "name of the group", page.Entries[0].Name, "dba")
}

func TestRestoreKeepsAuditRecordsThatHaveLeftTheState(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.runWrite(`set_audit_retention {retention {max_bytes: 1048576}}`)
	// The first round precedes the backup, and the second is only in the log. Each exceeds what the state retains.
	for range 2 {
		for index := range 2500 {
			v.runWrite(`grant {subject: "alice" resource: "docs" actions: "read" ttl {seconds: 60} reason: %q}`, strings.Repeat("r", 1000))
			if index%500 == 0 {
				v.updateArchives()
			}
		}
		v.followOnce(directory)
	}
	v.loseDisk()
	v.restoreAndResume(v.newRestoreOptions("restored", directory))
	v.requireCompleteAuditLog()
}

func TestRestoreRefusesANodeListWithAKeyThatTheLogRetired(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	rotated := v.settings.GetNodes()[2]
	rotated.PeerKeys = [][]byte{frozenSigner.GetPublicKey()}
	result := v.applyWrite(statetest.NewCaller("admin"), v.builder.NewPutNode(rotated))
	statetest.RequireReason(t, apierror.FromProto(result.Error), statetest.Succeeded)
	v.followOnce(directory)
	v.loseDisk()
	options := v.newRestoreOptions("restored", directory)
	v.requireRefusedRestore(options, `different keys or addresses for ["b1"]`)
	options.NodesFrom = filepath.Join(string(v.files), "template.json")
	v.requireRefusedRestore(options, `has a retired key of node "b1"`)
	options.NodesFrom = NodesFromBackup
	v.restoreAndResume(options)
	statetest.RequireSameMessage(t, v.disk.GetMachine().GetSummary().Nodes[2], rotated)
}

func TestVotersThatRestoreOneInputShareTheirHistory(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	backupPath, positions := v.createOnlineBackup(), map[string]storage.Position{}
	for name, clusterID := range map[string]string{"a2": "restored", "b1": "restored", "b2": "other"} {
		peer := v.selectPeer(name)
		peer.loseDisk()
		_, err := Restore(peer.newRestoreOptions(clusterID, backupPath))
		testutil.RequireNoError(t, err)
		peer.openDisk()
		positions[name] = peer.disk.GetAppliedPosition()
	}
	if positions["a2"] != positions["b1"] || positions["a2"] == positions["b2"] {
		t.Errorf("positions = %v, expected equal ones exactly for equal cluster IDs", positions)
	}
}

func TestRestoreIgnoresAnEarlierAttemptThatFoundedNoCluster(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	backupPath := v.createOnlineBackup()
	v.issueGrant("alice")
	v.updateArchives()
	oldData := v.loseDisk()
	_, err := Restore(v.newRestoreOptions("attempt", backupPath))
	testutil.RequireNoError(t, err)
	v.restoreAndResume(v.newRestoreOptions("restored", backupPath, v.loseDisk(), oldData))
	v.expectCheck("alice", pb.Reason_ALLOWED)
}

func TestRestoreStopsAtAGapOnlyIfAsked(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	backupPath := v.createOnlineBackup()
	for _, subject := range []string{"alice", "bob", "carol"} {
		v.issueGrant(subject)
		v.updateArchives()
	}
	paths, _ := filepath.Glob(filepath.Join(v.settings.GetLogArchiveDirectory(), "*"))
	testutil.RequireNoError(t, os.Remove(paths[1]))
	options := v.newRestoreOptions("restored", backupPath, v.loseDisk())
	v.requireRefusedRestore(options, "entries 4 to 4 are missing", "--log-end 3:")
	v.requireRefusedRestore(v.newRestoreOptions("restored", backupPath, t.TempDir()), "is empty")
	options.End = &logarchive.End{Index: 3}
	v.restoreAndResume(options)
	v.expectCheck("alice", pb.Reason_ALLOWED)
	v.expectCheck("carol", pb.Reason_NO_GRANT)
}

func TestRestoreRefusesALogWithAnotherOutcome(t *testing.T) {
	t.Parallel()
	v, other := newTestVoter(t, 1), newTestVoter(t, 2)
	span := logarchive.Span{Previous: v.disk.GetAppliedPosition()}
	backupPath, directory := v.createOnlineBackup(), t.TempDir()
	v.issueGrant("alice")
	span.Entries, span.Last, _ = v.disk.ReadEntriesAfter(span.Previous, span.Previous.Index+1, logarchive.SegmentSize)
	summary := *other.disk.GetMachine().GetSummary()
	summary.Hash, summary.Floor = span.Last.Hash, v.builder.Now
	writer, err := logarchive.OpenWriter(directory)
	testutil.RequireNoError(t, err)
	defer writer.Close()
	testutil.RequireNoError(t, writer.AppendSegment(span, v.archiver.GetSigner().EncodeSegment(span, &summary)))
	v.loseDisk()
	v.requireRefusedRestore(v.newRestoreOptions("restored", backupPath, directory), "the outcome hash is")
}

func TestRestoreRequiresTheSignatureOfAPresentNode(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	v := newTestVoter(t, 1)
	forger, logDirectory := v.archiver.GetSigner(), t.TempDir()
	forger.Key = frozenSigner.Key
	authenticPath := v.createOnlineBackup()
	forgedPath := createBackupFile(t, func(writer io.Writer) error { return writeBackup(writer, forger, false, v.disk.WriteImage) })
	v.issueGrant("mallory")
	v.archiver = logarchive.NewArchiver(logarchive.Options{Directory: logDirectory, Signer: forger, DiskReserveBytes: 1}, v.disk,
		func() uint64 { return v.disk.GetAppliedPosition().Index })
	v.updateArchives()
	v.loseDisk()

	content := testutil.ReadFile(t, forgedPath)
	signedPart, signature := content[:len(content)-signedTrailerSize], content[len(content)-64:]
	nodeKey, forgerKey := string(v.settings.GetNodes()[0].PeerKeys[0]), string(forger.GetPublicKey())
	encodedKey := base64.StdEncoding.EncodeToString(forger.GetPublicKey())
	unsignedPath := writeWithDigest(t, replaceSignerKey(t, signedPart, unsignedMagic, ""), "")
	for _, test := range []struct {
		options  RestoreOptions
		fragment string
	}{
		{v.newRestoreOptions("r", forgedPath), "--trust-key " + encodedKey},
		{v.newRestoreOptions("r", authenticPath, logDirectory), "--trust-key " + encodedKey},
		{v.newRestoreOptions("r", writeWithDigest(t, replaceSignerKey(t, signedPart, signedMagic, nodeKey), signature)), "signature is invalid"},
		{v.newRestoreOptions("r", writeWithDigest(t, replaceSignerKey(t, signedPart, unsignedMagic, nodeKey), "")), "signature is invalid"},
		{v.newRestoreOptions("r", writeWithDigest(t, replaceSignerKey(t, signedPart, signedMagic, forgerKey[1:]), signature)), "is invalid"},
	} {
		test.options.AllowUnsigned = true
		v.requireRefusedRestore(test.options, test.fragment)
		_, err := Verify(test.options.Input, v.getConfigPath())
		requireErrorText(t, err, test.fragment)
	}
	options := v.newRestoreOptions("restored", unsignedPath, logDirectory)
	options.TrustedKeys = []string{encodedKey}
	v.requireRefusedRestore(options, "--allow-unsigned")
	options.AllowUnsigned = true
	v.restoreAndResume(options)
	v.expectCheck("mallory", pb.Reason_ALLOWED)
}

func TestRestoreLowersOnlyAFloorAfterTheLastCorrectTime(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	for _, offset := range []time.Duration{-time.Second, 0, time.Second} {
		v := newTestVoter(t, 1)
		options := v.newRestoreOptions("restored", v.createOfflineBackup())
		options.LastCorrectTime = v.builder.Now.Add(-offset).ToTime()
		v.loseDisk()
		report, err := Restore(options)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "floor_lowered at offset "+offset.String(), report.FloorLowered, offset > 0)
	}
}

func TestRestoreOfAnOfflineBackupRecordsItsCommitIndex(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	v.saveEntry(&wire.LogEntry{}, true)
	v.saveEntry(&wire.LogEntry{}, false)
	options := v.newRestoreOptions("restored", v.createOfflineBackup())
	v.loseDisk()
	report, err := Restore(options)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "index of the backup", report.Backup.Index, 4)

	v.openDisk()
	restore, err := v.newRestoreOptions("other", "").newRestore(v.settings)
	testutil.RequireNoError(t, err)
	reader, err := v.disk.GetMachine().NewReader()
	testutil.RequireNoError(t, err)
	defer reader.Close()
	export, err := reader.ExportAudit(restore.Admin, &pb.ExportAuditRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "commit_index", export.Records[len(export.Records)-1].GetColdStart().GetCommitIndex(), 3)
}

// The old disk has tailSubjects' grants beyond its commit index. The cluster committed and archived those of archivedSubjects.
func TestArchivedLogExtendsAnOldDiskAndItsOfflineBackup(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	for name, test := range map[string]struct{ tailSubjects, archivedSubjects, expectedSubjects string }{
		"no tail":              {"", "ab", "ab"},
		"tail within archive":  {"a", "ab", "ab"},
		"tail beyond archive":  {"abc", "a", "abc"},
		"tail never committed": {"cb", "a", "a"},
	} {
		for _, usesBackup := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", backup ", usesBackup), func(t *testing.T) {
				v, oldData := newTestVoter(t, 1), filepath.Join(t.TempDir(), "data")
				entries := map[rune]*wire.LogEntry{}
				for _, subject := range "abc" {
					write := v.builder.ParseWrite(`grant {subject: "%c" resource: "docs" actions: "read" ttl {seconds: 86400}}`, subject)
					entries[subject] = v.builder.NewEntry(statetest.NewCaller("admin"), write)
				}
				v.closeDisk()
				testutil.RequireNoError(t, os.CopyFS(oldData, os.DirFS(v.settings.DataDirectory)))
				v.openDisk()
				for _, subject := range test.archivedSubjects {
					v.commitEntry(entries[subject])
				}
				v.updateArchives()
				archive := v.loseDisk()
				testutil.RequireNoError(t, os.Rename(oldData, v.settings.DataDirectory))
				v.openDisk()
				for _, subject := range test.tailSubjects {
					v.saveEntry(entries[subject], false)
				}

				if usesBackup {
					options := v.newRestoreOptions("restored", v.createOfflineBackup(), archive)
					v.loseDisk()
					v.restoreAndResume(options)
				} else {
					v.applyLogTwice(archive, test.expectedSubjects != test.tailSubjects)
				}
				for _, subject := range "abc" {
					expected := map[bool]pb.Reason{false: pb.Reason_NO_GRANT, true: pb.Reason_ALLOWED}
					v.expectCheck(string(subject), expected[strings.ContainsRune(test.expectedSubjects, subject)])
				}
			})
		}
	}
}

// applyLogTwice then commits the whole log, as a cold start does.
func (v *testVoter) applyLogTwice(archive string, expectsChange bool) {
	v.closeDisk()
	for _, expected := range []bool{expectsChange, false} {
		report, err := ApplyLog(v.getConfigPath(), Archives{Directories: []string{archive}})
		testutil.RequireNoError(v, err)
		testutil.RequireEqual(v, "entries were applied", report.AppliedEntryCount > 0, expected)
	}
	v.openDisk()
	metadata := v.disk.GetMetadata()
	testutil.RequireEqual(v, "the disk is old", metadata.Condition == wire.DiskCondition_DISK_OLD && metadata.RaftID == 0, expectsChange)
	v.saveEntry(&wire.LogEntry{}, true)
	_, err := v.disk.ApplyCommitted()
	testutil.RequireNoError(v, err)
}

func TestApplyLogSkipsAnEmptyDiskAndRefusesTheLogOfARestoredCluster(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	configuration, options := testutil.ReadFile(t, v.getConfigPath()), v.newRestoreOptions("restored", v.createOnlineBackup())
	oldData := v.loseDisk()
	v.restoreAndResume(options)
	v.updateArchives()
	archives := Archives{Directories: []string{v.loseDisk()}}
	peer := v.selectPeer("a2")
	peer.loseDisk()
	for _, hasStores := range []bool{false, true} {
		if hasStores {
			peer.openDisk()
			peer.closeDisk()
		}
		report, err := ApplyLog(peer.getConfigPath(), archives)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the report is that of an empty disk", report.HasNoHistory && report.AppliedEntryCount == 0, true)
		isEmpty, err := isVolumeEmpty(peer.settings.DataDirectory)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the directory has no store", isEmpty, !hasStores)
	}

	testutil.RequireNoError(t, os.WriteFile(v.getConfigPath(), []byte(configuration), 0o600))
	testutil.RequireNoError(t, os.Rename(oldData, v.settings.DataDirectory))
	_, err := ApplyLog(v.getConfigPath(), archives)
	requireErrorText(t, err, `was restored as "restored"`)
}
