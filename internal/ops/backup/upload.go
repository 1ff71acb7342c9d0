package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/storage"
)

const (
	uploadInterval      = time.Second
	maxUploadRetryDelay = 10 * time.Second
	// parallelUploadCount hides the latency of the storage while a backlog is uploaded.
	parallelUploadCount = 8
	// keptAuditSegmentCount is the number of uploaded audit segments that the directory keeps.
	keptAuditSegmentCount = 1000
)

// errFileRejected leaves a file pending without a failure, because another file can take its name.
var errFileRejected = errors.New("the file is damaged, and was moved away")

// uploader copies the directory of Follow to a bucket, in the same layout. It uploads only what it has verified,
// and replaces or deletes only an object whose content another one has. journal/decisions/object-storage.md has the reasoning.
type uploader struct {
	directory string
	bucket    objectstore.Location
	objects   *objectList
	logger    *slog.Logger
	// The log has its own goroutine, so that a large backup does not delay it.
	isBackupFailing atomic.Bool
	// Every generation below closedNumber has its whole log in the bucket, and none up to backupNumber has a backup left to upload.
	// storedBackupNumber is the last generation whose backup is in the bucket.
	closedNumber, backupNumber, storedBackupNumber atomic.Int64
	// damageCount counts the damaged backups and log files that uploads have found.
	damageCount atomic.Int64
	// unreportedPosition is the last uploaded entry, or nil if reportUploadedLog has taken it.
	unreportedPosition atomic.Pointer[storage.Position]
	// growingFile is the log file whose first sizeBytes are uploaded as parts. It belongs to the goroutine of uploadLog.
	growingFile localFile
}

func newUploader(options FollowOptions) (*uploader, error) {
	bucket, err := objectstore.ParseLocation(options.Upload)
	if err == nil && !bucket.IsRemote() {
		err = fmt.Errorf("--upload is %q, expected s3://BUCKET/PREFIX", options.Upload)
	}
	return &uploader{directory: options.Directory, bucket: bucket, objects: newObjectList(), logger: options.Logger}, err
}

// mayDeleteGeneration keeps the newest generation that the bucket has, because its manifest proves that the prefix is this directory's.
func (u *uploader) mayDeleteGeneration(number int) bool {
	return int64(number) < min(u.closedNumber.Load(), u.storedBackupNumber.Load())
}

// localFile has a name relative to the directory, with slashes.
type localFile struct {
	name      string
	sizeBytes int64
}

// listFiles returns the regular files of a subdirectory in lexical order, and none if it is absent.
func (u *uploader) listFiles(subdirectory string, isSelected func(name string) bool) (files []localFile, err error) {
	entries, err := os.ReadDir(filepath.Join(u.directory, subdirectory))
	for _, entry := range entries {
		if !entry.Type().IsRegular() || !isSelected(entry.Name()) {
			continue
		}
		if information, err := entry.Info(); err == nil {
			files = append(files, localFile{path.Join(subdirectory, entry.Name()), information.Size()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return files, err
}

func (u *uploader) measureFile(name string) (localFile, error) {
	information, err := os.Stat(filepath.Join(u.directory, name))
	if err != nil {
		return localFile{}, err
	}
	return localFile{name, information.Size()}, nil
}

func (u *uploader) putObject(ctx context.Context, name string, content []byte) error {
	err := u.bucket.PutObject(ctx, name, bytes.NewReader(content), int64(len(content)))
	if err == nil {
		u.objects.setSize(name, int64(len(content)))
	}
	return err
}

func (u *uploader) deleteObject(ctx context.Context, name string) error {
	err := u.bucket.DeleteObject(ctx, name)
	if err == nil {
		u.objects.deleteName(name)
	}
	return err
}

func ignoreUnavailable(err error) error {
	if auditarchive.IsUnavailable(err) {
		return nil
	}
	return err
}

func (u *uploader) isUploaded(file localFile) bool {
	sizeBytes, exists := u.objects.findSize(file.name)
	return exists && sizeBytes == file.sizeBytes
}

func (u *uploader) isPending(file localFile) bool {
	return !u.isUploaded(file) && !u.objects.isProcessed(file)
}

// uploadFiles calls upload for the files that the bucket may lack, until it has succeeded once. The files never grow.
func (u *uploader) uploadFiles(ctx context.Context, files []localFile, upload func(context.Context, localFile) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploadCount)
	for _, file := range files {
		if groupContext.Err() != nil || !u.isPending(file) {
			continue
		}
		group.Go(func() error {
			err := upload(groupContext, file)
			if errors.Is(err, errFileRejected) {
				return nil
			} else if err == nil && !u.isUploaded(file) {
				u.objects.markProcessed(file)
			}
			return err
		})
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// uploadVerifiedFile stores a file of a generation unless it is absent or damaged, and reports whether the bucket then has it.
// It replaces only a shorter object.
func (u *uploader) uploadVerifiedFile(ctx context.Context, number int, name string, verify func(path string) error) (bool, error) {
	name = path.Join(getGenerationName(number), name)
	file, err := u.measureFile(name)
	sizeBytes, exists := u.objects.findSize(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return exists, nil
	case err != nil || exists && sizeBytes >= file.sizeBytes || u.objects.isProcessed(file):
		return exists, err
	}
	if err := verify(filepath.Join(u.directory, name)); err != nil {
		u.logger.Error("not uploading a damaged file", "path", filepath.Join(u.directory, name), "error", err)
		u.objects.markProcessed(file)
		u.damageCount.Add(1)
		return exists, nil
	}
	opened, err := os.Open(filepath.Join(u.directory, name))
	if err != nil {
		return false, err
	}
	defer opened.Close()
	if err = u.bucket.PutObject(ctx, name, io.NewSectionReader(opened, 0, file.sizeBytes), file.sizeBytes); err == nil {
		u.objects.setSize(name, file.sizeBytes)
	}
	return err == nil, err
}

// uploadBackupsAndAudit stores everything that uploadLog does not, and deletes the parts of the log files that the bucket has whole.
func (f *follower) uploadBackupsAndAudit(ctx context.Context) (err error) {
	u := f.uploader
	// Only uploadLog proves that the prefix is this directory's.
	if u == nil || u.closedNumber.Load() == 0 {
		return nil
	}
	defer func() { u.isBackupFailing.Store(err != nil) }()
	return errors.Join(u.uploadAuditSegments(ctx, f.audit), u.uploadBackups(ctx), u.deleteReplacedParts(ctx))
}

// uploadBackups stores a backup only after the log of its generation, so that a restore from it loses no uploaded entry.
func (u *uploader) uploadBackups(ctx context.Context) error {
	numbers, err := listGenerations(os.DirFS(u.directory))
	for _, number := range numbers {
		if int64(number) <= u.backupNumber.Load() || int64(number) > u.closedNumber.Load() {
			continue
		}
		isStored, err := u.uploadVerifiedFile(ctx, number, backupName, verifyBackupFile)
		if err != nil {
			return err
		}
		if u.backupNumber.Store(int64(number)); isStored {
			u.storedBackupNumber.Store(int64(number))
		}
	}
	return err
}
