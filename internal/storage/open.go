package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/digestkv"
	"polaris.example/grantd/internal/wire"
)

// Initialize makes an empty volume a DISK_INITIALIZED disk of identity.
func Initialize(volume kv.Volume, identity Identity) error {
	names, err := volume.List()
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("cannot initialize node %q: its disk already holds %s", identity.Node, strings.Join(names, ", "))
	}
	disk := &Disk{volume: volume, options: Options{Identity: identity}}
	return disk.createStores(wire.DiskCondition_DISK_INITIALIZED, false)
}

// Open opens the newest log store of volume and its state store. An empty volume
// opens as DISK_EMPTY. So does a corrupt one, whose stores are retained until the
// next Install because they may hold the last copy of a write.
func Open(volume kv.Volume, options Options) (*Disk, error) {
	options.setDefaults()
	names, err := volume.List()
	if err != nil {
		return nil, err
	}
	d := &Disk{volume: volume, options: options}
	for _, name := range names {
		generation := parseGeneration(name)
		d.lastGeneration.Store(max(d.lastGeneration.Load(), generation))
		if strings.HasPrefix(name, logPrefix) && generation > parseGeneration(d.logName) {
			d.logName = name
		}
	}
	if d.logName != "" {
		err := d.loadStores()
		if err == nil {
			return d, nil
		}
		if !errors.Is(err, kv.ErrCorrupt) {
			return nil, err
		}
		options.Logger.Error("disk is corrupt and opens as empty; its stores are retained until a transfer replaces them",
			"stores", names, "error", err)
	}
	if err := d.createStores(wire.DiskCondition_DISK_EMPTY, len(names) > 0); err != nil {
		return nil, err
	}
	if err := d.loadStores(); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Disk) newManifest(stateName string, format tables.Format, retainOlderStores bool) *wire.DiskManifest {
	return &wire.DiskManifest{
		FormatVersion: uint32(format), ClusterId: d.options.Identity.ClusterID, Node: d.options.Identity.Node,
		StateStore: stateName, RetainOlderStores: retainOlderStores,
	}
}

// createStores creates a log store and a state store without data, and leaves them closed.
func (d *Disk) createStores(condition wire.DiskCondition, retainOlderStores bool) error {
	d.logName = d.newStoreName(logPrefix)
	stateName := d.newStoreName(statePrefix)
	store, err := d.volume.Open(stateName, kv.ProfileState)
	if err != nil {
		return err
	}
	if err := store.Close(); err != nil {
		return err
	}
	if store, err = d.volume.Open(d.logName, kv.ProfileLog); err != nil {
		return err
	}
	batch := store.NewBatch()
	d.putManifest(batch, d.newManifest(stateName, tables.Format1, retainOlderStores))
	putMessage(batch, metadataKey, encodeMetadata(Metadata{Condition: condition}))
	putMessage(batch, baseKey, position{}.toProto())
	return errors.Join(batch.Commit(true), store.Close())
}

// loadStores opens d.logName and its state store. After an error both are closed.
func (d *Disk) loadStores() (err error) {
	if d.log, err = d.volume.Open(d.logName, kv.ProfileLog); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("load store %q: %w", d.logName, err), d.log.Close())
		}
	}()
	manifest, err := d.loadManifest()
	if err != nil {
		return err
	}
	d.formatVersion.Store(manifest.FormatVersion)
	var logLoader errgroup.Group
	logLoader.Go(d.loadLog)
	loaded, err := d.resumeState(manifest.StateStore)
	if logErr := logLoader.Wait(); err != nil {
		return cmp.Or(logErr, err)
	} else if logErr != nil {
		return errors.Join(logErr, loaded.store.Close())
	}
	applied := loaded.getPosition()
	if logged, err := d.index.getPosition(applied.index); err != nil || logged != applied {
		return errors.Join(fmt.Errorf("%w: the state at index %d is not in the log's history from index %d to %d",
			kv.ErrCorrupt, applied.index, d.index.base.index, d.index.getLastIndex()), loaded.store.Close())
	}
	d.state.Store(loaded)
	d.flushedIndex.Store(applied.index)
	// Commit indexes are saved without a sync, so the state can be ahead.
	d.metadata.Commit = max(d.metadata.Commit, applied.index)
	d.removeStores(func(name string) bool {
		isOlder := parseGeneration(name) < parseGeneration(d.logName)
		return name != d.logName && name != loaded.name && (!isOlder || !manifest.RetainOlderStores)
	})
	return nil
}

