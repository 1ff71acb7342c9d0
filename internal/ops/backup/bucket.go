package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"polaris.example/grantd/internal/replica/auditarchive"
)

// errForeignPrefix ends Follow, because its files would replace or supersede those in the bucket.
var errForeignPrefix = errors.New("the prefix does not continue this directory; pass a new prefix to --upload")

// loadObjects lists the bucket once. numbers are those of the directory's generations, of which there is at least one.
func (u *uploader) loadObjects(numbers []int) error {
	u.objects.loadMutex.Lock()
	defer u.objects.loadMutex.Unlock()
	if u.objects.isLoaded {
		return nil
	}
	if err := u.checkNewestGeneration(numbers); err != nil {
		return err
	}
	subdirectories := []string{auditarchive.DirectoryName, path.Join(auditarchive.DirectoryName, auditarchive.RejectedDirectoryName)}
	for _, number := range numbers {
		subdirectories = append(subdirectories, getGenerationName(number))
	}
	for _, subdirectory := range subdirectories {
		entries, err := u.bucket.ReadDir(subdirectory)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			information, _ := entry.Info() // The listing includes it.
			u.objects.setSize(path.Join(subdirectory, entry.Name()), information.Size())
		}
	}
	u.objects.isLoaded = true
	return nil
}

// readNewestManifest returns the number 0 if the bucket has no generation.
func (u *uploader) readNewestManifest() (number int, newest manifest, err error) {
	numbers, err := listGenerations(u.bucket)
	if err != nil || len(numbers) == 0 {
		return 0, newest, err
	}
	number = numbers[len(numbers)-1]
	if newest, err = readManifest(u.bucket.Join(getGenerationName(number))); err != nil {
		err = fmt.Errorf("read the manifest of %s: %w", u.bucket.Join(getGenerationName(number)), err)
	}
	return number, newest, err
}

// checkNewestGeneration fails unless the bucket's newest generation is one of the directory's, or precedes them all in the same history.
func (u *uploader) checkNewestGeneration(localNumbers []int) error {
	number, remote, err := u.readNewestManifest()
	if err != nil || number == 0 {
		return err
	}
	if number < localNumbers[0] || slices.Contains(localNumbers, number) {
		local, err := readManifest(os.DirFS(getGenerationPath(u.directory, max(number, localNumbers[0]))))
		isSameHistory := local.Backup.ClusterID == remote.Backup.ClusterID && local.Backup.HistoryID == remote.Backup.HistoryID
		if err != nil || isSameHistory && (number < localNumbers[0] || local.CreatedAt.Equal(remote.CreatedAt)) {
			return err
		}
	}
	return fmt.Errorf(
		"%s of cluster %q is from another directory: %w",
		u.bucket.Join(getGenerationName(number)),
		remote.Backup.ClusterID,
		errForeignPrefix,
	)
}

// waitForBucket lets a directory without a generation continue the bucket, as after the loss of its machine.
func (f *follower) waitForBucket(ctx context.Context) error {
	if f.Once {
		return f.adoptBucket()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return f.repeatStep(ctx, "list the bucket", func(context.Context) error {
		err := f.adoptBucket()
		if err == nil {
			cancel()
		}
		return err
	}, uploadInterval, maxUploadRetryDelay)
}

// adoptBucket continues the numbers of the generations.
func (f *follower) adoptBucket() error {
	number, newest, err := f.uploader.readNewestManifest()
	if err != nil || number == 0 {
		return err
	}
	f.adopted, f.adoptedNumber = &newest.Backup, number
	return nil
}

// continueBucket requires that first, the directory's first backup, has the adopted history.
// Only then it downloads the last audit segment, so that the directory does not fetch the earlier records again.
func (f *follower) continueBucket(first Description) error {
	if f.adopted.HistoryID != first.HistoryID || f.adopted.ClusterID != first.ClusterID {
		return fmt.Errorf("%s has another history, of cluster %q: %w", f.Upload, f.adopted.ClusterID, errForeignPrefix)
	}
	remote := f.uploader.bucket.Join(auditarchive.DirectoryName)
	entries, err := remote.ReadDir(".")
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !auditarchive.IsSegmentName(entry.Name()) })
	if err != nil || len(entries) == 0 || f.audit.GetLastSequence() != 0 {
		return err
	}
	encoded, err := remote.ReadFile(entries[len(entries)-1].Name())
	if err != nil || parseLastSequence(encoded) == 0 {
		return ignoreUnavailable(err)
	}
	return f.audit.AppendSegment(encoded)
}
