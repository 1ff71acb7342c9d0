package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// FormatVersion is the newest version of the log store, the state store and transfers.
// Each of them carries the cluster format of its contents.
const FormatVersion = uint32(migration.LatestFormat)

func checkFormatVersion(source string, version uint32) error {
	if version == 0 || version > FormatVersion {
		return fmt.Errorf("the %s has format version %d, but this program supports versions 1 to %d", source, version, FormatVersion)
	}
	return nil
}

// A store's name is a prefix and a generation, which is unique on its volume.
const (
	logPrefix   = "log-"
	statePrefix = "state-"
)

// parseGeneration returns 0 for a name that this package does not produce.
func parseGeneration(name string) uint64 {
	for _, prefix := range []string{logPrefix, statePrefix} {
		if digits, found := strings.CutPrefix(name, prefix); found {
			if generation, err := strconv.ParseUint(digits, 10, 63); err == nil {
				return generation
			}
		}
	}
	return 0
}

// The keys of the log store.
const (
	baseKey        = "base"
	manifestKey    = "manifest"
	metadataKey    = "metadata"
	entryKeyPrefix = 'r'
)

func encodeEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), entryKeyPrefix), index)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func encodeMessage(value message) []byte {
	encoded, err := value.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", value, err)) // generated code fails only on types that are not used here
	}
	return encoded
}

func putMessage(batch kv.Batch, key string, value message) {
	batch.Set([]byte(key), encodeMessage(value))
}

func getMessage(reader kv.Reader, key string, value message) error {
	encoded, found, err := reader.Get([]byte(key))
	if err != nil {
		return fmt.Errorf("read key %q: %w", key, err)
	}
	if !found {
		return fmt.Errorf("%w: key %q is missing", kv.ErrCorrupt, key)
	}
	if err := value.UnmarshalVT(encoded); err != nil {
		return fmt.Errorf("%w: decode key %q: %w", kv.ErrCorrupt, key, err)
	}
	return nil
}

func encodeMetadata(metadata Metadata) *wire.DiskMetadata {
	return &wire.DiskMetadata{
		RaftId: metadata.RaftID, Condition: metadata.Condition, AwaitsSwap: metadata.AwaitsSwap, FoundingTerm: metadata.FoundingTerm,
		Term: metadata.Term, Vote: metadata.Vote, Commit: metadata.Commit,
		Token: metadata.Token[:], PreviousToken: metadata.PreviousToken[:],
	}
}

func decodeMetadata(stored *wire.DiskMetadata) Metadata {
	metadata := Metadata{
		RaftID: stored.RaftId, Condition: stored.Condition, AwaitsSwap: stored.AwaitsSwap, FoundingTerm: stored.FoundingTerm,
		Term: stored.Term, Vote: stored.Vote, Commit: stored.Commit,
	}
	copy(metadata.Token[:], stored.Token)
	copy(metadata.PreviousToken[:], stored.PreviousToken)
	return metadata
}

// position identifies a log entry and, by its hash, the whole history that ends
// with it. The zero value precedes the first entry.
type position struct {
	index, term uint64
	hash        [sha256.Size]byte
}

func (p position) toProto() *wire.LogPosition {
	return &wire.LogPosition{Index: p.index, Term: p.term, Hash: p.hash[:]}
}

func decodePosition(stored *wire.LogPosition) position {
	decoded := position{index: stored.Index, term: stored.Term}
	copy(decoded.hash[:], stored.Hash)
	return decoded
}

// chainEntry returns the position of entry, which follows p.
func (p position) chainEntry(entry *raftpb.Entry) position {
	next := position{index: entry.GetIndex(), term: entry.GetTerm()}
	var header [sha256.Size + 17]byte
	copy(header[:], p.hash[:])
	binary.BigEndian.PutUint64(header[sha256.Size:], next.index)
	binary.BigEndian.PutUint64(header[sha256.Size+8:], next.term)
	header[sha256.Size+16] = byte(entry.GetType())
	digest := sha256.New()
	digest.Write(header[:])
	digest.Write(entry.Data)
	digest.Sum(next.hash[:0])
	return next
}

