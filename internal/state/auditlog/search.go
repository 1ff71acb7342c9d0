package auditlog

import (
	"fmt"
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/wire"
)

const (
	// observationBytes is about what a reference to an observation adds to an exported record.
	observationBytes = 160
	// maxMatchBytes and maxGapCount keep a page below gRPC's default message limit of 4 MiB.
	maxMatchBytes = 3 << 20
	maxGapCount   = 1000
	// maxRestartCount bounds how often a search reads its membership history anew without completing it.
	// It exceeds the number of replicas among which a load balancer spreads the pages.
	maxRestartCount = 64

	tokenFormat = "%d-%d"
	// inheritedTokenFormat adds the last record of the history, the restarts, and a page count that makes each token distinct.
	inheritedTokenFormat = tokenFormat + "-%d-%d-%d"
)

// Query is a QueryAuditRequest that has been validated, except for its page token, and authorized.
type Query struct {
	Request *pb.QueryAuditRequest
	// Subject and PageSize replace those of Request.
	Subject  string
	PageSize int
	// IsRestricted is true for a caller that is not an auditor. Subject is then its own.
	IsRestricted bool
	// Scope is nil unless the caller is an auditor with scopes.
	Scope *access.Permission
	// MinIndex excludes the records of earlier log entries.
	MinIndex uint64
}

// getGrantee returns the subject or the key of the group whose records the query selects, or "" if it names none.
func (q Query) getGrantee() string {
	if group := q.Request.GetGroup(); q.Subject == "" && group != "" {
		return model.GetGroupKey(group)
	}
	return q.Subject
}

// search is the progress of a Query from the newest record downward.
type search struct {
	scan
	Query
	// history is nil unless the request has include_inherited.
	history                 *inheritance
	historySequence         uint64
	restartCount, pageCount uint32

	matches    []*pb.AuditMatch
	matchBytes int
	// matchBudget counts the work of comparing events with history.
	matchBudget pageBudget
}

// SearchPage returns one page of events, newest first.
func (r *Reader) SearchPage(query Query) (*pb.QueryAuditResponse, *apierror.Error) {
	s := &search{Query: query, scan: scan{Reader: r, pageBudget: &pageBudget{}}}
	failure := s.parsePageToken()
	if failure == nil && query.Request.GetIncludeInherited() {
		failure = s.loadHistory()
	}
	if failure != nil {
		return nil, failure
	}
	response := &pb.QueryAuditResponse{IsPreparing: s.history != nil && !s.history.isComplete}
	if !response.IsPreparing {
		s.recordFilter, s.visitRecord = s.newFilter(), s.searchRecord
		s.scanSpans()
	}
	response.Matches, response.Gaps = s.matches, s.gaps
	switch {
	case s.next.sequence == 0:
	case s.history == nil:
		response.NextPageToken = fmt.Sprintf(tokenFormat, s.next.sequence, s.next.eventCount)
	default:
		response.NextPageToken = fmt.Sprintf(inheritedTokenFormat,
			s.next.sequence, s.next.eventCount, s.historySequence, s.restartCount, s.pageCount+1)
		r.unfinishedHistory = s.history
	}
	return response, nil
}

// SaveSearch keeps the membership history of the last SearchPage for the next page.
// The owner calls it only if no read has failed, because a failed read leaves the history incomplete.
func (r *Reader) SaveSearch() {
	if r.unfinishedHistory != nil {
		r.Histories.putHistory(r.unfinishedHistory)
		r.unfinishedHistory = nil
	}
}

func (s *search) parsePageToken() *apierror.Error {
	last, token := s.Chain.lastSequence, s.Request.GetPageToken()
	s.next, s.historySequence = eventPosition{last, math.MaxInt}, last
	fieldCount, _ := fmt.Sscanf(token, inheritedTokenFormat,
		&s.next.sequence, &s.next.eventCount, &s.historySequence, &s.restartCount, &s.pageCount)
	if token != "" && fieldCount < 2 || s.next.sequence > s.historySequence || s.historySequence > last {
		return apierror.NewInvalid("page_token", "%s is not a next_page_token", model.Quote(token))
	}
	return nil
}

