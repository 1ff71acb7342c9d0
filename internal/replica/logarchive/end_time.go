package logarchive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/storage"
)

// selectChainByTime ends the chain directly before the first entry after s.End.Time.
// Only that entry shows that none up to the time is missing.
func (s *search) selectChainByTime() (*Chain, error) {
	endTime := s.End.Time
	if s.Floor > endTime {
		return nil, fmt.Errorf("--until is %s, but the backup's state is of %s; use an earlier backup", endTime, s.Floor)
	}
	var end *storage.Position
	lastFloor := s.Floor
	byFirstIndex := func(x, y *file) int { return cmp.Compare(x.previous.Index, y.previous.Index) }
	for _, f := range slices.SortedFunc(slices.Values(s.files), byFirstIndex) {
		lastFloor = max(lastFloor, f.getFloor())
		if f.getFloor() <= endTime || f.last.Index <= s.Start.Index || end != nil && f.previous.Index >= end.Index {
			continue
		}
		if found, err := s.findPositionAtTime(f); err != nil {
			return nil, err
		} else if found != nil && (end == nil || found.Index < end.Index) {
			end = found
		}
	}
	if end == nil {
		return nil, errors.Join(append([]error{
			fmt.Errorf(
				"--until is %s, but the log archive has no later entry; it ends at about %s. Omit --until to apply all of it",
				endTime,
				lastFloor,
			),
		}, s.damage...)...)
	}
	chain, err := s.traceChain(*end)
	if err != nil {
		return nil, errors.Join(append([]error{fmt.Errorf("the log up to %s cannot be applied, because %w", endTime, err)}, s.damage...)...)
	}
	return chain, nil
}

// findPositionAtTime returns the position before the first entry of f that follows both the state and s.End.Time, or nil.
func (s *search) findPositionAtTime(f *file) (*storage.Position, error) {
	for segment, err := range f.readVerifiedRange(s.Start.Index, f.last.Index) {
		if err != nil {
			return nil, err
		}
		for _, entry := range segment.Entries {
			if storage.IsRestoreEntry(entry) {
				continue
			}
			data, err := storage.DecodeEntryData(entry)
			if err != nil {
				return nil, fmt.Errorf("%s: entry %d: %w", f, entry.GetIndex(), err)
			}
			if interval, failure := evidence.ValidateRecord(
				data.GetClock(),
				0,
			); data.GetClock() != nil && failure == nil &&
				interval.Earliest > s.End.Time {
				return new(segment.GetPosition(entry.GetIndex() - 1)), nil
			}
		}
	}
	return nil, nil
}