// chainEntries returns the records of entries, which must follow previous without a gap.
func chainEntries(previous position, entries []*raftpb.Entry) ([]record, error) {
	records := make([]record, len(entries))
	for i, entry := range entries {
		if entry.GetIndex() != previous.index+1 {
			return nil, fmt.Errorf("entry index %d does not follow index %d", entry.GetIndex(), previous.index)
		}
		previous = previous.chainEntry(entry)
		records[i] = record{position: previous, entry: entry}
	}
	return records, nil
}

// getLogEnd returns the last position of a log that ends with previous and records.
func getLogEnd(previous position, records []record) position {
	if len(records) == 0 {
		return previous
	}
	return records[len(records)-1].position
}

// putManifest adds manifest to batch. If the commit fails, so does every later write.
func (d *Disk) putManifest(batch kv.Batch, manifest *wire.DiskManifest) {
	d.formatVersion.Store(manifest.FormatVersion)
	putMessage(batch, manifestKey, manifest)
}

// An encoded entry is its hash, its term, its type and its data.
const entryHeaderSize = sha256.Size + 8 + 1

func appendEntry(buffer []byte, source record) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, source.hash[:]...), source.term)
	return append(append(buffer, byte(source.entry.GetType())), source.entry.Data...)
}

// decodeEntry returns the entry after previous, whose data is part of encoded, and verifies its hash.
func decodeEntry(previous position, encoded []byte) (record, error) {
	index := previous.index + 1
	if len(encoded) < entryHeaderSize {
		return record{}, fmt.Errorf("entry %d has only %d bytes", index, len(encoded))
	}
	entry := &raftpb.Entry{
		Index: &index,
		Term:  new(binary.BigEndian.Uint64(encoded[sha256.Size:])),
		Type:  new(raftpb.EntryType(encoded[entryHeaderSize-1])),
		Data:  encoded[entryHeaderSize:],
	}
	decoded := record{position: previous.chainEntry(entry), entry: entry}
	if !bytes.Equal(decoded.hash[:], encoded[:sha256.Size]) {
		return record{}, fmt.Errorf("entry %d does not extend the hash chain", index)
	}
	return decoded, nil
}

// copyData makes the record's entry independent of the buffer that it was decoded from.
func (r record) copyData() record {
	r.entry.Data = append([]byte(nil), r.entry.Data...)
	return r
}

func (d *Disk) putEntries(batch kv.Batch, records []record) {
	for _, source := range records {
		d.entryBuffer = appendEntry(d.entryBuffer[:0], source)
		batch.Set(encodeEntryKey(source.index), d.entryBuffer)
	}
}

// deleteEntries deletes [firstIndex, lastIndex]. Exact bounds keep range
// tombstones from overlapping each other or later appends.
func deleteEntries(batch kv.Batch, firstIndex, lastIndex uint64) {
	if firstIndex <= lastIndex {
		batch.DeleteRange(encodeEntryKey(firstIndex), encodeEntryKey(lastIndex+1))
	}
}

// scanEntries verifies and visits the stored entries in (previous.index, lastIndex]. Their data is valid only during the call.
// The hash covers the index, so a gap between keys fails the verification.
func scanEntries(reader kv.Reader, previous position, lastIndex uint64, visit func(record)) error {
	var decodeErr error
	err := reader.Scan(encodeEntryKey(previous.index+1), encodeEntryKey(lastIndex+1), func(_, value []byte) bool {
		var decoded record
		if decoded, decodeErr = decodeEntry(previous, value); decodeErr != nil {
			return false
		}
		visit(decoded)
		previous = decoded.position
		return true
	})
	if decodeErr != nil {
		return fmt.Errorf("%w: %w", kv.ErrCorrupt, decodeErr)
	}
	return err
}
