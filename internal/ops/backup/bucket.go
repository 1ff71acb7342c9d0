package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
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

// checkNewestGeneration fails unless the bucket's newest generation is one of the directory's, or precedes one of the same history.
func (u *uploader) checkNewestGeneration(localNumbers []int) error {
	number, remote, err := u.readNewestManifest()
	if err != nil || number == 0 {
		return err
	}
	// The directory lacks that generation if it started after it, or if the generation was deleted.
	if index, isLocal := slices.BinarySearch(localNumbers, number); index < len(localNumbers) {
		local, err := readManifest(os.DirFS(getGenerationPath(u.directory, localNumbers[index])))
		isSameHistory := local.Backup.ClusterID == remote.Backup.ClusterID && local.Backup.HistoryID == remote.Backup.HistoryID
		// A rebuilt manifest has no time.
		isSameBackup := local.CreatedAt.Equal(remote.CreatedAt) ||
			local.CreatedAt.IsZero() && bytes.Equal(local.Backup.LogHash, remote.Backup.LogHash)
		if err != nil || isSameHistory && (!isLocal || isSameBackup) {
			return err
		}
	} else if number <= readLastGenerationNumber(u.directory) {
		return fmt.Errorf("the directory has lost %s, so the upload waits for the next backup", getGenerationName(number))
	}
	return fmt.Errorf(
		"%s of cluster %q is from another directory: %w",
		u.bucket.Join(getGenerationName(number)),
		remote.Backup.ClusterID,
		errForeignPrefix,
	)
}

// continueBucket requires that first, the directory's first backup, has the history of adopted.
// Only then it downloads the last audit segment before any recent gap, so that the directory fetches only the later records.
func (f *follower) continueBucket(adopted, first Description) error {
	if adopted.HistoryID != first.HistoryID || adopted.ClusterID != first.ClusterID {
		return fmt.Errorf("%s has another history, of cluster %q: %w", f.Upload, adopted.ClusterID, errForeignPrefix)
	}
	remote := f.uploader.bucket.Join(auditarchive.DirectoryName)
	entries, err := remote.ReadDir(".")
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !auditarchive.IsSegmentName(entry.Name()) })
	if err != nil || len(entries) == 0 || f.audit.GetLastSequence() != 0 {
		return err
	}
	name, err := findSegmentBeforeGap(remote, entries)
	if err != nil || name == "" {
		return err
	}
	encoded, err := remote.ReadFile(name)
	if err != nil || parseLastSequence(encoded) == 0 {
		return ignoreUnavailable(err)
	}
	return f.audit.AppendSegment(encoded)
}

// findSegmentBeforeGap returns the name of the segment before the first gap among the last keptAuditSegmentCount of entries,
// or of the last segment if they have no gap. It returns "" if the gap precedes them all.
// Segments are uploaded in parallel, so the loss of a directory can leave a gap.
func findSegmentBeforeGap(remote fs.FS, entries []fs.DirEntry) (name string, err error) {
	next := uint64(1)
	if len(entries) > keptAuditSegmentCount {
		entries = entries[len(entries)-keptAuditSegmentCount:]
		next = auditarchive.ParseSegmentName(entries[0].Name())
	}
	lastSequences := make([]uint64, len(entries))
	var group errgroup.Group
	group.SetLimit(parallelUploadCount)
	for index, entry := range entries {
		group.Go(func() (err error) {
			lastSequences[index], err = readLastSequence(remote, entry.Name())
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return "", err
	}
	for index, entry := range entries {
		if next != 0 && auditarchive.ParseSegmentName(entry.Name()) > next {
			break
		}
		// The end of an unreadable segment is unknown, so it shows no gap.
		if next = 0; lastSequences[index] != 0 {
			name, next = entry.Name(), lastSequences[index]+1
		}
	}
	return name, nil
}

// readLastSequence reads only the header of the audit segment name. It returns 0 if that is unavailable or damaged.
func readLastSequence(remote fs.FS, name string) (uint64, error) {
	opened, err := remote.Open(name)
	if err != nil {
		return 0, ignoreUnavailable(err)
	}
	defer opened.Close()
	reader := bufio.NewReader(opened)
	if _, err := reader.Peek(1); err != nil && !errors.Is(err, io.EOF) {
		return 0, ignoreUnavailable(err)
	}
	if header, err := audit.ReadSegmentHeader(reader); err == nil {
		return header.LastSequence, nil
	}
	return 0, nil
}
