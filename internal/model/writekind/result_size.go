package writekind

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// A result repeats its request. These are the most that it adds from the state.
const (
	actionBytes = model.MaxActionBytes + 3
	// MaxGrantBytes is about the size of the largest grant without inherited conditions.
	MaxGrantBytes = 12 << 10
	// ExpandedSetBytes is that of the actions of a delegation that names action sets.
	ExpandedSetBytes = model.MaxActions * actionBytes
	// inheritedConditionBytes is that of the names of the conditions in a delegation's chain.
	inheritedConditionBytes = 8 << 10
	// accessRequestBytes is that of an access request for a bundle of 16 resources, with its grant and its reviews.
	accessRequestBytes = 16*(model.MaxResourceBytes+ExpandedSetBytes) + 2*MaxGrantBytes
	// denyRuleBytes is that of the 1,024 actions of a deny rule that names action sets.
	denyRuleBytes = 1024 * actionBytes
	// remainingPathBytes is that of the 16 groups through which a removed member still belongs to a group.
	remainingPathBytes = 4 << 10

	// Few chains have conditions, so only a call with minCountedDelegationCount delegations is estimated with them.
	minCountedDelegationCount = 256
)

// MaxBatchBytes limits BatchSize.GetMemoryBytes. The smallest pool of request memory holds it beside the largest request.
const MaxBatchBytes = 112 << 20

// BatchSize describes the memory that the writes of one call take until their results are sent.
type BatchSize struct {
	WriteCount, StepCount, RequestBytes int
	// AddedBytes is what the results add to the requests.
	AddedBytes int
}

// GetMemoryBytes counts the text of the requests twice, for the proposal and for the results. A step of an atomic write is also copied.
func (s BatchSize) GetMemoryBytes() int {
	const writeBytes = 1 << 10
	return (s.WriteCount+2*s.StepCount)*writeBytes + 2*s.RequestBytes + s.AddedBytes
}

// ResultSource is a *pb.Write or a *pb.AtomicStep.
type ResultSource interface {
	GetDelegate() *pb.DelegateRequest
	GetPutDenyRule() *pb.PutDenyRuleRequest
}

// EstimateBatchSize assumes the largest result for each of writes.
func EstimateBatchSize(writes []*pb.Write) BatchSize {
	size := BatchSize{WriteCount: len(writes), RequestBytes: (&pb.BatchWriteRequest{Writes: writes}).SizeVT()}
	delegationCount := 0
	addSource := func(source ResultSource) {
		if size.AddedBytes += GetExpansionBytes(source); source.GetDelegate() != nil {
			delegationCount++
		}
	}
	for _, write := range writes {
		addSource(write)
		for _, step := range write.GetAtomicWrite().GetWrites() {
			addSource(step)
			size.StepCount++
		}
		if write.GetRenew() != nil {
			size.AddedBytes += MaxGrantBytes
		} else if ReturnsAccessRequest(write) {
			size.AddedBytes += accessRequestBytes
		}
	}
	if delegationCount >= minCountedDelegationCount {
		size.AddedBytes += delegationCount * inheritedConditionBytes
	}
	return size
}

// GetExpansionBytes returns the part of the estimate for source that no earlier read can lower, because any write can raise it.
func GetExpansionBytes(source ResultSource) int {
	switch step, _ := source.(*pb.AtomicStep); {
	case len(source.GetDelegate().GetActionSets()) > 0:
		return ExpandedSetBytes
	case len(source.GetPutDenyRule().GetActionSets()) > 0:
		return denyRuleBytes
	case step.GetRemoveMember() != nil: // The limit on the items of a batch bounds the removals that are no steps.
		return remainingPathBytes
	default:
		return 0
	}
}

// ReturnsAccessRequest reports whether the result of write has an access request.
func ReturnsAccessRequest(write *pb.Write) bool {
	return write.GetRequestAccess() != nil || write.GetApproveRequest() != nil || write.GetDenyRequest() != nil ||
		write.GetCancelRequest() != nil
}
