// Package memorykv implements kv.Volume in memory, with crash semantics and
// fault injection, for the simulator and for tests. It is deterministic.
//
// Each store is one copy-on-write B-tree plus an undo log of the batches that
// are not durable. A sync only clears the undo log and a crash reverts a suffix
// of it, so that neither costs time in proportion to the data.
package memorykv

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"polaris.example/grantd/internal/state/kv"
)

// ErrCrashed is returned by a volume and its stores after Crash.
var ErrCrashed = errors.New("volume has crashed")

// Volume is an in-memory kv.Volume. It is safe for concurrent use.
type Volume struct {
	mutex     sync.Mutex // guards the fields below, every database and every store
	databases map[string]*database
	crashed   bool
	// Once remainingWriteCount is zero, writes fail with writeError, if it is set.
	writeError          error
	remainingWriteCount int
	importError         error
}

// NewVolume returns a volume without stores.
func NewVolume() *Volume {
	return &Volume{databases: map[string]*database{}}
}

// Open implements kv.Volume.
func (v *Volume) Open(name string, profile kv.Profile) (kv.Store, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.crashed {
		return nil, ErrCrashed
	}
	db := v.databases[name]
	switch {
	case db == nil:
		if err := v.admitWrite(); err != nil {
			return nil, err
		}
		db = &database{tree: newTree()}
		v.databases[name] = db
	case db.open:
		return nil, fmt.Errorf("store %q is already open", name)
	case db.corrupt:
		return nil, fmt.Errorf("open store %q: %w", name, kv.ErrCorrupt)
	}
	db.open = true
	return &store{volume: v, db: db, profile: profile}, nil
}

// Import implements kv.Volume.
func (v *Volume) Import(name string, reader io.Reader) error {
	tree, err := readImage(reader)
	if err != nil {
		return fmt.Errorf("import store %q: %w", name, err)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.databases[name] != nil {
		return fmt.Errorf("store %q already exists", name)
	}
	if err := cmp.Or(v.admitWrite(), v.importError); err != nil {
		return err
	}
	v.databases[name] = &database{tree: tree}
	return nil
}

// Remove implements kv.Volume.
func (v *Volume) Remove(name string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.admitWrite(); err != nil {
		return err
	}
	if db := v.databases[name]; db != nil && db.open {
		return fmt.Errorf("store %q is open", name)
	}
	delete(v.databases, name)
	return nil
}

// List implements kv.Volume.
func (v *Volume) List() ([]string, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.crashed {
		return nil, ErrCrashed
	}
	return slices.Sorted(maps.Keys(v.databases)), nil
}

// Crash returns the volume as a restarted process finds it: each store holds its
// durable batches and a random prefix of the others. From then on v and its
// stores return ErrCrashed. Injected write failures do not carry over.
func (v *Volume) Crash(random *rand.Rand) *Volume {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.crashed = true
	restarted := v.cloneLocked()
	for _, name := range slices.Sorted(maps.Keys(restarted.databases)) {
		db := restarted.databases[name]
		db.revertBatches(random.IntN(len(db.undoLog) + 1))
	}
	return restarted
}

// Clone returns an independent copy, with all stores closed, that holds every
// committed batch. Batches that are not durable in v are not durable in the copy.
func (v *Volume) Clone() *Volume {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.cloneLocked()
}

func (v *Volume) cloneLocked() *Volume {
	clone := NewVolume()
	for name, db := range v.databases {
		clone.databases[name] = &database{tree: db.tree.Clone(), undoLog: slices.Clone(db.undoLog), corrupt: db.corrupt}
	}
	return clone
}

// Corrupt makes every later open, read and export of the named store fail with
// kv.ErrCorrupt. It does nothing if the store does not exist.
func (v *Volume) Corrupt(name string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if db := v.databases[name]; db != nil {
		db.corrupt = true
	}
}

// FailWrites makes every later write fail with err and have no effect. A nil err ends the fault.
func (v *Volume) FailWrites(err error) {
	v.FailWritesAfter(0, err)
}

// FailImports is FailWrites for Import alone.
func (v *Volume) FailImports(err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.importError = err
}

// FailWritesAfter is FailWrites after writeCount more successful writes. A write
// is a commit, a flush, or the creation, import or removal of a store.
func (v *Volume) FailWritesAfter(writeCount int, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.remainingWriteCount, v.writeError = writeCount, err
}

func (v *Volume) admitWrite() error {
	if v.crashed {
		return ErrCrashed
	}
	if v.remainingWriteCount > 0 {
		v.remainingWriteCount--
		return nil
	}
	return v.writeError
}
