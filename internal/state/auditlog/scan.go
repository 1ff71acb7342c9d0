package auditlog

import (
	"bytes"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	// The audit log has no secondary index, which would cost every write two random inserts. A query
	// skips segments by their filters, searches the other encoded records, and decodes only likely matches.
	maxSearchedBytes = 16 << 20
	// maxDecodedBytes ends a page of a query, an export or a watch.
	maxDecodedBytes = 1 << 20
	// groupProbeBytes is what looking one group up in the filter of a segment counts toward maxSearchedBytes.
	groupProbeBytes = 1 << 10
)

// cascadesField is the encoding of Change.cascades, which every record with a cascade contains.
var cascadesField = []byte{11 << 3, 1}

// groupFieldTags are the encoded tags of Change.group and Change.member_group.
var groupFieldTags = [][]byte{protowire.AppendTag(nil, 20, protowire.BytesType), protowire.AppendTag(nil, 21, protowire.BytesType)}

// pageBudget counts the work of one page.
type pageBudget struct{ searchedBytes, decodedBytes int }

func (b *pageBudget) isExhausted() bool {
	return b.searchedBytes >= maxSearchedBytes || b.decodedBytes >= maxDecodedBytes
}

// recordRange is the records of one window from the sequence first to last.
type recordRange struct {
	prefix      byte
	first, last uint64
}

func (s recordRange) getKeyBounds() (lower, upper []byte) {
	return newSequencePrefix(s.prefix, s.first), newSequencePrefix(s.prefix, s.last+1)
}

// eventPosition selects the last record to read, and how many of its events.
type eventPosition struct {
	sequence   uint64
	eventCount int
}

// recordFilter selects a superset of the records that a scan needs, without decoding them.
type recordFilter struct {
	startTime, endTime model.Time
	isSecurityOnly     bool
	keys               audit.SearchKeys
	// A record is selected if it contains text, names one of groups, or is one of setChanges.
	text       []byte
	groups     map[string]bool
	setChanges setChangeList
	// grantees are those whose ends by cascade the scan needs.
	grantees []string
	// listsHiddenEnds is set if the scan names no grantee, and its resource or scope can exclude the cause of an end that it includes.
	listsHiddenEnds bool
}

// canEndOtherResources reports whether change can end grants whose resources it does not name.
func canEndOtherResources(change *pb.Change) bool {
	return audit.IsCascade(change) && change.Kind != pb.Change_GRANT_REVOKED
}

// needsEnds reports whether the scan can select an end by cascade of record.
func (f *recordFilter) needsEnds(record *pb.AuditRecord) bool {
	return f.grantees != nil || f.listsHiddenEnds && audit.HasChange(record, canEndOtherResources)
}

func (f *recordFilter) selectsRecord(sequence uint64, encoded []byte) bool {
	return bytes.Contains(encoded, f.text) || f.grantees != nil && bytes.Contains(encoded, cascadesField) ||
		f.mayNameGroup(encoded) || f.setChanges.hasChangeIn(sequence, sequence)
}

func (f *recordFilter) mayNameGroup(encoded []byte) bool {
	if len(f.groups) == 0 {
		return false
	}
	for _, tag := range groupFieldTags {
		for _, rest, isFound := bytes.Cut(encoded, tag); isFound; _, rest, isFound = bytes.Cut(rest, tag) {
			if name, _ := protowire.ConsumeBytes(rest); f.groups[string(name)] {
				return true
			}
		}
	}
	return false
}

// scan reads the records that a filter selects, from next downward, until the budget is exhausted.
type scan struct {
	*Reader
	*pageBudget
	recordFilter
	// visitRecord returns false to end the scan at that record.
	visitRecord func(*wire.SegmentRecord) bool

	next      eventPosition
	gaps      []*pb.AuditGap
	isStopped bool
}

// scanSpans reads each record from the best source that has it: a segment, the complete window, or the security window.
func (s *scan) scanSpans() {
	complete, security := s.getReadableWindow(), &s.Chain.security
	stored := s.findFirstRecord(complete, 0)
	firstSecurity := s.findFirstRecord(security, 0)
	if firstSecurity.offset == 0 {
		firstSecurity.sequence = 1 // No security record has been dropped.
	}
	for s.next.sequence > 0 && s.err == nil && !s.hasEnded() {
		span := s.findSpan(s.next.sequence, stored)
		hasSecurityRecords := s.isSecurityOnly && s.next.sequence >= firstSecurity.sequence
		switch {
		case hasSecurityRecords && (len(s.text) == 0 || s.grantees == nil): // The scan names no subject.
			s.scanWindow(security, firstSecurity.sequence)
		case span.isSegment():
			s.scanSegment(span)
		case s.next.sequence >= stored.sequence:
			s.scanWindow(complete, max(span.FirstSequence, stored.sequence))
		case hasSecurityRecords:
			s.scanWindow(security, max(span.FirstSequence, firstSecurity.sequence))
		default:
			s.addGap(span, span.Absence)
			s.scanWindow(security, span.FirstSequence)
		}
	}
}

