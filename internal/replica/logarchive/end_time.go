package logarchive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/storage"
)

// timeBoundary divides the entries of one file at End.Time.
type timeBoundary struct {
	file *file
	// end precedes the file's first entry after End.Time. If it has none, end is its last entry.
	end storage.Position
	// next is that first entry, and nextTime its time. Both are zero if the file has none.
	next     storage.Position
	nextTime model.Time
	// lastChange is the last entry up to end with a time or a write, or the zero value.
	lastChange storage.Position
	// lastTime is the latest time of an entry up to end, or 0.
	lastTime model.Time
	// isUnread is true if the file's floor has shown that it has no entry after End.Time. Only file and end are then set.
	isUnread bool
}

// precedesFile reports whether all entries of f follow b.next in the same history.
func (b timeBoundary) precedesFile(f *file) bool {
	return b.nextTime != 0 && f.previous.Index >= b.next.Index && b.file.containsPosition(f.previous)
}

// selectChainByTime ends the chain directly before the first entry after s.End.Time.
// Only that entry shows that none up to the time is missing.
func (s *search) selectChainByTime() (*Chain, error) {
	endTime := s.End.Time
	if s.Floor > endTime {
		return nil, fmt.Errorf("--until is %s, but the backup's state is of %s; use an earlier backup", endTime, s.Floor)
	}
	if s.End.Index != 0 {
		return s.selectChainByTimeAndEnd()
	}
	boundaries, err := s.listBoundaries()
	if err != nil {
		return nil, err
	}
	var first *timeBoundary
	for _, b := range boundaries {
		if b.next.Index > s.Start.Index && (first == nil || b.end.Index < first.end.Index) {
			first = &b
		}
	}
	if first == nil {
		lastFloor := s.Floor
		for _, f := range s.files {
			lastFloor = max(lastFloor, f.getFloor())
		}
		return nil, s.addDamage(fmt.Errorf(
			"--until is %s, but the log archive has no later entry; it ends at about %s. Omit --until to apply all of it", endTime, lastFloor))
	}
	chain, err := s.traceChain(first.end)
	if err != nil {
		return nil, s.addDamage(fmt.Errorf("the log up to %s cannot be applied, because %w", endTime, err))
	}
	if err := s.checkNoOtherHistory(chain, *first, boundaries); err != nil {
		return nil, err
	}
	extended, err := s.traceChain(first.next)
	if err != nil {
		return nil, err
	}
	if err := extended.checkSigner(); err != nil {
		return nil, err
	}
	return chain, s.checkNoFinalRecovery(extended, chain.End)
}

// checkNoFinalRecovery fails if a restore or a data loss follows the last entry of extended with a time up to s.End.Time.
// That recovery can have abandoned entries up to that time. extended has one entry after end, which is the first with a later time.
func (s *search) checkNoFinalRecovery(extended *Chain, end storage.Position) error {
	var recoveryIndex uint64
	lastTime := s.Floor
	for segment, err := range extended.ReadSegments() {
		if err != nil {
			return err
		}
		for _, entry := range segment.Entries {
			entryTime, _, err := describeEntry(entry)
			switch {
			case err != nil:
				return err
			case entryTime != 0 && entryTime <= s.End.Time:
				recoveryIndex, lastTime = 0, max(lastTime, entryTime)
			case isRecoveryEntry(entry):
				recoveryIndex = cmp.Or(recoveryIndex, entry.GetIndex())
			}
		}
	}
	if recoveryIndex == 0 {
		return nil
	}
	return s.addDamage(fmt.Errorf("--until is %s, but the log archive has no entry between %s and a restore or data loss at index %d, "+
		"which can have abandoned entries up to --until. Add the archive of the abandoned history with --archive, "+
		"or accept the earlier state by adding --log-end %s", s.End.Time, lastTime, recoveryIndex, end))
}

// isRecoveryEntry reports whether entry is a restore, or a cold start that accepts a data loss.
func isRecoveryEntry(entry *raftpb.Entry) bool {
	if storage.IsRestoreEntry(entry) {
		return true
	}
	data, err := storage.DecodeEntryData(entry)
	return err == nil && data.GetColdStart().GetDataLoss()
}

func (s *search) addDamage(err error) error { return errors.Join(append([]error{err}, s.damage...)...) }

// selectChainByTimeAndEnd shortens the chain that s.End.Index selects to s.End.Time.
func (s *search) selectChainByTimeAndEnd() (*Chain, error) {
	chain, err := s.selectChainByEnd()
	if err != nil {
		return nil, err
	}
	for segment, err := range chain.ReadSegments() {
		if err != nil {
			return nil, err
		}
		for _, entry := range segment.Entries {
			if entryTime, _, err := describeEntry(entry); err != nil {
				return nil, err
			} else if entryTime > s.End.Time {
				return s.traceChain(segment.GetPosition(entry.GetIndex() - 1))
			}
		}
	}
	return chain, nil
}

