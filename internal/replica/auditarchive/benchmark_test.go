package auditarchive

import (
	"flag"
	"fmt"
	"os"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

var segmentCount = flag.Int("segment-count", 2800, "the size of BenchmarkLargeArchive; 400 writes/s fill 2,800 segments a day")

// BenchmarkLargeArchive measures the costs that grow with the number of segments. None depends on a segment's size, so each has one record.
func BenchmarkLargeArchive(b *testing.B) {
	f := newFixture(b)
	f.a.isDown, f.b.isDown = true, true
	f.applyWrites("admin", f.newGrant("root", "**"))
	for number := range *segmentCount {
		f.applyWrites("admin", f.newGrant(fmt.Sprint("user:", number), "docs"))
	}
	reader := f.a.NewReader()
	defer reader.Close()
	head := reader.GetSummary().GetAuditHead()
	for sequence := f.a.GetSealedSequence(head.HistoryID) + 1; sequence <= head.LastSequence; sequence++ {
		testutil.RequireNoError(b, reader.OpenAuditLog().ReadBacklog(&f.a.maintainer.builder, sequence, 1))
		encoded, err := f.a.maintainer.builder.Encode()
		testutil.RequireNoError(b, err)
		testutil.RequireNoError(b, os.WriteFile(f.a.getPath(&wire.SegmentHeader{FirstSequence: sequence}), encoded, 0o600))
	}
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			f.a.maintainer.isListed = false
			f.a.runUntilIdle()
		}
	})
	b.Run("IdleStep", func(b *testing.B) {
		for b.Loop() {
			f.a.runUntilIdle()
		}
	})
	b.Run("SearchOldestSubject", func(b *testing.B) {
		for b.Loop() {
			f.a.expectHistory("root", 1, "")
		}
	})
}

// BenchmarkSeal reads and encodes one segment of Polaris's writes.
func BenchmarkSeal(b *testing.B) {
	f := newFixture(b)
	retention := &pb.SetAuditRetentionRequest{OperationId: f.newID(), Retention: &pb.AuditRetention{MaxBytes: 2 * segmentBytes}}
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_SetAuditRetention{SetAuditRetention: retention}})
	writeCount, builder := f.fillPolarisSegment(), &f.a.maintainer.builder
	reader := f.a.NewReader()
	defer reader.Close()
	b.ReportAllocs()
	for b.Loop() {
		testutil.RequireNoError(b, reader.OpenAuditLog().ReadBacklog(builder, 1, segmentBytes))
		encoded, err := builder.Encode()
		testutil.RequireNoError(b, err)
		b.ReportMetric(float64(len(encoded))/float64(writeCount), "stored-B/write")
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*writeCount), "ns/write")
}
