package storage

import (
	"fmt"
	"io"
	"math"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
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

// LoadTransfer reads, installs and applies a transfer on a disk that no replica
// runs on. The disk is then DISK_OLD and has no Raft ID.
func (d *Disk) LoadTransfer(reader io.Reader) error {
	// WriteLogTail writes any amount of log.
	transfer, err := d.readLimitedTransfer(reader, math.MaxInt)
	if err != nil {
		return err
	}
	if _, err := d.Install(transfer, Metadata{Condition: wire.DiskCondition_DISK_OLD}); err != nil {
		return err
	}
	_, err = d.ApplyCommitted()
	return err
}

// CountKeys reads the whole state, which verifies the checksum of every block.
func (d *Disk) CountKeys() (keyCount int, err error) {
	err = d.state.Load().store.Scan(nil, nil, func(_, _ []byte) bool {
		keyCount++
		return true
	})
	return keyCount, err
}

// Restore applies restore after LoadTransfer, and makes the result the start of
// the log. Its hash is random, so no other disk shares this history: each replica
// of the new cluster copies one image. The disk must then be closed.
func (d *Disk) Restore(restore state.Restore) (endedGrantCount int, err error) {
	current := d.state.Load()
	var hash [32]byte
	if _, err := io.ReadFull(d.options.Random, hash[:]); err != nil {
		return 0, fmt.Errorf("draw the history's hash: %w", err)
	}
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
