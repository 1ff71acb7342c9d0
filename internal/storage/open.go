package storage

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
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
	disk := &Disk{storeDirectory: storeDirectory{volume: volume, options: Options{Identity: identity}}}
	return diskOpener{disk}.createStores(wire.DiskCondition_DISK_INITIALIZED, false)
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
	d := &Disk{storeDirectory: storeDirectory{volume: volume, options: options}, retainedStores: listRetainedStores(names)}
	d.PinLog(NoPin)
	for _, name := range names {
		generation := parseGeneration(name)
		d.lastGeneration.Store(max(d.lastGeneration.Load(), generation))
		if strings.HasPrefix(name, logPrefix) && generation > parseGeneration(d.logName) {
			d.logName = name
		}
	}
	opener := diskOpener{d}
	if d.logName != "" {
		err := opener.loadStores()
		if err == nil {
			return d, nil
		}
		if !errors.Is(err, kv.ErrCorrupt) {
			return nil, err
		}
		options.Logger.Error("disk is corrupt and opens as empty; its stores are retained until a transfer replaces them",
			"stores", names, "error", err)
	}
	if err := opener.createStores(wire.DiskCondition_DISK_EMPTY, len(names) > 0); err != nil {
		return nil, err
	}
	if err := opener.loadStores(); err != nil {
		return nil, err
	}
	return d, nil
}

// diskOpener initializes a Disk that no other goroutine uses yet, and so takes no lock.
type diskOpener struct{ *Disk }

// createStores creates a log store and a state store without data, and leaves them closed.
func (o diskOpener) createStores(condition wire.DiskCondition, retainOlderStores bool) error {
	o.logName = o.newStoreName(logPrefix)
	stateName := o.newStoreName(statePrefix)
	store, err := o.volume.Open(stateName, kv.ProfileState)
	if err != nil {
		return err
	}
	if err := store.Close(); err != nil {
		return err
	}
	if store, err = o.volume.Open(o.logName, kv.ProfileLog); err != nil {
		return err
	}
	batch := store.NewBatch()
	o.putManifest(batch, o.newManifest(stateName, migration.Format1, retainOlderStores))
	putMessage(batch, metadataKey, encodeMetadata(Metadata{Condition: condition}))
	putMessage(batch, baseKey, position{}.toProto())
	return errors.Join(batch.Commit(true), store.Close())
}

// loadStores opens d.logName and its state store. After an error both are closed.
func (o diskOpener) loadStores() (err error) {
	if o.log, err = o.volume.Open(o.logName, kv.ProfileLog); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("load store %q: %w", o.logName, err), o.log.Close())
		}
	}()
	manifest, err := o.loadManifest()
	if err != nil {
		return err
	}
	o.formatVersion.Store(manifest.FormatVersion)
	var logLoader errgroup.Group
	logLoader.Go(o.loadLog)
	loaded, err := o.resumeState(manifest.StateStore)
	if logErr := logLoader.Wait(); err != nil {
		return cmp.Or(logErr, err)
	} else if logErr != nil {
		return errors.Join(logErr, loaded.store.Close())
	}
	applied := loaded.getPosition()
	if logged, err := o.index.getPosition(applied.index); err != nil || logged != applied {
		return errors.Join(fmt.Errorf("%w: the state at index %d is not in the log's history from index %d to %d",
			kv.ErrCorrupt, applied.index, o.index.base.index, o.index.getLastIndex()), loaded.store.Close())
	}
	o.state.Store(loaded)
	o.flushedIndex.Store(applied.index)
	// Commit indexes are saved without a sync, so the state can be ahead.
	o.metadata.Commit = max(o.metadata.Commit, applied.index)
	o.removeStores(func(name string) bool {
		isOlder := parseGeneration(name) < parseGeneration(o.logName)
		return name != o.logName && name != loaded.name && (!isOlder || !manifest.RetainOlderStores)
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
func (o diskOpener) loadLog() error {
	metadata, base := &wire.DiskMetadata{}, &wire.LogPosition{}
	if err := errors.Join(getMessage(o.log, metadataKey, metadata), getMessage(o.log, baseKey, base)); err != nil {
		return err
	}
	o.metadata = decodeMetadata(metadata)
	o.index = newLogIndex(decodePosition(base), o.options.CacheSize)
	if err := scanEntries(o.log, o.index.base, math.MaxUint64-1, o.index.appendUncached); err != nil {
		return err
	}
	// Every prefix of the log is a valid chain, and the token proves only the metadata current.
	if last, _ := o.index.getPosition(o.index.getLastIndex()); metadata.LogEnd != nil && last != decodePosition(metadata.LogEnd) {
		return fmt.Errorf("%w: the log ends at index %d of term %d, but its last write ended at index %d of term %d",
			kv.ErrCorrupt, last.index, last.term, metadata.LogEnd.Index, metadata.LogEnd.Term)
	}
	if o.metadata.Commit > o.index.getLastIndex() {
		return fmt.Errorf("%w: commit index %d exceeds last index %d", kv.ErrCorrupt, o.metadata.Commit, o.index.getLastIndex())
	}
	return nil
}

func (s *stateStore) getPosition() position {
	summary := s.machine.GetSummary()
	return position{index: summary.Index, term: summary.Term, hash: summary.Hash}
}
