package storage

import (
	"fmt"
	"math"
)

const (
	// flushSpacing is in calls of Compact, of which a replica makes one a second.
	flushSpacing = 8
	// NoPin is the argument of PinLog that ends a pin.
	NoPin = math.MaxUint64
)

// PinLog makes Compact retain the entries after index, for a replica that will need them once it has caught up to there.
// Compact drops the oldest nevertheless if they exceed Options.MaxPinnedTailCount. PinLog replaces the previous pin.
func (d *Disk) PinLog(index uint64) { d.pinnedIndex.Store(index) }

// Compact flushes the state once Options.FlushSize of log has been applied, and
// then drops the log that is more than Options.TailSize behind the flush and is not pinned.
// It drops no entry after maxIndex.
func (d *Disk) Compact(maxIndex uint64) error {
	d.compactMutex.Lock()
	defer d.compactMutex.Unlock()
	if err := d.getFailure(); err != nil {
		return err
	}
	appliedIndex, pinnedIndex := d.getAppliedIndex(), d.pinnedIndex.Load()
	tailSize := max(d.options.TailSize, d.options.TailSizePerGrant*uint64(d.GetMachine().GetGrantCount()))
	d.mutex.RLock()
	unflushedSize := d.index.getSize(d.flushedIndex.Load(), appliedIndex)
	// The end of a pin must free its space even if no write causes another flush.
	unpinnedSize := d.index.getSize(d.index.base.index, max(d.index.base.index, min(d.flushedIndex.Load(), pinnedIndex)))
	d.mutex.RUnlock()
	d.flushCountdown = max(d.flushCountdown-1, 0)
	if unflushedSize >= d.options.MaxFlushSize || unflushedSize >= d.options.FlushSize && d.flushCountdown == 0 {
		d.flushCountdown = flushSpacing
		if err := d.state.Load().store.Flush(); err != nil {
			return d.recordFailure(fmt.Errorf("flush state: %w", err))
		}
		d.flushedIndex.Store(appliedIndex)
	} else if unpinnedSize < 2*tailSize {
		return nil
	}
	return d.truncateLog(min(d.flushedIndex.Load(), maxIndex), pinnedIndex, tailSize)
}

// truncateLog drops the entries that precede maxIndex by more than tailSize, except for the pinned ones.
func (d *Disk) truncateLog(maxIndex, pinnedIndex, tailSize uint64) error {
	d.rewriteMutex.Lock()
	defer d.rewriteMutex.Unlock()
	d.mutex.Lock()
	oldBase := d.index.base
	maxIndex = max(oldBase.index, maxIndex)
	d.index.dropPrefix(max(
		min(d.index.findTailBase(maxIndex, tailSize), pinnedIndex),
		d.index.findTailBase(maxIndex, d.options.MaxPinnedTailCount*tailSize),
	))
	base := d.index.base
	d.mutex.Unlock()
	if base == oldBase {
		return nil
	}
	// No sync: if this batch is lost, the log is merely longer.
	batch := d.log.NewBatch()
	deleteEntries(batch, oldBase.index+1, base.index)
	putMessage(batch, baseKey, base.toProto())
	if err := batch.Commit(false); err != nil {
		return d.recordFailure(fmt.Errorf("truncate log through index %d: %w", base.index, err))
	}
	return nil
}
