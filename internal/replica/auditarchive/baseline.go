package auditarchive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/durable"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/pastaccess"
	"polaris.example/grantd/internal/wire"
)

// A baseline is a directory of segments, named HISTORY-SEQUENCE. Each voter saves its own from its state,
// and fetches only those that precede its oldest.
const (
	baselinesDirectory = "baselines"
	baselineNameFormat = "%016x-%020d"
	unfinishedBaseline = "unfinished"
	// A baseline is due once the records since the last are this old, so a lookup works until about this long before the retention's end.
	// A short retention lowers the age to a quarter of itself.
	maxBaselineAge = 7 * 24 * time.Hour
	// It is also due after this many segments, which bounds the filters that a lookup reads. Polaris seals them in about a day.
	// A larger baseline waits for segmentsPerBaselinePart times its own count, so baselines add little to the archive's size and cost.
	minSegmentsPerBaseline, segmentsPerBaselinePart = 3000, 10
	// baselineDelay follows the start of the process and a failure, so that no baseline competes with a recovery.
	baselineDelay                   = 10 * time.Minute
	eventsPerRecord, recordsPerPart = 8, 1024
)

var errBaselineInterrupted = errors.New("the archive is stopping, or the baseline has taken too long")

// savedBaseline is one directory.
type savedBaseline struct {
	auditlog.Baseline
	historyID, sizeBytes uint64
	// isDamaged is set by any goroutine that fails to read a part.
	isDamaged atomic.Bool
}

func (a *Archive) getBaselinePath(b *savedBaseline) string {
	return filepath.Join(a.options.Directory, baselinesDirectory, fmt.Sprintf(baselineNameFormat, b.historyID, b.Sequence))
}

func getPartPath(directory string, header *wire.SegmentHeader) string {
	return filepath.Join(directory, getFileName(header))
}

func (a *Archive) getBaselines() []*savedBaseline {
	if baselines := a.baselines.Load(); baselines != nil {
		return *baselines
	}
	return nil
}

// ListBaselines implements auditlog.BaselineArchive.
func (a *Archive) ListBaselines(historyID uint64) (baselines []*auditlog.Baseline) {
	for _, b := range a.getBaselines() {
		if b.historyID == historyID && !b.isDamaged.Load() {
			baselines = append(baselines, &b.Baseline)
		}
	}
	return baselines
}

// readBaselinePart is readSegment for a header with a baseline_sequence.
func (a *Archive) readBaselinePart(header *wire.SegmentHeader, read func(fs.File) error) error {
	baselines := a.getBaselines()
	position := slices.IndexFunc(baselines, func(b *savedBaseline) bool {
		return b.historyID == header.HistoryId && b.Sequence == header.BaselineSequence
	})
	if position < 0 {
		return errors.New("the retention has removed the baseline")
	}
	file, err := os.Open(getPartPath(a.getBaselinePath(baselines[position]), header))
	if err == nil {
		defer file.Close()
		err = read(file)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil {
		baselines[position].isDamaged.Store(true)
	}
	return err
}

// loadBaselines deletes the directories that are not whole baselines. Their content can be saved again.
func (a *Archive) loadBaselines() (baselines []*savedBaseline, err error) {
	root := filepath.Join(a.options.Directory, baselinesDirectory)
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		b, path := &savedBaseline{}, filepath.Join(root, entry.Name())
		if _, nameError := fmt.Sscanf(entry.Name(), baselineNameFormat, &b.historyID, &b.Sequence); nameError == nil && b.readParts(path) {
			baselines = append(baselines, b)
		} else {
			err = cmp.Or(err, os.RemoveAll(path))
		}
	}
	return baselines, ignoreAbsence(err)
}

// readParts reports whether directory has consecutive parts from the first to the last.
func (b *savedBaseline) readParts(directory string) (isWhole bool) {
	for header := (&wire.SegmentHeader{}); !header.IsLastBaselinePart; {
		file, err := os.Open(getPartPath(directory, &wire.SegmentHeader{FirstSequence: header.LastSequence + 1}))
		if err != nil {
			return false
		}
		previousSequence := header.LastSequence
		header, err = audit.ReadSegmentHeader(file)
		information, statError := file.Stat()
		if cmp.Or(err, statError, file.Close()) != nil || header.BaselineSequence != b.Sequence || header.LastSequence <= previousSequence {
			return false
		}
		b.Parts, b.Floor, b.sizeBytes = append(b.Parts, header), model.Time(header.MaxFloorUnixNanos), b.sizeBytes+uint64(information.Size())
	}
	return true
}

// maintainBaselines deletes the baselines that no lookup can use, and saves one if that is due.
func (m *maintainer) maintainBaselines() (err error) {
	baselines, head := slices.Clone(m.getBaselines()), m.summary.GetAuditHead()
	if m.baselines.Load() == nil {
		if baselines, err = m.loadBaselines(); err != nil {
			return err
		}
		m.nextBaselineAt = m.readClock().Add(baselineDelay)
	}
	firstSequence := m.FindCompleteSequence(head.HistoryID, m.backlog.FirstSequence)
	baselines = slices.DeleteFunc(baselines, func(b *savedBaseline) bool {
		// Records that are missing after a baseline may still be fetched, unless they are older than all segments.
		isExpired := len(m.segments) > 0 && b.Sequence+1 < m.segments[0].FirstSequence
		isUseless := b.historyID != head.HistoryID || b.isDamaged.Load() || isExpired
		if isUseless {
			err = cmp.Or(err, os.RemoveAll(m.getBaselinePath(b)))
		}
		return isUseless
	})
	m.baselines.Store(&baselines)
	if err != nil || !m.isBaselineDue(baselines, firstSequence) {
		return err
	}
	m.nextBaselineAt = m.readClock().Add(baselineDelay)
	saved, err := m.saveBaseline()
	if saved != nil {
		m.baselines.Store(new(append(slices.Clip(baselines), saved)))
	}
	return err
}

