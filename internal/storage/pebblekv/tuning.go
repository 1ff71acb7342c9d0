package pebblekv

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"polaris.example/grantd/internal/state/kv"
)

// formatVersion is pinned, so that a newer Pebble does not change the disk
// format by itself. From FormatWALSyncChunks on, corruption in a WAL is reported
// and does not silently drop synced writes.
const formatVersion = pebble.FormatValueSeparation

// newPebbleOptions tunes a store for a replica with two cores, on which checks
// have priority and most memory belongs to the check index. journal/decisions/storage.md,
// journal/decisions/restart.md, journal/decisions/background-work.md and journal/decisions/write-path.md have the measurements.
func (s *store) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                 s.files,
		FormatMajorVersion: formatVersion,
		Logger:             pebbleLogger{s},
		EventListener: &pebble.EventListener{
			BackgroundError: s.stopProcess,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.markCorrupt(info.Details) },
		},
		CompactionConcurrencyRange: func() (int, int) { return 1, 1 },
		// A write stall delays revocations, which is worse than slower reads.
		MemTableStopWritesThreshold: 8,
		L0StopWritesThreshold:       200,
	}
	options.Experimental.ReadSamplingMultiplier = -1 // reads never trigger a compaction
	scheduler := newCompactionScheduler()
	options.Experimental.CompactionScheduler = scheduler
	if s.profile == kv.ProfileLog {
		scheduler.pacer.IsUrgent = func() bool { return true }
		// Entries are read from memory, and most are deleted before any compaction.
		options.CacheSize = 2 << 20
		// A restart replays the memtable and scans every block.
		options.MemTableSize = 4 << 20
		options.Levels[0].BlockSize = 64 << 10
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		return options
	}
	options.EventListener.FlushEnd = scheduler.countFlush
	options.DisableWAL = true
	// Compactions cost in proportion to the number of flushes. A memtable reaches its size only under load.
	coreCount := min(s.volume.options.CoreCount, 8)
	options.MemTableSize = uint64(min(coreCount, 4)) * (16 << 20)
	options.MemTableStopWritesThreshold = 4
	options.CacheSize = 2*int64(options.MemTableSize) + int64(coreCount)*(24<<20) // memtables are charged to the cache
	options.L0CompactionThreshold = 24                                            // twice the number of flushes that one compaction merges
	options.Experimental.SpanPolicyFunc = splitAtFirstByte
	options.LBaseMaxBytes = 64 << 20 // each compaction of level 0 rewrites the listings in the base level
	options.TargetFileSizes[0] = 8 << 20
	// Without cgo, a read that misses the cache allocates its block on the Go heap.
	options.Levels[0].BlockSize = 4 << 10 // deeper levels inherit these settings
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	return options
}

// splitAtFirstByte ends a table where the first byte of the keys changes. A prefix that is only
// appended to then overlaps no older table, and is not rewritten with those that have random inserts.
func splitAtFirstByte(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	if len(startKey) > 0 && startKey[0] < 0xff {
		endKey = []byte{startKey[0] + 1}
	}
	return policy, endKey, nil
}
