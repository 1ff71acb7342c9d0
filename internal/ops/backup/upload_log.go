package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/storage"
)

// uploadLog stores each generation's manifest and log. The bucket receives the growing file in parts, which the whole file replaces later.
func (f *follower) uploadLog(ctx context.Context) error {
	u := f.uploader
	if u == nil {
		return nil
	}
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
		files, err := u.listFiles(getGenerationName(number), logarchive.IsFileName)
		var last *storage.Position
		if number == f.currentNumber {
			last = new(f.current.getLastPosition())
		}
		f.mutex.Unlock()
		if err == nil {
			_, err = u.uploadVerifiedFile(ctx, number, manifestName, verifyManifestFile)
		}
		if err == nil {
			err = u.uploadGenerationLog(ctx, files, index == len(numbers)-1)
		}
		if err != nil {
			return err
		}
		u.closedNumber.Store(int64(number))
		u.unreportedPosition.Store(last)
	}
	return nil
}

// reportUploadedLog raises a voter's copied index to an entry that a restore from the bucket reaches.
// The index thus stops, and the alert on it fires, whenever an upload fails or stalls.
func (f *follower) reportUploadedLog(ctx context.Context) error {
	u := f.uploader
	if u == nil {
		return nil
	}
	last := u.unreportedPosition.Swap(nil)
	f.mutex.Lock()
	isRestorable := last != nil && !f.needsVerification() && u.storedBackupNumber.Load() >= int64(f.firstContinuedNumber)
	f.mutex.Unlock()
	if !isRestorable || u.isBackupFailing.Load() {
		return nil
	}
	_, err := f.cluster.ReadLogSegment(ctx, &pb.ReadLogSegmentRequest{AfterIndex: last.Index, AfterHash: last.Hash[:]})
	return err
}

// uploadGenerationLog takes a generation's log files. If isCurrent, the last one can grow.
func (u *uploader) uploadGenerationLog(ctx context.Context, files []localFile, isCurrent bool) error {
	if !isCurrent || len(files) == 0 {
		return u.uploadFiles(ctx, files, u.uploadClosedFile)
	}
	if err := u.uploadFiles(ctx, files[:len(files)-1], u.uploadClosedFile); err != nil {
		return err
	}
	return u.uploadPart(ctx, files[len(files)-1])
}

// readSegments returns the intact segments of file from offset on.
func (u *uploader) readSegments(file localFile, offset int64) ([]byte, logarchive.Extent, error) {
	opened, err := os.Open(filepath.Join(u.directory, file.name))
	if err != nil {
		return nil, logarchive.Extent{}, err
	}
	defer opened.Close()
	content := make([]byte, max(0, file.sizeBytes-offset))
	if _, err := opened.ReadAt(content, offset); err != nil {
		return nil, logarchive.Extent{}, err
	}
	extent := logarchive.MeasureSegments(content)
	if extent.SizeBytes < len(content) {
		u.damageCount.Add(1)
	}
	return content[:extent.SizeBytes], extent, nil
}

// uploadClosedFile stores the intact segments of file, unless its object has them already.
func (u *uploader) uploadClosedFile(ctx context.Context, file localFile) error {
	content, extent, err := u.readSegments(file, 0)
	if err != nil {
		return err
	}
	storedIndex, err := u.findLastIndex(file.name)
	if err != nil || storedIndex >= extent.LastIndex {
		return err
	}
	if err = u.putObject(ctx, file.name, content); err == nil {
		u.objects.setLastNumber(file.name, extent.LastIndex)
	}
	return err
}

// uploadPart stores the segments that file has gained. After a restart it begins with the first one, because the
// directory may have been restored from a snapshot, and the bucket's parts may then have other boundaries.
func (u *uploader) uploadPart(ctx context.Context, file localFile) error {
	if u.growingFile.name != file.name {
		u.growingFile = localFile{name: file.name}
	}
	content, extent, err := u.readSegments(file, u.growingFile.sizeBytes)
	name := logarchive.GetPartName(file.name, extent)
	if err == nil && len(content) > 0 && !u.isUploaded(localFile{name, int64(len(content))}) {
		err = u.putObject(ctx, name, content)
	}
	if err == nil {
		u.growingFile = file
	}
	return err
}

// findLastIndex returns the index of the last intact entry in the object name, or 0.
func (u *uploader) findLastIndex(name string) (uint64, error) {
	if _, lastIndex, _ := logarchive.ParsePartName(name); lastIndex != 0 {
		return lastIndex, nil
	}
	return u.findLastNumber(name, func(content []byte) uint64 { return logarchive.MeasureSegments(content).LastIndex })
}

// findLastNumber returns what parse returns for the object name, which it downloads at most once, or 0 if the bucket lacks it.
func (u *uploader) findLastNumber(name string, parse func(content []byte) uint64) (uint64, error) {
	if number, isKnown := u.objects.findLastNumber(name); isKnown {
		return number, nil
	}
	content, err := u.bucket.ReadFile(name)
	if ignoreUnavailable(err) != nil {
		return 0, err
	}
	number := parse(content)
	u.objects.setLastNumber(name, number)
	return number, nil
}

// deleteReplacedParts deletes each part whose entries are intact in the object of its whole file.
func (u *uploader) deleteReplacedParts(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(parallelUploadCount)
	for _, name := range u.objects.listReplacedParts() {
		wholeName, _, _ := logarchive.ParsePartName(name)
		wholeIndex, err := u.findLastIndex(wholeName)
		if err != nil {
			return errors.Join(err, group.Wait())
		}
		group.Go(func() error {
			partIndex, err := u.findLastIndex(name)
			if err != nil || partIndex > wholeIndex {
				return err
			}
			return u.deleteObject(ctx, name)
		})
	}
	return group.Wait()
}