// loadHistory continues to read the membership history. The page that completes it reports its gaps.
func (s *search) loadHistory() *apierror.Error {
	key := inheritanceKey{historyID: s.HistoryID, lastSequence: s.historySequence, member: s.getGrantee()}
	if s.history = s.Histories.takeHistory(key); s.history == nil {
		if s.restartCount++; s.restartCount > maxRestartCount {
			return apierror.New(apierror.LimitExceeded, "too many searches with include_inherited run at once; start this search again later")
		}
		s.history = newInheritance(key)
	}
	s.history.readHistory(s.Reader, s.pageBudget)
	if s.history.isComplete {
		s.restartCount = 0
		if s.next == (eventPosition{s.historySequence, math.MaxInt}) {
			s.gaps = s.history.listGaps(s.Floor)
			s.next.eventCount-- // Marks the gaps as reported, and still exceeds the events of any record.
		}
	}
	return nil
}

func (s *search) newFilter() recordFilter {
	filter := recordFilter{
		startTime: model.TimeFromProto(s.Request.GetStartTime()), endTime: model.MaxTime,
		isSecurityOnly: s.Request.GetSecurityOnly(), text: []byte(s.Subject), groups: map[string]bool{},
	}
	if s.Request.GetEndTime() != nil {
		filter.endTime = model.TimeFromProto(s.Request.GetEndTime())
	}
	if grantee := s.getGrantee(); grantee != "" {
		filter.grantees = []string{grantee}
	} else {
		filter.listsHiddenEnds = (s.Request.GetResource() != "" || s.Scope != nil) && !filter.isSecurityOnly
	}
	var groups []string
	if s.history != nil {
		groups = s.history.listGroups()
		if len(s.history.grantsBySet) > 0 {
			filter.setChanges = s.history.setChanges
		}
	}
	for _, group := range groups {
		filter.groups[group], filter.grantees = true, append(filter.grantees, model.GetGroupKey(group))
	}
	filter.keys = audit.NewSearchKeys(s.Subject, s.Request, groups...)
	return filter
}

// searchRecord adds the matches of record in reverse, and returns false if the page has no room for one.
func (s *search) searchRecord(record *wire.SegmentRecord) bool {
	sequence := record.Record.Sequence
	floor := int64(model.TimeFromProto(record.Record.TimeFloor))
	isInPeriod := int64(s.startTime) <= floor && floor < int64(s.endTime)
	if !isInPeriod || record.Record.Index < s.MinIndex || s.isSecurityOnly && !record.Record.Security {
		return true
	}
	if len(s.gaps) >= maxGapCount {
		return false
	}
	if record.HasUnknownCascade && s.needsEnds(record.Record) {
		header := &wire.SegmentHeader{FirstSequence: sequence, LastSequence: sequence, MinFloorUnixNanos: floor, MaxFloorUnixNanos: floor}
		s.addGap(Span{SegmentHeader: header}, pb.AuditGap_CASCADE_UNKNOWN)
	}
	events := s.listSelectedEvents(record)
	for position, event := range slices.Backward(events) {
		if position < s.next.eventCount && !s.searchEvent(record.Record, event) {
			s.next.eventCount = position + 1
			return false
		}
	}
	s.isStopped = len(s.matches) == s.PageSize
	return true
}

// searchEvent adds event if it matches, and returns false if the page ends before it.
func (s *search) searchEvent(record *pb.AuditRecord, event loggedEvent) bool {
	if s.matchBudget.isExhausted() {
		return false
	}
	candidate, isMatch := s.filterEvent(event)
	if !isMatch {
		return true
	}
	match := s.newMatch(record, candidate)
	s.matchBytes += match.SizeVT()
	if len(s.matches) == s.PageSize || len(s.matches) > 0 && s.matchBytes > maxMatchBytes {
		return false
	}
	s.matches = append(s.matches, match)
	return true
}

// filterEvent returns what the caller may read of event, and whether that matches the query.
func (s *search) filterEvent(event loggedEvent) (candidate searchedEvent, isMatch bool) {
	if s.Scope != nil {
		if event.AuditEvent = limitEvent(event.AuditEvent, s.Scope); event.AuditEvent == nil {
			return candidate, false
		}
	}
	candidate = s.classifyEvent(event)
	return candidate, s.matchesEvent(candidate)
}

type searchedEvent struct {
	loggedEvent
	// isInherited marks an event that concerns the queried subject or group only through throughGroup, or through an action set.
	isInherited  bool
	throughGroup string
}

