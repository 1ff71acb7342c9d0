package logarchive

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
)

// A part is an object with some segments of a file that still grows. FindChain reads it as a file.
// Once the whole file is stored, its parts are deleted, possibly while a search reads them.
const (
	partSeparator = ".part-"
	// partRangeFormat has the indexes of a part's first and last entry. Version 0.5.0 wrote a byte offset instead.
	partRangeFormat = "%020d-%020d" + fileSuffix
)

// Extent describes the intact segments at the start of some bytes of a file.
type Extent struct {
	SizeBytes             int
	FirstIndex, LastIndex uint64
}

// MeasureSegments verifies the consecutive segments at the start of content.
func MeasureSegments(content []byte) (extent Extent) {
	var last *Segment
	for reader := bytes.NewReader(content); reader.Len() > 0; {
		segment, err := ReadSegment(reader)
		if err != nil || last != nil && segment.Previous != last.Last {
			break
		}
		if last == nil {
			extent.FirstIndex = segment.Previous.Index + 1
		}
		last, extent.LastIndex, extent.SizeBytes = segment, segment.Last.Index, len(content)-reader.Len()
	}
	return extent
}

// GetPartName returns the name of a part of the file name. Parts with one name have the same entries, so either may replace the other.
func GetPartName(name string, extent Extent) string {
	return strings.TrimSuffix(name, fileSuffix) + partSeparator + fmt.Sprintf(partRangeFormat, extent.FirstIndex, extent.LastIndex)
}

// ParsePartName returns the name of the whole file if name is that of a part. lastIndex is 0 if name does not state it.
func ParsePartName(name string) (wholeName string, lastIndex uint64, isPart bool) {
	stem, indexes, isPart := strings.Cut(name, partSeparator)
	_, _ = fmt.Sscanf(indexes, partRangeFormat, new(uint64), &lastIndex) // A failure leaves lastIndex 0.
	return stem + fileSuffix, lastIndex, isPart
}

// deletedPartError reports that a listed part no longer exists.
type deletedPartError struct{ error }

func isDeletedPart(err error) bool {
	_, isDeleted := errors.AsType[deletedPartError](err)
	return isDeleted
}

// markDeletedPart returns err, which a read of f has returned, as a deletedPartError if that applies.
func (f *file) markDeletedPart(err error) error {
	if _, _, isPart := ParsePartName(f.path); !isPart || !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.isDeleted.Store(true)
	return deletedPartError{err}
}

// replaceDeletedParts replaces the parts among files that were deleted before their scan by their whole files.
func replaceDeletedParts(files []*file, isTrusted TrustFunc) []*file {
	var result []*file
	for _, f := range files {
		wholeName, _, _ := ParsePartName(f.path)
		if !isDeletedPart(f.damage) {
			result = append(result, f)
		} else if !slices.ContainsFunc(result, func(other *file) bool { return other.path == wholeName }) {
			result = append(result, scanFile(f.source, wholeName, isTrusted))
		}
	}
	slices.SortStableFunc(result, func(x, y *file) int { return strings.Compare(x.path, y.path) })
	return result
}

// replaceParts returns files, which are in a chain that ends at c.End, with the leading parts of one file replaced by that file.
func (c *Chain) replaceParts(files []*file) ([]*file, error) {
	wholeName, _, _ := ParsePartName(files[0].path)
	whole, end := scanFile(files[0].source, wholeName, nil), c.End
	rest, stem := files[1:], strings.TrimSuffix(wholeName, fileSuffix)
	for len(rest) > 0 && rest[0].source.Name == whole.source.Name && strings.HasPrefix(rest[0].path, stem) {
		rest = rest[1:]
	}
	if len(rest) > 0 {
		end = rest[0].previous
	}
	// The hash at end authenticates the entries before it.
	if !whole.containsPosition(end) {
		return nil, errors.Join(fmt.Errorf("%s was deleted, and %s lacks entry %s", files[0], whole, end), whole.damage)
	}
	return append([]*file{whole}, rest...), nil
}
