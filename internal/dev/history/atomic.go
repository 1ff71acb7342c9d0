package history

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

// recordAtomicSteps records each step of an atomic write as a write of its own, with the index or the refusal of the whole.
// A step that takes effect at another index, or in spite of the refusal, then contradicts the checks.
// The steps must be writes of the graph.
func (h *History) recordAtomicSteps(whole Write) {
	request := proto.CloneOf(whole.Request.GetAtomicWrite())
	for index, step := range writekind.ListAtomicWrites(request) {
		_, operationID := writekind.GetRequest(step)
		*operationID = fmt.Sprint(request.OperationId, "/", index)
		result := &pb.WriteResult{Error: whole.Result.GetError()}
		if result.Error == nil {
			result = proto.CloneOf(whole.Result.Results[index])
			result.Index = whole.Result.Index
		}
		h.RecordWrite(Write{Call: whole.Call, Caller: whole.Caller, Request: step, Result: result})
	}
}
