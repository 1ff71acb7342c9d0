package localdisk

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

const (
	// stallTimeout is how long a sync may take before the disk counts as stalled.
	stallTimeout = 10_000 / clock.MillisecondsPerTick
	// noSpaceRetryDelay follows a transfer that did not fit on the disk. Each attempt makes a healthy voter export its state.
	noSpaceRetryDelay = 10_000 / clock.MillisecondsPerTick
)

// Scheduler starts the tasks that use a Disk. At most one append, apply, compaction and download run at a time.
//
// An action is any other change of the disk, such as a retirement or the installation of a transfer. The caller stops Raft
// first, and the action waits for the last append and apply. A failed write halts the replica.
//
// All methods and all callbacks run on the protocol's thread.
type Scheduler struct {
	disk Disk
	now  clock.Ticks

	isAppending, isApplying, isCompacting, isFetching bool
	appendStartedAt                                   clock.Ticks
	// baselineIdleAt is the latest tick at which no save of the clock's baseline waited for the disk.
	baselineIdleAt clock.Ticks
	// syncRequestedAt is the tick of the first call of ExpectSync since the last completed sync, or 0.
	syncRequestedAt clock.Ticks
	// isActing is true from QueueAction until the action completes. queuedAction is nil once its task has started.
	isActing     bool
	queuedAction Task
	// fetchRetryAt is 0 unless the last transfer did not fit on the disk.
	fetchRetryAt clock.Ticks
}

// NewScheduler returns an idle Scheduler at the tick now.
func NewScheduler(disk Disk, now clock.Ticks) *Scheduler { return &Scheduler{disk: disk, now: now} }

// Tick advances the time. isSavingBaseline lets a replica that appends nothing, because it has no leader, notice a stalled disk.
func (s *Scheduler) Tick(now clock.Ticks, isSavingBaseline bool) {
	if s.now = now; !isSavingBaseline {
		s.baselineIdleAt = now
	}
}

// IsAppending reports whether an append is running.
func (s *Scheduler) IsAppending() bool { return s.isAppending }

// GetAppendDuration returns how long ago the latest append started.
func (s *Scheduler) GetAppendDuration() clock.Ticks { return s.now - s.appendStartedAt }

// StartAppend syncs and marks metadata and entries, and then calls done. IsAppending must be false.
func (s *Scheduler) StartAppend(metadata storage.Metadata, entries []*raftpb.Entry, done func()) {
	s.isAppending, s.appendStartedAt = true, s.now
	s.disk.environment.Run(func() func() {
		err := s.disk.SaveAndMark(metadata, entries)
		return func() {
			s.isAppending, s.syncRequestedAt = false, 0
			if err != nil {
				s.disk.environment.Halt(fmt.Errorf("append to the log: %w", err))
				return
			}
			done()
		}
	})
}

// IsApplying reports whether an apply is running.
func (s *Scheduler) IsApplying() bool { return s.isApplying }

// StartApply applies entries to the state machine, and then calls done. IsApplying must be false.
func (s *Scheduler) StartApply(entries []*raftpb.Entry, done func(state.Applied) error) {
	s.isApplying = true
	s.disk.environment.Run(func() func() {
		applied, err := s.disk.Apply(entries)
		return func() {
			if s.isApplying = false; err == nil {
				err = done(applied)
			}
			if err != nil {
				s.disk.environment.Halt(fmt.Errorf("apply the log through index %d: %w", entries[len(entries)-1].GetIndex(), err))
			}
		}
	})
}

// StartCompaction removes log entries up to maxIndex, unless a compaction is running.
func (s *Scheduler) StartCompaction(maxIndex uint64) {
	if s.isCompacting {
		return
	}
	s.isCompacting = true
	s.disk.environment.Run(func() func() {
		err := s.disk.Compact(maxIndex)
		return func() {
			if s.isCompacting = false; err != nil {
				s.disk.environment.Halt(fmt.Errorf("compact the log: %w", err))
			}
		}
	})
}

// IsActing reports whether an action is queued or running.
func (s *Scheduler) IsActing() bool { return s.isActing }

// IsFetching reports whether a download is running.
func (s *Scheduler) IsFetching() bool { return s.isFetching }

// IsBusy reports whether no action may be queued, because one is unfinished or will follow the running download.
func (s *Scheduler) IsBusy() bool { return s.isActing || s.isFetching }

// QueueAction arranges to run action, apply the committed log, and call done.
func (s *Scheduler) QueueAction(action func() error, done func()) {
	s.isActing = true
	s.queuedAction = func() func() {
		err := action()
		if err == nil {
			_, err = s.disk.ApplyCommitted()
		}
		return func() {
			if err != nil {
				s.disk.environment.Halt(fmt.Errorf("update the disk: %w", err))
				return
			}
			s.isActing, s.syncRequestedAt = false, 0
			done()
		}
	}
}

// StartQueuedAction starts the queued action, if there is one and no append or apply is running.
func (s *Scheduler) StartQueuedAction() {
	if action := s.queuedAction; action != nil && !s.isAppending && !s.isApplying {
		s.queuedAction = nil
		s.disk.environment.Run(action)
	}
}

// StartFetch downloads a transfer from source beside the local data, and then calls done. It does nothing shortly after a lack of space.
func (s *Scheduler) StartFetch(source string, request *wire.TransferRequest, done func(*storage.Transfer, error)) {
	if s.now < s.fetchRetryAt {
		return
	}
	s.isFetching = true
	s.disk.environment.Run(func() func() {
		transfer, err := s.disk.downloadTransfer(source, request)
		return func() {
			s.isFetching = false
			if s.fetchRetryAt = 0; errors.Is(err, kv.ErrNoSpace) {
				s.fetchRetryAt = s.now + noSpaceRetryDelay
			}
			done(transfer, err)
		}
	})
}

// LacksSpace reports whether the last transfer did not fit on the disk, and the replica still repeats it.
func (s *Scheduler) LacksSpace() bool {
	return s.fetchRetryAt != 0 && (s.isFetching || s.now < s.fetchRetryAt+noSpaceRetryDelay)
}

// ExpectSync makes IsSyncPending true until the next append or action completes, which must not take long.
func (s *Scheduler) ExpectSync() { s.syncRequestedAt = cmp.Or(s.syncRequestedAt, s.now) }

// IsSyncPending reports whether no sync has completed since ExpectSync.
func (s *Scheduler) IsSyncPending() bool { return s.syncRequestedAt != 0 }

// IsStalled reports whether a sync has been running for stallTimeout.
func (s *Scheduler) IsStalled() bool {
	return s.isAppending && s.GetAppendDuration() > stallTimeout || s.now-s.baselineIdleAt > stallTimeout ||
		s.IsSyncPending() && s.now-s.syncRequestedAt > stallTimeout
}
