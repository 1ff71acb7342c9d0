package codec

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state/queries"
)

// newRandomTime covers every number of fractional digits, and times before 1970.
func newRandomTime(random *rand.Rand) model.Time {
	unit := []int64{1, 1e3, 1e6, 1e9, 1e18}[random.IntN(5)]
	return model.Time(int64(random.Uint64()) / unit * unit)
}

func newRandomDecisions(random *rand.Rand, count int) []protocol.Check {
	checks := make([]protocol.Check, count)
	for index := range checks {
		check := &checks[index]
		if index > 0 && random.IntN(3) > 0 {
			check.Index, check.Interval = checks[index-1].Index, checks[index-1].Interval
		} else {
			check.Index = random.Uint64() >> random.IntN(65)
			check.Interval = model.Interval{Earliest: newRandomTime(random), Latest: newRandomTime(random)}
		}
		check.Decided, check.Decision.Reason = true, pb.Reason(1+random.IntN(len(pb.Reason_name)-1))
		if check.Decision.Reason != pb.Reason_NO_GRANT {
			check.Decision.GrantID = model.NewID(1+random.Uint64N(1<<40), random.IntN(1000), [16]byte{15: 9})
			check.Decision.ExpiresAt = newRandomTime(random)
		}
	}
	return checks
}

func newBatchCheckResponse(checks []protocol.Check) *pb.BatchCheckResponse {
	response := &pb.BatchCheckResponse{}
	for _, check := range checks {
		response.Results = append(response.Results, queries.NewCheckResponse(check.Decision, check.Index, check.Interval))
	}
	return response
}

func TestCheckEncodersMatchLibraryBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 300 {
		checks := newRandomDecisions(random, round%10)
		response := newBatchCheckResponse(checks)
		for _, format := range []Format{JSON{}, Protobuf{}} {
			if actual, expected := format.AppendBatchCheck(nil, checks), encodeMessage(t, format, response); !bytes.Equal(actual, expected) {
				t.Fatalf("%T batch = %q, expected %q", format, actual, expected)
			}
			for index, result := range response.GetResults() {
				if actual, expected := format.AppendCheck(nil, &checks[index]), encodeMessage(t, format, result); !bytes.Equal(actual, expected) {
					t.Fatalf("%T check = %q, expected %q", format, actual, expected)
				}
			}
		}
	}
}

func TestStreamResponsesKeepEachResultWithItsIndexAndInterval(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	checks := newRandomDecisions(random, 3000)
	failures := []*apierror.Error{apierror.New(apierror.Overloaded, "short"), apierror.NewInvalid("resource", "%s", strings.Repeat("x", 5000))}
	ids := make([]uint64, len(checks))
	for index := range checks {
		ids[index] = random.Uint64() >> random.IntN(65)
		if index > 2000 || random.IntN(5) == 0 {
			checks[index].Err = failures[random.IntN(2)]
		}
	}
	for len(checks) > 0 {
		data, count := AppendStreamResponse(nil, ids, checks)
		response := &pb.CheckStreamResponse{}
		if err := proto.Unmarshal(
			data,
			response,
		); err != nil || count == 0 || len(response.GetResults()) != count ||
			len(data) > maxStreamResponseBytes+6000 {
			t.Fatalf("%d bytes with %d results for %d checks, error %v", len(data), len(response.GetResults()), count, err)
		}
		interval := model.Interval{Earliest: model.Time(response.GetEarliestUnixNanos()), Latest: model.Time(response.GetLatestUnixNanos())}
		for index, check := range checks[:count] {
			expected := &pb.CheckStreamResult{Id: ids[index]}
			switch {
			case check.Err != nil:
				expected.Error = check.Err.ToProto()
			case response.GetIndex() != check.Index || interval != check.Interval:
				t.Fatalf("response %v does not have the index and interval of %+v", response, check)
			default:
				expected.Reason, expected.GrantId = check.Decision.Reason, check.Decision.GrantID.String()
				expected.ExpiresAtUnixNanos = int64(check.Decision.ExpiresAt)
			}
			if !proto.Equal(response.GetResults()[index], expected) {
				t.Fatalf("result = %v, expected %v", response.GetResults()[index], expected)
			}
		}
		ids, checks = ids[count:], checks[count:]
	}
}
