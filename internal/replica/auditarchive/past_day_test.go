package auditarchive

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/pastaccess"
	"polaris.example/grantd/internal/wire"
)

// newDaySegment returns the segment with number of a day of 400 writes/s,
// with the lifetimes and the 128,000 subjects of the workload polaris.
func newDaySegment(b *testing.B, builder *audit.SegmentBuilder, number int, start model.Time) []byte {
	const recordCount, writesPerRecord, recordInterval = 4000, 3, 7500 * time.Microsecond
	f := &fixture{TB: b, source: rand.NewChaCha8([32]byte{byte(number), byte(number >> 8), 1})}
	f.random = rand.New(f.source)
	records := make([]*wire.SegmentRecord, recordCount)
	var hash []byte
	for position := range records {
		sequence := uint64(number*recordCount + position + 1)
		f.now = start.Add(time.Duration(sequence) * recordInterval)
		record := &pb.AuditRecord{Sequence: sequence, Index: sequence + 1, TimeFloor: f.now.ToProto(), PreviousHash: hash}
		for _, evidence := range f.newClockRecord().Evidence {
			record.Evidence = append(record.Evidence, audit.NewEvidence(evidence))
		}
		for write := range writesPerRecord {
			ttl := 15 * time.Minute
			for _, class := range []struct {
				minimum float64
				ttl     time.Duration
			}{{0.7, time.Hour}, {0.9, 12 * time.Hour}, {0.994, 7 * day}} {
				if share := float64(xxhash.Sum64String(fmt.Sprint(sequence, write))%1000) / 1000; share >= class.minimum {
					ttl = class.ttl
				}
			}
			request := f.newGrant(
				fmt.Sprintf("user:%d@polaris.example", f.random.IntN(128_000)),
				fmt.Sprintf("polaris/billing/projects/%x", f.readRandomBytes(16)),
			)
			if position == 0 {
				request.GetGrant().Resource = fmt.Sprint("polaris/billing/projects/p", number)
			}
			g := entity.Grant{ID: model.NewID(record.Index, write, [16]byte{}), StoredGrant: &wire.StoredGrant{
				Subject: request.GetGrant().Subject, Resource: request.GetGrant().Resource, Actions: request.GetGrant().Actions,
				ExpiresAtUnixNanos: int64(f.now.Add(ttl)),
			}}
			event := &pb.AuditEvent{Write: request, Change: g.FillChange(&pb.Change{}, pb.Change_GRANT_CREATED)}
			record.Calls = append(record.Calls, &pb.AuditCall{Caller: &pb.AuditCaller{Subject: "admin"}, Events: []*pb.AuditEvent{event}})
		}
		testutil.RequireNoError(b, audit.SealRecord(record))
		records[position], hash = &wire.SegmentRecord{Record: record}, record.Hash
	}
	builder.Reset(0)
	encoded, err := builder.EncodeRecords(records)
	testutil.RequireNoError(b, err)
	return encoded
}

// BenchmarkPastLookupAfterADay loads the state of a lookup from -segment-count full segments.
// They take 1 MB and 0.2 s of CPU each to write.
func BenchmarkPastLookupAfterADay(b *testing.B) {
	const start = 1_800_000_000 * model.Time(time.Second)
	archive, segments := New(Options{Directory: b.TempDir()}), make([]*segment, *segmentCount)
	var group sync.WaitGroup
	for worker := range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			builder := &audit.SegmentBuilder{}
			for number := worker; number < len(segments); number += runtime.GOMAXPROCS(0) {
				encoded := newDaySegment(b, builder, number, start)
				header, _ := audit.ReadSegmentHeader(bytes.NewReader(encoded))
				segments[number] = &segment{SegmentHeader: header}
				testutil.RequireNoError(b, os.WriteFile(archive.getPath(header), encoded, 0o600))
			}
		})
	}
	group.Wait()
	archive.catalog.Store(&catalog{isVoter: true, segments: segments})
	last := segments[len(segments)-1].SegmentHeader
	for _, kind := range []string{"subject", "resource"} {
		b.Run(kind, func(b *testing.B) {
			var longest time.Duration
			for number := 0; b.Loop(); number++ {
				question := pastaccess.Question{At: model.Time(last.MaxFloorUnixNanos) - 1, Subject: fmt.Sprintf("user:%d@polaris.example", number)}
				if kind == "resource" {
					question.Subject, question.Resource = "", fmt.Sprint("polaris/billing/projects/p", len(segments)-1-number)
				}
				startedAt, loader := time.Now(), new(pastaccess.Cache).TakeLoader(question, &auditlog.Baseline{})
				for state := (*pastaccess.State)(nil); state == nil; {
					var failure *apierror.Error
					if state, failure = loader.Continue(auditlog.NewArchiveReader(archive, last)); failure != nil {
						b.Fatal(failure)
					}
				}
				longest = max(longest, time.Since(startedAt))
			}
			b.ReportMetric(longest.Seconds(), "longest-s")
		})
	}
}
