package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// requireCurrentCopy requires that directory has expectedGenerations, and restores to the voter's last entry.
func (v *testVoter) requireCurrentCopy(directory string, expectedGenerations ...int) {
	v.Helper()
	numbers, err := listGenerations(os.DirFS(directory))
	testutil.RequireNoError(v, err)
	testutil.RequireEqual(v, "generations", fmt.Sprint(numbers), fmt.Sprint(expectedGenerations))
	report, err := Verify(Input{BackupPath: directory}, v.getConfigPath())
	testutil.RequireNoError(v, err)
	testutil.RequireEqual(v, "last index of the copy", report.Log.Index, v.disk.GetAppliedPosition().Index)
}

// interceptedCluster lets a test fail or change the calls of Follow.
type interceptedCluster struct {
	*testVoter
	afterBackup func(context.Context) error
	afterRead   func(*pb.ReadLogSegmentRequest, *pb.ReadLogSegmentResponse) error
}

func (c interceptedCluster) CreateBackup(ctx context.Context, writer io.Writer) error {
	if err := c.testVoter.CreateBackup(ctx, writer); err != nil || c.afterBackup == nil {
		return err
	}
	return c.afterBackup(ctx)
}

func (c interceptedCluster) ReadLogSegment(_ context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	response := c.archiver.ReadLogSegment(request)
	if c.afterRead == nil {
		return response, nil
	}
	return response, c.afterRead(request, response)
}

func TestFollowCatchesUpAfterTheRaftLogWasCompacted(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	for _, isArchived := range []bool{true, false} {
		for _, subject := range []string{"alice", "bob", "carol"} {
			if v.issueGrant(subject); isArchived {
				v.updateArchives()
			}
		}
		testutil.RequireNoError(t, v.disk.Compact(math.MaxUint64))
		if v.followOnce(directory); isArchived {
			v.requireCurrentCopy(directory, 1)
		} else {
			v.requireCurrentCopy(directory, 1, 2)
		}
	}
}

func TestFollowRenewsAndDeletesGenerations(t *testing.T) {
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	v.followOnce(options.Directory)
	withRetiredKey := interceptedCluster{
		testVoter: v,
		afterRead: func(_ *pb.ReadLogSegmentRequest, response *pb.ReadLogSegmentResponse) error {
			response.PeerKeys = response.PeerKeys[1:]
			return nil
		},
	}
	testutil.RequireNoError(t, Follow(t.Context(), withRetiredKey, options))
	v.requireCurrentCopy(options.Directory, 1, 2)

	options.BackupInterval, options.KeptBackupCount = time.Nanosecond, 1
	v.issueGrant("alice")
	failing := interceptedCluster{testVoter: v, afterBackup: func(context.Context) error { return io.ErrClosedPipe }}
	requireErrorText(t, Follow(t.Context(), failing, options), io.ErrClosedPipe.Error())
	v.requireCurrentCopy(options.Directory, 1, 2)

	writing := interceptedCluster{testVoter: v, afterBackup: func(context.Context) error {
		v.issueGrant("bob")
		return nil
	}}
	testutil.RequireNoError(t, Follow(t.Context(), writing, options))
	v.requireCurrentCopy(options.Directory, 3)
}

func TestFollowTakesABackupOnceTheLogHasOutgrownTheLast(t *testing.T) {
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	options.MinLogSize = 1
	for _, grantCount := range []int{0, 1, 1000, 1} {
		for range grantCount {
			v.issueGrant("alice")
		}
		v.updateArchives()
		testutil.RequireNoError(t, Follow(t.Context(), v, options))
	}
	v.requireCurrentCopy(options.Directory, 1, 2)
}

