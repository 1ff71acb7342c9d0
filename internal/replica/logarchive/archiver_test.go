package logarchive

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

type archiverFixture struct {
	*testing.T
	*Archiver
	unreleasedCount uint64
	capacity        resources.Capacity
}

func newArchiverFixture(t *testing.T) *archiverFixture {
	disk, err := storage.Open(memorykv.NewVolume(), storage.Options{FlushSize: 1, TailSize: 1})
	testutil.RequireNoError(t, err)
	f := &archiverFixture{T: t, capacity: resources.Capacity{TotalBytes: 100 << 30, AvailableBytes: 50 << 30}}
	f.Archiver = &Archiver{disk: disk, options: Options{Directory: t.TempDir(), Signer: trustedSigner, Logger: slog.New(slog.DiscardHandler)}}
	f.restartArchiver()
	f.commitEntry(statetest.NewFirstEntry())
	return f
}

func (f *archiverFixture) restartArchiver() {
	f.Archiver = NewArchiver(f.options, f.disk, func() uint64 { return f.disk.GetAppliedPosition().Index - f.unreleasedCount })
	f.readDiskCapacity = func(string) (resources.Capacity, error) { return f.capacity, nil }
	f.Cleanup(f.closeWriter)
}

func (f *archiverFixture) commitEntry(data *wire.LogEntry) {
	entry := &raftpb.Entry{Index: new(f.disk.GetAppliedPosition().Index + 1), Term: new(uint64(1)), Data: storage.EncodeEntryData(data)}
	_, err := f.disk.Save(storage.Metadata{Term: 1, Commit: entry.GetIndex()}, []*raftpb.Entry{entry}, true)
	testutil.RequireNoError(f, err)
	_, err = f.disk.ApplyCommitted()
	testutil.RequireNoError(f, err)
}

func (f *archiverFixture) archiveEntries(entryCount int) *pb.LogArchiveStatus {
	for range entryCount {
		f.commitEntry(&wire.LogEntry{})
	}
	f.nextRetentionAt = time.Time{}
	f.archiveReleasedEntries()
	return f.GetStatus()
}

func (f *archiverFixture) requireChainEnd(expectedIndex uint64) {
	f.Helper()
	chain, err := FindChain([]Source{OpenDirectory(f.options.Directory)}, Query{ClusterID: "cluster", IsTrusted: isTrusted})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "last archived index", readChainEnd(f.T, chain).Index, expectedIndex)
	testutil.RequireEqual(f, "last_index", f.GetStatus().GetLastIndex(), expectedIndex)
}

func (f *archiverFixture) listPaths() []string {
	paths, _ := filepath.Glob(filepath.Join(f.options.Directory, "*"))
	return paths
}

func TestArchiverWritesOnlyReleasedEntries(t *testing.T) {
	f := newArchiverFixture(t)
	f.commitEntry(&wire.LogEntry{})
	f.unreleasedCount = 1
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	f.Archiver.Run(ctx)
	f.requireChainEnd(1)
	segment, err := ReadSegment(bytes.NewReader(f.ReadLogSegment(&pb.ReadLogSegmentRequest{}).Segment))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "last index served", segment.Last.Index, 1)
}

func TestArchiverStopsAlthoughItsFileSystemHangs(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		f, start := newArchiverFixture(t), time.Now()
		t.Cleanup(synctest.Wait) // The archiver continues when the test ends, and must finish before its directory is deleted.
		archiver := NewArchiver(f.options, f.disk, f.getReleasedIndex)
		archiver.readDiskCapacity = func(string) (resources.Capacity, error) {
			<-t.Context().Done()
			return resources.Capacity{}, context.Canceled
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		archiver.Run(ctx)
		testutil.RequireEqual(t, "simulated duration of Run", time.Since(start), time.Minute+stopTimeout)
	})
}

