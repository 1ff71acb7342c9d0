// Package storage keeps a replica's durable data: the Raft log with its hash
// chain, Raft's hard state, and the state machine's store.
//
// The log store is the only one that is ever synced on the write path. The state
// store has no write-ahead log: after a crash it holds an earlier prefix of the
// applied entries, and the Raft log replays the rest. The log store also names
// the current state store, so one atomic write replaces both (see Install).
//
// The package uses other goroutines only within Open, reads no clock and does I/O only through
// kv.Volume, so the simulator runs it unchanged. docs/contributing/formats.md has the layout.
package storage

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Identity names the only node that may use a disk.
type Identity struct{ ClusterID, Node string }

// Options configures Open. Sizes are bytes of log; zero selects the default.
type Options struct {
	Identity Identity
	// Random is the source of tokens. The default is crypto/rand.
	Random io.Reader
	State  state.Options
	Logger *slog.Logger
	// FlushSize is how much log is applied before Compact flushes the state. It
	// bounds the replay at a restart. The default is 2 MiB.
	FlushSize uint64
	// MaxFlushSize replaces FlushSize for flushSpacing calls of Compact after a flush, because frequent flushes
	// multiply the work of compactions. The default is 16 MiB if FlushSize has its default, and otherwise FlushSize.
	MaxFlushSize uint64
	// TailSize is how much flushed log Compact retains for replicas that are down or
	// unreachable. The default is 64 MiB. PinLog retains more.
	TailSize uint64
	// TailSizePerGrant raises TailSize for a large state, which takes a replica longer to
	// load at a restart. The default is 16 if TailSize has its default, and otherwise 0.
	TailSizePerGrant uint64
	// MaxPinnedTailCount bounds a pinned log, as a multiple of the tail. The default is 8 if TailSize has its default, and
	// otherwise 1. At 25,000 writes/s that is over a minute for a small state, and about ten minutes at 30M grants.
	MaxPinnedTailCount uint64
	// CacheSize is how much of the newest log stays in memory. The default is 16 MiB.
	CacheSize uint64
}

func (o *Options) setDefaults() {
	if o.Random == nil {
		o.Random = rand.Reader
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	o.MaxFlushSize = cmp.Or(o.MaxFlushSize, o.FlushSize, 16<<20)
	o.FlushSize = cmp.Or(o.FlushSize, 2<<20)
	if o.TailSize == 0 {
		o.TailSize, o.TailSizePerGrant = 64<<20, cmp.Or(o.TailSizePerGrant, 16)
		o.MaxPinnedTailCount = cmp.Or(o.MaxPinnedTailCount, 8)
	}
	o.MaxPinnedTailCount = max(o.MaxPinnedTailCount, 1)
	o.CacheSize = cmp.Or(o.CacheSize, 16<<20)
}

// Metadata is what a replica stores beside its log.
type Metadata struct {
	RaftID             uint64
	Condition          wire.DiskCondition
	Term, Vote, Commit uint64
	// AwaitsSwap is true from the transfer that replaces a lost disk until its Raft ID is a voter.
	AwaitsSwap bool
	// FoundingTerm is the term of the latest cold start to which this disk has committed, or 0.
	FoundingTerm uint64
	// Token is drawn anew by every sync; PreviousToken is the one that it replaced.
	Token, PreviousToken [16]byte
}

// stateStore is a state machine and the store that it runs on.
type stateStore struct {
	name    string
	store   kv.Store
	machine *state.Machine
}

// Disk is an open volume. After a failed write or the detection of corruption,
// all writes fail: what is durable is then known only to the next Open.
type Disk struct {
	storeDirectory
	logName string
	log     kv.Store
	state   atomic.Pointer[stateStore]
	// formatVersion is that of the manifest.
	formatVersion atomic.Uint32
	minSyncCount  atomic.Uint64
	// pinnedIndex is the argument of the latest PinLog.
	pinnedIndex atomic.Uint64
	failure     atomic.Pointer[error]
	abandonOnce sync.Once
	// retainedStores is constant after Open.
	retainedStores []string
	// isFullReplayDisabled is set by DisableFullReplay.
	isFullReplayDisabled atomic.Bool
	// entryBuffer belongs to the goroutine that calls Save or Install.
	entryBuffer []byte

	// The locks are listed in the order of acquisition.

	// compactMutex serializes Compact, Install, MarkDiverged and Close.
	compactMutex sync.Mutex
	// flushCountdown is the rest of flushSpacing. compactMutex guards it.
	flushCountdown int
	flushedIndex   atomic.Uint64 // the state is durable up to at least this index; >= index.base.index

	// rewriteMutex is held exclusively while stored entries are deleted or
	// replaced, so a reader of the log store that shares it sees exactly the
	// entries in index. Appends do not take it.
	rewriteMutex sync.RWMutex

	// mutex guards the fields below and is never held during I/O.
	mutex    sync.RWMutex
	metadata Metadata
	index    logIndex
}

// GetMetadata returns the metadata that was last saved.
func (d *Disk) GetMetadata() Metadata {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.metadata
}

// RaiseSyncCount makes later tokens continue from syncCount, which another disk of this node has reached.
func (d *Disk) RaiseSyncCount(syncCount uint64) { d.minSyncCount.Store(syncCount) }

// DiscardSyncCount makes later tokens ignore this disk's own count, which would make a current disk look old if it is another machine's.
func (d *Disk) DiscardSyncCount() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	SetSyncCount(&d.metadata.Token, 0)
}

