package codec

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// A value of a few encoded bytes takes this much memory once it is decoded, without its text.
const (
	// decodedMessageBytes covers the largest generated request, and decodedObjectBytes an object of a context with its map.
	decodedMessageBytes, decodedObjectBytes = 336, 320
	// decodedJSONValueBytes covers a google.protobuf.Value, and decodedItemBytes a string or a number in a list that has grown by appending.
	decodedJSONValueBytes, decodedItemBytes = 112, 40
	// maxDecodedContextBytes exceeds the decoded size of any valid context, in which a value has at least 4 bytes as protobuf.
	maxDecodedContextBytes = model.MaxContextBytes / 4 * (decodedObjectBytes + 2*decodedJSONValueBytes + decodedItemBytes)
	// maxDecodedBytes limits their sum for one request.
	maxDecodedBytes = 128 << 20
)

// MemoryReserver is called with the memory of a decoded message, without its text, before that is allocated.
type MemoryReserver func(byteCount int) *apierror.Error

// reserveDecodedBytes only applies the limit if r is nil.
func (r MemoryReserver) reserveDecodedBytes(byteCount int) *apierror.Error {
	if byteCount > maxDecodedBytes {
		return apierror.NewForField(apierror.LimitExceeded, bodyField,
			"has so many values that it would take %d bytes of memory, and the limit is %d bytes; send smaller batches", byteCount, maxDecodedBytes)
	} else if r == nil {
		return nil
	}
	return r(byteCount)
}

// contextMeter follows the decoded size of each context in a JSON request, so that an excessive one is not decoded at all.
// A context whose name has an escape sequence is charged like any other value.
type contextMeter struct {
	// depth is that of the open context, or 0. startBytes is the request's decoded size before it.
	depth, startBytes int
}

// openValue follows the start of an object or a list, whose level is depth. name is the last string before it.
func (m *contextMeter) openValue(name []byte, depth, decodedBytes int) {
	if m.depth == 0 && string(name) == "context" {
		m.depth, m.startBytes = depth, decodedBytes
	}
}

func (m *contextMeter) closeValue(depth, decodedBytes int) *apierror.Error {
	if depth != m.depth || depth == 0 {
		return nil
	}
	if m.depth = 0; decodedBytes-m.startBytes > maxDecodedContextBytes {
		return apierror.NewForField(apierror.LimitExceeded, "context",
			"has more values than fit into the limit of %d bytes", model.MaxContextBytes)
	}
	return nil
}

// WithReserver implements Format.
func (JSON) WithReserver(reserver MemoryReserver) Format { return JSON{reserver} }

// WithReserver implements Format.
func (Protobuf) WithReserver(reserver MemoryReserver) Format { return Protobuf{reserver} }
