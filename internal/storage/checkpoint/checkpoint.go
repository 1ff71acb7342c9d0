// Package checkpoint keeps a copy of the check index in a file, from which a replica starts
// much faster than by scanning its state. The file is a cache: if it is missing or fails any
// check, the index is rebuilt, and no error here affects the replica. journal/restart.md has the design.
package checkpoint

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
)

const (
	// FileName is the checkpoint in use. A replacement has nextFileName until it is complete and the state is durable up to it.
	FileName     = "index.checkpoint"
	nextFileName = "index.checkpoint.next"

	// A step of defaultStepSize in each stepInterval writes at most 32 MB/s.
	defaultStepSize = 64 << 10
	stepInterval    = 2 * time.Millisecond
	// pollInterval is shorter than a flush of the state, so the saved changes are rarely behind the durable state.
	pollInterval = 100 * time.Millisecond
	// retryPollCount polls follow a failure.
	retryPollCount = 50
	// A bulk load has gaps between its entries, so it has ended only after quietPollCount polls without growth.
	quietPollCount = 20
	// A checkpoint is replaced once its changes have 1/changesSizeDivisor of its size, and
	// dropped at dropFactor times that, where their replay approaches the time of a rebuild.
	changesSizeDivisor = 48
	dropFactor         = 8
	// Below half of that limit, a replacement also waits for idleFactor times the duration of writing a checkpoint.
	idleFactor = 8
)

// Options configures a Cache. Without an FS, it does nothing.
type Options struct {
	FS        vfs.FS
	Directory string
	// ExecutableHash identifies the layout of the index's memory.
	ExecutableHash uint64
	// GetSpareSize returns the disk space that checkpoints may still take. Once it is negative, they are deleted.
	GetSpareSize func() int64
	// MinGrantCount is the size from which an index is worth a checkpoint. The default is 100,000.
	MinGrantCount int
	// MinChangesSize is the least size of the changes that cause a new checkpoint. The default is 8 MiB.
	MinChangesSize int64
	// StepSize is how much memory is copied while Apply is excluded. The default is 64 KiB.
	StepSize int
	// NewIndex returns the empty index that LoadIndex fills. The default is index.New.
	NewIndex func() *index.Index
	// MaxGrowthPerPoll is the mean growth, in grants, above which a bulk load would outrun a checkpoint. The default is 500.
	MaxGrowthPerPoll int
}

// Cache maintains the checkpoint of one state machine. It is safe for concurrent use.
type Cache struct {
	options Options
	logger  *slog.Logger

	mutex sync.Mutex
	// machine is nil before Attach and after Detach.
	machine *state.Machine
	key     uint64
	// Each of these may be nil. writer is set while next is incomplete.
	current, next *file
	writer        *index.CheckpointWriter
	// polledGrantCount is the index's at the last poll.
	polledGrantCount int
	// excessGrowth is a leaky bucket of grants, from which each poll removes MaxGrowthPerPoll.
	excessGrowth int
	// skippedPollCount polls remain before the next attempt.
	skippedPollCount int
	// idlePollCount polls have passed since the last attempt.
	idlePollCount int
}

// NewCache does no I/O.
func NewCache(options Options, logger *slog.Logger) *Cache {
	options.MinGrantCount = cmp.Or(options.MinGrantCount, 100_000)
	options.MinChangesSize = cmp.Or(options.MinChangesSize, 8<<20)
	options.StepSize = cmp.Or(options.StepSize, defaultStepSize)
	if options.NewIndex == nil {
		options.NewIndex = index.New
	}
	options.MaxGrowthPerPoll = cmp.Or(options.MaxGrowthPerPoll, 500)
	return &Cache{options: options, logger: logger}
}

func (c *Cache) getPath(name string) string { return c.options.FS.PathJoin(c.options.Directory, name) }

func (c *Cache) computeKey(storeID string) uint64 {
	return xxh3.HashStringSeed(storeID, c.options.ExecutableHash)
}