func TestLogOfAGenerationReachesTheNextBackup(t *testing.T) {
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	v.followOnce(options.Directory)
	options.BackupInterval = time.Nanosecond
	var once sync.Once
	// The write follows the last regular request for the first generation, and precedes the backup.
	writing := interceptedCluster{testVoter: v, afterRead: func(*pb.ReadLogSegmentRequest, *pb.ReadLogSegmentResponse) error {
		once.Do(func() { v.issueGrant("alice") })
		return nil
	}}
	testutil.RequireNoError(t, Follow(t.Context(), writing, options))
	report, err := Verify(Input{
		BackupPath: filepath.Join(getGenerationPath(options.Directory, 1), backupName),
		Archives:   Archives{Directories: []string{options.Directory}},
	}, "")
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "last index", report.Log.Index, v.disk.GetAppliedPosition().Index)
}

func TestFollowRepairsATornEnd(t *testing.T) {
	t.Parallel()
	v, directory := newTestVoter(t, 1), t.TempDir()
	v.followOnce(directory)
	v.issueGrant("alice")
	v.followOnce(directory)
	paths, _ := filepath.Glob(filepath.Join(getGenerationPath(directory, 1), "*.entries"))
	testutil.RequireNoError(t, os.Truncate(paths[0], 100))
	_, err := Verify(Input{BackupPath: directory}, "")
	requireErrorText(t, err, "is damaged at its end")
	v.followOnce(directory)
	v.requireCurrentCopy(directory, 1)
}

func TestFollowRefusesAClusterThatLacksCopiedEntries(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	t.Parallel()
	for _, lostGrantCount := range []int{1, 20} {
		v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
		backupPath := v.createOnlineBackup()
		for range lostGrantCount {
			v.issueGrant("alice")
		}
		v.followOnce(options.Directory)
		v.loseDisk()
		v.restoreAndResume(v.newRestoreOptions("restored", backupPath))
		before := fmt.Sprint(readFiles(t, options.Directory))
		options.Once, options.BackupInterval = false, time.Nanosecond
		for _, cluster := range []Cluster{v, newTestVoter(t, 2)} {
			requireErrorText(t, Follow(t.Context(), cluster, options), errOtherHistory.Error())
		}
		testutil.RequireEqual(t, "the directory is unchanged", fmt.Sprint(readFiles(t, options.Directory)) == before, true)
	}
}

func TestFollowWaitsForTheOnlyVoterThatContinuesItsLogAfterARestore(t *testing.T) {
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	v.followOnce(options.Directory)
	v.issueGrant("alice")
	options.Once = false
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var readCount atomic.Int32
	testutil.RequireNoError(t, Follow(ctx, interceptedCluster{
		testVoter: v,
		afterRead: func(_ *pb.ReadLogSegmentRequest, response *pb.ReadLogSegmentResponse) error {
			if readCount.Add(1) <= 3 {
				// A voter of the restored cluster answers, whose archive lacks the entries.
				response.Continuity, response.Segment, response.HistoryId = pb.ReadLogSegmentResponse_ABSENT, nil, response.HistoryId+1
			} else if len(response.Segment) == 0 {
				cancel()
			}
			return nil
		},
	}, options))
	v.requireCurrentCopy(options.Directory, 1)
}

func TestFollowCopiesTheLogThroughAnOutageAndDuringABackup(t *testing.T) {
	t.Parallel()
	v, options := newTestVoter(t, 1), newFollowOptions(t.TempDir())
	v.followOnce(options.Directory)
	options.Once, options.BackupInterval = false, time.Nanosecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	backupIndex := v.disk.GetAppliedPosition().Index
	var readCount atomic.Int32
	testutil.RequireNoError(t, Follow(ctx, interceptedCluster{
		testVoter: v,
		afterBackup: func(ctx context.Context) error {
			requireErrorText(t, Follow(ctx, v, options), "may be using")
			v.issueGrant("alice")
			<-ctx.Done()
			return ctx.Err()
		},
		afterRead: func(request *pb.ReadLogSegmentRequest, _ *pb.ReadLogSegmentResponse) error {
			if request.AfterIndex > backupIndex {
				cancel()
			}
			if readCount.Add(1) <= 2 {
				return apierror.New(apierror.NoQuorum, "no quorum")
			}
			return nil
		},
	}, options))
	testutil.RequireEqual(t, "the copy ended the test", errors.Is(ctx.Err(), context.Canceled), true)
	v.requireCurrentCopy(options.Directory, 1)
}
