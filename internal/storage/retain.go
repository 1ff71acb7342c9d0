package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"polaris.example/grantd/internal/state/kv"
)

const (
	// retainPrefix starts the name of an empty store whose presence exempts the store with the rest of that name from removal.
	retainPrefix = "retain-"
	// maxRetainedStoreCount allows for the log and the state of three divergences, so that repeated ones cannot fill the disk.
	maxRetainedStoreCount = 6
)

// listRetainedStores returns those of names that are exempt from removal.
func listRetainedStores(names []string) (retained []string) {
	for _, name := range names {
		if storeName, isMarker := strings.CutPrefix(name, retainPrefix); isMarker && slices.Contains(names, storeName) {
			retained = append(retained, storeName)
		}
	}
	return retained
}

// GetRetainedStores returns the names of the stores that MarkDiverged had kept when the disk was opened.
func (d *Disk) GetRetainedStores() []string { return d.retainedStores }

// MarkDiverged makes all later writes fail, and the next Open find an empty disk. It returns the error of those writes.
// The present stores stay until an operator deletes them, because only they show the results that this replica has acknowledged.
func (d *Disk) MarkDiverged(cause error) error {
	d.compactMutex.Lock()
	defer d.compactMutex.Unlock()
	if failure := d.getFailure(); failure != nil {
		return failure
	}
	if len(d.retainedStores) >= maxRetainedStoreCount {
		d.options.Logger.Error("the diverged stores will be discarded, because earlier ones are still retained", "retained", d.retainedStores)
	} else if err := errors.Join(d.retainStore(d.logName), d.retainStore(d.state.Load().name)); err != nil {
		d.options.Logger.Error("cannot retain the diverged stores", "error", err)
	}
	// The state has no write-ahead log, and a replay need not reproduce its outcomes.
	if err := d.state.Load().store.Flush(); err != nil {
		d.options.Logger.Error("cannot flush the diverged state", "error", err)
	}
	return d.recordFailure(fmt.Errorf("%w: %w", kv.ErrCorrupt, cause))
}

func (d *storeDirectory) retainStore(name string) error {
	return d.createEmptyStore(retainPrefix + name)
}

func (d *storeDirectory) createEmptyStore(name string) error {
	store, err := d.volume.Open(name, kv.ProfileLog)
	if err != nil {
		return err
	}
	return store.Close()
}
