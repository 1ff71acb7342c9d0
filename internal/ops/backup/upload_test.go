//go:build integration

package backup

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/objectstoretest"
)

// uploadScenario is a voter, and the options of a Follow that uploads to a new prefix.
type uploadScenario struct {
	*testVoter
	server  *objectstoretest.Server
	options FollowOptions
}

func (s *uploadScenario) follow() error {
	s.updateArchives()
	return Follow(s.Context(), s.testVoter, s.options)
}

func (s *uploadScenario) requireUpload() {
	s.Helper()
	testutil.RequireNoError(s, s.follow())
	s.requireCurrentBucket()
}

func (s *uploadScenario) requireCurrentBucket() {
	s.Helper()
	report, err := Verify(Input{BackupPath: s.options.Upload}, s.getConfigPath())
	testutil.RequireNoError(s, err)
	expected, err := describeState(s.disk)
	testutil.RequireNoError(s, err)
	testutil.RequireEqual(s, "state in the bucket", fmt.Sprint(report.Log.StateDescription), fmt.Sprint(expected))
}

func (s *uploadScenario) countObjects(pattern string) int {
	names, err := fs.Glob(s.openBucket(), pattern)
	testutil.RequireNoError(s, err)
	return len(names)
}

func isUploadOf(suffix string) func(*http.Request) bool {
	return func(request *http.Request) bool {
		return request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, suffix)
	}
}

func TestUpload(t *testing.T) {
	server := objectstoretest.StartServer(t)
	for _, pair := range server.Environment {
		name, value, _ := strings.Cut(pair, "=")
		t.Setenv(name, value)
	}
	scenarios := map[string]func(*uploadScenario){
		"the bucket restores a voter":               checkRestoreFromBucket,
		"a log file replaces its parts":             checkPartsAreReplaced,
		"an outage deletes nothing and is reported": checkOutage,
		"a backup's failure loses no entry":         checkFailedBackupUpload,
		"a new directory continues the bucket":      checkNewDirectory,
		"a new directory copies during an outage":   checkNewDirectoryDuringOutage,
		"a new directory fills an audit gap":        checkAuditGapIsFilled,
		"a new directory fills a gap in the log":    checkNewDirectoryFillsTheLogGap,
		"a lost manifest stops no upload":           checkLostManifest,
		"a deleted generation stops no upload":      checkDeletedGeneration,
		"a generation is deleted between two runs":  checkGenerationDeletedBetweenRuns,
		"a new directory outlasts a second outage":  checkNewDirectoryDuringSecondOutage,
		"another cluster is refused":                checkOtherCluster,
		"a late completion replaces no part":        checkLateCompletion,
		"only a stored index is reported":           checkCopiedIndex,
		"a restored directory continues the bucket": checkRestoredDirectory,
		"a verification outlasts the parts":         checkVerificationBesideUpload,
		"parts of version 0.5.0 are replaced":       checkPartsOfEarlierVersion,
	}
	addDamageScenarios(scenarios)
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			server.SetRefusal(nil)
			s := &uploadScenario{newTestVoter(t, 1), server, newFollowOptions(t.TempDir())}
			s.options.Upload = "s3://" + objectstoretest.Bucket + "/" + t.Name()
			s.requireUpload()
			run(s)
		})
	}
}

func checkRestoreFromBucket(s *uploadScenario) {
	s.sealAuditSegment("alice")
	s.options.BackupInterval = time.Nanosecond
	s.requireUpload()
	s.requireSameAuditLog(s.options.Upload, "alice")
	s.issueGrant("bob")
	endTime := s.getFloor()
	s.issueGrant("carol")
	s.requireUpload()
	_, err := Verify(Input{BackupPath: s.options.Upload + "/generation-00000001/grantd.backup"}, s.getConfigPath())
	testutil.RequireNoError(s, err)
	_, err = Verify(Input{BackupPath: s.options.Upload + "-absent"}, "")
	requireErrorText(s.T, err, "-absent", "does not exist")

	s.loseDisk()
	restore := s.newRestoreOptions("restored", "")
	restore.Input = newInputUntil(s.options.Upload, endTime)
	s.restoreAndResume(restore)
	s.expectCheck("bob", pb.Reason_ALLOWED)
	s.expectCheck("carol", pb.Reason_NO_GRANT)
	imported, err := OpenAuditCopy(s.settings.DataDirectory)
	testutil.RequireNoError(s, err)
	testutil.RequireEqual(s, "start of the second imported segment", imported.GetLastHeader().FirstSequence, 2)
}

