package auditarchive

import (
	"cmp"
	"io"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// The methods in this file replace Run while a restore builds a data directory.

// ImportSegments links or copies into the archive the segments of sources that start at or before lastSequence.
// Each voter chooses its own segment boundaries, so it prefers the source with the most records, and skips overlapping segments.
func (a *Archive) ImportSegments(sources []*Copy, lastSequence uint64) error {
	present, err := a.listSegments()
	if err != nil {
		return err
	}
	byRecordCount := func(x, y *Copy) int { return cmp.Compare(y.countRecords(), x.countRecords()) }
	var group errgroup.Group
	group.SetLimit(parallelHeaderCount)
	for _, source := range slices.SortedStableFunc(slices.Values(sources), byRecordCount) {
		for _, added := range source.segments {
			position := findPosition(present, added.FirstSequence)
			if added.FirstSequence > lastSequence || position < len(present) && present[position].FirstSequence <= added.LastSequence {
				continue
			}
			group.Go(func() error { return source.linkOrCopySegment(added.SegmentHeader, a.getPath(added.SegmentHeader)) })
			present = slices.Insert(present, position, added)
		}
	}
	return cmp.Or(group.Wait(), durable.SyncDirectory(a.options.Directory))
}

func (c *Copy) linkOrCopySegment(header *wire.SegmentHeader, targetPath string) error {
	if os.Link(c.archive.getPath(header), targetPath) == nil {
		return nil
	}
	source, err := c.archive.files.Open(getFileName(header))
	if err != nil {
		return err
	}
	defer source.Close()
	// durable.WriteFile has one temporary name in a directory, so concurrent copies cannot use it.
	target, err := os.OpenFile(targetPath+".copy", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	if err = cmp.Or(err, target.Sync(), target.Close()); err != nil {
		return err
	}
	return os.Rename(target.Name(), targetPath)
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