// LoadIndex returns the index of the store with storeID as of target, or nil. It must precede Attach.
func (c *Cache) LoadIndex(storeID string, target feed.Cursor) *index.Index {
	if c.options.FS == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	loaded, err := c.loadCurrent(c.computeKey(storeID), target)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.logger.Info("the index checkpoint is unusable; rebuilding the check index", "reason", err)
			runtime.GC() // Only a collection releases the memory that was loaded, which the rebuild would otherwise double.
		}
		c.removeFiles()
		return nil
	}
	c.logger.Info("loaded the check index from its checkpoint", "index", target.Index, "grant_count", loaded.GetGrantCount())
	return loaded
}

// loadCurrent renames the file for the time of the load, so that one that crashes the process is not tried again.
func (c *Cache) loadCurrent(key uint64, target feed.Cursor) (*index.Index, error) {
	if err := c.options.FS.Rename(c.getPath(FileName), c.getPath(nextFileName)); err != nil {
		return nil, err
	}
	opened, err := c.options.FS.OpenReadWrite(c.getPath(nextFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	c.next = newFile(opened, key)
	loaded, err := c.next.loadIndex(target, c.options.NewIndex)
	if err != nil {
		return nil, err
	}
	return loaded, c.promoteNext()
}

// Attach starts to maintain the checkpoint of machine, which runs on the store with storeID.
func (c *Cache) Attach(storeID string, machine *state.Machine) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.options.FS != nil && machine.GetIndex() != nil {
		c.machine, c.key, c.polledGrantCount = machine, c.computeKey(storeID), machine.GetGrantCount()
	}
}

// Detach deletes the checkpoint, and drops every reference to the machine.
func (c *Cache) Detach() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.options.FS != nil {
		c.removeFiles()
		c.machine = nil
	}
}

// Advance does a short slice of work, and returns the delay before the next call. The state is durable up to flushedIndex.
func (c *Cache) Advance(flushedIndex uint64) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine == nil {
		return pollInterval
	}
	if c.runStep(flushedIndex); c.writer != nil {
		return stepInterval
	}
	return pollInterval
}

// GetAwaitedIndex returns the index up to which the state has to be flushed before a new checkpoint can be used, or 0.
func (c *Cache) GetAwaitedIndex() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next == nil {
		return 0
	}
	return c.next.baseIndex
}

// Close closes the files. If the whole state is flushed, it first saves the last changes, or a checkpoint if there is none.
func (c *Cache) Close(isFlushed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.machine == nil {
		return
	}
	c.polledGrantCount, c.skippedPollCount = c.machine.GetGrantCount(), 0
	c.excessGrowth = 0
	for isDue := isFlushed; isDue; isDue = c.current == nil && c.writer != nil {
		c.runStep(c.machine.GetSummary().Index)
	}
	c.removeNext()
	closeFile(&c.current)
	c.machine = nil
}

func (c *Cache) runStep(flushedIndex uint64) {
	switch err := c.updateFiles(flushedIndex); {
	case err == nil:
		return
	case errors.Is(err, index.ErrWriteRateTooHigh):
		c.removeNext()
	default:
		c.logger.Warn("deleting the index checkpoint; until the next one, a restart rebuilds the check index", "reason", err)
		c.removeFiles()
	}
	c.skippedPollCount = retryPollCount
}

func (c *Cache) updateFiles(flushedIndex uint64) error {
	if (c.current != nil || c.next != nil) && c.options.GetSpareSize() < 0 {
		return errors.New("the disk is short of space")
	}
	if c.current != nil && c.current.size-c.current.changesOffset > dropFactor*c.getMaxChangesSize() {
		c.removeFile(&c.current, FileName)
	}
	if c.next == nil && c.pollIsDue() {
		if err := c.startNext(); err != nil {
			return err
		}
	}
	if c.writer != nil {
		if err := c.copyStep(); err != nil {
			return err
		}
	}
	if c.next != nil && c.writer == nil {
		if err := c.appendChanges(c.next); err != nil {
			return err
		}
		if c.next.baseIndex <= flushedIndex {
			if err := c.promoteNext(); err != nil {
				return err
			}
		}
	}
	if err := c.appendChanges(c.current); err != nil {
		return err
	}
	return c.syncCurrent(flushedIndex)
}

