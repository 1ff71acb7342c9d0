package pebblekv

import (
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"polaris.example/grantd/internal/base/background"
)

// urgentFlushCount flushes during one series of compactions show that these are falling behind.
const urgentFlushCount = 6

// compactionScheduler runs one compaction at a time, in slices. It implements
// pebble.CompactionScheduler, and pebble.CompactionGrantHandle for the running compaction.
type compactionScheduler struct {
	db    pebble.DBForCompaction
	pacer background.Pacer
	// flushCount counts from the last time at which no compaction was due.
	flushCount atomic.Int64
	isClosing  atomic.Bool

	// grantMutex makes Unregister wait for a call of db.
	grantMutex sync.Mutex
	// mutex guards the remaining fields. Pebble calls TrySchedule with its locks, so db is never called with mutex.
	mutex sync.Mutex
	// isRefused is set if TrySchedule has refused a compaction since Done last offered to run one.
	isGranted, isRefused bool
}

func newCompactionScheduler() *compactionScheduler {
	s := &compactionScheduler{}
	s.pacer.IsUrgent = func() bool { return s.isClosing.Load() || s.flushCount.Load() >= urgentFlushCount }
	return s
}

func (s *compactionScheduler) countFlush(pebble.FlushInfo) { s.flushCount.Add(1) }

func (s *compactionScheduler) Register(_ int, db pebble.DBForCompaction) { s.db = db }
func (s *compactionScheduler) UpdateGetAllowedWithoutPermission()        {}

func (s *compactionScheduler) Unregister() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	s.isClosing.Store(true)
}

func (s *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRefused = s.isGranted || s.isClosing.Load()
	if s.isRefused {
		return false, nil
	}
	s.isGranted = true
	s.flushCount.Store(0)
	return true, s
}

func (s *compactionScheduler) Started()                                  {}
func (s *compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats is called by the compaction's goroutine, without locks, after every 128 keys.
func (s *compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {
	s.pacer.YieldIfDue()
}

// Done offers the grant to the next compaction. After a refusal, Pebble
// does not call TrySchedule again until it has declined such an offer.
func (s *compactionScheduler) Done() {
	s.grantMutex.Lock()
	defer s.grantMutex.Unlock()
	for !s.isClosing.Load() {
		if s.db.Schedule(s) || !s.keepGrantIfRefused() {
			return
		}
	}
}

// keepGrantIfRefused releases the grant and returns false, unless a compaction has been refused since its last call.
func (s *compactionScheduler) keepGrantIfRefused() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isGranted = s.isRefused
	s.isRefused = false
	return s.isGranted
}
