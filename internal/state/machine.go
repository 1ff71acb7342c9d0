package state

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/tables"
)

// Options tunes a Machine. No option changes the replicated state, and the zero
// value is the production setting.
type Options struct {
	// Incarnation, if nonzero, limits Applied.Results to proposals of that origin.
	Incarnation uint64
	// ReclaimBudget is the number of ended grants that one Apply may delete, on
	// top of one for each write that it applies.
	ReclaimBudget int
	// FeedLogSize is the memory for the recent changes from which agents resume.
	FeedLogSize int
	// AuditArchive, if set, has the audit records that have left the state.
	AuditArchive auditlog.Archive
	// NewIndex returns the empty check index that Open fills. The default is index.New.
	NewIndex func() *index.Index
}

// Machine applies log entries to a store. Apply belongs to one goroutine; the
// other methods may be called from any.
type Machine struct {
	database *tables.Database
	options  Options
	index    *index.Index
	feedLog  *feed.Log
	// auditHistories is not replicated, and changes no result.
	auditHistories queries.Histories

	// commitMutex makes a commit and the publication of its summary one step for NewReader.
	commitMutex sync.Mutex
	summary     atomic.Pointer[tables.Summary]

	// applyMutex guards the remaining fields, and the goroutine that has locked it is the writer of index.
	applyMutex sync.Mutex
	buffers    execution.Buffers
	// enforcedConstraints is the argument of EnforceConstraints.
	enforcedConstraints []idempotency.AmbiguousConstraint
	// failure is permanent, because memory may be ahead of the store after a failed Apply.
	failure error
}

// LoadedGrants is an incomplete check index, which has the grants of a state. Loading them takes nearly all the time of Open.
type LoadedGrants struct {
	index        *index.Index
	appliedIndex uint64
	floor        model.Time
}

// LoadGrants reads the grants in store, and only one other key.
func LoadGrants(store kv.SizedReader, options Options) (loaded *LoadedGrants, err error) {
	if options.NewIndex == nil {
		options.NewIndex = index.New
	}
	loaded = &LoadedGrants{index: options.NewIndex()}
	if loaded.appliedIndex, loaded.floor, err = tables.LoadGrants(store, loaded.index); err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	return loaded, nil
}

// Open loads the state in store and its check index. An empty store is
// the state at index 0. The caller remains responsible for closing store.
func Open(store kv.Store, options Options) (*Machine, error) {
	grants, err := LoadGrants(store, options)
	if err != nil {
		return nil, err
	}
	return grants.OpenMachine(store, options)
}

// OpenMachine is the rest of Open, for a store with the contents that LoadGrants has read. It consumes g.
func (g *LoadedGrants) OpenMachine(store kv.Store, options Options) (*Machine, error) {
	options.ReclaimBudget = cmp.Or(options.ReclaimBudget, defaultReclaimBudget)
	options.AuditArchive = cmp.Or[auditlog.Archive](options.AuditArchive, auditlog.NoArchive{})
	machine := &Machine{options: options, index: g.index}
	if err := machine.loadState(store, g); err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	return machine, nil
}

func (m *Machine) loadState(store kv.Store, grants *LoadedGrants) error {
	summary, err := tables.LoadSummary(store)
	if err != nil {
		return err
	}
	if summary.Index != grants.appliedIndex || summary.Floor != grants.floor {
		return fmt.Errorf("%w: the state has index %d and time floor %d, but its grants were read at index %d and time floor %d",
			kv.ErrCorrupt, summary.Index, summary.Floor, grants.appliedIndex, grants.floor)
	}
	m.summary.Store(summary)
	if err := tables.CompleteCheckIndex(store, summary, m.index); err != nil {
		return err
	}
	m.feedLog = feed.NewLog(summary.GetCursor(), cmp.Or(m.options.FeedLogSize, feed.DefaultLogSize))
	m.database, err = tables.OpenDatabase(store, feed.NewIndex(m.index, m.feedLog), m.options.AuditArchive)
	return err
}

// errNoIndex is the failure of a Machine from OpenSummary.
var errNoIndex = errors.New("the check index is not loaded")

// OpenSummary is Open without the check index, which takes most of the time and
// the memory. GetIndex returns nil, and Apply and NewReader fail.
func OpenSummary(store kv.Store) (*Machine, error) {
	summary, err := tables.LoadSummary(store)
	if err != nil {
		return nil, fmt.Errorf("open state: %w", err)
	}
	machine := &Machine{failure: errNoIndex}
	machine.summary.Store(summary)
	return machine, nil
}

// GetSummary returns the summary of the last successful Apply.
func (m *Machine) GetSummary() *tables.Summary { return m.summary.Load() }

// GetIndex returns the check index, which is at or ahead of GetSummary.
func (m *Machine) GetIndex() *index.Index { return m.index }

// GetFeedLog returns the recent changes of the check index, up to GetSummary at least.
func (m *Machine) GetFeedLog() *feed.Log { return m.feedLog }

// GetGrantCount returns the number of grants in the check index, or 0 without one.
func (m *Machine) GetGrantCount() int {
	if m.index == nil {
		return 0
	}
	return m.index.GetGrantCount()
}

func (m *Machine) openSnapshot() (*tables.Snapshot, error) {
	if m.index == nil {
		return nil, errNoIndex
	}
	m.commitMutex.Lock()
	defer m.commitMutex.Unlock()
	return m.database.OpenSnapshot(m.GetSummary())
}

// NewReader returns a Reader of the last applied state. The caller must close it.
func (m *Machine) NewReader() (*queries.Reader, error) {
	snapshot, err := m.openSnapshot()
	if err != nil {
		return nil, err
	}
	return queries.NewReader(snapshot, m.options.AuditArchive, &m.auditHistories), nil
}

// GetClusterFormat returns the format of the last applied state.
func (m *Machine) GetClusterFormat() migration.Format { return m.GetSummary().GetClusterFormat() }

const defaultReclaimBudget = 256
