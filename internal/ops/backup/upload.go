package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/logarchive"
)

const (
	uploadInterval      = time.Second
	maxUploadRetryDelay = 10 * time.Second
	// parallelUploadCount hides the latency of the storage while a backlog is uploaded.
	parallelUploadCount = 8
	// keptAuditSegmentCount is the number of uploaded audit segments that the directory keeps.
	keptAuditSegmentCount = 1000
)

// uploader copies the directory of Follow to a bucket, in the same layout. It deletes only objects whose content another object has.
// journal/decisions/object-storage.md has the reasoning.
type uploader struct {
	directory string
	bucket    objectstore.Location
	objects   objectList
	// The log has its own goroutine, so that a large backup does not delay it.
	isLogFailing, isBackupFailing atomic.Bool
	// Every generation below closedNumber has its whole log in the bucket, and none up to backupNumber lacks its backup there.
	closedNumber, backupNumber atomic.Int64
}

func newUploader(options FollowOptions) (*uploader, error) {
	bucket, err := objectstore.ParseLocation(options.Upload)
	if err == nil && !bucket.IsRemote() {
		err = fmt.Errorf("--upload is %q, expected s3://BUCKET/PREFIX", options.Upload)
	}
	return &uploader{directory: options.Directory, bucket: bucket}, err
}

// uploadReporter stops the voters' copied index while an upload fails, so that the alert on that index fires.
type uploadReporter struct {
	Cluster
	uploader *uploader
}

func (r uploadReporter) ReadLogSegment(ctx context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	request.UploadIsFailing = r.uploader.isLogFailing.Load() || r.uploader.isBackupFailing.Load()
	return r.Cluster.ReadLogSegment(ctx, request)
}

// mayDeleteGeneration keeps the newest generation that the bucket has, because its manifest proves that the prefix is this directory's.
func (u *uploader) mayDeleteGeneration(number int) bool {
	return int64(number) < min(u.closedNumber.Load(), u.backupNumber.Load())
}

func (u *uploader) hasAuditSegment(name string) bool {
	_, exists := u.objects.findSize(path.Join(auditarchive.DirectoryName, name))
	return exists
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

// uploadRange stores the bytes of file from offset as objectName.
func (u *uploader) uploadRange(ctx context.Context, file localFile, offset int64, objectName string) error {
	opened, err := os.Open(filepath.Join(u.directory, file.name))
	if err != nil {
		return err
	}
	defer opened.Close()
	sizeBytes := file.sizeBytes - offset
	if err = u.bucket.PutObject(ctx, objectName, io.NewSectionReader(opened, offset, sizeBytes), sizeBytes); err == nil {
		u.objects.setSize(objectName, sizeBytes)
	}
	return err
}

func (u *uploader) isUploaded(file localFile) bool {
	sizeBytes, exists := u.objects.findSize(file.name)
	return exists && sizeBytes == file.sizeBytes
}

// uploadFiles stores the files that the bucket lacks. They never change.
func (u *uploader) uploadFiles(ctx context.Context, files ...localFile) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploadCount)
	for _, file := range files {
		if groupContext.Err() == nil && !u.isUploaded(file) {
			group.Go(func() error { return u.uploadRange(groupContext, file, 0, file.name) })
		}
	}
	return errors.Join(group.Wait(), ctx.Err())
}

func (u *uploader) deleteObject(ctx context.Context, name string) error {
	err := u.bucket.DeleteObject(ctx, name)
	if err == nil {
		u.objects.deleteName(name)
	}
	return err
}

