package codec

import "polaris.example/grantd/internal/model/apierror"

// A value of a few encoded bytes takes this much memory once it is decoded, without its text.
const (
	// decodedMessageBytes covers the largest generated request, and decodedObjectBytes an object of a context with its map.
	decodedMessageBytes, decodedObjectBytes = 336, 320
	// decodedJSONValueBytes covers a google.protobuf.Value, and decodedItemBytes a string or a number in a list that has grown by appending.
	decodedJSONValueBytes, decodedItemBytes = 112, 40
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

// WithReserver implements Format.
func (JSON) WithReserver(reserver MemoryReserver) Format { return JSON{reserver} }

// WithReserver implements Format.
func (Protobuf) WithReserver(reserver MemoryReserver) Format { return Protobuf{reserver} }
