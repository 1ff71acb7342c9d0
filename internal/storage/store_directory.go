package storage

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/storage/digestkv"
	"polaris.example/grantd/internal/wire"
)

// storeDirectory names, opens and removes the stores of a volume. It does not know which of them a Disk uses.
type storeDirectory struct {
	volume  kv.Volume
	options Options
	// lastGeneration is the highest generation in any store's name.
	lastGeneration atomic.Uint64
}

func (d *storeDirectory) newStoreName(prefix string) string {
	return fmt.Sprintf("%s%08d", prefix, d.lastGeneration.Add(1))
}

func (d *storeDirectory) newManifest(stateName string, format migration.Format, retainOlderStores bool) *wire.DiskManifest {
	return &wire.DiskManifest{
		FormatVersion: uint32(format), ClusterId: d.options.Identity.ClusterID, Node: d.options.Identity.Node,
		StateStore: stateName, RetainOlderStores: retainOlderStores,
	}
}

// resumeState opens an existing state store.
func (d *storeDirectory) resumeState(name string) (*stateStore, error) {
	names, err := d.volume.List()
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, name) {
		return nil, fmt.Errorf("%w: state store %q is missing", kv.ErrCorrupt, name)
	}
	preview := &statePreview{options: d.options.State}
	var base kv.Store
	if volume, hasPreview := d.volume.(kv.PreviewVolume); hasPreview {
		base, err = volume.OpenWithPreview(name, preview.loadGrants)
	} else {
		base, err = d.volume.Open(name, kv.ProfileState)
	}
	if err != nil {
		return nil, err
	}
	return preview.openState(name, base, d.loadMachine)
}

// importState stores the image in reader under name. If buildsIndex is set, it tries to load the grants while they arrive.
func (d *storeDirectory) importState(name string, reader io.Reader, buildsIndex bool) (*statePreview, error) {
	preview := &statePreview{options: d.options.State}
	if volume, hasPreview := d.volume.(kv.PreviewVolume); hasPreview && buildsIndex {
		return preview, volume.ImportWithPreview(name, reader, preview.loadGrants)
	}
	return preview, d.volume.Import(name, reader)
}

func (d *storeDirectory) loadMachine(store kv.Store) (*state.Machine, error) {
	return state.Open(store, d.options.State)
}

// statePreview has the grants that were read before their store was open, and their digest.
// Both are nil if there was no preview or it failed. The open store is then read instead, which reports any damage.
type statePreview struct {
	options state.Options
	grants  *state.LoadedGrants
	scan    *digestkv.GrantScan
}

func (p *statePreview) loadGrants(reader kv.SizedReader) {
	scan := &digestkv.GrantScan{SizedReader: reader}
	if grants, err := state.LoadGrants(scan, p.options); err == nil {
		p.grants, p.scan = grants, scan
	}
}

// openState verifies base against its digest, and opens its machine: with the loaded grants, or else by openMachine. An error closes base.
func (p *statePreview) openState(name string, base kv.Store, openMachine func(kv.Store) (*state.Machine, error)) (*stateStore, error) {
	if p.grants != nil {
		openMachine = func(store kv.Store) (*state.Machine, error) { return p.grants.OpenMachine(store, p.options) }
	}
	store, err := digestkv.OpenStore(base, p.scan)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("verify store %q: %w", name, err), base.Close())
	}
	machine, err := openMachine(store)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("load store %q: %w", name, err), store.Close())
	}
	return &stateStore{name: name, store: store, machine: machine}, nil
}

// removeStores removes the stores of this package that isObsolete selects, except the retained ones. A
// failure only wastes space until the next Open, so it is logged and not returned.
func (d *storeDirectory) removeStores(isObsolete func(name string) bool) {
	names, err := d.volume.List()
	for _, name := range names {
		if parseGeneration(name) != 0 && isObsolete(name) && !slices.Contains(names, retainPrefix+name) {
			err = errors.Join(err, d.volume.Remove(name))
		}
	}
	if err != nil {
		d.options.Logger.Warn("cannot remove obsolete stores", "error", err)
	}
}

// discardState closes and removes a state store that the manifest does not name.
func (d *storeDirectory) discardState(obsolete *stateStore) {
	if err := errors.Join(obsolete.store.Close(), d.volume.Remove(obsolete.name)); err != nil {
		d.options.Logger.Warn("cannot remove obsolete store", "store", obsolete.name, "error", err)
	}
}
