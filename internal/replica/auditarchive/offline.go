package auditarchive

import (
	"cmp"
	"context"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// The methods in this file replace Run while a restore builds a data directory.

// selectedSegment is a segment that a restore takes from source.
type selectedSegment struct {
	*wire.SegmentHeader
	source *Copy
}

// visitSelectedSegments verifies the segments of sources that start at or before lastSequence and overlap none of present,
// and calls visit for each, concurrently. Each voter chooses its own segment boundaries,
// so it prefers the source with the most records, and skips overlapping segments.
func visitSelectedSegments(sources []*Copy, lastSequence uint64, present []*segment, visit func(selectedSegment, []byte) error) error {
	byRecordCount := func(x, y *Copy) int { return cmp.Compare(y.countRecords(), x.countRecords()) }
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(getParallelDecodeCount())
	for _, source := range slices.SortedStableFunc(slices.Values(sources), byRecordCount) {
		for _, added := range source.segments {
			position := findPosition(present, added.FirstSequence)
			if ctx.Err() != nil || added.FirstSequence > lastSequence ||
				position < len(present) && present[position].FirstSequence <= added.LastSequence {
				continue
			}
			group.Go(func() error {
				decoded, err := source.readVerifiedSegment(added.SegmentHeader)
				if err != nil {
					return source.archive.skipUnavailable(err)
				}
				return visit(selectedSegment{added.SegmentHeader, source}, decoded.encoded)
			})
			present = slices.Insert(present, position, added)
		}
	}
	return group.Wait()
}

// VerifyImport fails if ImportSegments would refuse sources for an empty archive.
func VerifyImport(sources []*Copy, lastSequence uint64) error {
	return visitSelectedSegments(sources, lastSequence, nil, func(selectedSegment, []byte) error { return nil })
}

// ImportSegments verifies the segments of sources that start at or before lastSequence, and links or copies them into the archive.
func (a *Archive) ImportSegments(sources []*Copy, lastSequence uint64) error {
	present, err := a.listSegments()
	if err != nil {
		return err
	}
	return cmp.Or(visitSelectedSegments(sources, lastSequence, present, a.linkOrCopySegment), durable.SyncDirectory(a.options.Directory))
}

func (a *Archive) linkOrCopySegment(s selectedSegment, encoded []byte) error {
	targetPath := a.getPath(s.SegmentHeader)
	if os.Link(s.source.archive.getPath(s.SegmentHeader), targetPath) == nil {
		return durable.SyncFile(targetPath) // The tool that has copied the source to this machine may not have synced it.
	}
	// durable.WriteFile has one temporary name in a directory, so concurrent copies cannot use it.
	copyPath := targetPath + ".copy"
	if err := cmp.Or(os.WriteFile(copyPath, encoded, 0o600), durable.SyncFile(copyPath)); err != nil {
		return err
	}
	return os.Rename(copyPath, targetPath)
}

// SealDueRecords seals every segment that is due in the state of reader. It deletes no segment by age or size.
func (a *Archive) SealDueRecords(reader *queries.Reader) error {
	m := &a.maintainer
	m.summary = reader.GetSummary()
	for {
		isDue, err := m.readDueRecords(reader.OpenAuditLog())
		m.catalog.Store(
			&catalog{historyID: m.summary.GetAuditHead().HistoryID, isVoter: true, segments: m.segments, backlogFloor: m.backlog.Floor},
		)
		if err != nil || !isDue {
			return err
		}
		if err := m.sealRecords(); err != nil {
			return err
		}
	}
}