// GetMachine returns the state machine. Installing an image replaces it.
func (d *Disk) GetMachine() *state.Machine { return d.state.Load().machine }

// EstimateStateSize returns roughly the stored bytes of the state, or 0 while it cannot be read.
func (d *Disk) EstimateStateSize() uint64 {
	size, _ := d.state.Load().store.EstimateSize([]byte{0}, []byte{0xff})
	return size
}

func (d *Disk) getAppliedIndex() uint64 { return d.GetMachine().GetSummary().Index }

// Save atomically stores metadata and entries, which replace any suffix of the
// log from their first index. It ignores the tokens in metadata and returns the
// metadata as stored. Only one goroutine may call it, and entries must not be
// modified afterwards.
func (d *Disk) Save(metadata Metadata, entries []*raftpb.Entry, sync bool) (Metadata, error) {
	lastIndex, _ := d.LastIndex()
	previousIndex := lastIndex
	if len(entries) > 0 {
		previousIndex = entries[0].GetIndex() - 1
	}
	previous, err := d.getPosition(previousIndex)
	if err != nil || previousIndex < d.getAppliedIndex() {
		return Metadata{}, fmt.Errorf("save entries from index %d: the log has applied index %d and last index %d",
			previousIndex+1, d.getAppliedIndex(), lastIndex)
	}
	records, err := chainEntries(previous, entries)
	if err != nil {
		return Metadata{}, err
	}
	if newLastIndex := previousIndex + uint64(len(records)); metadata.Commit > newLastIndex {
		return Metadata{}, fmt.Errorf("commit index %d exceeds last index %d", metadata.Commit, newLastIndex)
	}
	batch := d.log.NewBatch()
	if previousIndex < lastIndex {
		d.rewriteMutex.Lock()
		defer d.rewriteMutex.Unlock()
		deleteEntries(batch, previousIndex+1, lastIndex)
	}
	d.putEntries(batch, records)
	return d.commitLog(batch, metadata, getLogEnd(previous, records), sync, func() { d.index.replaceSuffix(previousIndex, records) })
}

// commitLog commits batch together with metadata and logEnd, the last position after it.
// It then publishes metadata and the effect of updateIndex in one step.
func (d *Disk) commitLog(batch kv.Batch, metadata Metadata, logEnd position, sync bool, updateIndex func()) (Metadata, error) {
	if err := d.getFailure(); err != nil {
		return Metadata{}, err
	}
	current := d.GetMetadata()
	metadata.Token, metadata.PreviousToken = current.Token, current.PreviousToken
	if sync {
		metadata.PreviousToken = current.Token
		if _, err := io.ReadFull(d.options.Random, metadata.Token[:]); err != nil {
			return Metadata{}, fmt.Errorf("draw disk token: %w", err)
		}
		syncCount := max(GetSyncCount(current.Token), d.minSyncCount.Load())
		if metadata.RaftID != 0 {
			syncCount++
		}
		SetSyncCount(&metadata.Token, syncCount)
	}
	stored := encodeMetadata(metadata)
	if migration.Format(d.formatVersion.Load()) >= migration.Format4 {
		stored.LogEnd = logEnd.toProto()
	}
	putMessage(batch, metadataKey, stored)
	if err := batch.Commit(sync); err != nil {
		return Metadata{}, d.recordFailure(fmt.Errorf("write log store %q: %w", d.logName, err))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.metadata = metadata
	updateIndex()
	return metadata, nil
}

// Close flushes the state, so that the next Open has nothing to replay, and
// closes the stores. No Save, Apply or Install may be running.
func (d *Disk) Close() error {
	d.compactMutex.Lock()
	defer d.compactMutex.Unlock()
	var flushErr error
	current := d.state.Load()
	if d.getFailure() == nil {
		flushErr = d.recordFailure(current.store.Flush())
	}
	d.failure.CompareAndSwap(nil, &kv.ErrClosed)
	return errors.Join(flushErr, current.store.Close(), d.log.Close())
}

func (d *Disk) getFailure() error {
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// recordFailure returns err and, unless it is nil, makes all later writes fail.
// For corruption it also creates an empty log store of a newer generation. The
// next Open then finds an empty disk, instead of failing on the same read again.
func (d *Disk) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	d.failure.CompareAndSwap(nil, &err)
	if errors.Is(err, kv.ErrCorrupt) {
		d.abandonOnce.Do(func() {
			d.options.Logger.Error("disk is corrupt; it will open as empty", "error", err)
			if markErr := d.createEmptyStore(d.newStoreName(logPrefix)); markErr != nil {
				d.options.Logger.Error("cannot record disk corruption", "error", markErr)
			}
		})
	}
	return err
}

// recordCorruption is recordFailure for reads, whose other errors leave the disk usable.
func (d *Disk) recordCorruption(err error) error {
	if errors.Is(err, kv.ErrCorrupt) {
		return d.recordFailure(err)
	}
	return err
}