func (d *Disk) loadManifest() (*wire.DiskManifest, error) {
	manifest := &wire.DiskManifest{}
	if err := getMessage(d.log, manifestKey, manifest); err != nil {
		return nil, err
	}
	if err := checkFormatVersion("disk", manifest.FormatVersion); err != nil {
		return nil, err
	}
	if expected := d.options.Identity; expected != (Identity{manifest.ClusterId, manifest.Node}) {
		return nil, fmt.Errorf("the disk belongs to node %q of cluster %q, but the configuration is for node %q of cluster %q",
			manifest.Node, manifest.ClusterId, expected.Node, expected.ClusterID)
	}
	return manifest, nil
}

// loadLog reads the metadata and verifies the whole hash chain.
func (d *Disk) loadLog() error {
	metadata, base := &wire.DiskMetadata{}, &wire.LogPosition{}
	if err := errors.Join(getMessage(d.log, metadataKey, metadata), getMessage(d.log, baseKey, base)); err != nil {
		return err
	}
	d.metadata = decodeMetadata(metadata)
	d.index = newLogIndex(decodePosition(base), d.options.CacheSize)
	if err := scanEntries(d.log, d.index.base, math.MaxUint64-1, d.index.appendUncached); err != nil {
		return err
	}
	// Every prefix of the log is a valid chain, and the token proves only the metadata current.
	if last, _ := d.index.getPosition(d.index.getLastIndex()); metadata.LogEnd != nil && last != decodePosition(metadata.LogEnd) {
		return fmt.Errorf("%w: the log ends at index %d of term %d, but its last write ended at index %d of term %d",
			kv.ErrCorrupt, last.index, last.term, metadata.LogEnd.Index, metadata.LogEnd.Term)
	}
	if d.metadata.Commit > d.index.getLastIndex() {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", kv.ErrCorrupt, d.metadata.Commit, d.index.getLastIndex())
	}
	return nil
}

// resumeState opens an existing state store.
func (d *Disk) resumeState(name string) (*stateStore, error) {
	names, err := d.volume.List()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, name) {
		return nil, fmt.Errorf("%w: state store %q is missing", kv.ErrCorrupt, name)
	}
	return d.openState(name, d.loadMachine)
}

func (d *Disk) loadMachine(store kv.Store) (*state.Machine, error) {
	return state.Open(store, d.options.State)
}

func (d *Disk) openState(name string, openMachine func(kv.Store) (*state.Machine, error)) (*stateStore, error) {
	base, err := d.volume.Open(name, kv.ProfileState)
	if err != nil {
		return nil, err
	}
	store, err := digestkv.OpenStore(base)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("verify store %q: %w", name, err), base.Close())
	}
	machine, err := openMachine(store)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("load store %q: %w", name, err), store.Close())
	}
	return &stateStore{name: name, store: store, machine: machine}, nil
}

func (s *stateStore) getPosition() position {
	summary := s.machine.GetSummary()
	return position{index: summary.Index, term: summary.Term, hash: summary.Hash}
}

// removeStores removes the stores of this package that isObsolete selects. A
// failure only wastes space until the next Open, so it is logged and not returned.
func (d *Disk) removeStores(isObsolete func(name string) bool) {
	names, err := d.volume.List()
	for _, name := range names {
		if parseGeneration(name) != 0 && isObsolete(name) {
			err = errors.Join(err, d.volume.Remove(name))
		}
	}
	if err != nil {
		d.options.Logger.Warn("cannot remove obsolete stores", "error", err)
	}
}

// discardState closes and removes a state store that the manifest does not name.
func (d *Disk) discardState(obsolete *stateStore) {
	if err := errors.Join(obsolete.store.Close(), d.volume.Remove(obsolete.name)); err != nil {
		d.options.Logger.Warn("cannot remove obsolete store", "store", obsolete.name, "error", err)
	}
}
