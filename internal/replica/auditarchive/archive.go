// Package auditarchive keeps a voter's audit records on its disk after they have left the
// replicated state, as immutable compressed segments.
//
// One goroutine seals the oldest unsealed records from a snapshot of the state, deletes
// segments by age and size, and fetches missing ones from other voters. The state deletes a
// record only once it is sealed. Voters cut their segments independently: the hash chain,
// followed backward from the voter's own state, decides which records belong to its history.
package auditarchive

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/background"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// DirectoryName is the archive's name in a data directory. It is not a valid name of a store.
const DirectoryName = "audit.archive"

// Options configures an Archive.
type Options struct {
	Directory, Node string
	// MaxBytes is the disk budget. By default, the archive grows until the replica refuses grants.
	MaxBytes uint64
	// DiskReserveBytes is that of resources.Monitor. The budget leaves half as much again available, so a fetch stops no grant.
	DiskReserveBytes uint64
	Logger           *slog.Logger
}

// Cluster is the replica around an Archive.
type Cluster interface {
	// NewReader returns nil while the state is not known to be the cluster's.
	NewReader() *queries.Reader
	// OpenTransfer streams WriteSegments from the node source.
	OpenTransfer(source string, request *wire.TransferRequest) (io.ReadCloser, error)
}

// segment is one file.
type segment struct {
	*wire.SegmentHeader
	sizeBytes uint64
	// isDamaged is set by any goroutine that fails to read the file.
	isDamaged atomic.Bool
}

// getChargedBytes excludes refused writes, so that they cannot make the budget drop a record.
func (s *segment) getChargedBytes() uint64 { return s.sizeBytes - min(s.sizeBytes, s.RefusedBytes) }

// catalog is the immutable list of segments that have been compared with the state.
type catalog struct {
	historyID uint64
	isVoter   bool
	// segments ascend and do not overlap.
	segments []*segment
	// absencesByLast has the cause of each known gap, by its last sequence.
	absencesByLast map[uint64]pb.AuditGap_Cause
	status         *pb.AuditArchiveStatus
	// backlogFloor is at most the floor of the first unsealed record.
	backlogFloor model.Time
}

// findPosition returns that of the first segment that ends at or after sequence.
func findPosition(segments []*segment, sequence uint64) int {
	position, _ := slices.BinarySearchFunc(
		segments,
		sequence,
		func(s *segment, target uint64) int { return cmp.Compare(s.LastSequence, target) },
	)
	return position
}

// Archive implements auditlog.Archive. It is safe for concurrent use.
type Archive struct {
	options Options
	// files reads options.Directory. Its files implement io.ReaderAt.
	files   fs.FS
	catalog atomic.Pointer[catalog]
	// unavailableCount counts the files that skipUnavailable has omitted.
	unavailableCount atomic.Int64
	// baselines ascend. They are nil until the directory has been read, and are replaced, never modified.
	baselines atomic.Pointer[[]*savedBaseline]

	// An export reads one segment in many pages, so the last one stays decoded until it is collected.
	cacheMutex sync.Mutex
	cache      weak.Pointer[decodedSegment]

	maintainer maintainer
}

// New returns an Archive that has no segments until Run has listed them.
func New(options Options) *Archive {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	a := &Archive{options: options, files: os.DirFS(options.Directory)}
	a.catalog.Store(&catalog{isVoter: true})
	a.maintainer = maintainer{Archive: a, segmentBytes: segmentBytes, readClock: time.Now, attemptsByLast: map[uint64]fetchAttempt{}}
	a.maintainer.isStopping = func() bool { return false }
	a.maintainer.readDiskCapacity = resources.ReadDiskCapacity
	return a
}

// Run maintains the archive until ctx ends.
func (a *Archive) Run(ctx context.Context, cluster Cluster) {
	pacer := background.Pacer{IsUrgent: func() bool { return a.maintainer.isOverdue() || ctx.Err() != nil }}
	a.maintainer.cluster, a.maintainer.builder.AfterStep = cluster, pacer.YieldIfDue
	a.maintainer.isStopping = func() bool { return ctx.Err() != nil }
	for ctx.Err() == nil {
		if hasProgressed := a.maintainer.runStep(); !hasProgressed {
			select {
			case <-ctx.Done():
			case <-time.After(a.maintainer.getPollInterval()):
			}
		}
	}
}

// GetStatus returns nil on a check replica, and before the first comparison with the state.
func (a *Archive) GetStatus() *pb.AuditArchiveStatus { return a.catalog.Load().status }

func (a *Archive) getCatalog(historyID uint64) *catalog {
	c := a.catalog.Load()
	if c.historyID != historyID {
		return &catalog{isVoter: c.isVoter}
	}
	return c
}

// GetSealedSequence implements auditlog.Archive.
func (a *Archive) GetSealedSequence(historyID uint64) uint64 {
	switch c := a.catalog.Load(); {
	case !c.isVoter:
		return auditlog.AllSealed
	case c.historyID != historyID:
		return 0
	default:
		return getSealedSequence(c.segments)
	}
}

func getSealedSequence(segments []*segment) uint64 {
	if len(segments) == 0 {
		return 0
	}
	return segments[len(segments)-1].LastSequence
}

// FindSpan implements auditlog.Archive.
func (a *Archive) FindSpan(historyID, sequence uint64) auditlog.Span {
	c := a.getCatalog(historyID)
	position := findPosition(c.segments, sequence)
	gap := &wire.SegmentHeader{FirstSequence: 1, LastSequence: math.MaxUint64, MaxFloorUnixNanos: int64(model.MaxTime)}
	if position < len(c.segments) {
		next := c.segments[position]
		if next.FirstSequence <= sequence {
			return auditlog.Span{SegmentHeader: next.SegmentHeader}
		}
		gap.LastSequence, gap.MaxFloorUnixNanos = next.FirstSequence-1, next.MinFloorUnixNanos
	}
	if position > 0 {
		previous := c.segments[position-1]
		gap.FirstSequence, gap.MinFloorUnixNanos = previous.LastSequence+1, min(previous.MaxFloorUnixNanos, gap.MaxFloorUnixNanos)
	}
	if !c.isVoter {
		return auditlog.Span{SegmentHeader: gap, Absence: pb.AuditGap_CHECK_REPLICA}
	}
	for last, cause := range c.absencesByLast {
		if sequence <= last && last <= gap.LastSequence {
			return auditlog.Span{SegmentHeader: gap, Absence: cause}
		}
	}
	return auditlog.Span{SegmentHeader: gap, Absence: pb.AuditGap_FETCHING}
}

// FindCompleteSequence implements auditlog.Archive.
func (a *Archive) FindCompleteSequence(historyID, end uint64) uint64 {
	for _, s := range slices.Backward(a.getCatalog(historyID).segments) {
		if s.LastSequence+1 < end {
			break
		}
		end = min(end, s.FirstSequence)
	}
	return end
}