// isBaselineDue takes the sequence from which the archive has every record.
func (m *maintainer) isBaselineDue(baselines []*savedBaseline, firstSequence uint64) bool {
	last := &savedBaseline{}
	if len(baselines) > 0 {
		last = baselines[len(baselines)-1]
	}
	later := m.segments[findPosition(m.segments, last.Sequence+1):]
	switch {
	case m.readClock().Before(m.nextBaselineAt), m.summary.GetLastAuditSequence() <= last.Sequence:
		return false
	case last.Sequence+1 < firstSequence, last.Sequence == 0 && pastaccess.NeedsBaseline(m.summary):
		return true
	case len(later) == 0:
		return false
	}
	// The first records of a cluster have no floor.
	age := m.summary.Floor.Sub(model.Time(later[0].MaxFloorUnixNanos))
	return age >= min(maxBaselineAge, m.summary.GetAuditHead().MaxAge/4) ||
		len(later) >= max(minSegmentsPerBaseline, segmentsPerBaselinePart*len(last.Parts)) ||
		slices.ContainsFunc(later, func(s *segment) bool { return s.HasUnknownCascade || !s.HasValidityKeys })
}

// saveBaseline returns nil and no error if the state cannot be a baseline yet.
func (m *maintainer) saveBaseline() (*savedBaseline, error) {
	reader := m.cluster.NewReader()
	if reader == nil {
		return nil, nil
	}
	defer reader.Close()
	summary := reader.GetSummary()
	if !reader.CanBeBaseline() {
		return nil, nil
	}
	w := &baselineWriter{
		saved: &savedBaseline{
			historyID: summary.GetHistoryID(),
			Baseline:  auditlog.Baseline{Sequence: summary.GetLastAuditSequence(), Floor: summary.Floor},
		},
		directory: filepath.Join(m.options.Directory, baselinesDirectory, unfinishedBaseline),
		builder:   audit.SegmentBuilder{AfterStep: m.builder.AfterStep},
	}
	// The check index keeps what the baseline needs for model.RetryWindow.
	deadline := m.readClock().Add(overdueAge)
	err := cmp.Or(os.RemoveAll(w.directory), durable.CreateDirectory(filepath.Dir(w.directory)), durable.CreateDirectory(w.directory))
	if err == nil {
		err = reader.WalkBaseline(func(call *pb.AuditCall) error {
			if m.builder.FinishStep(); m.isStopping() || m.readClock().After(deadline) {
				return errBaselineInterrupted
			}
			partCount := len(w.saved.Parts)
			err := w.addCall(call)
			// The state keeps only a limited backlog, so sealing must continue meanwhile.
			for hasProgressed := len(w.saved.Parts) > partCount; hasProgressed; {
				hasProgressed, _ = m.advanceSegments()
			}
			return err
		})
	}
	if err == nil {
		err = w.writePart(true)
	}
	if err == nil {
		err = os.Rename(w.directory, m.getBaselinePath(w.saved))
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("save a baseline for past lookups: %w", err), os.RemoveAll(w.directory))
	}
	return w.saved, nil
}

// baselineWriter stores events as the parts of one baseline. Its records form a hash chain of their own.
type baselineWriter struct {
	saved     *savedBaseline
	directory string
	builder   audit.SegmentBuilder
	// records are those of the next part.
	records      []*wire.SegmentRecord
	lastSequence uint64
}

func (w *baselineWriter) addCall(call *pb.AuditCall) (err error) {
	if len(w.records) == 0 || len(w.records[len(w.records)-1].Record.Calls) == eventsPerRecord {
		if len(w.records) == recordsPerPart {
			err = w.writePart(false)
		}
		w.addRecord()
	}
	record := w.records[len(w.records)-1].Record
	record.Calls = append(record.Calls, call)
	return err
}

func (w *baselineWriter) addRecord() {
	w.lastSequence++
	record := &pb.AuditRecord{Sequence: w.lastSequence, TimeFloor: w.saved.Floor.ToProto()}
	w.records = append(w.records, &wire.SegmentRecord{Record: record})
}

func (w *baselineWriter) writePart(isLast bool) error {
	if len(w.records) == 0 {
		w.addRecord()
	}
	var hash []byte
	for _, record := range w.records {
		record.Record.PreviousHash = hash
		if err := audit.SealRecord(record.Record); err != nil {
			return err
		}
		hash = record.Record.Hash
	}
	w.builder.Reset(w.saved.historyID)
	w.builder.MarkBaselinePart(w.saved.Sequence, isLast)
	encoded, err := w.builder.EncodeRecords(w.records)
	if err != nil {
		return err
	}
	header, err := audit.ReadSegmentHeader(bytes.NewReader(encoded))
	w.records, w.saved.Parts, w.saved.sizeBytes = nil, append(w.saved.Parts, header), w.saved.sizeBytes+uint64(len(encoded))
	return cmp.Or(err, durable.WriteFile(getPartPath(w.directory, header), bytes.NewReader(encoded)))
}
