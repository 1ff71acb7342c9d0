package tables

import (
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

// Database is a store and its check index, with what one transaction leaves to the next.
// Its transactions belong to one goroutine at a time, and any goroutine may open a snapshot.
type Database struct {
	store            kv.Store
	index            *feed.Index
	reads            *readCache
	purged           purgedGrants
	workspace        *workspace
	reclaimer        reclaimer
	recentOperations *recentOperations
	// loadedIndex is the log index at which index was loaded.
	loadedIndex uint64
	// candidateSpellings is the cache of listCandidateSpellings.
	candidateSpellings    map[string][]string
	candidateUpgradeIndex uint64
}

// OpenDatabase takes the check index of the state in store. archive has the audit records that have left the state.
func OpenDatabase(store kv.Store, checkIndex *feed.Index, archive auditlog.Archive) (*Database, error) {
	source := loader{newView(store, nil, nil)}
	d := &Database{store: store, index: checkIndex, workspace: newWorkspace(), reclaimer: reclaimer{archive: archive}}
	var progress wire.StoredProgress
	source.getValue(ProgressKey, &progress)
	d.reads, d.loadedIndex = newReadCache(store), progress.Index
	d.recentOperations = source.loadRecentOperations()
	return d, source.err
}

// LoadSummary reads the summary of the state in store. An empty store is the state at index 0.
func LoadSummary(store kv.Store) (*Summary, error) {
	source := loader{newView(store, nil, nil)}
	summary := source.loadSummary()
	return summary, source.err
}

// Snapshot is a View of a committed state, which later transactions do not change. It has no method that writes.
type Snapshot struct {
	*View
	Snapshot kv.Snapshot
}

// OpenSnapshot takes the summary of the last commit, and must not run during a commit. The caller must close the result.
func (d *Database) OpenSnapshot(summary *Summary) (*Snapshot, error) {
	snapshot, err := d.store.NewSnapshot()
	if err != nil {
		return nil, err
	}
	view := newView(snapshot, d.index, summary)
	view.isQuery = true
	view.purged = &d.purged
	return &Snapshot{view, view.Meter.WrapSnapshot(snapshot)}, nil
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return s.Snapshot.Close() }