// uploadLog stores each generation's manifest and log. The bucket receives the growing file in parts, which the whole file replaces later.
func (f *follower) uploadLog(ctx context.Context) (err error) {
	u := f.uploader
	if u == nil {
		return nil
	}
	defer func() { u.isLogFailing.Store(err != nil) }()
	numbers, err := listGenerations(os.DirFS(u.directory))
	if err != nil || len(numbers) == 0 {
		return err
	}
	if err := u.loadObjects(numbers); err != nil {
		return err
	}
	// Another directory may have continued the bucket since the last generation.
	if int64(numbers[len(numbers)-1]) > u.closedNumber.Load() {
		if err := u.checkNewestGeneration(numbers); err != nil {
			return err
		}
	}
	for index, number := range numbers {
		if int64(number) < u.closedNumber.Load() {
			continue
		}
		// No segment is half written while the mutex is held.
		f.mutex.Lock()
		files, err := u.listFiles(
			getGenerationName(number),
			func(name string) bool { return name == manifestName || logarchive.IsFileName(name) },
		)
		f.mutex.Unlock()
		if err != nil {
			return err
		}
		if err := u.uploadGenerationLog(ctx, files, index == len(numbers)-1); err != nil {
			return err
		}
		u.closedNumber.Store(int64(number))
	}
	return nil
}

// uploadGenerationLog takes a generation's log files, followed by its manifest. If isCurrent, the last log file can grow.
func (u *uploader) uploadGenerationLog(ctx context.Context, files []localFile, isCurrent bool) error {
	if len(files) == 0 {
		return nil
	}
	closed, manifestFile := files[:len(files)-1], files[len(files)-1]
	if err := u.uploadFiles(ctx, manifestFile); err != nil {
		return err
	}
	var growing localFile
	if isCurrent && len(closed) > 0 {
		closed, growing = closed[:len(closed)-1], closed[len(closed)-1]
	}
	if err := u.uploadFiles(ctx, closed...); err != nil {
		return err
	}
	var offset int64
	for growing.name != "" {
		sizeBytes, _ := u.objects.findSize(logarchive.GetPartName(growing.name, offset))
		if sizeBytes == 0 {
			break
		}
		offset += sizeBytes
	}
	if offset >= growing.sizeBytes {
		return nil
	}
	return u.uploadRange(ctx, growing, offset, logarchive.GetPartName(growing.name, offset))
}

// uploadBackupsAndAudit stores everything that uploadLog does not, and deletes the parts of the log files that the bucket has whole.
func (f *follower) uploadBackupsAndAudit(ctx context.Context) (err error) {
	u := f.uploader
	// Only uploadLog proves that the prefix is this directory's.
	if u == nil || u.closedNumber.Load() == 0 {
		return nil
	}
	defer func() { u.isBackupFailing.Store(err != nil) }()
	return errors.Join(u.uploadAuditSegments(ctx), u.uploadBackups(ctx), u.deleteReplacedParts(ctx))
}

// uploadBackups stores a backup only after the log of its generation, so that a restore from it loses no uploaded entry.
func (u *uploader) uploadBackups(ctx context.Context) error {
	numbers, err := listGenerations(os.DirFS(u.directory))
	for _, number := range numbers {
		if int64(number) <= u.backupNumber.Load() || int64(number) > u.closedNumber.Load() {
			continue
		}
		files, err := u.listFiles(getGenerationName(number), func(name string) bool { return name == backupName })
		if err == nil {
			err = u.uploadFiles(ctx, files...)
		}
		if err != nil {
			return err
		}
		u.backupNumber.Store(int64(number))
	}
	return err
}

func (u *uploader) uploadAuditSegments(ctx context.Context) error {
	rejectedDirectory := path.Join(auditarchive.DirectoryName, auditarchive.RejectedDirectoryName)
	rejected, err := u.listFiles(rejectedDirectory, func(string) bool { return true })
	if err != nil {
		return err
	}
	// A rejected file has its former name and a time as the extension. Its former object leaves the archive too.
	for _, file := range slices.DeleteFunc(rejected, u.isUploaded) {
		formerName := strings.TrimSuffix(path.Base(file.name), path.Ext(file.name))
		if err := u.deleteObject(ctx, path.Join(auditarchive.DirectoryName, formerName)); err != nil {
			return err
		}
		if err := u.uploadFiles(ctx, file); err != nil {
			return err
		}
	}
	segments, err := u.listFiles(auditarchive.DirectoryName, auditarchive.IsSegmentName)
	if err != nil {
		return err
	}
	return u.uploadFiles(ctx, segments...)
}

func (u *uploader) deleteReplacedParts(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(parallelUploadCount)
	for _, name := range u.objects.listReplacedParts() {
		group.Go(func() error { return u.deleteObject(ctx, name) })
	}
	return group.Wait()
}
