package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/base/filelock"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/auditarchive"
)

const (
	// logPollInterval, plus a round trip and a sync, bounds the age of the writes that the copy lacks.
	logPollInterval   = 250 * time.Millisecond
	auditPollInterval = 10 * time.Second
	// maxBackupRetryDelay bounds the delay after a failed backup, which doubles with each failure.
	maxBackupRetryDelay = time.Minute
)

// errOtherHistory ends Follow, because a backup of another history would supersede the only copy of this one.
var errOtherHistory = errors.New("the cluster does not continue this directory's log: it is another cluster, " +
	"or it has recovered without some of these entries; keep this directory, and follow the cluster into a new one")

// Cluster is the part of the SDK that Follow uses.
type Cluster interface {
	CreateBackup(context.Context, io.Writer) error
	ReadLogSegment(context.Context, *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error)
	ReadAuditSegment(context.Context, *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error)
}

// FollowOptions configures Follow.
type FollowOptions struct {
	Directory string
	// BackupInterval is the age at which a generation gets a successor. It bounds the log that a restore applies.
	BackupInterval time.Duration
	// A generation also gets a successor once its log is larger than both its backup and MinLogSize bytes.
	// The default is 64 MiB, which a restore applies in about half a minute.
	MinLogSize int64
	// KeptBackupCount is the number of generations that Follow keeps.
	KeptBackupCount int
	// Upload, if set, is an s3:// location that receives a copy of Directory.
	Upload string
	// Once ends Follow as soon as the directory is current, or at the first error.
	Once   bool
	Logger *slog.Logger
}

// follower is one run of Follow.
type follower struct {
	FollowOptions
	cluster Cluster
	audit   *auditarchive.Mirror
	// uploader is nil without Upload.
	uploader *uploader
	// adopted is the newest backup in the bucket of a directory that started without a generation, and adoptedNumber its generation.
	adopted       *Description
	adoptedNumber int
	// isGapProcessed belongs to fillLogGap.
	isGapProcessed bool
	// auditRetryTimes has the time of the next request for each gap in audit, by its first sequence. It belongs to copyAuditSegments.
	auditRetryTimes map[uint64]time.Time

	// mutex guards the remaining fields. It is not held while a backup is taken, so the log is copied meanwhile.
	mutex sync.Mutex
	// current is nil before the first backup.
	current       *generation
	currentNumber int
	// firstContinuedNumber is the oldest generation whose backup is known to lead to the end of current.
	// It exceeds currentNumber if current is damaged.
	firstContinuedNumber int
	// isVerified is true once current has been verified, when getDamageCount returned verifiedDamageCount.
	isVerified          bool
	verifiedDamageCount int64
	// fileLossCount counts the times that a file of the current generation was found deleted or truncated.
	fileLossCount int64
	// historyID is that of the last response that continued current.
	historyID uint64
	// backupCause says why a new generation is due, or is empty.
	backupCause string
}

