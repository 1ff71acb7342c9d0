package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/logarchive"
)

// errForeignPrefix ends Follow, because its files would replace or supersede those in the bucket.
var errForeignPrefix = errors.New("the prefix does not continue this directory; pass a new prefix to --upload")

// objectList has the sizes of the objects that the directory's files can have in the bucket. It is safe for concurrent use.
type objectList struct {
	// loadMutex guards isLoaded.
	loadMutex sync.Mutex
	isLoaded  bool

	mutex       sync.Mutex
	sizesByName map[string]int64
	// wholeNamesByPart has the name of the log file to which each uploaded part belongs.
	wholeNamesByPart map[string]string
}

func (l *objectList) findSize(name string) (sizeBytes int64, exists bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sizeBytes, exists = l.sizesByName[name]
	return sizeBytes, exists
}

func (l *objectList) setSize(name string, sizeBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sizesByName == nil {
		l.sizesByName, l.wholeNamesByPart = map[string]int64{}, map[string]string{}
	}
	l.sizesByName[name] = sizeBytes
	if wholeName, isPart := logarchive.ParsePartName(name); isPart {
		l.wholeNamesByPart[name] = wholeName
	}
}

func (l *objectList) deleteName(name string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.sizesByName, name)
	delete(l.wholeNamesByPart, name)
}

func (l *objectList) listReplacedParts() (names []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for name, wholeName := range l.wholeNamesByPart {
		if _, exists := l.sizesByName[wholeName]; exists {
			names = append(names, name)
		}
	}
	return names
}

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
// Only then it downloads the last audit segment, so that the next one does not overlap it.
func (f *follower) continueBucket(first Description) (err error) {
	if f.adopted.HistoryID != first.HistoryID || f.adopted.ClusterID != first.ClusterID {
		return fmt.Errorf("%s has another history, of cluster %q: %w", f.Upload, f.adopted.ClusterID, errForeignPrefix)
	}
	remote, directory := f.uploader.bucket.Join(auditarchive.DirectoryName), filepath.Join(f.Directory, auditarchive.DirectoryName)
	entries, err := remote.ReadDir(".")
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !auditarchive.IsSegmentName(entry.Name()) })
	if err != nil || len(entries) == 0 {
		return err
	}
	name := entries[len(entries)-1].Name()
	segment, err := remote.Open(name)
	if err != nil {
		return err
	}
	defer segment.Close()
	if err = durable.WriteFile(filepath.Join(directory, name), segment); err == nil {
		f.audit, err = auditarchive.OpenMirror(directory, f.Logger)
	}
	return err
}