// listBoundaries returns the boundary of each file that can have an entry between the state and s.End.Time, or the first one after it.
func (s *search) listBoundaries() (boundaries []timeBoundary, err error) {
	// laterFiles are known to have only entries after s.End.Time, so they are not read again.
	var laterFiles []*file
	byFirstIndex := func(x, y *file) int { return cmp.Compare(x.previous.Index, y.previous.Index) }
	for _, f := range slices.SortedStableFunc(slices.Values(s.files), byFirstIndex) {
		switch {
		case f.hasOnlyRestore() || s.precedesState(f):
		case f.getFloor() <= s.End.Time:
			boundaries = append(boundaries, timeBoundary{file: f, end: f.last, isUnread: true})
		case slices.ContainsFunc(laterFiles, func(later *file) bool { return later.last == f.previous }),
			slices.ContainsFunc(boundaries, func(b timeBoundary) bool { return b.precedesFile(f) }),
			slices.ContainsFunc(laterFiles, func(later *file) bool { return later.containsPosition(f.previous) }):
			laterFiles = append(laterFiles, f)
		default:
			b, err := s.findBoundary(f)
			if err != nil {
				return nil, err
			}
			boundaries = append(boundaries, b)
		}
	}
	return boundaries, nil
}

func (s *search) findBoundary(f *file) (timeBoundary, error) {
	b := timeBoundary{file: f, end: f.previous}
	for segment, err := range f.readVerifiedRange(f.previous.Index, f.last.Index) {
		if err != nil {
			return b, err
		}
		for _, entry := range segment.Entries {
			entryTime, hasWrites, err := describeEntry(entry)
			if err != nil {
				return b, fmt.Errorf("%s: %w", f, err)
			}
			if entryTime > s.End.Time {
				b.next, b.nextTime = b.end.ChainEntry(entry), entryTime
				return b, nil
			}
			if b.end = b.end.ChainEntry(entry); entryTime != 0 || hasWrites {
				b.lastChange, b.lastTime = b.end, max(b.lastTime, entryTime)
			}
		}
	}
	return b, nil
}

// describeEntry returns the time to which entry raises a lower floor, or 0 if it has no valid clock.
func describeEntry(entry *raftpb.Entry) (entryTime model.Time, hasWrites bool, err error) {
	if storage.IsRestoreEntry(entry) {
		return 0, false, nil
	}
	data, err := storage.DecodeEntryData(entry)
	if err != nil {
		return 0, false, fmt.Errorf("entry %d: %w", entry.GetIndex(), err)
	}
	if interval, failure := evidence.ValidateRecord(data.GetClock(), 0); data.GetClock() != nil && failure == nil {
		entryTime = interval.Earliest
	}
	return entryTime, len(data.GetProposals()) > 0, nil
}

// checkNoOtherHistory fails if another history differs or may differ from chain up to s.End.Time. chain ends at first.
func (s *search) checkNoOtherHistory(chain *Chain, first timeBoundary, boundaries []timeBoundary) error {
	var others []timeBoundary
	for _, b := range boundaries {
		if chain.containsPosition(b.end) {
			continue
		}
		if b.isUnread {
			var err error
			if b, err = s.findBoundary(b.file); err != nil {
				return err
			}
		}
		if s.isOtherHistory(chain, first, b) {
			others = append(others, b)
		}
	}
	if len(others) == 0 {
		return nil
	}
	var descriptions []string
	for _, b := range append(others, first) {
		isContinued := slices.ContainsFunc(others, func(other timeBoundary) bool {
			return other.end.Index > b.end.Index && other.file.containsPosition(b.end)
		})
		if !isContinued || b == first {
			_, description := s.describeHistory(b.file, b.end, fmt.Sprint("reaches --until with entry ", b.end))
			descriptions = append(descriptions, description)
		}
	}
	slices.Sort(descriptions)
	return s.addDamage(fmt.Errorf("the log archive has a fork before --until, which is %s. Omit the archives of the abandoned history, "+
		"or select a history by adding --log-end:\n%s", s.End.Time, strings.Join(slices.Compact(descriptions), "\n")))
}

// isOtherHistory takes a boundary whose end is not in chain.
func (s *search) isOtherHistory(chain *Chain, first, b timeBoundary) bool {
	if b.lastTime > s.Floor && !chain.containsPosition(b.lastChange) {
		return true
	}
	if other, err := s.traceChain(b.end); err == nil {
		// The histories agree if the other one only adds entries without a time or a write, as a later recovery does.
		return !other.containsPosition(chain.End) || b.lastChange.Index > chain.End.Index
	}
	// The file follows a gap. If it precedes the entry that ends chain, it is of another history, whose gap can include the time.
	return b.nextTime != 0 && b.nextTime < first.nextTime
}
