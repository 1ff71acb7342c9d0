package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

func editFile(edit func(content []byte) []byte) func(path string) error {
	return func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, edit(content), 0o600)
	}
}

var fileDamages = map[string]func(path string) error{
	"a wrong first part": editFile(func(content []byte) []byte { content[20] ^= 1; return content }),
	"a wrong last part":  editFile(func(content []byte) []byte { content[len(content)-20] ^= 1; return content }),
	"a truncation":       editFile(func(content []byte) []byte { return content[:len(content)-20] }),
	"a loss":             os.Remove,
}

func TestFollowReplacesADamagedGeneration(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	v, intact := newTestVoter(t, 1), t.TempDir()
	for _, subject := range []string{"alice", "bob", "carol", "dave"} {
		v.issueGrant(subject)
		v.followOnce(intact)
	}
	for _, pattern := range []string{backupName, "*.entries"} {
		for _, damage := range fileDamages {
			directory := t.TempDir()
			testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(intact)))
			paths, _ := filepath.Glob(filepath.Join(getGenerationPath(directory, 1), pattern))
			testutil.RequireNoError(t, damage(paths[len(paths)/2]))
			v.followOnce(directory)
			v.requireCurrentCopy(directory, 1, 2)
		}
	}
}

func TestFollowRebuildsALostManifest(t *testing.T) {
	t.Parallel()
	for _, damage := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 10) }} {
		v, directory := newTestVoter(t, 1), t.TempDir()
		v.followOnce(directory)
		expected, err := readManifest(os.DirFS(getGenerationPath(directory, 1)))
		testutil.RequireNoError(t, errors.Join(err, damage(filepath.Join(getGenerationPath(directory, 1), manifestName))))
		v.issueGrant("alice")
		v.followOnce(directory)
		v.requireCurrentCopy(directory, 1, 2)
		actual, err := readManifest(os.DirFS(getGenerationPath(directory, 1)))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the described backup", fmt.Sprint(actual.Backup), fmt.Sprint(expected.Backup))
	}
}

func TestRunningFollowerReplacesAGenerationThatLostAFile(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	for _, pattern := range []string{backupName, manifestName, "0000000001-*.entries", "0000000002-*.entries"} {
		f := &follower{FollowOptions: newFollowOptions(t.TempDir()), cluster: v}
		testutil.RequireNoError(t, f.openNewestGeneration())
		t.Cleanup(func() { f.current.closeLog() })
		copyNewGrant := func() error {
			v.issueGrant("alice")
			v.updateArchives()
			return errors.Join(f.copyLog(t.Context()), f.renewBackup(t.Context()))
		}
		for range 3 {
			f.current.closeLog()
			testutil.RequireNoError(t, copyNewGrant())
		}
		paths, _ := filepath.Glob(filepath.Join(getGenerationPath(f.Directory, 1), pattern))
		testutil.RequireNoError(t, os.Remove(paths[0]))
		_ = copyNewGrant() // The append fails if the deleted file is the open one.
		testutil.RequireNoError(t, copyNewGrant())
		v.requireCurrentCopy(f.Directory, 1, 2)
	}
}

// skippingCluster lacks the segment after skippedSequence.
type skippingCluster struct {
	*testVoter
	skippedSequence uint64
}

func (c skippingCluster) ReadAuditSegment(ctx context.Context, request *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	if request.AfterSequence == c.skippedSequence {
		request.AfterSequence += 3
	}
	return c.testVoter.ReadAuditSegment(ctx, request)
}

func TestFollowFetchesTheAuditRecordsThatItsCopyLacks(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.sealAuditSegment("alice")
	v.followOnce(directory)
	cluster := skippingCluster{v, v.disk.GetMachine().GetSummary().GetAuditHead().LastSequence}
	v.sealAuditSegment("bob")
	v.sealAuditSegment("carol")
	testutil.RequireNoError(t, Follow(t.Context(), cluster, newFollowOptions(directory)))
	paths, _ := filepath.Glob(filepath.Join(directory, auditarchive.DirectoryName, "*.segment"))
	v.followOnce(directory)
	v.requireSameAuditLog(directory, "bob")
	for _, path := range paths {
		testutil.RequireNoError(t, fileDamages["a wrong first part"](path))
		v.followOnce(directory)
		v.requireSameAuditLog(directory, "bob")
	}
}

func TestVerifyRefusesADamagedAuditSegmentAsARestoreDoes(t *testing.T) {
	t.Parallel()
	v, intact := newTestVoter(t, 1), t.TempDir()
	v.sealAuditSegment("alice")
	v.followOnce(intact)
	v.loseDisk()
	for _, name := range []string{"a wrong first part", "a wrong last part", "a truncation"} {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(intact)))
		paths, _ := filepath.Glob(filepath.Join(directory, auditarchive.DirectoryName, "*.segment"))
		testutil.RequireNoError(t, fileDamages[name](paths[len(paths)-1]))
		_, err := Verify(Input{BackupPath: directory}, "")
		requireErrorText(t, err, paths[len(paths)-1], "move it away")
		_, err = Restore(v.newRestoreOptions("restored", directory))
		requireErrorText(t, err, paths[len(paths)-1], "move it away")
	}
}

