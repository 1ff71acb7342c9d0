// Package logarchive keeps the committed log after Raft has compacted it, so that a restore can apply it to a backup.
//
// A segment is a signed run of consecutive entries. A file is a concatenation of consecutive segments, and is never
// changed once its writer has closed it. An archive is any set of files: they can overlap, and come from any voters.
// Only the log's hash chain relates them, so no name, order or index file has to be trusted. Because an entry's hash
// covers all earlier entries, one trusted signature authenticates the whole history before it.
//
// Archiver writes a voter's archive in the background, and never delays a write. FindChain selects the entries that
// continue a state. docs/contributing/formats.md has the layout, and journal/decisions/log-archive.md the reasoning.
package logarchive

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	formatVersion = 1
	// signatureContext precedes the signed header, so that no other signature by a peer key is valid here.
	signatureContext = "grantd log segment\x00"
	// SegmentSize bounds the uncompressed entries of a segment, unless a single entry is larger.
	SegmentSize = 4 << 20
	// maxPayloadSize exceeds the largest entry that a peer connection carries.
	maxPayloadSize = 128 << 20
	maxHeaderSize  = 4 << 10
	// An entry in a payload has its term (8 bytes), its type (1) and the size of its data (4) before that data.
	entryHeaderSize = 13
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<20))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxPayloadSize))
		return decoder
	})
)

// Signer is a node and its private peer key.
type Signer struct {
	storage.Identity
	Key ed25519.PrivateKey
}

// GetPublicKey returns the key that verifies the signatures of s.
func (s Signer) GetPublicKey() ed25519.PublicKey { return s.Key.Public().(ed25519.PublicKey) }

// Span is a run of consecutive entries.
type Span struct {
	// Previous precedes the first entry, and Last is the position of the last.
	Previous, Last storage.Position
	Entries        []*raftpb.Entry
}

// GetPosition returns the position at an index in [s.Previous.Index, s.Last.Index].
func (s Span) GetPosition(index uint64) storage.Position {
	if index == s.Last.Index {
		return s.Last
	}
	position := s.Previous
	for _, entry := range s.Entries[:index-position.Index] {
		position = position.ChainEntry(entry)
	}
	return position
}

// GetSize returns the uncompressed size of the entries in bytes.
func (s Span) GetSize() (sizeBytes int) {
	for _, entry := range s.Entries {
		sizeBytes += entryHeaderSize + len(entry.Data)
	}
	return sizeBytes
}

// selectRange returns the part of s in (afterIndex, lastIndex], a range that must overlap it.
func (s Span) selectRange(afterIndex, lastIndex uint64) Span {
	afterIndex, lastIndex = max(afterIndex, s.Previous.Index), min(lastIndex, s.Last.Index)
	return Span{s.GetPosition(afterIndex), s.GetPosition(lastIndex), s.Entries[afterIndex-s.Previous.Index : lastIndex-s.Previous.Index]}
}

// Segment is a span whose hash chain and signature are verified. Whether its signer is trusted is not.
type Segment struct {
	Span
	Header *wire.LogSegmentHeader
}

// GetOutcomeHash returns the cluster's outcome hash after the last entry of s.Span, or 0 if it is unknown.
func (s *Segment) GetOutcomeHash() uint64 {
	if s.Last.Index != s.Header.GetLast().GetIndex() {
		return 0
	}
	return s.Header.OutcomeHash
}

// EncodeSegment returns span as two frames: the signature with the header, and the compressed entries.
// summary is the signer's state, which must include span.
func (s Signer) EncodeSegment(span Span, summary *tables.Summary) []byte {
	header := &wire.LogSegmentHeader{
		FormatVersion: formatVersion, ClusterId: s.ClusterID, Node: s.Node, SignerKey: s.GetPublicKey(),
		Previous: span.Previous.ToProto(), Last: span.Last.ToProto(), FloorUnixNanos: int64(summary.Floor),
	}
	if summary.Access != nil {
		header.FloorLowering = summary.Access.Tokens.GetFloorLowering()
	}
	if summary.Hash == span.Last.Hash {
		header.OutcomeHash = summary.GetOutcomeHash()
	}
	payload := make([]byte, 0, span.GetSize())
	for _, entry := range span.Entries {
		payload = append(binary.BigEndian.AppendUint64(payload, entry.GetTerm()), byte(entry.GetType()))
		payload = append(binary.BigEndian.AppendUint32(payload, uint32(len(entry.Data))), entry.Data...)
	}
	encodedHeader, _ := header.MarshalVT() // The generated encoder has no failing case for this message.
	return s.encodeFrames(encodedHeader, payload)
}

func (s Signer) encodeFrames(header, payload []byte) []byte {
	signature := ed25519.Sign(s.Key, append([]byte(signatureContext), header...))
	return frame.Append(frame.Append(nil, signature, header), getEncoder().EncodeAll(payload, nil))
}

// ReadSegment reads and verifies the next segment.
func ReadSegment(reader io.Reader) (*Segment, error) {
	header, err := readHeader(reader)
	if err != nil {
		return nil, err
	}
	compressed, err := frame.Read(reader, nil, maxPayloadSize)
	if err != nil {
		return nil, err
	}
	payload, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, err
	}
	span, err := decodeEntries(decodePosition(header.Previous), payload)
	if err != nil {
		return nil, err
	}
	if signed := decodePosition(header.Last); span.Last != signed || signed.Index <= span.Previous.Index {
		return nil, fmt.Errorf("its %d entries end at %s, but its signed header states %s", len(span.Entries), span.Last, signed)
	}
	return &Segment{span, header}, nil
}

func decodePosition(encoded *wire.LogPosition) storage.Position {
	return storage.NewPosition(encoded.GetIndex(), encoded.GetHash())
}

func readHeader(reader io.Reader) (*wire.LogSegmentHeader, error) {
	signed, err := frame.Read(reader, nil, maxHeaderSize)
	if err != nil {
		return nil, err
	}
	signatureSize, header := min(len(signed), ed25519.SignatureSize), &wire.LogSegmentHeader{}
	signature, encoded := signed[:signatureSize], signed[signatureSize:]
	if err := header.UnmarshalVT(encoded); err != nil {
		return nil, err
	}
	if header.FormatVersion != formatVersion {
		return nil, fmt.Errorf("its format version is %d, expected %d", header.FormatVersion, formatVersion)
	}
	if len(header.SignerKey) != ed25519.PublicKeySize ||
		!ed25519.Verify(header.SignerKey, append([]byte(signatureContext), encoded...), signature) {
		return nil, errors.New("its signature is invalid")
	}
	return header, nil
}

func decodeEntries(previous storage.Position, payload []byte) (Span, error) {
	span := Span{Previous: previous, Last: previous}
	for len(payload) > 0 {
		if len(payload) < entryHeaderSize || int(binary.BigEndian.Uint32(payload[9:])) > len(payload)-entryHeaderSize {
			return span, fmt.Errorf("entry %d is truncated", span.Last.Index+1)
		}
		end := entryHeaderSize + int(binary.BigEndian.Uint32(payload[9:]))
		entry := &raftpb.Entry{
			Index: new(span.Last.Index + 1), Term: new(binary.BigEndian.Uint64(payload)),
			Type: new(raftpb.EntryType(payload[8])), Data: payload[entryHeaderSize:end:end],
		}
		span.Entries, span.Last, payload = append(span.Entries, entry), span.Last.ChainEntry(entry), payload[end:]
	}
	return span, nil
}
