// Package localdisk orders the work on a replica's disk, and writes the disk mark after every sync. It is pure.
//
// The protocol's thread must never wait for the disk, so every write runs in a Task. A message that depends on a write may
// be sent only once that write is synced and marked: the mark is what later proves to package recovery that the disk is current.
package localdisk

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// Task is background work. It runs outside the protocol's thread, may use only a Disk, and returns a completion to run on that thread.
type Task func() (complete func())

// Environment is the part of the outside world that the disk needs.
type Environment interface {
	// Run starts task.
	Run(task Task)
	// Halt stops the replica: the protocol must not be called again.
	Halt(err error)
	// WriteMark stores the disk mark in the witness page, and saves it with commit. Only tasks call it.
	WriteMark(mark []byte, commit model.LogPosition) error
	// OpenTransfer streams storage.Disk.WriteTransfer from source. Only tasks call it.
	OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error)
}

// Disk is a storage.Disk together with its mark.
type Disk struct {
	*storage.Disk
	environment Environment
	logger      *slog.Logger
	// markedCommit is model.SavedMark.Commit for the next mark.
	markedCommit *model.LogPosition
}

// NewDisk returns a Disk whose marks continue from savedMark.
func NewDisk(disk *storage.Disk, savedMark model.SavedMark, environment Environment, logger *slog.Logger) Disk {
	markedCommit := savedMark.Commit
	if savedMark.HasOtherKey {
		// The machine that saved it may have committed more since.
		markedCommit = model.LogPosition{}
	}
	return Disk{Disk: disk, environment: environment, logger: logger, markedCommit: &markedCommit}
}

// SaveAndMark syncs, then writes the disk mark. It runs in a task.
func (d Disk) SaveAndMark(metadata storage.Metadata, entries []*raftpb.Entry) error {
	saved, err := d.Save(metadata, entries, true)
	if err != nil {
		return err
	}
	return d.WriteMark(saved)
}

// WriteMark marks the sync that returned saved. It keeps markedCommit while there is no Raft ID,
// so that a start with the wrong disk changes nothing about the right one.
func (d Disk) WriteMark(saved storage.Metadata) error {
	if term, err := d.Term(saved.Commit); err == nil && saved.RaftID != 0 {
		*d.markedCommit = model.LogPosition{Term: term, Index: saved.Commit}
	}
	return d.environment.WriteMark(recovery.EncodeMark(saved.RaftID, saved.Token), *d.markedCommit)
}

// GetLogPosition returns the index and the term of the last entry.
func (d Disk) GetLogPosition() (lastIndex, lastTerm uint64) {
	// The last index and its term are always in memory.
	lastIndex, _ = d.LastIndex()
	lastTerm, _ = d.Term(lastIndex)
	return lastIndex, lastTerm
}

func (d Disk) downloadTransfer(source string, request *wire.TransferRequest) (*storage.Transfer, error) {
	reader, err := d.environment.OpenTransfer(source, request)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return d.ReadRequestedTransfer(reader, request)
}

// InstallTransfer replaces the local history by transfer, and stores raftID. It runs as an action of the Scheduler.
func (d Disk) InstallTransfer(transfer *storage.Transfer, raftID uint64) error {
	metadata := d.GetMetadata()
	// A leader of a term before the source's may lack the transferred entries, so it must be refused.
	if transfer.SourceTerm > metadata.Term || metadata.RaftID != raftID {
		metadata.Term, metadata.Vote = max(metadata.Term, transfer.SourceTerm), 0
	}
	if metadata.RaftID == raftID && d.hasEntry(transfer.Index, transfer.Term) {
		// Raft got here first. The entries after that one were acknowledged and must stay.
		transfer.Discard()
		metadata.Commit = max(metadata.Commit, transfer.Index)
		return d.SaveAndMark(metadata, nil)
	}
	// The machine of the lost disk may still run, and acknowledge entries until the swap.
	metadata.AwaitsSwap = metadata.AwaitsSwap || metadata.Condition != wire.DiskCondition_DISK_INTACT
	metadata.RaftID, metadata.Condition = raftID, wire.DiskCondition_DISK_INTACT
	saved, err := d.Install(transfer, metadata)
	if errors.Is(err, storage.ErrTransferMismatch) || errors.Is(err, storage.ErrImageUnusable) {
		// The disk is unchanged, and the need for a transfer brings another.
		d.logger.Warn("transfer was not installed", "error", err)
		return nil
	}
	if err != nil {
		return err
	}
	return d.WriteMark(saved)
}

// hasEntry reports whether the local history contains the committed entry at index.
func (d Disk) hasEntry(index, term uint64) bool {
	localTerm, err := d.Term(index)
	return index <= d.GetMachine().GetSummary().Index || (err == nil && localTerm == term)
}

// GetEntryHash returns the log's hash at index, or 0 unless the disk has that entry with term.
func (d Disk) GetEntryHash(index, term uint64) uint64 {
	hasTerm := func() bool {
		storedTerm, err := d.Term(index)
		return err == nil && storedTerm == term
	}
	if !hasTerm() {
		return 0
	}
	// A concurrent append can replace the entry.
	hash, isRetained := d.GetHash(index)
	if !isRetained || !hasTerm() {
		return 0
	}
	return TruncateHash(hash)
}

// GetEntryID returns nil unless the log has an entry at index.
func (d Disk) GetEntryID(index uint64) *wire.EntryID {
	// GetEntryHash returns 0 after the same error.
	term, _ := d.Term(index)
	if hash := d.GetEntryHash(index, term); hash != 0 {
		return &wire.EntryID{Index: index, Term: term, Hash: hash}
	}
	return nil
}

// TruncateHash returns the part of a log hash that messages carry.
func TruncateHash(hash [32]byte) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// ScanLog calls visit with the data of each entry after afterIndex, which may be nil.
func (d Disk) ScanLog(afterIndex uint64, visit func(*wire.LogEntry)) error {
	lastIndex, _ := d.GetLogPosition()
	for index := afterIndex + 1; index <= lastIndex; index++ {
		entries, err := d.Entries(index, index+1, 0)
		if err != nil {
			return err
		}
		record, err := storage.DecodeEntryData(entries[0])
		if err != nil {
			return err
		}
		visit(record)
	}
	return nil
}
