package audit

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire/fields"
)

// The numbers of the fields that a SegmentBuilder reads without decoding a record. Each name is a message and its field.
const (
	segmentRecordRecord protowire.Number = 1

	recordSequence     protowire.Number = 1
	recordPreviousHash protowire.Number = 2
	recordIndex        protowire.Number = 3
	recordTimeFloor    protowire.Number = 4
	recordInterval     protowire.Number = 5
	recordEvidence     protowire.Number = 6
	recordCalls        protowire.Number = 7
	recordSecurity     protowire.Number = 10

	callCaller    protowire.Number = 1
	callEvents    protowire.Number = 2
	callerSubject protowire.Number = 1

	eventWrite             protowire.Number = 1
	eventErrorReason       protowire.Number = 2
	eventChange            protowire.Number = 4
	eventAdditionalChanges protowire.Number = 6

	writeGrant    protowire.Number = 1
	writeDelegate protowire.Number = 2
	// These two are the same in GrantRequest and DelegateRequest.
	requestSubject  protowire.Number = 2
	requestResource protowire.Number = 3

	changeKind         protowire.Number = 1
	changeSubject      protowire.Number = 2
	changeResource     protowire.Number = 3
	changeExpiresAt    protowire.Number = 9
	changeBreakGlass   protowire.Number = 10
	changeCascades     protowire.Number = 11
	changeGroup        protowire.Number = 20
	changeMemberGroup  protowire.Number = 21
	changeActionSets   protowire.Number = 23
	changeHasWildcards protowire.Number = 25

	timestampSeconds protowire.Number = 1
	timestampNanos   protowire.Number = 2
)

// FindPreviousHash returns the previous_hash in an encoded record.
func FindPreviousHash(record []byte) []byte { return fields.Find(record, recordPreviousHash).Content }

// parsedChange is the part of a pb.Change that sealing needs. Its slices refer to the encoded record.
type parsedChange struct {
	kind                                    pb.Change_Kind
	subject, resource, group, memberGroup   []byte
	isBreakGlass, isCascading, hasWildcards bool
	// expiresAt is 0 if the change has none.
	expiresAt     model.Time
	hasActionSets bool
}

// parseChange takes the fields that OmitRepeatedFields has cleared from write, which may be nil.
func parseChange(encoded, write []byte) (change parsedChange) {
	for field := range fields.Iterate(encoded) {
		switch field.Number {
		case changeKind:
			change.kind = pb.Change_Kind(field.Integer)
		case changeSubject:
			change.subject = field.Content
		case changeResource:
			change.resource = field.Content
		case changeGroup:
			change.group = field.Content
		case changeMemberGroup:
			change.memberGroup = field.Content
		case changeExpiresAt:
			change.expiresAt = parseTimestamp(field.Content).toTime()
		case changeActionSets:
			change.hasActionSets = true
		case changeBreakGlass:
			change.isBreakGlass = field.Integer != 0
		case changeCascades:
			change.isCascading = field.Integer != 0
		case changeHasWildcards:
			change.hasWildcards = field.Integer != 0
		default:
		}
	}
	if change.kind != pb.Change_GRANT_CREATED || change.resource != nil {
		return change
	}
	for request := range fields.Iterate(write) {
		if request.Number == writeGrant || request.Number == writeDelegate {
			change.subject = fields.Find(request.Content, requestSubject).Content
			change.resource = fields.Find(request.Content, requestResource).Content
		}
	}
	return change
}

// timestamp has the fields of a timestamppb.Timestamp.
type timestamp struct {
	seconds int64
	nanos   int32
}

func parseTimestamp(encoded []byte) timestamp {
	return timestamp{int64(fields.Find(encoded, timestampSeconds).Integer), int32(fields.Find(encoded, timestampNanos).Integer)}
}

func (t timestamp) toTime() model.Time { return model.Time(t.seconds*1e9 + int64(t.nanos)) }

// timeShifter makes the times in an encoded record relative to others that predict them. restoreTimes reverses that.
type timeShifter struct{ floor timestamp }

// appendRecord omits the record's previous hash, and adds evidence, which it modifies.
func (s timeShifter) appendRecord(buffer, record []byte, evidence []*pb.ClockEvidence) []byte {
	for field := range fields.Iterate(record) {
		switch field.Number {
		case recordPreviousHash:
		case recordInterval:
			buffer = fields.AppendNested(buffer, recordInterval, func(buffer []byte) []byte { return s.appendInterval(buffer, field.Content) })
		case recordCalls:
			buffer = fields.AppendNested(buffer, recordCalls, func(buffer []byte) []byte {
				return fields.AppendRewritten(buffer, field.Content, callEvents, s.appendEvent)
			})
		default:
			buffer = append(buffer, field.Encoded...)
		}
	}
	shiftEvidence(evidence, -1)
	for _, element := range evidence {
		buffer = fields.AppendNested(buffer, recordEvidence, func(buffer []byte) []byte { return appendMessage(buffer, element) })
	}
	return buffer
}

func (s timeShifter) appendInterval(buffer, interval []byte) []byte {
	for bound := range fields.Iterate(interval) {
		buffer = fields.AppendNested(buffer, bound.Number, func(buffer []byte) []byte { return s.appendTimestamp(buffer, bound.Content) })
	}
	return buffer
}

func (s timeShifter) appendEvent(buffer, event []byte) []byte {
	return fields.AppendRewritten(buffer, event, eventChange, s.appendChange)
}

func (s timeShifter) appendChange(buffer, change []byte) []byte {
	if pb.Change_Kind(fields.Find(change, changeKind).Integer) != pb.Change_GRANT_CREATED {
		return append(buffer, change...)
	}
	return fields.AppendRewritten(buffer, change, changeExpiresAt, s.appendTimestamp)
}

func (s timeShifter) appendTimestamp(buffer, encoded []byte) []byte {
	absolute := parseTimestamp(encoded)
	buffer = protowire.AppendTag(buffer, timestampSeconds, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, uint64(absolute.seconds-s.floor.seconds))
	if nanos := absolute.nanos - s.floor.nanos; nanos != 0 {
		buffer = protowire.AppendVarint(protowire.AppendTag(buffer, timestampNanos, protowire.VarintType), uint64(nanos))
	}
	return buffer
}

type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

func appendMessage(buffer []byte, message encodable) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, message.SizeVT())...)
	_, _ = message.MarshalToSizedBufferVT(buffer[start:]) // It fails only for a required field of proto2.
	return buffer
}
