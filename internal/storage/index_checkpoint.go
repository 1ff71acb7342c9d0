package storage

import (
	"fmt"
	"time"
)

// AdvanceCheckpoint does a short slice of the work on the index checkpoint, and returns
// the delay before the next call. It may run concurrently with every other method.
func (d *Disk) AdvanceCheckpoint() time.Duration { return d.checkpoints.Advance(d.flushedIndex.Load()) }

func (d *Disk) getStoreID(name string) string { return fmt.Sprintf("%q %q", d.options.Identity, name) }

func (d *Disk) attachCheckpoints() {
	current := d.state.Load()
	d.checkpoints.Attach(d.getStoreID(current.name), current.machine)
}

// DiscardCheckpoint makes the next Open rebuild the check index. A checkpoint would keep any damage to the index's memory.
func (d *Disk) DiscardCheckpoint() { d.checkpoints.Detach() }
