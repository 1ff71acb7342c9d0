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

	auditTokenFormat = "%d-%d"
)

// auditFilter is a validated and authorized QueryAuditRequest.
type auditFilter struct {
	subject, resource string
	breakGlassOnly    bool
	// isRestricted is true for a caller that is not an auditor. subject is then its own.
	isRestricted bool
	pageSize     int
	// The query reads records from start down to firstSequence.
	firstSequence uint64
	start         eventPosition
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

	filter.firstSequence = r.findAuditSequence(clock.FromProto(request.GetStartTime()))
	filter.start = eventPosition{r.summary.audit.lastSequence, math.MaxInt}
	if token := request.GetPageToken(); token != "" {
		if _, err := fmt.Sscanf(token, auditTokenFormat, &filter.start.sequence, &filter.start.eventCount); err != nil || filter.start.sequence > r.summary.audit.lastSequence {
			return filter, apierror.NewInvalid("page_token", "%s is not a next_page_token", grant.Quote(token))
		}
	} else if request.GetEndTime() != nil {
		filter.start.sequence = r.findAuditSequence(clock.FromProto(request.GetEndTime())) - 1
	}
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
			record := &pb.AuditRecord{}
			if !bytes.Contains(value, subject) || !r.decode(key, value, record) {
				return r.err == nil
			}
			decodedBytes += len(value)
			if next.eventCount = filter.appendMatches(response, record, next.eventCount); next.eventCount == 0 {
				return true
			}
		}
		response.NextPageToken = fmt.Sprintf(auditTokenFormat, next.sequence, next.eventCount)
		return false
	}
	if filter.firstSequence <= filter.start.sequence {
		r.setError(r.reader.ScanReverse(newAuditPrefix(filter.firstSequence), newAuditPrefix(filter.start.sequence+1), visitRecord))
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
	chain := r.summary.audit
	response := &pb.ExportAuditResponse{
		FirstSequence: r.findAuditSequence(0), LastSequence: chain.lastSequence, LastHash: chain.lastHash, Retention: chain.getRetention(),
	}
	if first, isRetained := r.findAuditPosition(response.FirstSequence); isRetained {
		response.RetainedBytes = chain.totalBytes - first.offset
	}
	var refusal *apierror.Error
	response.Records, refusal = r.readAuditRecords(cmp.Or(request.GetStartSequence(), response.FirstSequence), chain.lastSequence)
	if err := r.finishQuery(r.summary.Index, refusal); err != nil {
		return nil, err
	}
	return response, nil
}

// readAuditRecords returns consecutive records from first, up to last or maxDecodedBytes.
func (r *Reader) readAuditRecords(first, last uint64) ([]*pb.AuditRecord, *apierror.Error) {
	if first > last {
		return nil, nil
	}
	var records []*pb.AuditRecord
	decodedBytes := 0
	r.scan(newAuditPrefix(first), newAuditPrefix(last+1), func(key, value []byte) bool {
		position, record := parseAuditKey(key), &pb.AuditRecord{}
		if position.sequence != first+uint64(len(records)) || !r.summary.audit.isRetained(position) || !r.decode(key, value, record) {
			return false
		}
		records = append(records, record)
		decodedBytes += len(value)
		return decodedBytes < maxDecodedBytes
	})
	if len(records) == 0 {
		return nil, apierror.New(apierror.CursorExpired, "audit record %d is no longer retained; the oldest retained record is %d", first, r.findAuditSequence(0))
	}
	return records, nil
}