func TestCheckReplicaArchivesNothing(t *testing.T) {
	f := newArchiverFixture(t)
	f.options.Signer.Node = "c9"
	if status := f.archiveEntries(1); status != nil || len(f.listPaths()) > 0 {
		t.Errorf("status = %v and files = %q, expected neither", status, f.listPaths())
	}
}

func TestArchiverResumesAfterATornWrite(t *testing.T) {
	f := newArchiverFixture(t)
	f.archiveEntries(2)
	sizeBytes := f.archiveEntries(2).SizeBytes
	testutil.RequireNoError(t, os.Truncate(f.listPaths()[0], int64(sizeBytes-1)))
	f.restartArchiver()
	f.archiveEntries(1)
	f.requireChainEnd(6)
}

func TestArchiverReportsAFailureAndThenCatchesUp(t *testing.T) {
	for name, injectFault := range map[string]func(*archiverFixture){
		"low disk space":    func(f *archiverFixture) { f.capacity.AvailableBytes = 3 << 30 },
		"deleted directory": func(f *archiverFixture) { testutil.RequireNoError(f, os.RemoveAll(f.options.Directory)) },
		"deleted file":      func(f *archiverFixture) { testutil.RequireNoError(f, os.Remove(f.listPaths()[0])) },
	} {
		f := newArchiverFixture(t)
		f.archiveEntries(1)
		injectFault(f)
		testutil.RequireEqual(t, name+" is reported", f.archiveEntries(1).Error != "", true)
		f.capacity.AvailableBytes = f.capacity.TotalBytes
		testutil.RequireEqual(t, "error after "+name, f.archiveEntries(1).Error, "")
		f.requireChainEnd(4)
	}
}

func TestArchiverCountsTheEntriesThatWereCompactedFirst(t *testing.T) {
	f := newArchiverFixture(t)
	f.archiveEntries(1)
	f.unreleasedCount = 5
	f.archiveEntries(5)
	testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
	f.unreleasedCount = 0
	f.archiveEntries(0)
	testutil.RequireEqual(t, "skipped_entry_count", f.archiveEntries(1).SkippedEntryCount, 4)
}

func TestRetentionDeletesTheOldestFiles(t *testing.T) {
	f := newArchiverFixture(t)
	for range 4 {
		f.restartArchiver()
		f.archiveEntries(1)
	}
	paths, expired := f.listPaths(), time.Now().Add(-retentionAge-time.Minute)
	for deletedCount, applyLimit := range []func(){
		func() {},
		func() { testutil.RequireNoError(t, os.Chtimes(paths[0], expired, expired)) },
		func() { f.options.MaxBytes = f.GetStatus().SizeBytes - 1 },
		func() { f.capacity.AvailableBytes = 0 },
	} {
		applyLimit()
		f.archiveEntries(0)
		testutil.RequireEqual(t, "files", fmt.Sprint(f.listPaths()), fmt.Sprint(paths[deletedCount:]))
	}
}

func TestVoterServesNoForgedEntryFromItsArchive(t *testing.T) {
	f := newArchiverFixture(t)
	first := f.disk.GetAppliedPosition()
	f.archiveEntries(5)
	testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
	request := &pb.ReadLogSegmentRequest{AfterIndex: first.Index, AfterHash: first.Hash[:]}
	segment, err := ReadSegment(bytes.NewReader(f.ReadLogSegment(request).Segment))
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(
		t,
		"range",
		[2]storage.Position{segment.Previous, segment.Last},
		[2]storage.Position{first, f.disk.GetAppliedPosition()},
	)
	entry := &raftpb.Entry{Index: new(first.Index + 1), Data: []byte("forged")}
	forged := Span{Previous: first, Last: first.ChainEntry(entry), Entries: []*raftpb.Entry{entry}}
	testutil.RequireNoError(t, os.WriteFile(f.listPaths()[0], untrustedSigner.EncodeSegment(forged, &tables.Summary{}), 0o600))
	testutil.RequireEqual(t, "continuity", f.ReadLogSegment(request).Continuity, pb.ReadLogSegmentResponse_ABSENT)
	f.restartArchiver()
	f.archiveEntries(1)
	testutil.RequireEqual(t, "continuity before an authentic file", f.ReadLogSegment(request).Continuity, pb.ReadLogSegmentResponse_ABSENT)
}