// syncCurrent makes the checkpoint durable as far as the state is, or a power loss would leave its changes behind the state.
func (c *Cache) syncCurrent(flushedIndex uint64) error {
	if c.current == nil || c.current.syncedIndex >= flushedIndex {
		return nil
	}
	isNameDurable := c.current.syncedIndex != 0
	c.current.syncedIndex = flushedIndex
	if err := c.current.SyncData(); err != nil || isNameDurable {
		return err
	}
	directory, err := c.options.FS.OpenDir(c.options.Directory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (c *Cache) getMaxChangesSize() int64 {
	return max(c.options.MinChangesSize, c.current.changesOffset/changesSizeDivisor)
}

// pollIsDue reports whether a new checkpoint should start.
func (c *Cache) pollIsDue() bool {
	c.idlePollCount++
	previousGrantCount := c.polledGrantCount
	c.polledGrantCount, c.skippedPollCount = c.machine.GetGrantCount(), max(c.skippedPollCount-1, 0)
	c.excessGrowth += c.polledGrantCount - previousGrantCount - c.options.MaxGrowthPerPoll
	c.excessGrowth = min(max(c.excessGrowth, 0), quietPollCount*c.options.MaxGrowthPerPoll)
	return c.skippedPollCount == 0 && c.excessGrowth == 0 && c.polledGrantCount >= c.options.MinGrantCount &&
		(c.current == nil || c.isReplacementDue()) &&
		c.options.GetSpareSize() >= c.machine.GetIndex().GetMemorySize()
}

func (c *Cache) isReplacementDue() bool {
	limit := c.getMaxChangesSize()
	writeDuration := time.Duration(c.current.changesOffset/int64(c.options.StepSize)) * stepInterval
	if time.Duration(c.idlePollCount)*pollInterval < idleFactor*writeDuration {
		limit *= dropFactor / 2
	}
	return c.current.size-c.current.changesOffset > limit
}

func (c *Cache) startNext() error {
	c.idlePollCount = 0
	created, err := c.options.FS.Create(c.getPath(nextFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	c.next = newFile(created, c.key)
	return c.machine.RunBetweenApplies(func() { c.writer = c.machine.GetIndex().StartCheckpoint(c.options.StepSize) })
}

func (c *Cache) copyStep() error {
	var data, manifest []byte
	var cursor feed.Cursor
	var copyErr error
	err := c.machine.RunBetweenApplies(func() {
		data, manifest, copyErr = c.writer.CopyStep()
		cursor = c.machine.GetSummary().GetCursor()
	})
	if err = cmp.Or(err, copyErr); err != nil {
		return err
	}
	if err := c.next.appendData(data); err != nil || manifest == nil {
		return err
	}
	c.closeWriter()
	return c.next.appendManifest(manifest, cursor)
}

// appendChanges brings target, unless it is nil, up to the applied index.
func (c *Cache) appendChanges(target *file) error {
	if target == nil {
		return nil
	}
	entries, err := c.machine.GetFeedLog().ReadEntries(target.cursor, c.machine.GetSummary().Index)
	if err != nil {
		return err
	}
	return target.appendEntries(entries)
}

func (c *Cache) promoteNext() error {
	c.removeFile(&c.current, FileName)
	c.current, c.next = c.next, nil
	return c.options.FS.Rename(c.getPath(nextFileName), c.getPath(FileName))
}

func (c *Cache) closeWriter() {
	if c.writer != nil {
		_ = c.machine.RunBetweenApplies(c.writer.Close) // It runs after a failure too.
		c.writer = nil
	}
}

func (c *Cache) removeNext() {
	c.closeWriter()
	c.removeFile(&c.next, nextFileName)
}

func (c *Cache) removeFiles() {
	c.removeNext()
	c.removeFile(&c.current, FileName)
}

func (c *Cache) removeFile(open **file, name string) {
	closeFile(open)
	if err := c.options.FS.Remove(c.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("cannot delete an index checkpoint", "error", err)
	}
}

func closeFile(open **file) {
	if *open != nil {
		_ = (*open).Close() // A lost write fails a checksum.
		*open = nil
	}
}
