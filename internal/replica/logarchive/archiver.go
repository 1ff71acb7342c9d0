package logarchive

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/storage"
)

const (
	// archiveInterval is the time between two segments, unless entries are waiting.
	archiveInterval = time.Second
	stopTimeout     = 10 * time.Second
	// stepSize bounds the entries that a voter compresses without a pause, to a few milliseconds of one core.
	stepSize = 1 << 20
	// retentionAge is how long a voter keeps a file, if its disk budget allows.
	retentionAge = 7 * 24 * time.Hour
	// retentionInterval is the time between two scans of the directory.
	retentionInterval = 10 * time.Second
	// By default, the archive may use the file system's size divided by budgetDivisor.
	budgetDivisor = 20
)

// Options configures an Archiver.
type Options struct {
	Directory string
	Signer    Signer
	// MaxBytes is the disk budget. 0 selects the default.
	MaxBytes uint64
	// DiskReserveBytes is that of resources.Monitor. The archive leaves twice as much available, so it never stops a grant.
	DiskReserveBytes uint64
	Logger           *slog.Logger
}

// Archiver copies a voter's released entries from its Raft log into a directory. The Raft log is never held back
// for it: entries that it misses are counted in its status, and the other voters archive them.
type Archiver struct {
	options Options
	disk    *storage.Disk
	// getReleasedIndex returns 0 while the log is not known to be the cluster's.
	getReleasedIndex func() uint64
	readDiskCapacity func(directory string) (resources.Capacity, error)

	status      atomic.Pointer[pb.LogArchiveStatus]
	copiedIndex atomic.Uint64

	// authenticationMutex guards authenticEnds, which has the last entries of the files that authenticateEnd has accepted.
	authenticationMutex sync.Mutex
	authenticEnds       map[storage.Position]bool

	// The remaining fields belong to the goroutine of Run. writer is nil before the first step and after a failure.
	writer                       *Writer
	lastIndex                    uint64
	sizeBytes, skippedEntryCount uint64
	nextRetentionAt              time.Time
}

// NewArchiver returns an Archiver that writes nothing until Run.
func NewArchiver(options Options, disk *storage.Disk, getReleasedIndex func() uint64) *Archiver {
	return &Archiver{
		options: options, disk: disk, getReleasedIndex: getReleasedIndex, readDiskCapacity: resources.ReadDiskCapacity,
		authenticEnds: map[storage.Position]bool{},
	}
}

// GetSigner returns Options.Signer.
func (a *Archiver) GetSigner() Signer { return a.options.Signer }

// GetStatus returns nil on a check replica, and before the voter first serves.
func (a *Archiver) GetStatus() *pb.LogArchiveStatus {
	status := a.status.Load()
	if status == nil {
		return nil
	}
	return &pb.LogArchiveStatus{
		LastIndex: status.LastIndex, SizeBytes: status.SizeBytes, SkippedEntryCount: status.SkippedEntryCount,
		Error: status.Error, CopiedIndex: a.copiedIndex.Load(),
	}
}

// Run archives entries until ctx ends, and then those that are released by then.
// It abandons that last step after stopTimeout, so that a file system that hangs cannot keep the replica from exiting.
func (a *Archiver) Run(ctx context.Context) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer a.closeWriter()
		for isStopping := false; !isStopping; {
			isStopping = wait.Sleep(ctx, archiveInterval) != nil
			a.archiveReleasedEntries()
		}
	}()
	<-ctx.Done()
	select {
	case <-done:
	case <-time.After(stopTimeout):
		a.options.Logger.Warn("stopping without archiving the last entries, because the archive's file system does not respond")
	}
}

func (a *Archiver) closeWriter() {
	if a.writer != nil {
		_ = a.writer.Close() // Every segment is already synced.
		a.writer = nil
	}
}

