package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/wire"
)

// ErrOtherHistory reports that the log has another entry at the index of a Position.
var ErrOtherHistory = errors.New("the log has another entry at that index")

// Position identifies a log entry and, by its hash, the whole history that ends with it.
type Position struct {
	Index uint64
	Hash  [32]byte
}

// NewPosition returns the position with index and hash. A hash of another length than 32 bytes matches no entry.
func NewPosition(index uint64, hash []byte) Position {
	p := Position{Index: index}
	copy(p.Hash[:], hash)
	return p
}

// ChainEntry returns the position of entry, which follows p.
func (p Position) ChainEntry(entry *raftpb.Entry) Position {
	return Position{entry.GetIndex(), ExtendHash(p.Hash, entry)}
}

// ToProto returns p without a term, which its hash implies.
func (p Position) ToProto() *wire.LogPosition {
	return &wire.LogPosition{Index: p.Index, Hash: p.Hash[:]}
}

// String returns the index and the first 4 bytes of the hash, such as "42:9f86d081".
func (p Position) String() string { return fmt.Sprintf("%d:%x", p.Index, p.Hash[:4]) }

// GetAppliedPosition returns the position of the last applied entry.
func (d *Disk) GetAppliedPosition() Position {
	summary := d.GetMachine().GetSummary()
	return Position{summary.Index, summary.Hash}
}

// GetBasePosition returns the position before the oldest retained entry.
func (d *Disk) GetBasePosition() Position {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return Position{d.index.base.index, d.index.base.hash}
}

// ContainsPosition reports whether p is a retained entry, or precedes the oldest one.
func (d *Disk) ContainsPosition(p Position) bool {
	hash, isRetained := d.GetHash(p.Index)
	return isRetained && hash == p.Hash
}

// ReadEntriesAfter returns the entries in (previous.Index, maxIndex] that fit in maxSize bytes, but at least one
// unless that range is empty, and the position of the last. Its errors are those of Entries, and ErrOtherHistory.
func (d *Disk) ReadEntriesAfter(previous Position, maxIndex, maxSize uint64) (entries []*raftpb.Entry, last Position, err error) {
	stored, err := d.getPosition(previous.Index)
	if err == nil && stored.hash != previous.Hash {
		err = ErrOtherHistory
	}
	if err != nil || maxIndex <= previous.Index {
		return nil, previous, err
	}
	records, err := d.readRecords(previous.Index+1, maxIndex+1, maxSize)
	if err != nil {
		return nil, previous, err
	}
	// Install may have replaced the log between the two reads.
	if stored.chainEntry(records[0].entry) != records[0].position {
		return nil, previous, ErrOtherHistory
	}
	entries = make([]*raftpb.Entry, len(records))
	for i, source := range records {
		entries[i], last = source.entry, Position{source.index, source.hash}
	}
	return entries, last, nil
}

// ReplayEntries saves and applies committed entries that follow the applied position, on a disk that no replica
// runs on. They replace the unapplied part of the log. The disk is then DISK_OLD and has no Raft ID.
// It refuses the writes of the enforced constraints; see state.Machine.EnforceConstraints.
func (d *Disk) ReplayEntries(entries []*raftpb.Entry, enforced ...idempotency.AmbiguousConstraint) error {
	replayer := entryReplayer{d, enforced}
	for {
		restoreIndex := slices.IndexFunc(entries, IsRestoreEntry)
		if restoreIndex < 0 {
			return replayer.replayRaftEntries(entries)
		}
		if err := replayer.replayRaftEntries(entries[:restoreIndex]); err != nil {
			return err
		}
		if err := replayer.replayRestore(entries[restoreIndex]); err != nil {
			return fmt.Errorf("repeat the restore at index %d: %w", entries[restoreIndex].GetIndex(), err)
		}
		entries = entries[restoreIndex+1:]
	}
}

// entryReplayer has the steps of Disk.ReplayEntries.
type entryReplayer struct {
	*Disk
	enforced []idempotency.AmbiguousConstraint
}

func (r entryReplayer) replayRaftEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	last := entries[len(entries)-1]
	metadata := Metadata{Condition: wire.DiskCondition_DISK_OLD, Term: max(r.GetMetadata().Term, last.GetTerm()), Commit: last.GetIndex()}
	if _, err := r.Save(metadata, entries, true); err != nil {
		return err
	}
	r.GetMachine().EnforceConstraints(r.enforced)
	if _, err := r.ApplyCommitted(); err != nil {
		return err
	}
	return r.Compact(math.MaxUint64)
}

// restorePrefix starts the data of a restore entry, which only log archives contain. It is an invalid protobuf tag.
const restorePrefix = "\x01"

// IsRestoreEntry reports whether entry is a result of Disk.Restore.
func IsRestoreEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && bytes.HasPrefix(entry.Data, []byte(restorePrefix))
}

func (r entryReplayer) replayRestore(entry *raftpb.Entry) error {
	record := &wire.RestoreRecord{}
	if err := record.UnmarshalVT(entry.Data[len(restorePrefix):]); err != nil {
		return err
	}
	if _, err := r.applyRestore(decodeRestore(record), r.GetAppliedPosition().ChainEntry(entry).Hash); err != nil {
		return err
	}
	return r.reopenMachine(r.loadMachine)
}
