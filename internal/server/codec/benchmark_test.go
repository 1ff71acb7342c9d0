package codec

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
)

const benchmarkCheckCount = 100

// operation decodes or encodes benchmarkCheckCount checks.
type operation struct {
	name       string
	isFastPath bool
	run        func()
}

func newOperations(t testing.TB) []operation {
	requests := newCheckRequests(benchmarkCheckCount)
	decisions := make([]protocol.Check, benchmarkCheckCount)
	for index := range decisions {
		decisions[index] = protocol.Check{
			Decision: model.Decision{Reason: pb.Reason_ALLOWED, GrantID: model.NewID(7, index, [16]byte{}), ExpiresAt: 1_800_000_900_123_456_789},
			Index:    1_000_000, Interval: model.Interval{Earliest: 1_800_000_000_123_456_789, Latest: 1_800_000_000_223_456_789},
		}
	}
	ids := make([]uint64, benchmarkCheckCount)
	checks, buffer := make([]protocol.Check, 0, benchmarkCheckCount), make([]byte, 0, 1<<16)
	streamData := encodeMessage(t, Protobuf{}, &pb.CheckStreamRequest{FirstId: 1, Checks: requests})
	operations := []operation{
		{"stream/decode", true, func() {
			request, _ := ParseStreamRequest(streamData)
			DecodeStreamChecks(streamData, checks, request.CheckCount)
		}},
		{"stream/encode", true, func() { AppendStreamResponse(buffer, ids, decisions) }},
	}
	addFormat := func(name string, format Format) {
		data := encodeMessage(t, format, &pb.BatchCheckRequest{Checks: requests})
		operations = append(operations,
			operation{name + "/decode", true, func() { _, _ = format.DecodeBatchCheck(data, checks) }},
			operation{name + "/decode-library", false, func() { _, _ = decodeBatchCheckMessage(format, data, checks) }},
			operation{name + "/encode", true, func() { format.AppendBatchCheck(buffer, decisions) }},
			operation{name + "/encode-library", false, func() { _, _ = format.Append(buffer, newBatchCheckResponse(decisions)) }},
		)
	}
	addFormat("protobuf", Protobuf{})
	addFormat("json", JSON{})
	return operations
}

func TestFastPathsDoNotAllocate(t *testing.T) {
	for _, operation := range newOperations(t) {
		if count := testing.AllocsPerRun(5, operation.run); operation.isFastPath && count > 0 {
			t.Errorf("%s: %v allocations, expected none", operation.name, count)
		}
	}
}

func BenchmarkCodec(b *testing.B) {
	for _, operation := range newOperations(b) {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation.run()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*benchmarkCheckCount), "ns/check")
		})
	}
}
