package storage

import (
	"fmt"
	"io"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/digestkv"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// WriteImage writes a transfer with an image of the applied state.
func (d *Disk) WriteImage(writer io.Writer) error {
	// No log continues this prefix.
	return d.WriteTransfer(writer, &wire.TransferRequest{AppliedIndex: math.MaxUint64})
}

// WriteLogTail writes a transfer with every entry that is not applied, committed
// or not: a commit index is saved without a sync. No Save or Apply may be running.
func (d *Disk) WriteLogTail(writer io.Writer) error {
	base := d.state.Load().getPosition()
	lastIndex, _ := d.LastIndex()
	last, err := d.getPosition(lastIndex)
	if err != nil {
		return err
	}
	header := &wire.TransferHeader{
		FormatVersion: uint32(d.GetMachine().GetClusterFormat()), Base: base.toProto(), EntryCount: last.index - base.index,
	}
	if err := frame.Write(writer, encodeMessage(header)); err != nil {
		return err
	}
	if err := d.writeEntries(writer, base, &tables.Summary{Index: last.index, Hash: last.hash}); err != nil {
		return err
	}
	return frame.Write(writer, encodeMessage(&wire.TransferTrailer{SourceTerm: d.GetMetadata().Term}))
}

// LoadTransfer reads and installs a transfer on a disk that no replica runs on.
// The disk is then DISK_OLD and has no Raft ID. The caller applies the transfer's entries with ApplyCommitted.
func (d *Disk) LoadTransfer(reader io.Reader) error {
	// WriteLogTail writes any amount of log.
	transfer, err := d.readLimitedTransfer(reader, math.MaxInt)
	if err == nil {
		_, err = d.Install(transfer, Metadata{Condition: wire.DiskCondition_DISK_OLD})
	}
	return err
}

// ScanState visits every key of the state in ascending order, which verifies the checksum of every block.
func (d *Disk) ScanState(visit func(key, value []byte)) error {
	return d.state.Load().store.Scan(nil, nil, func(key, value []byte) bool {
		visit(key, value)
		return true
	})
}

// LoadStateDigest returns the digest of the applied state, or 0 if its format has none.
func (d *Disk) LoadStateDigest() (uint64, error) { return digestkv.LoadDigest(d.state.Load().store) }

// Restore applies restore to the loaded state, and makes the result the start of the log. The disk must then be closed.
//
// It returns the entry with which ReplayEntries repeats this step. Disks that restore one state in the same way get the
// same entry, and so share their history. Lowering the floor is the exception: its result depends on what this disk has
// reclaimed. Restore then returns no entry and draws a random hash, so that every replica copies the image of one disk.
func (d *Disk) Restore(restore state.Restore) (entry *raftpb.Entry, endedGrantCount int, err error) {
	var hash [32]byte
	if restore.LastCorrectTime == 0 {
		applied, record := d.state.Load().getPosition(), encodeRestore(restore, d.options.Identity.ClusterID)
		entry = &raftpb.Entry{
			Index: new(applied.index + 1),
			Term:  new(applied.term),
			Data:  append([]byte(restorePrefix), encodeMessage(record)...),
		}
		hash = applied.chainEntry(entry).hash
	} else if _, err := io.ReadFull(d.options.Random, hash[:]); err != nil {
		return nil, 0, fmt.Errorf("draw the history's hash: %w", err)
	}
	endedGrantCount, err = d.applyRestore(restore, hash)
	return entry, endedGrantCount, err
}

func encodeRestore(restore state.Restore, clusterID string) *wire.RestoreRecord {
	return &wire.RestoreRecord{
		ClusterId:   clusterID,
		Nodes:       restore.Nodes,
		Admin:       restore.Admin,
		CommitIndex: restore.CommitIndex,
		Retirements: restore.Retirements,
	}
}

func decodeRestore(record *wire.RestoreRecord) state.Restore {
	return state.Restore{Nodes: record.Nodes, Admin: record.Admin, CommitIndex: record.CommitIndex, Retirements: record.Retirements}
}

func (d *Disk) applyRestore(restore state.Restore, hash [32]byte) (endedGrantCount int, err error) {
	current := d.state.Load()
	if endedGrantCount, err = current.machine.Restore(restore, hash); err != nil {
		return 0, err
	}
	if err := current.store.Flush(); err != nil {
		return 0, err
	}
	base, metadata := current.getPosition(), d.GetMetadata()
	metadata.Commit = base.index
	batch := d.log.NewBatch()
	deleteEntries(batch, d.index.base.index+1, d.index.getLastIndex())
	putMessage(batch, baseKey, base.toProto())
	_, err = d.commitLog(batch, metadata, base, true, func() {
		d.index = newLogIndex(base, d.options.CacheSize)
		d.flushedIndex.Store(base.index)
	})
	return endedGrantCount, err
}