func (s *scan) hasEnded() bool { return s.isStopped || s.isExhausted() }

func (s *scan) overlapsTime(span Span) bool {
	return model.Time(span.MaxFloorUnixNanos) >= s.startTime && model.Time(span.MinFloorUnixNanos) < s.endTime
}

func (s *scan) addGap(span Span, cause pb.AuditGap_Cause) {
	if s.overlapsTime(span) {
		s.gaps = audit.AppendGaps(s.gaps, span.toGap(cause))
	}
}

// skipTo moves the scan down to the end of the record with the given sequence.
func (s *scan) skipTo(sequence uint64) {
	if sequence < s.next.sequence {
		s.next = eventPosition{sequence, math.MaxInt}
	}
}

// readRecord visits record, and returns false if the scan ends within it.
func (s *scan) readRecord(record *wire.SegmentRecord) bool {
	s.skipTo(record.Record.Sequence)
	if !s.visitRecord(record) {
		s.isStopped = true
		return false
	}
	s.skipTo(record.Record.Sequence - 1)
	return true
}

// scanWindow reads the records of w down to the sequence first.
func (s *scan) scanWindow(w *window, first uint64) {
	minKeyFloor := s.startTime
	if minKeyFloor <= s.Chain.maxLoweredFloor {
		minKeyFloor = min(minKeyFloor, s.Chain.minLoweredFloor)
	}
	records := recordRange{
		w.prefix,
		max(first, s.findFirstRecord(w, minKeyFloor).sequence),
		min(s.next.sequence, s.findFirstRecord(w, s.endTime).sequence-1),
	}
	isDone := true
	if lower, upper := records.getKeyBounds(); records.first <= records.last {
		s.setError(s.Store.ScanReverse(lower, upper, func(key, value []byte) bool {
			s.skipTo(parseRecordKey(key).sequence)
			isDone = !s.hasEnded()
			if !isDone {
				return false
			}
			s.searchedBytes += len(value)
			if !s.selectsRecord(s.next.sequence, value) {
				return true
			}
			s.decodedBytes += len(value)
			stored, isDecoded := s.decodeRecord(key, value)
			record := &wire.SegmentRecord{Record: stored.Record}
			if isDecoded && s.needsEnds(record.Record) {
				s.setError(s.Cascades.ResolveCascades([]*wire.SegmentRecord{record}, s.grantees, func() {}))
			}
			isDone = isDecoded && s.readRecord(record)
			return isDone
		}))
	}
	if isDone {
		s.skipTo(first - 1)
	}
}

func (s *scan) scanSegment(span Span) {
	if s.overlapsTime(span) {
		if span.HasUnknownCascade && (s.grantees != nil || s.listsHiddenEnds) {
			s.addGap(span, pb.AuditGap_CASCADE_UNKNOWN)
		}
		keys, requiredText := s.keys, s.text
		if s.setChanges.hasChangeIn(span.FirstSequence, span.LastSequence) {
			keys, requiredText = nil, nil // The filter of a segment has no key for an action set.
		} else if len(s.groups) > 0 {
			requiredText = nil
		}
		records, searchedBytes, err := s.Archive.SearchSegment(span.SegmentHeader, keys, requiredText)
		if err != nil {
			s.addGap(span, pb.AuditGap_FETCHING)
		}
		s.searchedBytes += searchedBytes + len(s.groups)*groupProbeBytes
		for _, record := range slices.Backward(records) {
			if record.Record.Sequence <= s.next.sequence && !s.readRecord(record) {
				return
			}
		}
	}
	s.skipTo(span.FirstSequence - 1)
}

// loggedEvent is an event of a record, or the end of a grant or a membership that this event caused by cascade.
type loggedEvent struct {
	*pb.AuditEvent
	caller *pb.AuditCaller
	order  logOrder
	floor  model.Time
	// cause is the change of the recorded event for an end by cascade, and otherwise nil.
	cause *pb.Change
}

// listEvents returns the events of record, each followed by its ends by cascade.
func listEvents(record *wire.SegmentRecord) (events []loggedEvent) {
	ends, floor := record.CascadeEnds, model.TimeFromProto(record.Record.TimeFloor)
	order := logOrder{index: record.Record.Index, sequence: record.Record.Sequence}
	for _, call := range record.Record.Calls {
		for _, event := range call.Events {
			events = append(events, loggedEvent{AuditEvent: event, caller: call.Caller, order: order, floor: floor})
			for ; len(ends) > 0 && ends[0].EventPosition == order.position; ends = ends[1:] {
				end := &pb.AuditEvent{Write: event.Write, Change: ends[0].Change}
				events = append(events, loggedEvent{AuditEvent: end, caller: call.Caller, order: order, floor: floor, cause: event.Change})
			}
			order.position++
		}
	}
	return events
}
