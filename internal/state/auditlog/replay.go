package auditlog

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// keyProbeBytes is what looking one key up in the filter of a segment counts toward the budget of a Replay.
const keyProbeBytes = 16

// Event is a successful change that a Replay has selected.
type Event struct {
	*pb.Change
	// Write is nil for an end by cascade.
	Write  *pb.Write
	Caller string
	Floor  model.Time
	// Index is the log index. Order ascends with the events of one Replay, and is the same in all from its Baseline.
	Index uint64
	Order [3]uint64
}

// Replay is one pass over the changes from a baseline to a time.
type Replay struct {
	selection *audit.Selection
	baseline  *Baseline
	at        model.Time
	// keysByClass is filled on demand.
	keysByClass [audit.ValidityClassCount]audit.SearchKeys
	text        []byte

	nextPart     int
	nextSequence uint64
	// IsComplete is true once every selected change with a floor up to at has been visited.
	IsComplete bool
}

// NewReplay starts a pass for the changes of selection that were in effect at the time at.
func NewReplay(selection *audit.Selection, baseline *Baseline, at model.Time) *Replay {
	return &Replay{selection: selection, baseline: baseline, at: at, text: selection.NewText(), nextSequence: baseline.Sequence + 1}
}

// Continue reads r from log, and subtracts its work from remainingBytes until that is 0. It fails if any needed record is absent.
// A failure leaves r before the read that failed, so a later call can continue.
func (r *Replay) Continue(log *Reader, remainingBytes *int, visit func(Event)) (failure *apierror.Error) {
	stored := log.findFirstRecord(log.getReadableWindow(), 0)
	for !r.IsComplete && *remainingBytes > 0 && failure == nil && log.err == nil {
		if r.nextPart < len(r.baseline.Parts) {
			if failure = r.readSegment(log, r.baseline.Parts[r.nextPart], remainingBytes, visit); failure == nil {
				r.nextPart++
			}
			continue
		}
		switch span := log.findSpan(r.nextSequence, stored); {
		case r.nextSequence > log.Chain.lastSequence, span.isSegment() && model.Time(span.MinFloorUnixNanos) > r.at:
			r.IsComplete = true
		case span.isSegment():
			if failure = r.readSegment(log, span.SegmentHeader, remainingBytes, visit); failure == nil {
				r.nextSequence, r.IsComplete = span.LastSequence+1, model.Time(span.MaxFloorUnixNanos) > r.at
			}
		case r.nextSequence >= stored.sequence:
			failure = r.readWindow(log, remainingBytes, visit)
		default:
			failure = newGapError(span)
		}
	}
	return failure
}

func newGapError(span Span) *apierror.Error {
	reason, cause := apierror.Recovering, "this replica lacks"
	switch span.Absence {
	case pb.AuditGap_EXPIRED:
		reason, cause = apierror.FailedPrecondition, "the retention has removed"
	case pb.AuditGap_OVER_BUDGET:
		reason, cause = apierror.FailedPrecondition, "the disk budget has removed"
	case pb.AuditGap_LOST:
		reason, cause = apierror.FailedPrecondition, "no voter has"
	default:
	}
	return apierror.NewForField(reason, "at", "the answer would be incomplete, because %s the audit records %d to %d, which end at %s",
		cause, span.FirstSequence, span.LastSequence, model.Time(span.MaxFloorUnixNanos))
}

func newCascadeError(floor model.Time) *apierror.Error {
	return apierror.NewForField(apierror.FailedPrecondition, "at",
		"the answer could be wrong, because not all grants that a revocation at about %s ended are known", floor)
}

func (r *Replay) readSegment(log *Reader, header *wire.SegmentHeader, remainingBytes *int, visit func(Event)) *apierror.Error {
	if header.HasUnknownCascade {
		return newCascadeError(model.Time(header.MinFloorUnixNanos))
	}
	class := audit.GetValidityClass(r.at.Sub(model.Time(header.MaxFloorUnixNanos)))
	if r.selection.HasExpired {
		class = 0
	}
	if r.keysByClass[class] == nil {
		r.keysByClass[class] = r.selection.NewKeys(class)
	}
	keys, text := r.keysByClass[class], r.text
	*remainingBytes -= len(keys[0]) * keyProbeBytes
	if r.selection.NeedsWholeSegment(header, r.at) {
		keys, text = nil, nil
	}
	records, searchedBytes, err := log.Archive.SearchSegment(header, keys, text)
	if err != nil {
		return apierror.NewForField(apierror.Recovering, "at", "this replica cannot read its audit archive: %v", err)
	}
	*remainingBytes -= searchedBytes
	for _, record := range records {
		r.visitRecord(record, visit)
	}
	return nil
}

// readWindow reads a part of the records that are in the state.
func (r *Replay) readWindow(log *Reader, remainingBytes *int, visit func(Event)) *apierror.Error {
	var records []*wire.SegmentRecord
	lower, upper := recordRange{keyspace.PrefixAudit, r.nextSequence, log.Chain.lastSequence}.getKeyBounds()
	decodedBytes, isComplete := 0, false
	log.scanRange(lower, upper, func(key, value []byte) bool {
		if isComplete = parseRecordKey(key).floor > r.at; isComplete {
			return false
		}
		stored, isDecoded := log.decodeRecord(key, value)
		if isDecoded {
			records, decodedBytes = append(records, &wire.SegmentRecord{Record: stored.Record}), decodedBytes+len(value)
		}
		return isDecoded && decodedBytes < maxDecodedBytes
	})
	if len(records) == 0 && !isComplete || len(records) > 0 && records[0].Record.Sequence != r.nextSequence {
		return apierror.NewForField(apierror.Recovering, "at", "this replica lacks the audit record %d", r.nextSequence)
	}
	if log.setError(log.Cascades.ResolveCascades(records, nil, func() {})); log.err != nil {
		return nil
	}
	if index := slices.IndexFunc(records, (*wire.SegmentRecord).GetHasUnknownCascade); index >= 0 {
		return newCascadeError(model.TimeFromProto(records[index].Record.TimeFloor))
	}
	for _, record := range records {
		r.visitRecord(record, visit)
	}
	*remainingBytes -= decodedBytes
	r.nextSequence, r.IsComplete = r.nextSequence+uint64(len(records)), isComplete
	return nil
}

func (r *Replay) visitRecord(record *wire.SegmentRecord, visit func(Event)) {
	isInBaseline := r.nextPart < len(r.baseline.Parts)
	if model.TimeFromProto(record.Record.TimeFloor) > r.at || !isInBaseline && record.Record.Sequence < r.nextSequence {
		return
	}
	for _, logged := range listEvents(record) {
		event := Event{
			Write: logged.Write, Caller: logged.caller.GetSubject(), Floor: logged.floor, Index: logged.order.index,
			Order: [3]uint64{uint64(r.nextPart), logged.order.sequence, uint64(logged.order.position)},
		}
		if logged.cause != nil {
			event.Write = nil
		}
		for _, event.Change = range audit.ListChanges(logged.AuditEvent) {
			// These two kinds replace an earlier change that ends later.
			isOverride := event.GetKind() == pb.Change_DENY_RULE_PUT || event.GetKind() == pb.Change_GRANT_SHORTENED
			hasEnded := event.GetExpiresAt() != nil && model.TimeFromProto(event.ExpiresAt) <= r.at && !isOverride && !r.selection.HasExpired
			if !hasEnded && r.selection.SelectsChange(event.Change) {
				visit(event)
			}
		}
	}
}