func (s *search) classifyEvent(event loggedEvent) searchedEvent {
	result := searchedEvent{loggedEvent: event}
	switch {
	case s.history == nil:
	case event.GetChange().GetKind() == pb.Change_ACTION_SET_CHANGED:
		result.throughGroup, result.isInherited = s.history.findSetHolder(event, s.Request.GetResource(), &s.matchBudget)
	case s.Subject != "" && !s.matchesSubject(event), s.Subject == "" && !s.matchesGroup(event.GetChange()):
		result.throughGroup = s.history.findAffectedGroup(event, s.IsRestricted, &s.matchBudget)
		result.isInherited = result.throughGroup != ""
	}
	return result
}

// listSelectedEvents returns the events of record, and the ends by cascade that selectsEnd accepts.
func (s *search) listSelectedEvents(record *wire.SegmentRecord) []loggedEvent {
	events, isCauseListed := listEvents(record), false
	selected := make([]loggedEvent, 0, len(events))
	for position, event := range events {
		if event.cause != nil && events[position-1].cause == nil {
			_, isCauseListed = s.filterEvent(events[position-1])
		}
		if event.cause == nil || s.selectsEnd(event, isCauseListed) {
			selected = append(selected, event)
		}
	}
	return selected
}

// selectsEnd reports whether an end by cascade concerns the query, and says more about its grantees than the result does without it.
func (s *search) selectsEnd(event loggedEvent, isCauseListed bool) bool {
	cause, end := event.cause, event.Change
	_, holder := getHolder(end)
	switch group := s.Request.GetGroup(); {
	case s.grantees == nil:
		return s.listsHiddenEnds && !isCauseListed && canEndOtherResources(cause)
	case s.Subject == "":
		return !isCauseListed || cause.GetKind() != pb.Change_GROUP_DELETED || cause.GetGroup() != group
	case end.GetSubject() == s.Subject:
		return !isCauseListed || !audit.IsSubjectRevocation(cause.GetKind()) || cause.GetSubject() != s.Subject
	default:
		return s.groups[holder]
	}
}

func (s *search) matchesResource(change *pb.Change) bool {
	changed := model.Pattern{Text: change.GetResource(), HasWildcards: change.GetHasWildcards()}
	return changed.Text != "" && model.NewPattern(s.Request.GetResource()).Intersects(changed)
}

func (s *search) matchesSubject(event loggedEvent) bool {
	// Anyone can name any subject in a write that is refused, so only auditors see those of others.
	concernsSubject := event.GetChange().GetSubject() == s.Subject && (!s.IsRestricted || event.GetErrorReason() == "")
	return s.Subject == "" || event.caller.GetSubject() == s.Subject || concernsSubject
}

func (s *search) matchesGroup(change *pb.Change) bool {
	group := s.Request.GetGroup()
	return group == "" || change.GetGroup() == group || change.GetMemberGroup() == group
}

func (s *search) matchesEvent(event searchedEvent) bool {
	change := event.GetChange()
	// findSetHolder has compared the resource with those of the grants that name the set.
	isSetChange := event.isInherited && change.GetKind() == pb.Change_ACTION_SET_CHANGED
	hasResource := s.Request.GetResource() == "" || isSetChange ||
		s.matchesResource(change) || slices.ContainsFunc(event.GetAdditionalChanges(), s.matchesResource)
	hasGroup := s.matchesGroup(change) || event.isInherited && (s.Subject == "" || event.throughGroup == s.Request.GetGroup())
	return (event.isInherited || s.matchesSubject(event.loggedEvent)) && hasResource && hasGroup &&
		(!s.Request.GetBreakGlassOnly() || change.GetBreakGlass())
}

func (s *search) newMatch(record *pb.AuditRecord, event searchedEvent) *pb.AuditMatch {
	match := &pb.AuditMatch{
		Sequence: record.Sequence, Index: record.Index, TimeFloor: record.TimeFloor, Interval: record.Interval,
		Caller: event.caller, Event: event.AuditEvent, ByCascade: event.cause != nil, ThroughGroup: event.throughGroup,
	}
	match.Operation, match.Reason = audit.DescribeWrite(event.Write)
	if s.Scope != nil {
		match.Caller = &pb.AuditCaller{Subject: event.caller.GetSubject()}
		if match.ByCascade {
			match.Event, match.Reason = &pb.AuditEvent{Change: event.Change}, ""
		}
	}
	if s.IsRestricted && event.caller.GetSubject() != s.Subject {
		match.Caller = &pb.AuditCaller{Subject: event.caller.GetSubject()}
		if match.ByCascade || event.isInherited {
			// The write and its reason are about someone else.
			match.Event, match.Reason = &pb.AuditEvent{Change: event.Change}, ""
		}
	}
	return match
}