func (a *Archiver) archiveReleasedEntries() {
	releasedIndex := a.getReleasedIndex()
	if releasedIndex == 0 || !membership.FindNode(a.disk.GetMachine().GetSummary().Nodes, a.options.Signer.Node).GetVoter() {
		return
	}
	for hasMore := true; hasMore; {
		// The replica can leave the cluster between two steps, after which its log is no longer known to be released.
		releasedIndex = min(releasedIndex, a.getReleasedIndex())
		err := a.archiveSegment(releasedIndex)
		status := &pb.LogArchiveStatus{LastIndex: a.lastIndex, SizeBytes: a.sizeBytes, SkippedEntryCount: a.skippedEntryCount}
		if err != nil {
			if status.Error = err.Error(); a.status.Load().GetError() == "" {
				a.options.Logger.Error("cannot archive the log", "error", err)
			}
			a.closeWriter()
		}
		a.status.Store(status)
		hasMore = err == nil && a.lastIndex < releasedIndex
	}
}

// archiveSegment writes the next entries up to releasedIndex, if there are any.
func (a *Archiver) archiveSegment(releasedIndex uint64) (err error) {
	if a.writer == nil {
		if a.writer, err = OpenWriter(a.options.Directory); err != nil {
			return err
		}
	}
	if err := a.applyRetention(); err != nil {
		return err
	}
	archived := a.writer.GetLastPosition()
	span := Span{Previous: archived}
	if !a.disk.ContainsPosition(archived) {
		span.Previous = a.disk.GetBasePosition()
	}
	if span.Entries, span.Last, err = a.disk.ReadEntriesAfter(span.Previous, releasedIndex, stepSize); err != nil {
		return fmt.Errorf("read the entries after %s: %w", span.Previous, err)
	}
	if len(span.Entries) > 0 {
		encoded := a.options.Signer.EncodeSegment(span, a.disk.GetMachine().GetSummary())
		if err := a.writer.AppendSegment(span, encoded); err != nil {
			return err
		}
		a.sizeBytes += uint64(len(encoded))
		if archived.Index != 0 && archived.Index < span.Previous.Index {
			a.skippedEntryCount += span.Previous.Index - archived.Index
			a.options.Logger.Warn("this voter's log archive has a gap, because its Raft log no longer has these entries",
				"first_index", archived.Index+1, "last_index", span.Previous.Index)
		}
	}
	a.lastIndex = span.Last.Index
	return nil
}

// applyRetention deletes the oldest files by age and by size. It fails if the disk has no room for the archive even then.
func (a *Archiver) applyRetention() error {
	capacity, err := a.readDiskCapacity(a.options.Directory)
	if err != nil {
		return err
	}
	minAvailableBytes := 2 * cmp.Or(a.options.DiskReserveBytes, resources.GetDiskReserve(capacity.TotalBytes))
	maxBytes := cmp.Or(a.options.MaxBytes, capacity.TotalBytes/budgetDivisor)
	if capacity.AvailableBytes >= minAvailableBytes && time.Now().Before(a.nextRetentionAt) {
		return nil
	}
	files, err := a.measureFiles()
	if err != nil {
		return err
	}
	// The newest file stays, because it shows where the archive continues after a restart.
	for ; len(files) > 1; files = files[1:] {
		oldest := files[0]
		isExpired := time.Since(oldest.ModTime()) > retentionAge
		if !isExpired && a.sizeBytes <= maxBytes && capacity.AvailableBytes >= minAvailableBytes {
			break
		}
		if err := os.Remove(filepath.Join(a.options.Directory, oldest.Name())); err != nil {
			return err
		}
		if !isExpired {
			a.options.Logger.Info("deleted the oldest file of the log archive to stay within its disk budget", "file", oldest.Name())
		}
		a.sizeBytes -= uint64(oldest.Size())
		capacity.AvailableBytes += uint64(oldest.Size())
	}
	if capacity.AvailableBytes < minAvailableBytes {
		return fmt.Errorf("the file system of %s has %d MiB available, and the archive must leave %d MiB",
			a.options.Directory, capacity.AvailableBytes>>20, minAvailableBytes>>20)
	}
	a.nextRetentionAt = time.Now().Add(retentionInterval)
	return nil
}

// measureFiles returns the archive's files, oldest first, and updates a.sizeBytes.
func (a *Archiver) measureFiles() (files []fs.FileInfo, err error) {
	stored, err := listStoredFiles(a.options.Directory)
	a.sizeBytes = 0
	for _, entry := range stored {
		information, err := entry.Info()
		if err != nil {
			return nil, err
		}
		files, a.sizeBytes = append(files, information), a.sizeBytes+uint64(information.Size())
	}
	return files, err
}