func TestRefusedRestoreLeavesTheLogArchiveDirectoryUnchanged(t *testing.T) {
	t.Parallel()
	v, directory, archiveDirectory := newTestVoter(t, 1), t.TempDir(), t.TempDir()
	v.closeDisk()
	testutil.RequireNoError(t, config.UpdateFile(v.getConfigPath(), func(settings *config.Config) error {
		settings.LogArchiveDirectory = archiveDirectory
		return nil
	}))
	v.openDisk()
	_, err := v.disk.ApplyCommitted()
	testutil.RequireNoError(t, err)
	v.followOnce(directory)
	v.builder.Now = model.NewTime(time.Now().Add(time.Hour))
	v.advanceTime(0)
	v.followOnce(directory)
	v.loseDisk()
	before := fmt.Sprint(readFiles(t, archiveDirectory))
	_, err = Restore(v.newRestoreOptions("restored", directory))
	requireErrorText(t, err, "ahead of this machine's clock")
	testutil.RequireEqual(t, "the archive is unchanged", fmt.Sprint(readFiles(t, archiveDirectory)) == before, true)
}

// tieredFiles has one file in an archive tier.
type tieredFiles struct {
	fs.FS
	archivedName string
}

func (f tieredFiles) Open(name string) (fs.File, error) {
	if name == f.archivedName {
		return nil, errors.ErrUnsupported
	}
	return f.FS.Open(name)
}

func TestAuditSegmentInAnArchiveTierIsAGap(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	v.sealAuditSegment("alice")
	v.sealAuditSegment("bob")
	directory := filepath.Join(v.settings.DataDirectory, auditarchive.DirectoryName)
	archive, err := auditarchive.OpenCopy(tieredFiles{os.DirFS(directory), auditarchive.GetSegmentName(1)}, directory)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, auditarchive.VerifyImport([]*auditarchive.Copy{archive}, math.MaxUint64))
	testutil.RequireEqual(t, "unavailable segments", archive.GetUnavailableCount(), 1)
	response, err := archive.QueryAudit(&pb.QueryAuditRequest{Subject: "bob"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "gaps and matches", [2]int{len(response.Gaps), len(response.Matches)}, [2]int{1, 2})
}

func TestVoterSaysWhenAnotherMayHaveTheNextAuditSegment(t *testing.T) {
	t.Parallel()
	v := newTestVoter(t, 1)
	v.sealAuditSegment("alice")
	request := &pb.ReadAuditSegmentRequest{AfterSequence: v.disk.GetMachine().GetSummary().GetAuditHead().LastSequence}
	v.issueGrant("bob")
	requireResponse := func(isOverdue bool, firstSequence uint64) {
		t.Helper()
		response, err := v.ReadAuditSegment(t.Context(), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "is_overdue", response.IsOverdue, isOverdue)
		testutil.RequireEqual(t, "first_sequence", response.FirstSequence, firstSequence)
	}
	requireResponse(false, 0)
	v.advanceTime(11 * time.Minute)
	requireResponse(true, 0)
	v.updateArchives()
	requireResponse(false, request.AfterSequence+1)
}

// The edits keep every checksum valid, as someone who can write to the directory would.
func TestVerificationRefusesASegmentThatHidesItsRecords(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.sealAuditSegment("alice")
	v.followOnce(directory)
	paths, _ := filepath.Glob(filepath.Join(directory, auditarchive.DirectoryName, "*.segment"))
	path := paths[len(paths)-1]
	intact, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	for fragment, edit := range map[string]func(header *wire.SegmentHeader, filterBlock []byte){
		"its filter hides record": func(_ *wire.SegmentHeader, filterBlock []byte) { clear(filterBlock) },
		"does not cover":          func(header *wire.SegmentHeader, _ []byte) { header.MaxFloorUnixNanos-- },
	} {
		reader := bytes.NewBuffer(intact)
		header, err := audit.ReadSegmentHeader(reader)
		testutil.RequireNoError(t, err)
		filterBlock, err := frame.Read(reader, nil, audit.MaxSegmentBytes)
		testutil.RequireNoError(t, err)
		edit(header, filterBlock)
		encodedHeader, err := header.MarshalVT()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(
			t,
			os.WriteFile(path, append(frame.Append(frame.Append(nil, encodedHeader), filterBlock), reader.Bytes()...), 0o600),
		)

		_, err = Verify(Input{BackupPath: directory}, "")
		requireErrorText(t, err, fragment)
		archive, err := OpenAuditCopy(directory)
		testutil.RequireNoError(t, err)
		for _, readError := range archive.ReadRecords(0) {
			err = readError
		}
		requireErrorText(t, err, fragment)
	}
}

func TestVerificationRefusesAHeaderThatHidesAChangeOfPolicy(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.runWrite(`put_deny_rule {name: "freeze" resource: "docs" actions: "read" ttl {seconds: 3600}}`)
	v.sealAuditSegment("alice")
	v.followOnce(directory)
	paths, _ := filepath.Glob(filepath.Join(directory, auditarchive.DirectoryName, "*.segment"))
	testutil.RequireNoError(t, editFile(func(content []byte) []byte {
		reader := bytes.NewBuffer(content)
		header, err := audit.ReadSegmentHeader(reader)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "has_policy_change", header.HasPolicyChange, true)
		header.HasPolicyChange = false
		encodedHeader, err := header.MarshalVT()
		testutil.RequireNoError(t, err)
		return append(frame.Append(nil, encodedHeader), reader.Bytes()...)
	})(paths[len(paths)-1]))
	_, err := Verify(Input{BackupPath: directory}, "")
	requireErrorText(t, err, "hides a change of the policy")
}