func checkPartsAreReplaced(s *uploadScenario) {
	f := s.newFollower()
	for number := range 3 {
		s.issueGrant(fmt.Sprint("user", number))
		s.runSteps(f.copyLog, f.uploadLog, f.uploadLog, f.uploadBackupsAndAudit)
		s.requireCurrentBucket()
	}
	f.current.closeLog()
	testutil.RequireEqual(s, "parts of the first file", s.countObjects("*/*.part-*"), 3)
	s.issueGrant("alice")
	s.requireUpload()
	testutil.RequireEqual(s, "parts of the second file", s.countObjects("*/*.part-*"), 1)
}

func checkOutage(s *uploadScenario) {
	s.options.BackupInterval, s.options.KeptBackupCount = time.Nanosecond, 1
	s.server.SetRefusal(func(*http.Request) bool { return true })
	for _, subject := range []string{"alice", "bob"} {
		s.sealAuditSegment(subject)
		requireErrorText(s.T, s.follow(), "s3://"+objectstoretest.Bucket)
	}
	_, err := Verify(Input{BackupPath: s.options.Upload}, "")
	requireErrorText(s.T, err, "s3://"+objectstoretest.Bucket)

	// The continuous mode runs every step, including the deletion of old backups.
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	options := s.options
	options.Once, options.BackupInterval = false, time.Hour
	var requestCount int
	testutil.RequireNoError(s, Follow(ctx, interceptedCluster{testVoter: s.testVoter,
		afterRead: func(request *pb.ReadLogSegmentRequest, _ *pb.ReadLogSegmentResponse) error {
			if request.UploadIsFailing {
				requestCount++
				cancel()
			}
			return nil
		}}, options))
	testutil.RequireEqual(s, "the voter was told of the failure", requestCount > 0, true)
	s.requireCurrentCopy(s.options.Directory, 1, 2, 3)

	s.server.SetRefusal(nil)
	s.options.BackupInterval = time.Hour
	s.requireUpload()
	s.requireSameAuditLog(s.options.Upload, "alice")
	s.requireCurrentCopy(s.options.Directory, 3)
	testutil.RequireEqual(s, "backups in the bucket", s.countObjects("*/"+backupName), 3)
}

func checkFailedBackupUpload(s *uploadScenario) {
	s.server.SetRefusal(isUploadOf(backupName))
	for _, interval := range []time.Duration{time.Nanosecond, time.Hour} {
		s.options.BackupInterval = interval
		s.issueGrant("alice")
		requireErrorText(s.T, s.follow(), "upload", backupName)
		s.requireCurrentBucket()
	}
}

func checkDeletedGeneration(s *uploadScenario) {
	options := s.options
	s.options.BackupInterval = time.Nanosecond
	s.requireUpload()
	s.options = options
	f := s.newFollower()
	s.runSteps(f.copyLog, f.uploadLog)
	testutil.RequireNoError(s, os.RemoveAll(getGenerationPath(s.options.Directory, 2)))
	s.runSteps(f.copyLog, f.renewBackup, f.uploadLog, f.uploadBackupsAndAudit)
	f.current.closeLog()
	s.issueGrant("alice")
	s.requireUpload()
	s.requireCurrentCopy(s.options.Directory, 1, 3)
}

func checkGenerationDeletedBetweenRuns(s *uploadScenario) {
	options := s.options
	s.options.BackupInterval = time.Nanosecond
	s.requireUpload()
	s.options = options
	testutil.RequireNoError(s, os.RemoveAll(getGenerationPath(s.options.Directory, 2)))
	// In the continuous mode, an upload can precede the next backup.
	f := s.newFollower()
	err := f.uploadLog(s.Context())
	f.current.closeLog()
	requireErrorText(s.T, err, "waits for the next backup")
	testutil.RequireEqual(s, "the error is permanent", isPermanentError(err), false)
	s.issueGrant("alice")
	s.requireUpload()
	s.requireCurrentCopy(s.options.Directory, 1, 3)
}

