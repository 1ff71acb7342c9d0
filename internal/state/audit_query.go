package state

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/audit"
	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/wire"
)

const (
	// The audit log has no secondary index, which would cost every write two random
	// inserts. A query searches the encoded records and decodes only likely matches.
	maxSearchedBytes = 16 << 20
	// maxDecodedBytes ends a page of a query, an export or a watch.
	maxDecodedBytes = 1 << 20
	// observationBytes is about what a reference to an observation adds to an exported record.
	observationBytes = 160

	auditTokenFormat = "%d-%d"
)

// auditFilter is a validated and authorized QueryAuditRequest.
type auditFilter struct {
	subject, resource string
	breakGlassOnly    bool
	// isRestricted is true for a caller that is not an auditor. subject is then its own.
	isRestricted bool
	pageSize     int
	// The query reads records from start downward, in each of ranges in turn.
	ranges []recordRange
	start  eventPosition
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

func (r *Reader) newAuditFilter(caller *wire.Caller, request *pb.QueryAuditRequest) (auditFilter, *apierror.Error) {
	filter := auditFilter{
		subject: request.GetSubject(), resource: request.GetResource(), breakGlassOnly: request.GetBreakGlassOnly(), isRestricted: !r.isAuditor(caller),
	}
	var failure *apierror.Error
	filter.pageSize, failure = resolvePageSize(request.GetPageSize())
	failure = cmp.Or(failure, validateFilters(filter.subject, filter.resource),
		validateTimestamp("start_time", request.GetStartTime()), validateTimestamp("end_time", request.GetEndTime()))
	if filter.isRestricted {
		if filter.subject = cmp.Or(filter.subject, caller.GetSubject()); filter.subject != caller.GetSubject() {
			failure = cmp.Or(failure, r.summary.Access.requireRole(caller, RoleAuditor, "read the audit events of other subjects"))
		}
	}
	if failure != nil {
		return filter, failure
	}

	chain := &r.summary.audit
	filter.start = eventPosition{r.summary.audit.lastSequence, math.MaxInt}
	if token := request.GetPageToken(); token != "" {
		if _, err := fmt.Sscanf(token, auditTokenFormat, &filter.start.sequence, &filter.start.eventCount); err != nil || filter.start.sequence > r.summary.audit.lastSequence {
			return filter, apierror.NewInvalid("page_token", "%s is not a next_page_token", grant.Quote(token))
		}
	} else if request.GetEndTime() != nil {
		end := clock.FromProto(request.GetEndTime())
		filter.start.sequence = min(r.findFirstRecord(&chain.complete, end).sequence, r.findFirstRecord(&chain.security, end).sequence) - 1
	}
	start, last := clock.FromProto(request.GetStartTime()), filter.start.sequence
	if !request.GetSecurityOnly() {
		first := r.findFirstRecord(&chain.complete, start).sequence
		filter.ranges, last = []recordRange{{prefixAudit, first, last}}, min(last, first-1)
	}
	filter.ranges = append(filter.ranges, recordRange{prefixSecurityAudit, r.findFirstRecord(&chain.security, start).sequence, last})
	return filter, nil
}

func (f auditFilter) matchesEvent(caller *pb.AuditCaller, event *pb.AuditEvent) bool {
	change := event.GetChange()
	// Anyone can name any subject in a write that is refused, so only auditors see those of others.
	concernsSubject := change.GetSubject() == f.subject && (!f.isRestricted || event.GetErrorReason() == "")
	return (f.subject == "" || caller.GetSubject() == f.subject || concernsSubject) &&
		(f.resource == "" || change.GetResource() != "" &&
			(grant.CoversResource(f.resource, change.GetResource()) || grant.CoversResource(change.GetResource(), f.resource))) &&
		(!f.breakGlassOnly || change.GetBreakGlass())
}

// QueryAudit returns one page of audit events, newest first.
func (r *Reader) QueryAudit(caller *wire.Caller, request *pb.QueryAuditRequest) (*pb.QueryAuditResponse, error) {
	filter, refusal := r.newAuditFilter(caller, request)
	if refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	response := &pb.QueryAuditResponse{}
	searchedBytes, decodedBytes, subject := 0, 0, []byte(filter.subject)
	visitRecord := func(key, value []byte) bool {
		next := eventPosition{parseAuditKey(key).sequence, math.MaxInt}
		if next.sequence == filter.start.sequence {
			next = filter.start
		}
		if len(response.Matches) < filter.pageSize && searchedBytes < maxSearchedBytes && decodedBytes < maxDecodedBytes {
			searchedBytes += len(value)
			if !bytes.Contains(value, subject) {
				return true
			}
			stored, isDecoded := r.decodeRecord(key, value)
			if !isDecoded {
				return false
			}
			decodedBytes += len(value)
			if next.eventCount = filter.appendMatches(response, stored.Record, next.eventCount); next.eventCount == 0 {
				return true
			}
		}
		response.NextPageToken = fmt.Sprintf(auditTokenFormat, next.sequence, next.eventCount)
		return false
	}
	for _, records := range filter.ranges {
		if records.first <= records.last && response.NextPageToken == "" {
			lower, upper := records.getKeyBounds()
			r.setError(r.reader.ScanReverse(lower, upper, visitRecord))
		}
	}
	// Records never change, so the page waits only for the release of its newest.
	var newestIndex uint64
	if len(response.Matches) > 0 {
		newestIndex = response.Matches[0].Index
	}
	return response, r.finishQuery(newestIndex, nil)
}

// appendMatches examines the first eventCount events of record in reverse until
// the page is full, and returns how many remain.
func (f auditFilter) appendMatches(response *pb.QueryAuditResponse, record *pb.AuditRecord, eventCount int) (remainingCount int) {
	for _, call := range record.Calls {
		remainingCount += len(call.Events)
	}
	for _, call := range slices.Backward(record.Calls) {
		for _, event := range slices.Backward(call.Events) {
			if remainingCount <= eventCount && f.matchesEvent(call.Caller, event) {
				if len(response.Matches) == f.pageSize {
					return remainingCount
				}
				response.Matches = append(response.Matches, f.newMatch(record, call.Caller, event))
			}
			remainingCount--
		}
	}
	return 0
}

func (f auditFilter) newMatch(record *pb.AuditRecord, caller *pb.AuditCaller, event *pb.AuditEvent) *pb.AuditMatch {
	if f.isRestricted && caller.GetSubject() != f.subject {
		caller = &pb.AuditCaller{Subject: caller.GetSubject()}
	}
	match := &pb.AuditMatch{Sequence: record.Sequence, Index: record.Index, TimeFloor: record.TimeFloor, Interval: record.Interval, Caller: caller, Event: event}
	match.Operation, match.Reason = audit.DescribeWrite(event.Write)
	return match
}

// ExportAudit returns one page of whole records, oldest first.
func (r *Reader) ExportAudit(caller *wire.Caller, request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, error) {
	if refusal := r.summary.Access.requireRole(caller, RoleAuditor, "export the audit log"); refusal != nil {
		return nil, r.finishQuery(0, refusal)
	}
	chain := &r.summary.audit
	first, firstSecurity := r.findFirstRecord(&chain.complete, 0), r.findFirstRecord(&chain.security, 0)
	response := &pb.ExportAuditResponse{
		FirstSequence: first.sequence, LastSequence: chain.lastSequence, LastHash: chain.lastHash, RetainedBytes: chain.complete.totalBytes - first.offset,
		FirstSecuritySequence: firstSecurity.sequence, LastSecurityHash: chain.lastSecurityHash, RetainedSecurityBytes: chain.security.totalBytes - firstSecurity.offset,
		Retention: chain.getRetention(),
	}
	start := request.GetStartSequence()
	if start != 0 && start < first.sequence && !request.GetAllowGaps() {
		return nil, r.finishQuery(r.summary.Index, newEvictedError(start, first.sequence))
	}
	response.Records = r.completeRecords(r.readRecords(
		recordRange{prefixSecurityAudit, max(start, firstSecurity.sequence), first.sequence - 1},
		recordRange{prefixAudit, max(start, first.sequence), chain.lastSequence},
	))
	if err := r.finishQuery(r.summary.Index, nil); err != nil {
		return nil, err
	}
	return response, nil
}

func newEvictedError(sequence, firstSequence uint64) *apierror.Error {
	return apierror.New(apierror.CursorExpired,
		"the audit log is no longer complete from record %d; the oldest retained record after which none is missing is %d", sequence, firstSequence)
}

// readRecords returns the stored records of each range in turn, up to maxDecodedBytes.
func (r *Reader) readRecords(ranges ...recordRange) (records []*wire.StoredAuditRecord) {
	decodedBytes := 0
	for _, next := range ranges {
		if next.first > next.last || decodedBytes >= maxDecodedBytes {
			continue
		}
		lower, upper := next.getKeyBounds()
		r.scanRange(lower, upper, func(key, value []byte) bool {
			stored, isDecoded := r.decodeRecord(key, value)
			records = append(records, stored)
			decodedBytes += len(value) + len(stored.Evidence)*observationBytes
			return isDecoded && decodedBytes < maxDecodedBytes
		})
	}
	return records
}

// readConsecutiveRecords returns records from first, up to last or maxDecodedBytes.
func (r *Reader) readConsecutiveRecords(first, last uint64) ([]*wire.StoredAuditRecord, *apierror.Error) {
	if first > last {
		return nil, nil
	}
	window, isRetained := &r.summary.audit.complete, false
	r.scanPrefix(newSequencePrefix(prefixAudit, first), func(key, _ []byte) bool {
		isRetained = window.isRetained(parseAuditKey(key))
		return false
	})
	if !isRetained {
		return nil, newEvictedError(first, r.findFirstRecord(window, 0).sequence)
	}
	return r.readRecords(recordRange{prefixAudit, first, last}), nil
}
