package auditlog

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	// The audit log has no secondary index, which would cost every write two random inserts. A query
	// skips segments by their filters, searches the other encoded records, and decodes only likely matches.
	maxSearchedBytes = 16 << 20
	// maxDecodedBytes ends a page of a query, an export or a watch.
	maxDecodedBytes = 1 << 20
	// observationBytes is about what a reference to an observation adds to an exported record.
	observationBytes = 160

	tokenFormat = "%d-%d"
)

// cascadesField is the encoding of Change.cascades, which every record with a cascade contains.
var cascadesField = []byte{11 << 3, 1}

// search is the progress of a Query from the newest record downward.
type search struct {
	*Reader
	Query
	startTime, endTime model.Time
	keys               audit.SearchKeys
	// grantees are those whose ends by cascade can match.
	grantees []string

	next                        eventPosition
	searchedBytes, decodedBytes int
	response                    *pb.QueryAuditResponse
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

// Query is a QueryAuditRequest that has been validated, except for its page token, and authorized.
type Query struct {
	Request *pb.QueryAuditRequest
	// Subject and PageSize replace those of Request.
	Subject  string
	PageSize int
	// IsRestricted is true for a caller that is not an auditor. Subject is then its own.
	IsRestricted bool
	// MinIndex excludes the records of earlier log entries.
	MinIndex uint64
	// StartsByGroup has the groups of Subject whose changes match too.
	StartsByGroup map[string]GroupStart
}

// listGrantees returns the subject and the keys of the groups whose records the query selects, or nil if it names none.
func (q Query) listGrantees() (grantees []string) {
	if q.Subject != "" {
		grantees = append(grantees, q.Subject)
	} else if group := q.Request.GetGroup(); group != "" {
		grantees = append(grantees, model.GetGroupKey(group))
	}
	for _, group := range slices.Sorted(maps.Keys(q.StartsByGroup)) {
		grantees = append(grantees, model.GetGroupKey(group))
	}
	return grantees
}

// SearchPage returns one page of events, newest first.
func (r *Reader) SearchPage(query Query) (*pb.QueryAuditResponse, *apierror.Error) {
	last, request := r.Chain.lastSequence, query.Request
	s := &search{
		Reader: r, Query: query, startTime: model.TimeFromProto(request.GetStartTime()), endTime: model.MaxTime,
		keys: audit.NewSearchKeys(query.Subject, request, slices.Sorted(maps.Keys(query.StartsByGroup))...),
		next: eventPosition{last, math.MaxInt}, response: &pb.QueryAuditResponse{}, grantees: query.listGrantees(),
	}
	if token := request.GetPageToken(); token != "" {
		if _, err := fmt.Sscanf(token, tokenFormat, &s.next.sequence, &s.next.eventCount); err != nil || s.next.sequence > last {
			return nil, apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token))
		}
	}
	if request.GetEndTime() != nil {
		s.endTime = model.TimeFromProto(request.GetEndTime())
	}
	s.searchSpans()
	if s.next.sequence > 0 {
		s.response.NextPageToken = fmt.Sprintf(tokenFormat, s.next.sequence, s.next.eventCount)
	}
	return s.response, nil
}

// searchSpans reads each record from the best source that has it: a segment, the complete window, or the security window.
func (s *search) searchSpans() {
	complete, security := s.getReadableWindow(), &s.Chain.security
	stored := s.findFirstRecord(complete, 0)
	firstSecurity := s.findFirstRecord(security, 0)
	if firstSecurity.offset == 0 {
		firstSecurity.sequence = 1 // No security record has been dropped.
	}
	for s.next.sequence > 0 && s.err == nil && !s.isPageFull() {
		span := s.findSpan(s.next.sequence, stored)
		hasSecurityRecords := s.Request.GetSecurityOnly() && s.next.sequence >= firstSecurity.sequence
		switch {
		case hasSecurityRecords && s.Subject == "":
			s.searchWindow(security, firstSecurity.sequence)
		case span.isSegment():
			s.searchSegment(span)
		case s.next.sequence >= stored.sequence:
			s.searchWindow(complete, max(span.FirstSequence, stored.sequence))
		case hasSecurityRecords:
			s.searchWindow(security, max(span.FirstSequence, firstSecurity.sequence))
		default:
			s.addGap(span, span.Absence)
			s.searchWindow(security, span.FirstSequence)
		}
	}
}