// The storage returns the manifest, but refuses to list the audit archive until the follower has copied the log again.
func checkNewDirectoryDuringSecondOutage(s *uploadScenario) {
	s.sealAuditSegment("alice")
	s.requireUpload()
	s.options.Directory = s.TempDir()
	s.server.SetRefusal(func(*http.Request) bool { return true })
	requireErrorText(s.T, s.follow(), "s3://"+objectstoretest.Bucket)
	s.server.SetRefusal(func(request *http.Request) bool { return strings.Contains(request.URL.RawQuery, "audit.archive") })
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	options := s.options
	options.Once = false
	testutil.RequireNoError(s, Follow(ctx, interceptedCluster{testVoter: s.testVoter,
		afterRead: func(request *pb.ReadLogSegmentRequest, _ *pb.ReadLogSegmentResponse) error {
			if s.server.SetRefusal(nil); !request.UploadIsFailing {
				cancel()
			}
			return nil
		}}, options))
	s.requireUpload()
	s.requireCurrentCopy(s.options.Directory, 2)
	s.requireSameAuditLog(s.options.Upload, "alice")
}

func checkLostManifest(s *uploadScenario) {
	testutil.RequireNoError(s, os.Remove(filepath.Join(getGenerationPath(s.options.Directory, 1), manifestName)))
	s.issueGrant("alice")
	s.requireUpload()
}

func checkNewDirectory(s *uploadScenario) {
	s.sealAuditSegment("alice")
	s.requireUpload()
	formerDirectory := s.options.Directory
	s.options.Directory = s.TempDir()
	s.sealAuditSegment("bob")
	s.requireUpload()
	s.requireCurrentCopy(s.options.Directory, 2)
	s.requireSameAuditLog(s.options.Upload, "alice")

	s.options.Directory = formerDirectory
	for _, interval := range []time.Duration{time.Hour, time.Nanosecond} {
		s.options.BackupInterval = interval
		requireErrorText(s.T, s.follow(), "is from another directory")
	}
	s.requireCurrentBucket()
}

func checkNewDirectoryDuringOutage(s *uploadScenario) {
	s.sealAuditSegment("alice")
	s.requireUpload()
	s.options.Directory = s.TempDir()
	s.server.SetRefusal(func(*http.Request) bool { return true })
	requireErrorText(s.T, s.follow(), "s3://"+objectstoretest.Bucket)
	s.requireCurrentCopy(s.options.Directory, 1)

	// The continuous mode copies bob's grant during the outage, and then uploads it.
	s.sealAuditSegment("bob")
	s.updateArchives()
	ctx, cancel := context.WithTimeout(s.Context(), time.Minute)
	defer cancel()
	options := s.options
	options.Once = false
	testutil.RequireNoError(s, Follow(ctx, interceptedCluster{testVoter: s.testVoter,
		afterRead: func(request *pb.ReadLogSegmentRequest, _ *pb.ReadLogSegmentResponse) error {
			if !request.UploadIsFailing {
				cancel()
			} else if request.AfterIndex == s.disk.GetAppliedPosition().Index {
				s.server.SetRefusal(nil)
			}
			return nil
		}}, options))
	s.requireCurrentCopy(s.options.Directory, 2)
	s.requireCurrentBucket()
	s.requireUpload()
	s.requireCurrentCopy(s.options.Directory, 2)
	s.requireSameAuditLog(s.options.Upload, "alice")
}

func checkOtherCluster(s *uploadScenario) {
	segmentCount := s.countObjects("audit.archive/*")
	other := &uploadScenario{newTestVoter(s.T, 2), s.server, s.options}
	other.options.Directory = s.TempDir()
	other.sealAuditSegment("alice")
	requireErrorText(s.T, other.follow(), "has another history", "pass a new prefix")
	_, err := OpenAuditCopy(other.options.Directory)
	requireErrorText(s.T, err, "has no audit segment")
	other.followOnce(other.options.Directory)
	requireErrorText(s.T, other.follow(), "is from another directory")
	testutil.RequireEqual(s, "audit segments in the bucket", s.countObjects("audit.archive/*"), segmentCount)
	s.requireCurrentBucket()
}
