package grpcapi

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/rpc"
)

// gzipSizeBytes is the length of a gzip stream's last field, the size of its content.
const gzipSizeBytes = 4

// receiveCompressed returns the content of a gzip message of byteCount bytes, which must be within maxBytes too.
// It reserves memory only once, so that it never waits while holding some: for a small
// message after reading the size of its content, and for a large one the most that it can need.
func (r *messageReceiver) receiveCompressed(byteCount int, reserveMemory func(int) *apierror.Error) ([]byte, error) {
	if source, hasEncoding := r.source.(interface{ RecvCompress() string }); !hasEncoding || source.RecvCompress() != gzip.Name {
		return nil, apierror.NewInvalid("body", "the message is compressed, and grpc-encoding is not gzip")
	}
	isSmall := byteCount <= admission.MaxSmallBytes
	if !isSmall {
		if refusal := reserveMemory(r.maxBytes); refusal != nil {
			return nil, refusal
		}
	}
	compressed, err := r.readMessage(byteCount)
	if err != nil {
		return nil, err
	}
	defer r.freeMessage()
	contentBytes := 0
	if byteCount >= gzipSizeBytes {
		contentBytes = int(binary.LittleEndian.Uint32(compressed[byteCount-gzipSizeBytes:]))
	}
	if contentBytes > r.maxBytes {
		return nil, rpc.NewRequestSizeError(r.maxBytes)
	}
	if isSmall {
		if refusal := reserveMemory(contentBytes); refusal != nil {
			return nil, refusal
		}
	}
	content, err := decompressMessage(compressed, contentBytes)
	if err != nil {
		return nil, apierror.NewInvalid("body", "is not one gzip stream: %v", err)
	}
	return content, nil
}

func decompressMessage(compressed []byte, contentBytes int) ([]byte, error) {
	reader, err := encoding.GetCompressor(gzip.Name).Decompress(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	content := bytes.NewBuffer(make([]byte, 0, contentBytes+bytes.MinRead))
	if _, err = content.ReadFrom(io.LimitReader(reader, int64(contentBytes)+1)); err == nil && content.Len() != contentBytes {
		err = errors.New("the content does not have the size in the trailer")
	}
	return content.Bytes(), err
}
