package checkprocess

import (
	"time"
	"unsafe"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/check"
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
	Wait    rawValue[check.Wait]
	Checks  []forwardedCheck
	// HasExceededBudget marks checks that are known to be expensive. Without it, the replica returns expensive ones undecided.
	HasExceededBudget bool
}

type forwardedCheck struct {
	Query    model.Query
	Quorum   bool
	Progress rawValue[check.Progress]
}

// ForwardResponse holds the results, and what the child may assume about their caller.
type ForwardResponse struct {
	Results []forwardedResult
	Rights  check.CallerRights
	Wait    rawValue[check.Wait]
	// IsCredentialRevoked also covers a retired authority.
	IsCredentialRevoked bool
}

type forwardedResult struct {
	Decided  bool
	Decision rawValue[model.Decision]
	Index    uint64
	Interval model.Interval
	Err      *apierror.Error
	Progress rawValue[check.Progress]
}

func newForwardRequest(batch *protocol.CheckBatch) *ForwardRequest {
	request := &ForwardRequest{
		Caller: encodedCaller{batch.Caller}, Stamp: newRawValue(batch.Stamp), HasExceededBudget: batch.HasExceededBudget,
		Wait: newRawValue(batch.Wait),
	}
	for _, check := range batch.Checks {
		if !check.Decided {
			request.Checks = append(request.Checks, forwardedCheck{check.Query, check.Quorum, newRawValue(check.Progress)})
		}
	}
	return request
}

func (r *ForwardRequest) newBatch() *protocol.CheckBatch {
	batch := &protocol.CheckBatch{Caller: r.Caller.value, Stamp: r.Stamp.value, Wait: r.Wait.value, HasExceededBudget: r.HasExceededBudget}
	for _, check := range r.Checks {
		batch.Checks = append(batch.Checks, protocol.Check{Query: check.Query, Quorum: check.Quorum, Progress: check.Progress.value})
	}
	return batch
}

func listResults(batch *protocol.CheckBatch) (results []forwardedResult) {
	for _, check := range batch.Checks {
		decision, progress := newRawValue(check.Decision), newRawValue(check.Progress)
		results = append(results, forwardedResult{check.Decided, decision, check.Index, check.Interval, check.Err, progress})
	}
	return results
}

// storeResults updates the checks of batch that newForwardRequest has taken.
func storeResults(batch *protocol.CheckBatch, response *ForwardResponse) {
	results := response.Results
	for position := range batch.Checks {
		if check := &batch.Checks[position]; !check.Decided {
			result := &results[0]
			results = results[1:]
			check.Decided, check.Decision, check.Index, check.Interval = result.Decided, result.Decision.value, result.Index, result.Interval
			check.Err, check.Progress = result.Err, result.Progress.value
		}
	}
	batch.Wait = response.Wait.value
	batch.HasExceededBudget = batch.HasExceededBudget || batch.Wait.IsExpensive()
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

func newRawValue[T any](value T) rawValue[T] { return rawValue[T]{value} }

func (v *rawValue[T]) getBytes() []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v))
}

func (v *rawValue[T]) GobEncode() ([]byte, error) { return v.getBytes(), nil }

func (v *rawValue[T]) GobDecode(data []byte) error {
	copy(v.getBytes(), data)
	return nil
}
