//go:build integration

package backup

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
)

// addDamageScenarios crosses each kind of file in the directory with each kind of damage, before and after its upload.
func addDamageScenarios(scenarios map[string]func(*uploadScenario)) {
	for kind, pattern := range map[string]string{
		"backup": "generation-*/" + backupName, "log": "generation-*/*.entries", "audit": auditarchive.DirectoryName + "/*.segment",
	} {
		for damageName, damage := range fileDamages {
			for _, isUploaded := range []bool{false, true} {
				scenarios[fmt.Sprintf("%s with %s uploaded %t", kind, damageName, isUploaded)] = func(s *uploadScenario) {
					checkDamagedDirectory(s, pattern, damage, isUploaded)
				}
			}
		}
	}
}

func checkDamagedDirectory(s *uploadScenario, pattern string, damage func(path string) error, isUploaded bool) {
	s.options.Upload, s.options.Directory = s.options.Upload+"-new", s.TempDir()
	for _, subject := range []string{"alice", "bob", "carol", "dave"} {
		if s.sealAuditSegment(subject); isUploaded {
			s.requireUpload()
		} else {
			s.followOnce(s.options.Directory)
		}
	}
	paths, _ := filepath.Glob(filepath.Join(s.options.Directory, pattern))
	testutil.RequireNoError(s, damage(paths[len(paths)/2]))
	if isUploaded {
		// The bucket has the last intact copy of the audit records.
		s.updateArchives()
		testutil.RequireNoError(s, Follow(s.Context(), auditlessCluster{s.testVoter}, s.options))
		_, err := Verify(newInputOfFirstGeneration(s.options.Upload), "")
		testutil.RequireNoError(s, err)
	} else {
		// The upload finds the damage, and the next run fetches the records again.
		testutil.RequireNoError(s, s.follow())
		testutil.RequireNoError(s, s.follow())
	}
	s.requireCurrentBucket()
	s.requireSameAuditLog(s.options.Upload, "bob")
}

func newInputOfFirstGeneration(location string) Input {
	generation := location + "/" + getGenerationName(1)
	return Input{BackupPath: generation + "/" + backupName, Archives: Archives{Directories: []string{generation}}}
}

// auditlessCluster has dropped all audit records.
type auditlessCluster struct{ *testVoter }

func (auditlessCluster) ReadAuditSegment(context.Context, *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	return &pb.ReadAuditSegmentResponse{}, nil
}

func (s *uploadScenario) newFollower() *follower {
	uploader, err := newUploader(s.options)
	testutil.RequireNoError(s, err)
	f := &follower{FollowOptions: s.options, cluster: s.testVoter, uploader: uploader}
	testutil.RequireNoError(s, f.openNewestGeneration())
	f.audit, err = auditarchive.OpenMirror(filepath.Join(f.Directory, auditarchive.DirectoryName), f.Logger)
	testutil.RequireNoError(s, err)
	s.Cleanup(func() { f.current.closeLog() })
	return f
}

func (s *uploadScenario) runSteps(steps ...func(context.Context) error) {
	s.Helper()
	for _, step := range steps {
		testutil.RequireNoError(s, step(s.Context()))
	}
}

func (s *uploadScenario) openBucket() objectstore.Location {
	bucket, err := objectstore.ParseLocation(s.options.Upload)
	testutil.RequireNoError(s, err)
	return bucket
}

// The storage completes a request that has failed for the follower, after the follower's next ones.
func checkLateCompletion(s *uploadScenario) {
	f := s.newFollower()
	var delayedName atomic.Value
	s.server.SetRefusal(func(request *http.Request) bool {
		if request.Method == http.MethodPut {
			delayedName.Store(path.Base(request.URL.Path))
		}
		return request.Method == http.MethodPut
	})
	s.issueGrant("alice")
	s.runSteps(f.copyLog)
	requireErrorText(s.T, f.uploadLog(s.Context()), "upload")
	paths, _ := filepath.Glob(filepath.Join(s.options.Directory, "generation-*/*.entries"))
	delayed, err := os.ReadFile(paths[0])
	testutil.RequireNoError(s, err)

	s.server.SetRefusal(nil)
	for _, subject := range []string{"bob", "carol"} {
		s.issueGrant(subject)
		s.runSteps(f.copyLog, f.uploadLog)
	}
	name := path.Join(getGenerationName(1), delayedName.Load().(string))
	testutil.RequireNoError(s, s.openBucket().PutObject(s.Context(), name, bytes.NewReader(delayed), int64(len(delayed))))
	s.requireCurrentBucket()
}

func checkCopiedIndex(s *uploadScenario) {
	requireCopiedIndex := func(expected uint64) {
		s.Helper()
		testutil.RequireEqual(s, "copied index", s.archiver.GetStatus().GetCopiedIndex(), expected)
	}
	uploadedIndex := s.disk.GetAppliedPosition().Index
	requireCopiedIndex(uploadedIndex)
	s.issueGrant("alice")
	s.server.SetRefusal(isUploadOf(".entries"))
	requireErrorText(s.T, s.follow(), "upload")
	requireCopiedIndex(uploadedIndex)

	// A new directory has no backup in the bucket that its log continues.
	s.issueGrant("bob")
	s.options.Directory = s.TempDir()
	s.server.SetRefusal(isUploadOf(backupName))
	requireErrorText(s.T, s.follow(), "upload")
	requireCopiedIndex(uploadedIndex)
	s.server.SetRefusal(nil)
	s.requireUpload()
	requireCopiedIndex(s.disk.GetAppliedPosition().Index)

	other := &uploadScenario{newTestVoter(s.T, 2), s.server, s.options}
	other.options.Directory = s.TempDir()
	requireErrorText(s.T, other.follow(), "pass a new prefix")
	testutil.RequireEqual(s, "copied index of a refused follower", other.archiver.GetStatus().GetCopiedIndex(), 0)
}