func (s *search) isPageFull() bool {
	return len(s.response.Matches) >= s.PageSize || s.searchedBytes >= maxSearchedBytes || s.decodedBytes >= maxDecodedBytes
}

func (s *search) overlapsTime(span Span) bool {
	return model.Time(span.MaxFloorUnixNanos) >= s.startTime && model.Time(span.MinFloorUnixNanos) < s.endTime
}

func (s *search) addGap(span Span, cause pb.AuditGap_Cause) {
	if s.overlapsTime(span) {
		s.response.Gaps = audit.AppendGaps(s.response.Gaps, span.toGap(cause))
	}
}

// skipTo moves the search down to the end of the record with the given sequence.
func (s *search) skipTo(sequence uint64) {
	if sequence < s.next.sequence {
		s.next = eventPosition{sequence, math.MaxInt}
	}
}

// searchWindow searches the records of w down to the sequence first.
func (s *search) searchWindow(w *window, first uint64) {
	minKeyFloor := s.startTime
	if minKeyFloor <= s.Chain.maxLoweredFloor {
		minKeyFloor = min(minKeyFloor, s.Chain.minLoweredFloor)
	}
	records := recordRange{
		w.prefix,
		max(first, s.findFirstRecord(w, minKeyFloor).sequence),
		min(s.next.sequence, s.findFirstRecord(w, s.endTime).sequence-1),
	}
	isDone, subject := true, []byte(s.Subject)
	if lower, upper := records.getKeyBounds(); records.first <= records.last {
		s.setError(s.Store.ScanReverse(lower, upper, func(key, value []byte) bool {
			s.skipTo(parseRecordKey(key).sequence)
			isDone = !s.isPageFull()
			if !isDone {
				return false
			}
			s.searchedBytes += len(value)
			if !bytes.Contains(value, subject) && !bytes.Contains(value, cascadesField) && !s.mayNameGroup(value) {
				return true
			}
			s.decodedBytes += len(value)
			stored, isDecoded := s.decodeRecord(key, value)
			record := &wire.SegmentRecord{Record: stored.Record}
			if s.grantees != nil && isDecoded {
				s.setError(s.Cascades.ResolveCascades([]*wire.SegmentRecord{record}, s.grantees, func() {}))
			}
			isDone = isDecoded && s.searchRecord(record)
			return isDone
		}))
	}
	if isDone {
		s.skipTo(first - 1)
	}
}

func (s *search) searchSegment(span Span) {
	if s.overlapsTime(span) {
		if span.HasUnknownCascade && s.grantees != nil {
			s.addGap(span, pb.AuditGap_CASCADE_UNKNOWN)
		}
		requiredText := []byte(s.Subject)
		if len(s.StartsByGroup) > 0 {
			requiredText = nil
		}
		records, searchedBytes, err := s.Archive.SearchSegment(span.SegmentHeader, s.keys, requiredText)
		if err != nil {
			s.addGap(span, pb.AuditGap_FETCHING)
		}
		s.searchedBytes += searchedBytes + len(s.StartsByGroup)*groupProbeBytes
		for _, record := range slices.Backward(records) {
			if record.Record.Sequence <= s.next.sequence && !s.searchRecord(record) {
				return
			}
		}
	}
	s.skipTo(span.FirstSequence - 1)
}

// searchRecord adds the matches of record in reverse, and returns false if the page has no room for one.
func (s *search) searchRecord(record *wire.SegmentRecord) bool {
	sequence := record.Record.Sequence
	floor := int64(model.TimeFromProto(record.Record.TimeFloor))
	s.skipTo(sequence)
	isInPeriod := int64(s.startTime) <= floor && floor < int64(s.endTime)
	if !isInPeriod || record.Record.Index < s.MinIndex || s.Request.GetSecurityOnly() && !record.Record.Security {
		return true
	}
	if record.HasUnknownCascade && s.grantees != nil {
		header := &wire.SegmentHeader{FirstSequence: sequence, LastSequence: sequence, MinFloorUnixNanos: floor, MaxFloorUnixNanos: floor}
		s.addGap(Span{SegmentHeader: header}, pb.AuditGap_CASCADE_UNKNOWN)
	}
	for position, candidate := range slices.Backward(s.listEvents(record)) {
		if !s.matchesSubject(candidate) {
			candidate.throughGroup = s.findAffectedGroup(record.Record, candidate.GetChange())
		}
		if position < s.next.eventCount && s.matchesEvent(candidate) {
			if len(s.response.Matches) == s.PageSize {
				s.next.eventCount = position + 1
				return false
			}
			s.response.Matches = append(s.response.Matches, s.newMatch(record.Record, candidate))
		}
	}
	s.skipTo(sequence - 1)
	return true
}

