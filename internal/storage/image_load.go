package storage

import (
	"errors"
	"fmt"
	"runtime"
	"weak"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
)

// ErrImageUnusable is wrapped by Install's error for an image whose check index
// cannot be built. The disk is unchanged and remains usable.
var ErrImageUnusable = errors.New("the image cannot be loaded")

const (
	// minCollectedGrantCount is the size from which an index is worth a garbage collection.
	minCollectedGrantCount = 100_000
	// maxCollectionCount bounds the wait for the calls that still use an index.
	maxCollectionCount = 3
)

// loadImage builds the check index of image unless it has one, which also verifies its grants. Two
// indexes would double a replica's memory, so it first drops the current one, and
// rebuilds that if the image is unusable. The current store stays open and unchanged.
func (i transferInstaller) loadImage(image *stateStore) error {
	if err := i.getFailure(); err != nil || image.machine.GetIndex() != nil {
		return err
	}
	oldIndex, grantCount := weak.Make(i.GetMachine().GetIndex()), i.GetMachine().GetGrantCount()
	if err := i.reopenMachine(state.OpenSummary); err != nil {
		return err
	}
	// A paused check may still read the index, so only the collector can release it.
	for count := 0; grantCount >= minCollectedGrantCount && count < maxCollectionCount && oldIndex.Value() != nil; count++ {
		runtime.GC()
	}
	machine, imageErr := i.loadMachine(image.store)
	if imageErr == nil {
		image.machine = machine
		return nil
	}
	if err := i.reopenMachine(i.loadMachine); err != nil {
		return err
	}
	return fmt.Errorf("%w: %w", ErrImageUnusable, imageErr)
}

// reopenMachine replaces the state machine with another on the same store, and so at the same index.
func (d *Disk) reopenMachine(openMachine func(kv.Store) (*state.Machine, error)) (err error) {
	current := *d.state.Load()
	if current.machine, err = openMachine(current.store); err != nil {
		return d.recordFailure(fmt.Errorf("load store %q: %w", current.name, err))
	}
	d.state.Store(&current)
	return nil
}
