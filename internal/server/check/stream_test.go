package check

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/protocol"
)

// recordingOwner keeps the last response of its stream.
type recordingOwner struct {
	StreamOwner
	message []byte
}

func (o *recordingOwner) SendMessage(message []byte) { o.message = append(o.message[:0], message...) }

// sendDenial returns the response of stream to a check with checkContext that a deny rule has denied.
func sendDenial(t *testing.T, stream *Stream, checkContext model.Context) *pb.CheckStreamResponse {
	t.Helper()
	denial := protocol.Check{Decided: true, Decision: model.Decision{Reason: pb.Reason_DENIED_BY_RULE}}
	denial.Query.Context = checkContext
	stream.sendResults([]uint64{1}, []protocol.Check{denial})
	response := &pb.CheckStreamResponse{}
	testutil.RequireNoError(t, response.UnmarshalVT(stream.owner.(*recordingOwner).message))
	return response
}

type retiringBackend struct {
	Backend
	retirements []*pb.ServerKeyRetirement
}

func (b *retiringBackend) AppendRetirements(response []byte) []byte {
	return append(response, trust.EncodeLatestRetirements(b.retirements)...)
}

func TestStreamSendsTheRetirementsOnceForEachDigest(t *testing.T) {
	backend := &retiringBackend{}
	stream := &Stream{owner: &recordingOwner{}, pipeline: &Pipeline{Backend: backend}}
	for count := 1; count <= 2; count++ {
		backend.retirements = append(backend.retirements, &pb.ServerKeyRetirement{KeyFingerprints: [][]byte{{byte(count)}}})
		stream.stamp.DiscoveryDigest[0] = byte(count)
		testutil.RequireEqual(t, "retirements after a change", len(sendDenial(t, stream, model.Context{}).Retirements), count)
		testutil.RequireEqual(t, "retirements of the next response", len(sendDenial(t, stream, model.Context{}).Retirements), 0)
	}
}

func TestEarlierStreamGetsExactReasonsOnceItHasSentAContext(t *testing.T) {
	stream := &Stream{owner: &recordingOwner{}, mayBeVersion4: true}
	checkContext, err := model.ParseContext([]byte(`{"mfa": true}`))
	testutil.RequireEqual(t, "error of ParseContext", err, nil)
	getReason := func(checkContext model.Context) pb.Reason {
		return sendDenial(t, stream, checkContext).Results[0].Reason
	}
	testutil.RequireEqual(t, "reason before a context", getReason(model.Context{}), pb.Reason_NO_GRANT)
	testutil.RequireEqual(t, "reason with a context", getReason(checkContext), pb.Reason_DENIED_BY_RULE)
	testutil.RequireEqual(t, "reason after a context", getReason(model.Context{}), pb.Reason_DENIED_BY_RULE)
}
