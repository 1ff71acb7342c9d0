package codec

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

// A tag is a field number shifted left by three bits, and a wire type.
const (
	typeVarint  = byte(protowire.VarintType)
	typeFixed64 = byte(protowire.Fixed64Type)
	typeBytes   = byte(protowire.BytesType)

	tagRequestSubject     = 1<<3 | typeBytes
	tagRequestAction      = 2<<3 | typeBytes
	tagRequestResource    = 3<<3 | typeBytes
	tagRequestConsistency = 4<<3 | typeVarint
	tagRequestContext     = 5<<3 | typeBytes

	tagResponseAllowed   = 1<<3 | typeVarint
	tagResponseReason    = 2<<3 | typeVarint
	tagResponseGrantID   = 3<<3 | typeBytes
	tagResponseExpiresAt = 4<<3 | typeBytes
	tagResponseIndex     = 5<<3 | typeVarint
	tagResponseInterval  = 6<<3 | typeBytes

	tagBatchItem         = 1<<3 | typeBytes
	tagBatchAllowPending = 2<<3 | typeVarint

	tagIntervalEarliest = 1<<3 | typeBytes
	tagIntervalLatest   = 2<<3 | typeBytes
	tagTimestampSeconds = 1<<3 | typeVarint
	tagTimestampNanos   = 2<<3 | typeVarint
)

// DecodeCheck implements Format.
func (p Protobuf) DecodeCheck(data []byte, checks []protocol.Check) ([]protocol.Check, *apierror.Error) {
	check := p.decodeProtobufCheck(data)
	return append(checks, check), check.Err
}

// DecodeBatchCheck implements Format.
func (p Protobuf) DecodeBatchCheck(data []byte, checks []protocol.Check) (BatchRequest, *apierror.Error) {
	start, allowPending := len(checks), false
	for rest := data; len(rest) > 0; {
		if len(rest) >= 2 && rest[0] == tagBatchAllowPending && rest[1] == 1 && !allowPending {
			rest, allowPending = rest[2:], true
			continue
		}
		item, length := protowire.ConsumeBytes(rest[1:])
		if rest[0] != tagBatchItem || length < 0 || len(item) > maxStreamCheckBytes || len(checks)-start == MaxBatchItems {
			return decodeBatchCheckMessage(p, data, checks[:start])
		}
		checks = append(checks, Protobuf{}.decodeProtobufCheck(item))
		if checks[len(checks)-1].Err != nil {
			return decodeBatchCheckMessage(p, data, checks[:start])
		}
		rest = rest[1+length:]
	}
	return BatchRequest{Checks: checks, AllowPending: allowPending}, nil
}

// decodeProtobufCheck returns the check in data, decided with an error if it is invalid.
func (p Protobuf) decodeProtobufCheck(data []byte) protocol.Check {
	var query model.Query
	var consistency uint64
	for rest := data; len(rest) > 0; {
		length := -1
		switch rest[0] {
		case tagRequestSubject:
			length = consumeString(rest[1:], &query.Subject)
		case tagRequestAction:
			length = consumeString(rest[1:], &query.Action)
		case tagRequestResource:
			length = consumeString(rest[1:], &query.Resource)
		case tagRequestContext:
			length = consumeContext(rest[1:], &query.Context)
		case tagRequestConsistency:
			consistency, length = protowire.ConsumeVarint(rest[1:])
		}
		if length < 0 {
			return decodeCheckMessage(p, data)
		}
		rest = rest[1+length:]
	}
	return newValidatedCheck(query, pb.Consistency(consistency))
}

// consumeString sets target and returns the bytes consumed, or a negative number.
// The final value of target is validated later; one that is overwritten is validated here.
func consumeString(data []byte, target *string) int {
	if *target != "" && !utf8.ValidString(*target) {
		return -1
	}
	value, length := protowire.ConsumeBytes(data)
	*target = aliasString(value)
	return length
}

// consumeContext sets target and returns the bytes consumed. It returns a negative number for a context that needs the library.
func consumeContext(data []byte, target *model.Context) int {
	content, length := protowire.ConsumeBytes(data)
	aliased, isValid := model.AliasContext(content)
	if !isValid || *target != (model.Context{}) {
		return -1
	}
	*target = aliased
	return length
}

// AppendCheck implements Format.
func (Protobuf) AppendCheck(buffer []byte, check *protocol.Check) []byte {
	return appendProtobufIndexAndInterval(appendProtobufDecision(buffer, &check.Decision), check)
}

// AppendBatchCheck implements Format.
func (Protobuf) AppendBatchCheck(buffer []byte, checks []protocol.Check) []byte {
	var storage [64]byte
	var basis []byte
	for index := range checks {
		check := &checks[index]
		if index == 0 || !hasSameIndexAndInterval(check, &checks[index-1]) {
			basis = appendProtobufIndexAndInterval(storage[:0], check)
		}
		var start int
		buffer, start = beginField(buffer, tagBatchItem)
		buffer = endField(append(appendProtobufDecision(buffer, &check.Decision), basis...), start)
	}
	return buffer
}

// hasSameIndexAndInterval reports whether two checks were decided at one index and one
// interval. Most checks of a batch are, so that part is encoded once.
func hasSameIndexAndInterval(a, b *protocol.Check) bool {
	return a.Index == b.Index && a.Interval == b.Interval
}

func appendProtobufDecision(buffer []byte, decision *model.Decision) []byte {
	if decision.Reason == pb.Reason_ALLOWED {
		buffer = append(buffer, tagResponseAllowed, 1)
	}
	buffer = appendVarintField(buffer, tagResponseReason, uint64(decision.Reason))
	if decision.GrantID.IsZero() {
		return buffer
	}
	buffer = appendGrantIDField(buffer, tagResponseGrantID, decision.GrantID)
	return appendTimestampField(buffer, tagResponseExpiresAt, decision.ExpiresAt)
}

func appendProtobufIndexAndInterval(buffer []byte, check *protocol.Check) []byte {
	buffer = appendVarintField(buffer, tagResponseIndex, check.Index)
	buffer, start := beginField(buffer, tagResponseInterval)
	buffer = appendTimestampField(buffer, tagIntervalEarliest, check.Interval.Earliest)
	buffer = appendTimestampField(buffer, tagIntervalLatest, check.Interval.Latest)
	return endField(buffer, start)
}

func appendVarintField(buffer []byte, tag byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, tag), value)
}

func appendTimestampField(buffer []byte, tag byte, value model.Time) []byte {
	instant := value.ToTime()
	buffer, start := beginField(buffer, tag)
	buffer = appendVarintField(buffer, tagTimestampSeconds, uint64(instant.Unix()))
	buffer = appendVarintField(buffer, tagTimestampNanos, uint64(instant.Nanosecond()))
	return endField(buffer, start)
}

func appendGrantIDField(buffer []byte, tag byte, id model.ID) []byte {
	buffer, start := beginField(buffer, tag)
	buffer, _ = id.AppendText(buffer) // AppendText never fails.
	return endField(buffer, start)
}

// beginField starts a length-delimited field and returns the offset of its content.
func beginField(buffer []byte, tag byte) ([]byte, int) {
	return append(buffer, tag, 0), len(buffer) + 2
}

// endField writes the length of the field whose content is buffer[start:].
func endField(buffer []byte, start int) []byte {
	length := len(buffer) - start
	if length < 0x80 {
		buffer[start-1] = byte(length)
		return buffer
	}
	return slices.Replace(buffer, start-1, start, binary.AppendUvarint(nil, uint64(length))...)
}
