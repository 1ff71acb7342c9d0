package codec

import (
	"google.golang.org/protobuf/encoding/protowire"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

const (
	tagStreamFirstID     = 1<<3 | typeVarint
	tagStreamCheck       = 2<<3 | typeBytes
	tagStreamCallerNanos = 3<<3 | typeVarint

	tagStreamResult    = 1<<3 | typeBytes
	tagStreamIndex     = 2<<3 | typeVarint
	tagStreamEarliest  = 3<<3 | typeFixed64
	tagStreamLatest    = 4<<3 | typeFixed64
	tagStreamSaturated = 5<<3 | typeVarint
	tagStreamExpensive = 6<<3 | typeBytes
	tagStreamClock     = 7<<3 | typeVarint
	tagStreamDigest    = 14<<3 | typeBytes
	tagStreamDelay     = 15<<3 | typeVarint

	tagResultID        = 1<<3 | typeVarint
	tagResultReason    = 2<<3 | typeVarint
	tagResultGrantID   = 3<<3 | typeBytes
	tagResultExpiresAt = 4<<3 | typeFixed64
	tagResultError     = 5<<3 | typeBytes

	// maxStreamResponseBytes is the size at which a response takes no more
	// results. It keeps messages below the 4 MiB that gRPC clients accept by default.
	maxStreamResponseBytes = 1 << 20

	// Protobuf lets a field repeat, and an event loop decodes without interruption. These limits bound such padding.
	// maxStreamCheckBytes exceeds the size of any valid check.
	maxStreamHeaderFieldCount = 64
	maxStreamCheckBytes       = 4<<10 + model.MaxContextBytes
)

// StreamRequest is a CheckStreamRequest without its checks, which are decoded a slice at a time.
type StreamRequest struct {
	FirstID     uint64
	CallerNanos int64
	CheckCount  int
}

// ParseStreamRequest reads the top-level fields of a CheckStreamRequest.
func ParseStreamRequest(data []byte) (StreamRequest, *apierror.Error) {
	var request StreamRequest
	for fieldCount := 0; len(data) > 0; fieldCount++ {
		if fieldCount-request.CheckCount > maxStreamHeaderFieldCount {
			return request, apierror.NewForField(apierror.LimitExceeded, bodyField,
				"first_id and caller_nanos occur more than the limit of %d times", maxStreamHeaderFieldCount)
		}
		tag, value, _, length := consumeStreamField(data)
		if length < 0 {
			return request, newMalformedProtobufError(protowire.ParseError(length))
		}
		switch tag {
		case uint64(tagStreamFirstID):
			request.FirstID = value
		case uint64(tagStreamCallerNanos):
			request.CallerNanos = int64(value)
		case uint64(tagStreamCheck):
			if request.CheckCount++; request.CheckCount > MaxBatchItems {
				return request, newItemLimitError("checks")
			}
		default:
			return request, apierror.NewInvalid(bodyField,
				"unknown field number %d with wire type %d in grantd.v1.CheckStreamRequest", tag>>3, tag&7)
		}
		data = data[length:]
	}
	return request, nil
}

// DecodeStreamChecks appends the first checks in data, at most maxCount, to checks, and returns the rest of data. data is a
// message that ParseStreamRequest has accepted, or an earlier rest. An invalid check is decided with an error.
func DecodeStreamChecks(data []byte, checks []protocol.Check, maxCount int) ([]protocol.Check, []byte) {
	for limit := len(checks) + maxCount; len(data) > 0 && len(checks) < limit; {
		tag, _, content, length := consumeStreamField(data)
		if tag == uint64(tagStreamCheck) {
			checks = append(checks, decodeStreamCheck(content))
		}
		data = data[length:]
	}
	return checks, data
}

func decodeStreamCheck(data []byte) protocol.Check {
	if len(data) <= maxStreamCheckBytes {
		return Protobuf{}.decodeProtobufCheck(data)
	}
	// Without padding, one of the strings exceeds its own limit.
	var query model.Query
	rest := data
	for index, target := range [...]*string{&query.Subject, &query.Action, &query.Resource} {
		if len(rest) > 0 && rest[0] == [...]byte{tagRequestSubject, tagRequestAction, tagRequestResource}[index] {
			rest = rest[1+max(consumeString(rest[1:], target), 0):]
		}
	}
	err := model.ValidateQuery(query)
	if err == nil || err.Reason != apierror.LimitExceeded {
		err = apierror.NewForField(apierror.LimitExceeded, bodyField,
			"the check has %d bytes; the limit is %d bytes, and %d for its context", len(data), maxStreamCheckBytes, model.MaxContextBytes)
	}
	return protocol.Check{Query: query, Decided: true, Err: err}
}

// consumeStreamField reads one check or one varint field. A negative length is a protowire error.
func consumeStreamField(data []byte) (tag, value uint64, content []byte, length int) {
	tag, tagLength := protowire.ConsumeVarint(data)
	if tagLength < 0 {
		return 0, 0, nil, tagLength
	}
	if tag == uint64(tagStreamCheck) {
		content, length = protowire.ConsumeBytes(data[tagLength:])
	} else {
		value, length = protowire.ConsumeVarint(data[tagLength:])
	}
	if length < 0 {
		return 0, 0, nil, length
	}
	return tag, value, content, tagLength + length
}

// AppendStreamResponse appends one CheckStreamResponse for a prefix of checks
// and returns the length of that prefix, which is positive unless checks is
// empty. checks[i] has the ID ids[i], and all are decided. The prefix ends where
// the index or the interval changes, or when the message is full.
func AppendStreamResponse(buffer []byte, ids []uint64, checks []protocol.Check) ([]byte, int) {
	var basis *protocol.Check
	// Checks that fail together share one error, which is encoded once.
	var lastError *apierror.Error
	var encodedError []byte

	count, sizeLimit := 0, len(buffer)+maxStreamResponseBytes
	for ; count < len(checks) && len(buffer) < sizeLimit; count++ {
		check := &checks[count]
		if check.Err == nil {
			if basis != nil && !hasSameIndexAndInterval(check, basis) {
				break
			}
			basis = check
		} else if check.Err != lastError {
			lastError, encodedError = check.Err, encodeError(check.Err)
		}
		buffer = appendStreamResult(buffer, ids[count], check, encodedError)
	}
	if basis != nil {
		buffer = appendVarintField(buffer, tagStreamIndex, basis.Index)
		buffer = appendTimeField(buffer, tagStreamEarliest, basis.Interval.Earliest)
		buffer = appendTimeField(buffer, tagStreamLatest, basis.Interval.Latest)
	}
	return buffer, count
}

// AppendExtraDelay sets the field extra_delay_millis of the encoded CheckStreamResponse in response.
func AppendExtraDelay(response []byte, milliseconds int64) []byte {
	return protowire.AppendVarint(append(response, tagStreamDelay), uint64(milliseconds))
}

// AppendDiscoveryDigest sets the field discovery_digest of the encoded CheckStreamResponse in response.
func AppendDiscoveryDigest(response, digest []byte) []byte {
	return protowire.AppendBytes(append(response, tagStreamDigest), digest)
}

// MarkNeedsCallerClock sets the field needs_caller_clock of the encoded CheckStreamResponse in response.
func MarkNeedsCallerClock(response []byte) []byte { return append(response, tagStreamClock, 1) }

// MarkSaturated sets the field saturated of the encoded CheckStreamResponse in response.
func MarkSaturated(response []byte) []byte { return append(response, tagStreamSaturated, 1) }

// AppendExpensiveIDs appends a CheckStreamResponse that has only expensive_ids.
func AppendExpensiveIDs(buffer []byte, ids []uint64) []byte {
	buffer, start := beginField(buffer, tagStreamExpensive)
	for _, id := range ids {
		buffer = protowire.AppendVarint(buffer, id)
	}
	return endField(buffer, start)
}

func appendStreamResult(buffer []byte, id uint64, check *protocol.Check, encodedError []byte) []byte {
	buffer, start := beginField(buffer, tagStreamResult)
	buffer = appendVarintField(buffer, tagResultID, id)
	if check.Err != nil {
		return endField(protowire.AppendBytes(append(buffer, tagResultError), encodedError), start)
	}
	buffer = appendVarintField(buffer, tagResultReason, uint64(check.Decision.Reason))
	if !check.Decision.GrantID.IsZero() {
		buffer = appendGrantIDField(buffer, tagResultGrantID, check.Decision.GrantID)
		buffer = appendTimeField(buffer, tagResultExpiresAt, check.Decision.ExpiresAt)
	}
	return endField(buffer, start)
}

func encodeError(err *apierror.Error) []byte {
	encoded, _ := err.ToProto().MarshalVT() // A message of strings always encodes.
	return encoded
}

func appendTimeField(buffer []byte, tag byte, value model.Time) []byte {
	return protowire.AppendFixed64(append(buffer, tag), uint64(value))
}