func TestVoterServesTheEntriesThatItArchivedWithEarlierKeys(t *testing.T) {
	for _, hasFileOfPresentKey := range []bool{false, true} {
		f := newArchiverFixture(t)
		position := f.disk.GetAppliedPosition()
		for keySeed := range byte(3) {
			f.archiveEntries(3)
			f.options.Signer = newSigner("cluster", 10+keySeed)
			f.restartArchiver()
		}
		if hasFileOfPresentKey {
			f.archiveEntries(3)
		}
		testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
		for position != f.disk.GetAppliedPosition() {
			response := f.ReadLogSegment(&pb.ReadLogSegmentRequest{AfterIndex: position.Index, AfterHash: position.Hash[:]})
			testutil.RequireEqual(t, "continuity", response.Continuity, pb.ReadLogSegmentResponse_CONTINUED)
			segment, err := ReadSegment(bytes.NewReader(response.Segment))
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "previous entry", segment.Previous, position)
			testutil.RequireEqual(t, "the present key has signed", f.isPresentKey(segment.Header.SignerKey), true)
			position = segment.Last
		}
	}
}

func TestVoterServesAnArchivedRestoreOnlyIfAClusterHasContinuedIt(t *testing.T) {
	f, abandoned := newArchiverFixture(t), newArchiverFixture(t)
	first := f.disk.GetAppliedPosition()
	for range 5 {
		f.commitEntry(&wire.LogEntry{})
	}
	testutil.RequireNoError(t, f.disk.Compact(math.MaxUint64))
	restore, _, err := abandoned.disk.Restore(state.Restore{Admin: statetest.RecoveryCaller, Nodes: f.disk.GetMachine().GetSummary().Nodes})
	testutil.RequireNoError(t, err)
	previous, request := first, &pb.ReadLogSegmentRequest{AfterIndex: first.Index, AfterHash: first.Hash[:]}
	for _, entry := range []*raftpb.Entry{restore, {Index: new(restore.GetIndex() + 1)}} {
		writer, err := OpenWriter(f.options.Directory)
		testutil.RequireNoError(t, err)
		span := Span{Previous: previous, Last: previous.ChainEntry(entry), Entries: []*raftpb.Entry{entry}}
		testutil.RequireNoError(t, writer.AppendSegment(span, trustedSigner.EncodeSegment(span, &tables.Summary{})))
		testutil.RequireNoError(t, writer.Close())
		testutil.RequireEqual(t, "the restore is served", len(f.ReadLogSegment(request).Segment) > 0, entry != restore)
		previous = span.Last
	}
}

// BenchmarkEncodeSegment measures the archive's CPU time and size for each write, in entries of 10 single grants.
func BenchmarkEncodeSegment(b *testing.B) {
	const entryCount, writesPerEntry = 500, 10
	builder, span := statetest.NewFixture(b), Span{}
	for index := range uint64(entryCount) {
		builder.Now = builder.Now.Add(time.Millisecond)
		data := builder.NewEntry(nil)
		for range writesPerEntry {
			write := builder.NewGrant(fmt.Sprint("job:", builder.Random.Uint64()), time.Hour)
			data.Proposals = append(data.Proposals, builder.NewEntry(statetest.NewIssuedCaller("admin", "ca"), write).Proposals...)
		}
		span.Entries = append(span.Entries, &raftpb.Entry{Index: new(index + 1), Data: storage.EncodeEntryData(data)})
	}
	var encoded []byte
	for b.Loop() {
		encoded = trustedSigner.EncodeSegment(span, &tables.Summary{Hash: [32]byte{1}})
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*entryCount*writesPerEntry), "ns/write")
	b.ReportMetric(float64(len(encoded))/(entryCount*writesPerEntry), "bytes/write")
}