type searchedEvent struct {
	*pb.AuditEvent
	caller      *pb.AuditCaller
	isByCascade bool
	// throughGroup is set for an event that matches only through that group of the subject.
	throughGroup string
}

// listEvents returns the events of record, each followed by the selected records that it ended by cascade.
func (s *search) listEvents(record *wire.SegmentRecord) (events []searchedEvent) {
	ends, position := record.CascadeEnds, uint32(0)
	for _, call := range record.Record.Calls {
		for _, event := range call.Events {
			events = append(events, searchedEvent{AuditEvent: event, caller: call.Caller})
			for ; len(ends) > 0 && ends[0].EventPosition == position; ends = ends[1:] {
				if s.selectsEnd(record.Record, event.GetChange(), ends[0].Change) {
					end := &pb.AuditEvent{Write: event.Write, Change: ends[0].Change}
					events = append(events, searchedEvent{AuditEvent: end, caller: call.Caller, isByCascade: true})
				}
			}
			position++
		}
	}
	return events
}

// selectsEnd reports whether end concerns the queried subject or group, and says more about it than its cause does.
func (s *search) selectsEnd(record *pb.AuditRecord, cause, end *pb.Change) bool {
	switch group := s.Request.GetGroup(); {
	case s.Subject == "":
		return group != "" && (cause.GetKind() != pb.Change_GROUP_DELETED || cause.GetGroup() != group)
	case end.GetSubject() == s.Subject:
		return group != "" || end.GetKind() != pb.Change_MEMBER_REMOVED || cause.GetSubject() != s.Subject
	default:
		return s.findAffectedGroup(record, end) != ""
	}
}

func (s *search) matchesResource(change *pb.Change) bool {
	changed := model.Pattern{Text: change.GetResource(), HasWildcards: change.GetHasWildcards()}
	return changed.Text != "" && model.NewPattern(s.Request.GetResource()).Intersects(changed)
}

func (s *search) matchesSubject(event searchedEvent) bool {
	// Anyone can name any subject in a write that is refused, so only auditors see those of others.
	concernsSubject := event.GetChange().GetSubject() == s.Subject && (!s.IsRestricted || event.GetErrorReason() == "")
	return s.Subject == "" || event.caller.GetSubject() == s.Subject || concernsSubject
}

func (s *search) matchesEvent(event searchedEvent) bool {
	change := event.GetChange()
	resource := s.Request.GetResource()
	group := s.Request.GetGroup()
	return (event.throughGroup != "" || s.matchesSubject(event)) &&
		(resource == "" || s.matchesResource(change) || slices.ContainsFunc(event.GetAdditionalChanges(), s.matchesResource)) &&
		(group == "" || change.GetGroup() == group || change.GetMemberGroup() == group) &&
		(!s.Request.GetBreakGlassOnly() || change.GetBreakGlass())
}

func (s *search) newMatch(record *pb.AuditRecord, event searchedEvent) *pb.AuditMatch {
	match := &pb.AuditMatch{
		Sequence: record.Sequence, Index: record.Index, TimeFloor: record.TimeFloor, Interval: record.Interval,
		Caller: event.caller, Event: event.AuditEvent, ByCascade: event.isByCascade, ThroughGroup: event.throughGroup,
	}
	match.Operation, match.Reason = audit.DescribeWrite(event.Write)
	if s.IsRestricted && event.caller.GetSubject() != s.Subject {
		match.Caller = &pb.AuditCaller{Subject: event.caller.GetSubject()}
		if event.isByCascade || event.throughGroup != "" {
			// The write and its reason are about someone else.
			match.Event, match.Reason = &pb.AuditEvent{Change: event.Change}, ""
		}
	}
	return match
}
