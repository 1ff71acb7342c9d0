package protocol

import (
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// markedDisk is the disk together with its mark. It is all of a Node that a task may use.
type markedDisk struct {
	*storage.Disk
	environment Environment
	logger      *slog.Logger
	// markedCommit is model.SavedMark.Commit for the next mark.
	markedCommit *model.LogPosition
}

// saveAndMark syncs, then writes the disk mark. It runs in a task.
func (d markedDisk) saveAndMark(metadata storage.Metadata, entries []*raftpb.Entry) error {
	saved, err := d.Save(metadata, entries, true)
	if err != nil {
		return err
	}
	return d.writeMark(saved)
}

// writeMark keeps markedCommit while there is no Raft ID, so that a start with the wrong disk changes nothing about the right one.
func (d markedDisk) writeMark(saved storage.Metadata) error {
	if term, err := d.Term(saved.Commit); err == nil && saved.RaftID != 0 {
		*d.markedCommit = model.LogPosition{Term: term, Index: saved.Commit}
	}
	return d.environment.WriteMark(recovery.EncodeMark(saved.RaftID, saved.Token), *d.markedCommit)
}

func (d markedDisk) getLogPosition() (lastIndex, lastTerm uint64) {
	// The last index and its term are always in memory.
	lastIndex, _ = d.LastIndex()
	lastTerm, _ = d.Term(lastIndex)
	return lastIndex, lastTerm
}

func (d markedDisk) downloadTransfer(source string, request *wire.TransferRequest) (*storage.Transfer, error) {
	reader, err := d.environment.OpenTransfer(source, request)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return d.ReadRequestedTransfer(reader, request)
}

// installTransfer runs as a disk action.
func (d markedDisk) installTransfer(transfer *storage.Transfer, raftID uint64) error {
	metadata := d.GetMetadata()
	// A leader of a term before the source's may lack the transferred entries, so it must be refused.
	if transfer.SourceTerm > metadata.Term || metadata.RaftID != raftID {
		metadata.Term, metadata.Vote = max(metadata.Term, transfer.SourceTerm), 0
	}
	if metadata.RaftID == raftID && d.hasEntry(transfer.Index, transfer.Term) {
		// Raft got here first. The entries after that one were acknowledged and must stay.
		transfer.Discard()
		metadata.Commit = max(metadata.Commit, transfer.Index)
		return d.saveAndMark(metadata, nil)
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
	return d.writeMark(saved)
}

// hasEntry reports whether the local history contains the committed entry at index.
func (d markedDisk) hasEntry(index, term uint64) bool {
	localTerm, err := d.Term(index)
	return index <= d.GetMachine().GetSummary().Index || (err == nil && localTerm == term)
}