// Follow keeps in a directory everything that a restore needs: periodic backups, the log after
// each of them, and the audit archive. It runs until ctx ends, also through outages of the cluster.
func Follow(ctx context.Context, cluster Cluster, options FollowOptions) (err error) {
	if options.BackupInterval <= 0 || options.KeptBackupCount < 1 {
		return fmt.Errorf("--backup-interval is %s and --keep-backups is %d, expected positive values",
			options.BackupInterval, options.KeptBackupCount)
	}
	f := &follower{FollowOptions: options, cluster: cluster}
	if options.Upload != "" {
		if f.uploader, err = newUploader(options); err != nil {
			return err
		}
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := f.rebuildManifests(); err != nil {
		return err
	}
	if err := f.openNewestGeneration(); err != nil {
		return err
	}
	defer func() { f.current.closeLog() }()
	if f.audit, err = auditarchive.OpenMirror(filepath.Join(f.Directory, auditarchive.DirectoryName), f.Logger); err != nil {
		return err
	}
	if f.uploader != nil {
		if err := f.joinBucket(ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
	if f.Once {
		for _, step := range []func(context.Context) error{
			f.copyLog, f.renewBackup, f.copyAuditSegments, f.uploadLog, f.uploadBackupsAndAudit,
			f.verifyCurrentGeneration, f.reportUploadedLog, f.deleteOldGenerations, f.fillLogGap,
		} {
			if err := step(ctx); err != nil {
				return err
			}
		}
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	f.startCopying(ctx, group)
	group.Go(func() error {
		return f.repeatStep(ctx, "copy the audit archive", f.copyAuditSegments, auditPollInterval, auditPollInterval)
	})
	group.Go(func() error {
		return f.repeatStep(ctx, "upload the log", f.uploadLog, uploadInterval, maxUploadRetryDelay)
	})
	group.Go(func() error {
		return f.repeatStep(ctx, "upload the backups and the audit archive", f.uploadBackupsAndAudit, uploadInterval, maxUploadRetryDelay)
	})
	group.Go(func() error {
		return f.repeatStep(ctx, "report the uploaded log", f.reportUploadedLog, logPollInterval, uploadInterval)
	})
	group.Go(func() error {
		return f.repeatStep(ctx, "fill the gap in the bucket's log", f.fillLogGap, uploadInterval, maxBackupRetryDelay)
	})
	group.Go(func() error {
		return f.repeatStep(ctx, "delete old backups", f.deleteOldGenerations, uploadInterval, maxBackupRetryDelay)
	})
	return group.Wait()
}

// startCopying runs in group the steps that keep the directory's backups and log current.
func (f *follower) startCopying(ctx context.Context, group *errgroup.Group) {
	group.Go(func() error { return f.repeatStep(ctx, "copy the log", f.copyLog, logPollInterval, logPollInterval) })
	group.Go(func() error {
		return f.repeatStep(ctx, "take a backup", f.renewBackup, logPollInterval, maxBackupRetryDelay)
	})
}

func lockDirectory(path string) (io.Closer, error) {
	if err := durable.CreateDirectory(path); err != nil {
		return nil, err
	}
	lock, err := os.OpenFile(filepath.Join(path, "follow.lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := filelock.TryLockFile(lock); err != nil {
		return nil, errors.Join(fmt.Errorf(`lock %s, which another "grantd backup follow" may be using: %w`, path, err), lock.Close())
	}
	return lock, nil
}

// repeatStep runs step at each interval until ctx ends. After a failure that may be temporary, the delay grows to maxDelay.
func (f *follower) repeatStep(ctx context.Context, name string, step func(context.Context) error, interval, maxDelay time.Duration) error {
	for delay, isFailing := interval, false; ; {
		err := step(ctx)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The end of ctx has caused err.
		case isPermanentError(err):
			return err
		case err != nil && !isFailing:
			f.Logger.Error("cannot "+name+"; retrying", "error", err)
		case err != nil:
			delay = min(2*delay, maxDelay)
		case isFailing:
			f.Logger.Info("can " + name + " again")
			delay = interval
		}
		isFailing = err != nil
		_ = wait.Sleep(ctx, delay) // The next iteration notices the end of ctx.
	}
}

func isPermanentError(err error) bool {
	refusal, isRefusal := errors.AsType[*apierror.Error](err)
	return errors.Is(err, errOtherHistory) || errors.Is(err, errForeignPrefix) || isRefusal && refusal.Reason == apierror.PermissionDenied
}

// rebuildManifests fails only for the newest generation, whose manifest identifies the history that the directory continues.
func (f *follower) rebuildManifests() error {
	numbers, err := listGenerations(os.DirFS(f.Directory))
	for _, number := range numbers {
		if err = rebuildManifest(getGenerationPath(f.Directory, number)); err != nil {
			f.Logger.Error("a generation is damaged", "error", err)
		}
	}
	return err
}

func (f *follower) openNewestGeneration() error {
	numbers, err := listGenerations(os.DirFS(f.Directory))
	if err != nil || len(numbers) == 0 {
		f.backupCause = "the directory has no backup"
		return err
	}
	newest, err := openGeneration(getGenerationPath(f.Directory, numbers[len(numbers)-1]))
	if err != nil {
		return err
	}
	f.current.closeLog()
	f.current, f.historyID, f.backupCause = newest, newest.Backup.HistoryID, ""
	f.currentNumber = numbers[len(numbers)-1]
	f.firstContinuedNumber = cmp.Or(f.firstContinuedNumber, f.currentNumber)
	if lastNumber := readLastGenerationNumber(f.Directory); lastNumber > f.currentNumber {
		f.backupCause, f.firstContinuedNumber = "the last generation is missing", f.currentNumber+1
	} else if lastNumber < f.currentNumber {
		if err := writeLastGenerationNumber(f.Directory, f.currentNumber); err != nil {
			f.Logger.Warn("cannot record the number of the last generation", "error", err)
		}
	}
	return nil
}

// copyLog extends the current generation, and decides whether a new one is due.
func (f *follower) copyLog(ctx context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil {
		return nil
	}
	if f.current.detectLostBytes(getGenerationPath(f.Directory, f.currentNumber)) {
		f.fileLossCount++
	}
	response, err := f.current.copyLog(ctx, f.cluster, f.uploader == nil && !f.needsVerification() && !f.isCurrentDamaged())
	if err != nil {
		return err
	}
	last, isContinued := f.current.getLastPosition(), response.Continuity == pb.ReadLogSegmentResponse_CONTINUED
	if isContinued {
		f.historyID = response.HistoryId
	}
	isSignerKey := func(key []byte) bool { return bytes.Equal(key, f.current.Backup.SignerKey) }
	hasGap := response.Continuity == pb.ReadLogSegmentResponse_ABSENT && response.ReleasedIndex > last.Index
	switch {
	case hasGap && response.HistoryId != f.historyID:
		// After a restore, only one voter may have the entries that lead to the new history.
		return fmt.Errorf("cluster %q has another history, and no reachable voter has the entries after %s; start all voters, "+
			"and if this error persists, keep this directory and follow the cluster into a new one", response.ClusterId, last)
	case response.HistoryId != f.historyID || response.Continuity == pb.ReadLogSegmentResponse_DIVERGED:
		return fmt.Errorf("cluster %q lacks entry %s: %w", response.ClusterId, last, errOtherHistory)
	case f.isCurrentDamaged():
	case hasGap:
		f.backupCause = fmt.Sprintf("no reachable voter still has the entries after %s, so the copied log has a gap", last)
	case f.historyID != f.current.Backup.HistoryID:
		f.backupCause = "the cluster has recovered from a data loss"
	case !slices.ContainsFunc(response.PeerKeys, isSignerKey) && len(f.current.Backup.SignerKey) > 0:
		f.backupCause = "the key that signed the last backup is retired"
	case f.current.logSize > max(f.current.backupSize, cmp.Or(f.MinLogSize, 64<<20)):
		f.backupCause = "the log has outgrown the last backup"
	case time.Since(f.current.CreatedAt).Abs() >= f.BackupInterval:
		f.backupCause = "the last backup is older than the backup interval"
	}
	return nil
}

func (f *follower) isCurrentDamaged() bool { return f.firstContinuedNumber > f.currentNumber }

func (f *follower) getDamageCount() int64 {
	if f.uploader == nil {
		return f.fileLossCount
	}
	return f.fileLossCount + f.uploader.damageCount.Load()
}

func (f *follower) needsVerification() bool {
	return !f.isVerified || f.verifiedDamageCount != f.getDamageCount()
}

// verifyCurrentGeneration makes a new generation due if a restore would refuse the current one.
// It reads the files once after the start, and whenever a file has shrunk or an upload has found damage.
func (f *follower) verifyCurrentGeneration(context.Context) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current == nil || !f.needsVerification() {
		return nil
	}
	path, backup, last := getGenerationPath(f.Directory, f.currentNumber), f.current.Backup, f.current.getLastPosition()
	damageCount, stored := f.getDamageCount(), f.current.manifest
	f.mutex.Unlock()
	err := verifyGeneration(path, backup, last)
	if damage := verifyManifestFile(filepath.Join(path, manifestName)); damage != nil {
		err = errors.Join(err, damage, writeManifest(path, stored))
	}
	f.mutex.Lock()
	if f.isVerified, f.verifiedDamageCount = true, damageCount; err != nil {
		f.Logger.Error("the newest generation cannot be restored", "path", path, "error", err)
		f.backupCause, f.firstContinuedNumber = "the last generation is damaged", f.currentNumber+1
	}
	return nil
}

// renewBackup starts a new generation if one is due.
func (f *follower) renewBackup(ctx context.Context) error {
	if err := f.verifyCurrentGeneration(ctx); err != nil {
		return err
	}
	f.mutex.Lock()
	cause := f.backupCause
	f.mutex.Unlock()
	if cause == "" {
		return nil
	}
	path := filepath.Join(f.Directory, unfinishedName)
	defer os.RemoveAll(path)
	next, err := createGeneration(ctx, f.cluster, path)
	if err != nil {
		return err
	}
	defer next.closeLog()
	if len(next.Backup.SignerKey) == 0 {
		return fmt.Errorf("node %q runs version %s, which does not sign backups; upgrade it first", next.Backup.Node, next.Backup.ProgramVersion)
	}
	if _, err := next.copyLog(ctx, f.cluster, false); err != nil {
		return err
	}
	if err := f.publishGeneration(ctx, next, path); err != nil {
		return err
	}
	f.Logger.Info("took a backup", "cause", cause, "cluster_id", next.Backup.ClusterID, "index", next.Backup.Index)
	return nil
}

// publishGeneration makes next, which is at path, the current generation. A restore reads only the newest
// generation, so next must first have every entry that the current one has.
func (f *follower) publishGeneration(ctx context.Context, next *generation, path string) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.current != nil {
		// A restore to a time before the new backup needs the current log up to that backup. No failure may prevent a new generation.
		if _, err := f.current.copyLog(ctx, f.cluster, false); err != nil {
			f.Logger.Warn("cannot complete the log of the last generation", "error", err)
		}
	}
	if _, err := next.copyLog(ctx, f.cluster, false); err != nil {
		return err
	}
	if f.current != nil && (next.Backup.HistoryID != f.historyID || next.getLastPosition().Index < f.current.getLastPosition().Index) {
		return fmt.Errorf(
			"the new backup and its log end at %s, and do not include entry %s",
			next.getLastPosition(),
			f.current.getLastPosition(),
		)
	}
	if f.current == nil && f.adopted != nil {
		if err := f.continueBucket(*f.adopted, next.Backup); err != nil {
			return err
		}
	}
	numbers, err := listGenerations(os.DirFS(f.Directory))
	if err != nil {
		return err
	}
	number := slices.Max(append(numbers, f.adoptedNumber, f.currentNumber, readLastGenerationNumber(f.Directory))) + 1
	if err := os.Rename(path, getGenerationPath(f.Directory, number)); err != nil {
		return err
	}
	if f.current == nil || f.current.getLastPosition().Index < next.Backup.Index {
		f.firstContinuedNumber = number
	}
	f.isVerified = true
	return errors.Join(durable.SyncDirectory(f.Directory), f.openNewestGeneration())
}

func (f *follower) deleteOldGenerations(context.Context) error {
	numbers, err := listGenerations(os.DirFS(f.Directory))
	for _, number := range numbers[:max(0, len(numbers)-f.KeptBackupCount)] {
		if f.uploader != nil && !f.uploader.mayDeleteGeneration(number) {
			break
		}
		err = errors.Join(err, os.RemoveAll(getGenerationPath(f.Directory, number)))
	}
	return err
}
