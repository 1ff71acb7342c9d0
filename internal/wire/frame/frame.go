// Package frame delimits and checksums byte strings in a stream. Peer messages, direct
// streams, transfers and store images all use it. Frames can nest in one stream: Read
// consumes nothing beyond its frame.
//
// A frame is the payload's size (4 bytes, big-endian), the CRC-32C of the size
// and the payload (4 bytes, big-endian), and the payload. The checksum covers
// the size so that a run of zeros is not a valid empty frame.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// HeaderSize is the number of bytes that precede a payload.
const HeaderSize = 8

// minGrowth is the most that Read allocates on the evidence of a header alone.
const minGrowth = 1 << 20

// ErrInvalid is wrapped by the errors for an oversized or damaged frame.
var ErrInvalid = errors.New("invalid frame")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// PutHeader stores the header of payload in the first HeaderSize bytes of header.
func PutHeader(header, payload []byte) {
	binary.BigEndian.PutUint32(header, uint32(len(payload)))
	binary.BigEndian.PutUint32(header[4:], crc32.Update(crc32.Checksum(header[:4], castagnoliTable), castagnoliTable, payload))
}

// Header is a parsed header.
type Header struct {
	// Size is that of the payload.
	Size                   int
	checksum, sizeChecksum uint32
}

// ParseHeader reads the first HeaderSize bytes of data.
func ParseHeader(data []byte) Header {
	return Header{int(binary.BigEndian.Uint32(data)), binary.BigEndian.Uint32(data[4:]), crc32.Checksum(data[:4], castagnoliTable)}
}

// VerifyPayload compares the checksum of payload with that in h.
func (h Header) VerifyPayload(payload []byte) error {
	if crc32.Update(h.sizeChecksum, castagnoliTable, payload) != h.checksum {
		return fmt.Errorf("%w: checksum mismatch in a payload of %d bytes", ErrInvalid, len(payload))
	}
	return nil
}

// Append appends one frame to buffer. Its payload is the concatenation of parts.
func Append(buffer []byte, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, HeaderSize)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	PutHeader(buffer[start:], buffer[start+HeaderSize:])
	return buffer
}

// Write writes payload as one frame.
func Write(writer io.Writer, payload []byte) error {
	var header [HeaderSize]byte
	PutHeader(header[:], payload)
	if _, err := writer.Write(header[:]); err != nil || len(payload) == 0 {
		return err
	}
	_, err := writer.Write(payload)
	return err
}

// Read returns the payload of the next frame, in buffer if it fits. Every stream
// marks its own end, so the end of reader is always io.ErrUnexpectedEOF.
func Read(reader io.Reader, buffer []byte, maxSize int) ([]byte, error) {
	return ReadAdmitted(reader, buffer, maxSize, nil)
}

// ReadAdmitted is Read, but passes the payload's size to admitSize, unless that is nil, before it reads the payload.
func ReadAdmitted(reader io.Reader, buffer []byte, maxSize int, admitSize func(size int) error) ([]byte, error) {
	// Reading into a local array would allocate it.
	buffer = slices.Grow(buffer[:0], HeaderSize)[:HeaderSize]
	if err := readFull(reader, buffer); err != nil {
		return nil, err
	}
	header := ParseHeader(buffer)
	size := header.Size
	if size > maxSize {
		return nil, fmt.Errorf("%w: size %d exceeds the limit of %d bytes", ErrInvalid, size, maxSize)
	}
	if admitSize != nil {
		if err := admitSize(size); err != nil {
			return nil, err
		}
	}
	payload := buffer[:0]
	for offset := 0; offset < size; offset = len(payload) {
		readSize := min(size-offset, max(3*offset, minGrowth))
		payload = slices.Grow(payload, readSize)[:offset+readSize]
		if err := readFull(reader, payload[offset:]); err != nil {
			return nil, err
		}
	}
	if err := header.VerifyPayload(payload); err != nil {
		return nil, err
	}
	return payload, nil
}

func readFull(reader io.Reader, buffer []byte) error {
	_, err := io.ReadFull(reader, buffer)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
