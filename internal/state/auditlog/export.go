package auditlog

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// ExportPage returns one page of whole records, oldest first.
func (r *Reader) ExportPage(request *pb.ExportAuditRequest) (*pb.ExportAuditResponse, *apierror.Error) {
	chain := r.Chain
	stored := r.findFirstRecord(r.getReadableWindow(), 0)
	firstSecurity := r.findFirstRecord(&chain.security, 0)
	first := r.Archive.FindCompleteSequence(r.HistoryID, stored.sequence)
	response := &pb.ExportAuditResponse{
		FirstSequence: first, LastSequence: chain.lastSequence, LastHash: chain.lastHash, Retention: chain.getRetention(),
		FirstSecuritySequence: firstSecurity.sequence, LastSecurityHash: chain.lastSecurityHash,
		RetainedBytes:         chain.complete.totalBytes - r.findFirstRecord(&chain.complete, 0).offset,
		RetainedSecurityBytes: chain.security.totalBytes - firstSecurity.offset,
	}
	if first > 1 {
		span := r.findSpan(first-1, stored)
		response.Gap = span.toGap(span.Absence)
	}
	start := request.GetStartSequence()
	if start < first && (start == 0 || request.GetAllowGaps()) {
		response.Records = r.completeRecords(
			r.readRecords(maxDecodedBytes, recordRange{keyspace.PrefixSecurityAudit, max(start, firstSecurity.sequence), first - 1}),
		)
		start = first
	}
	var refusal *apierror.Error
	switch {
	case start >= stored.sequence:
		response.Records = append(
			response.Records,
			r.completeRecords(r.readRecords(maxDecodedBytes-response.SizeVT(), recordRange{keyspace.PrefixAudit, start, chain.lastSequence}))...)
	case len(response.Records) == 0:
		response.Records, refusal = r.exportSpan(r.findSpan(start, stored), start, first)
	}
	return response, refusal
}

// exportSpan returns a page from start. completeSequence is for the error.
func (r *Reader) exportSpan(span Span, start, completeSequence uint64) (page []*pb.AuditRecord, refusal *apierror.Error) {
	if span.Absence == pb.AuditGap_FETCHING || span.Absence == pb.AuditGap_CHECK_REPLICA {
		return nil, apierror.New(apierror.Recovering, "audit %s", audit.DescribeGap(span.toGap(span.Absence)))
	} else if !span.isSegment() {
		return nil, newEvictedError(start, completeSequence)
	}
	records, err := r.Archive.ReadSegment(span.SegmentHeader)
	if err != nil {
		return nil, apierror.New(apierror.Recovering, "read audit record %d: %v", start, err)
	}
	pageBytes := 0
	for _, record := range records[start-span.FirstSequence:] {
		if pageBytes >= maxDecodedBytes || record.Record.Sequence > r.Chain.lastSequence {
			break
		}
		page, pageBytes = append(page, record.Record), pageBytes+record.Record.SizeVT()
	}
	return page, nil
}

func newEvictedError(sequence, firstSequence uint64) *apierror.Error {
	return apierror.New(
		apierror.CursorExpired,
		"the audit log is no longer complete from record %d; the oldest retained record after which none is missing is %d",
		sequence,
		firstSequence,
	)
}

// readRecords returns the stored records of each range in turn, up to maxBytes.
func (r *Reader) readRecords(maxBytes int, ranges ...recordRange) (records []*wire.StoredAuditRecord) {
	decodedBytes := 0
	for _, next := range ranges {
		if next.first > next.last || decodedBytes >= maxBytes {
			continue
		}
		lower, upper := next.getKeyBounds()
		r.scanRange(lower, upper, func(key, value []byte) bool {
			stored, isDecoded := r.decodeRecord(key, value)
			records = append(records, stored)
			decodedBytes += len(value) + len(stored.Evidence)*observationBytes
			return isDecoded && decodedBytes < maxBytes
		})
	}
	return records
}

// ReadConsecutiveRecords returns records from first, up to last or maxDecodedBytes.
func (r *Reader) ReadConsecutiveRecords(first, last uint64) ([]*wire.StoredAuditRecord, *apierror.Error) {
	if first > last {
		return nil, nil
	}
	readable, isRetained := r.getReadableWindow(), false
	r.scanRange(newSequencePrefix(keyspace.PrefixAudit, first), newSequencePrefix(keyspace.PrefixAudit, first+1), func(key, _ []byte) bool {
		isRetained = readable.isRetained(parseRecordKey(key))
		return false
	})
	if !isRetained {
		return r.readArchivedRecords(first, last, r.findFirstRecord(readable, 0))
	}
	return r.readRecords(maxDecodedBytes, recordRange{keyspace.PrefixAudit, first, last}), nil
}

// readArchivedRecords is ReadConsecutiveRecords for a first that precedes stored, the first record of the readable window.
func (r *Reader) readArchivedRecords(first, last uint64, stored recordPosition) (records []*wire.StoredAuditRecord, _ *apierror.Error) {
	page, refusal := r.exportSpan(r.findSpan(first, stored), first, r.Archive.FindCompleteSequence(r.HistoryID, stored.sequence))
	for _, record := range page {
		if record.Sequence <= last {
			records = append(records, &wire.StoredAuditRecord{Record: record})
		}
	}
	return records, refusal
}
