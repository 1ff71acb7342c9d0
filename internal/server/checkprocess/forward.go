package checkprocess

import (
	"time"
	"unsafe"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

// ForwardRequest holds the checks of one caller that the child could not decide. It may hold none.
type ForwardRequest struct {
	// ID is unique among the requests of one child.
	ID uint64
	// Timeout, unless 0, is the time until the deadline of the client's call.
	Timeout time.Duration
	Caller  encodedCaller
	Stamp   rawValue[clock.Stamp]
	Checks  []forwardedCheck
	// HasExceededBudget marks checks that are known to be expensive. Without it, the replica returns expensive ones undecided.
	HasExceededBudget bool
}

type forwardedCheck struct {
	Query  model.Query
	Quorum bool
}

// ForwardResponse holds the results, and what the child may assume about their caller.
type ForwardResponse struct {
	Results []forwardedResult
	Rights  protocol.CallerRights
	// IsWaiting is true if the undecided checks are not expensive, and must be forwarded again.
	IsWaiting bool
	// IsCredentialRevoked also covers a retired authority.
	IsCredentialRevoked bool
}

type forwardedResult struct {
	Decided  bool
	Decision rawValue[model.Decision]
	Index    uint64
	Interval model.Interval
	Err      *apierror.Error
}

func newForwardRequest(batch *protocol.CheckBatch) *ForwardRequest {
	request := &ForwardRequest{
		Caller: encodedCaller{batch.Caller}, Stamp: rawValue[clock.Stamp]{batch.Stamp}, HasExceededBudget: batch.HasExceededBudget,
	}
	for _, check := range batch.Checks {
		if !check.Decided {
			request.Checks = append(request.Checks, forwardedCheck{check.Query, check.Quorum})
		}
	}
	return request
}

func (r *ForwardRequest) newBatch() *protocol.CheckBatch {
	batch := &protocol.CheckBatch{Caller: r.Caller.value, Stamp: r.Stamp.value, HasExceededBudget: r.HasExceededBudget}
	for _, check := range r.Checks {
		batch.Checks = append(batch.Checks, protocol.Check{Query: check.Query, Quorum: check.Quorum})
	}
	return batch
}

func listResults(batch *protocol.CheckBatch) (results []forwardedResult) {
	for _, check := range batch.Checks {
		decision := rawValue[model.Decision]{check.Decision}
		results = append(results, forwardedResult{check.Decided, decision, check.Index, check.Interval, check.Err})
	}
	return results
}

// storeResults updates the checks of batch that newForwardRequest has taken.
func storeResults(batch *protocol.CheckBatch, response *ForwardResponse) {
	results := response.Results
	for position := range batch.Checks {
		if check := &batch.Checks[position]; !check.Decided {
			result := results[0]
			results = results[1:]
			if !result.Decided {
				batch.HasExceededBudget = !response.IsWaiting
				continue
			}
			*check = protocol.Check{
				Query: check.Query, Decided: true, Decision: result.Decision.value, Index: result.Index, Interval: result.Interval, Err: result.Err,
			}
		}
	}
}

// encodedCaller is encoded as protobuf, because gob omits an optional field whose value is zero.
type encodedCaller struct{ value *wire.Caller }

func (c *encodedCaller) GobEncode() ([]byte, error) { return c.value.MarshalVT() }

func (c *encodedCaller) GobDecode(data []byte) error {
	c.value = &wire.Caller{}
	return c.value.UnmarshalVT(data)
}

// rawValue is encoded as its memory, which must hold no address. Both processes run the same executable.
type rawValue[T any] struct{ value T }

func (v *rawValue[T]) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v))
}

func (v *rawValue[T]) GobEncode() ([]byte, error) { return v.getBytes(), nil }

func (v *rawValue[T]) GobDecode(data []byte) error {
	copy(v.getBytes(), data)
	return nil
}
