package auditarchive

import (
	"cmp"
	"fmt"
	"os"
	"slices"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/state/queries"
)

// The methods in this file replace Run while a restore builds a data directory.

// ImportSegments links or copies into the archive the segments of sourceDirectories that start at or before lastSequence.
// Each voter chooses its own segment boundaries, so it prefers the source with the most records, and skips overlapping segments.
func (a *Archive) ImportSegments(sourceDirectories []string, lastSequence uint64) error {
	type source struct {
		*Archive
		segments    []*segment
		recordCount uint64
	}
	present, err := a.listSegments()
	if err != nil {
		return err
	}
	sources := make([]source, len(sourceDirectories))
	for index, directory := range sourceDirectories {
		s := &sources[index]
		s.Archive = New(Options{Directory: directory})
		s.segments, err = s.readHeaders(func(path, cause string) error {
			return fmt.Errorf("audit segment %s is damaged: %s; move it away to continue without its records", path, cause)
		})
		if err != nil {
			return err
		}
		for _, counted := range s.segments {
			s.recordCount += counted.LastSequence - counted.FirstSequence + 1
		}
	}
	slices.SortStableFunc(sources, func(x, y source) int { return cmp.Compare(y.recordCount, x.recordCount) })
	for _, s := range sources {
		for _, added := range s.segments {
			position := findPosition(present, added.FirstSequence)
			if added.FirstSequence > lastSequence || position < len(present) && present[position].FirstSequence <= added.LastSequence {
				continue
			}
			if err := linkOrCopyFile(s.getPath(added.SegmentHeader), a.getPath(added.SegmentHeader)); err != nil {
				return err
			}
			present = slices.Insert(present, position, added)
		}
	}
	return durable.SyncDirectory(a.options.Directory)
}

func linkOrCopyFile(sourcePath, targetPath string) error {
	if os.Link(sourcePath, targetPath) == nil {
		return nil
	}
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return durable.WriteFile(targetPath, source)
}

// SealDueRecords seals every segment that is due in the state of reader. It deletes no segment by age or size.
func (a *Archive) SealDueRecords(reader *queries.Reader) error {
	m := &a.maintainer
	m.summary = reader.GetSummary()
	for {
		isDue, err := m.readDueRecords(reader.OpenAuditLog())
		m.catalog.Store(&catalog{historyID: m.summary.GetAuditHead().HistoryID, isVoter: true, segments: m.segments})
		if err != nil || !isDue {
			return err
		}
		if err := m.sealRecords(); err != nil {
			return err
		}
	}
}
