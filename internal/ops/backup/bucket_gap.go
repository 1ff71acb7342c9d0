package backup

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"slices"

	"polaris.example/grantd/internal/ops/objectstore"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/storage"
)

const (
	// gapNameFormat has the indexes of an object's first and last entry, so objects with one name have the same entries.
	// It sorts after the names of the generation's own files.
	gapNameFormat     = "gap-%020d-%020d.entries"
	maxGapObjectBytes = 8 << 20
)

// fillLogGap extends the log of the adopted generation, which only the bucket has, up to the directory's first backup.
// It adds objects and changes none, and gives up if no voter has the next entry.
func (f *follower) fillLogGap(ctx context.Context) error {
	// Only uploadLog proves that the prefix is this directory's.
	if f.adopted == nil || f.isGapProcessed || f.uploader.closedNumber.Load() == 0 {
		return nil
	}
	numbers, err := listGenerations(f.uploader.bucket)
	index := slices.IndexFunc(numbers, func(number int) bool { return number > f.adoptedNumber })
	if err != nil || index < 0 {
		return err
	}
	successor, err := readManifest(f.uploader.bucket.Join(getGenerationName(numbers[index])))
	if err != nil {
		return err
	}
	generation := f.uploader.bucket.Join(getGenerationName(f.adoptedNumber))
	last, err := readLastPosition(generation, *f.adopted)
	for err == nil && last.Index < successor.Backup.Index {
		var content []byte
		firstIndex := last.Index + 1
		if content, last, err = f.fetchSegments(ctx, last, successor.Backup.Index); err != nil || len(content) == 0 {
			break
		}
		err = generation.PutObject(ctx, fmt.Sprintf(gapNameFormat, firstIndex, last.Index), bytes.NewReader(content), int64(len(content)))
	}
	if f.isGapProcessed = err == nil; f.isGapProcessed && last.Index < successor.Backup.Index {
		f.Logger.Warn("the log in the bucket keeps a gap", "first_index", last.Index+1, "last_index", successor.Backup.Index)
	}
	return err
}

// readLastPosition returns the last intact entry of the last log object of generation, or else the position of its backup.
func readLastPosition(generation objectstore.Location, backup Description) (storage.Position, error) {
	last := storage.NewPosition(backup.Index, backup.LogHash)
	entries, err := generation.ReadDir(".")
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return !logarchive.IsFileName(entry.Name()) })
	if err != nil || len(entries) == 0 {
		return last, err
	}
	content, err := generation.ReadFile(entries[len(entries)-1].Name())
	for reader := bytes.NewReader(content); ; {
		segment, damage := logarchive.ReadSegment(reader)
		if damage != nil {
			return last, ignoreUnavailable(err)
		}
		last = segment.Last
	}
}

// fetchSegments returns the segments after last and their end, until they include endIndex or fill an object.
func (f *follower) fetchSegments(ctx context.Context, last storage.Position, endIndex uint64) ([]byte, storage.Position, error) {
	var content []byte
	for last.Index < endIndex && len(content) < maxGapObjectBytes {
		response, segment, err := fetchSegment(ctx, f.cluster, last, false)
		if err != nil || segment == nil || response.HistoryId != f.adopted.HistoryID {
			return content, last, err
		}
		content, last = append(content, response.Segment...), segment.Last
	}
	return content, last, nil
}