// resegmentedCluster is a voter that has sealed all its records in one segment.
type resegmentedCluster struct{ *testVoter }

func (c resegmentedCluster) ReadAuditSegment(
	ctx context.Context,
	request *pb.ReadAuditSegmentRequest,
) (*pb.ReadAuditSegmentResponse, error) {
	response, err := c.testVoter.ReadAuditSegment(ctx, request)
	if err != nil || len(response.Segment) == 0 {
		return response, err
	}
	records, err := audit.DecodeSegment(response.Segment)
	for err == nil {
		next, _ := c.testVoter.ReadAuditSegment(ctx, &pb.ReadAuditSegmentRequest{AfterSequence: records[len(records)-1].Record.Sequence})
		if len(next.GetSegment()) == 0 {
			response.Segment, err = audit.EncodeSegment(records, c.disk.GetMachine().GetSummary().GetHistoryID())
			break
		}
		later, decodeError := audit.DecodeSegment(next.Segment)
		records, err = append(records, later...), decodeError
	}
	return response, err
}

// The follower's machine returns to a snapshot, and receives the same entries and records with other boundaries.
func checkRestoredDirectory(s *uploadScenario) {
	s.sealAuditSegment("alice")
	s.requireUpload()
	snapshot := s.TempDir()
	testutil.RequireNoError(s, os.CopyFS(snapshot, os.DirFS(s.options.Directory)))
	for _, subject := range []string{"bob", "carol"} {
		s.sealAuditSegment(subject)
		s.requireUpload()
	}
	s.options.Directory = snapshot
	for _, subject := range []string{"dave", "erin"} {
		s.sealAuditSegment(subject)
		testutil.RequireNoError(s, Follow(s.Context(), resegmentedCluster{s.testVoter}, s.options))
		s.requireCurrentBucket()
		s.requireSameAuditLog(s.options.Upload, "carol")
	}
}

// The follower replaces the parts of a file while a verification reads them.
func checkVerificationBesideUpload(s *uploadScenario) {
	for _, awaitedReadCount := range []int32{1, 4} {
		f := s.newFollower()
		for number := range 3 {
			s.issueGrant(fmt.Sprint("user", number))
			s.runSteps(f.copyLog, f.uploadLog, f.uploadBackupsAndAudit)
		}
		f.current.closeLog()
		expectedIndex := s.disk.GetAppliedPosition().Index
		s.issueGrant("alice")
		var readCount atomic.Int32
		isReplaced := make(chan struct{})
		s.server.SetRefusal(func(request *http.Request) bool {
			if request.Method == http.MethodGet && strings.Contains(request.URL.Path, ".part-") {
				if count := readCount.Add(1); count == awaitedReadCount {
					_ = s.follow() // The test requires the effect below.
					close(isReplaced)
				} else if count > awaitedReadCount {
					<-isReplaced
				}
			}
			return false
		})
		report, err := Verify(Input{BackupPath: s.options.Upload}, s.getConfigPath())
		testutil.RequireNoError(s, err)
		s.server.SetRefusal(nil)
		testutil.RequireEqual(s, "the state has the replaced parts", report.Log.Index >= expectedIndex, true)
		testutil.RequireEqual(s, "parts of the last file", s.countObjects("*/*.part-*"), 1)
	}
}

// Version 0.5.0 named a part by its offset.
func checkPartsOfEarlierVersion(s *uploadScenario) {
	s.issueGrant("alice")
	s.followOnce(s.options.Directory)
	names, _ := fs.Glob(os.DirFS(s.options.Directory), "generation-*/*.entries")
	content, err := os.ReadFile(filepath.Join(s.options.Directory, names[0]))
	testutil.RequireNoError(s, err)
	name := strings.TrimSuffix(names[0], ".entries") + ".part-0000000000.entries"
	testutil.RequireNoError(s, s.openBucket().PutObject(s.Context(), name, bytes.NewReader(content), int64(len(content))))
	s.requireCurrentBucket()
	s.advanceTime(time.Second)
	s.requireUpload()
	testutil.RequireEqual(s, "parts of the last file", s.countObjects("*/*.part-*"), 1)
}

// The follower's machine is lost before the upload of one audit segment has ended, and after that of later ones.
func checkAuditGapIsFilled(s *uploadScenario) {
	for _, subject := range []string{"alice", "bob", "carol"} {
		s.sealAuditSegment(subject)
	}
	s.requireUpload()
	for index := range 2 {
		names, err := fs.Glob(s.openBucket(), auditarchive.DirectoryName+"/*.segment")
		testutil.RequireNoError(s, err)
		testutil.RequireNoError(s, s.openBucket().DeleteObject(s.Context(), names[index]))
		s.options.Directory = s.TempDir()
		s.requireUpload()
		testutil.RequireEqual(s, "audit segments", s.countObjects(auditarchive.DirectoryName+"/*.segment"), len(names))
		s.requireSameAuditLog(s.options.Upload, "alice")
	}
}
