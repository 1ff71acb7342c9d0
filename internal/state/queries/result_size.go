package queries

import (
	"cmp"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// resultMeasurer reads the records that the results of one call will contain.
type resultMeasurer struct {
	*Reader
	caller *wire.Caller
	// conditionBytes is by the ID of a delegation's parent.
	conditionBytes map[string]int
	// operationIDs has those of the access requests so far.
	operationIDs map[string]bool
}

// MeasureAddedBytes returns writekind.BatchSize.AddedBytes by the present state. It authorizes nobody, and is not part of the API.
func (r *Reader) MeasureAddedBytes(caller *wire.Caller, batch *pb.BatchWriteRequest) (byteCount int, _ error) {
	m := resultMeasurer{r, caller, map[string]int{}, map[string]bool{}}
	for _, write := range batch.GetWrites() {
		byteCount += m.measureSource(write)
		for _, step := range write.GetAtomicWrite().GetWrites() {
			byteCount += m.measureSource(step)
		}
		if renewal := write.GetRenew(); renewal != nil {
			id, _ := model.ParseID(renewal.GrantId)
			g, _ := r.view.Grants.FindGrant(id)
			byteCount += g.SizeVT()
		} else if writekind.ReturnsAccessRequest(write) {
			byteCount += m.measureAccessRequest(write)
		}
	}
	return byteCount, r.finishQuery(0, nil)
}

func (m *resultMeasurer) measureSource(source writekind.ResultSource) int {
	parentID := source.GetDelegate().GetParentGrantId()
	conditionBytes, isKnown := m.conditionBytes[parentID]
	if !isKnown && parentID != "" {
		id, _ := model.ParseID(parentID)
		parent, _ := m.view.Grants.FindGrant(id)
		conditionBytes = (&pb.Grant{InheritedConditions: parent.GetInheritedConditions(), Condition: parent.GetCondition()}).SizeVT()
		m.conditionBytes[parentID] = conditionBytes
	}
	return conditionBytes + writekind.GetExpansionBytes(source)
}

// measureAccessRequest counts a request twice, because its grant repeats a part of it.
func (m *resultMeasurer) measureAccessRequest(write *pb.Write) int {
	_, text := writekind.GetRequest(write)
	if id, failure := idempotency.ParseOperationID(*text); failure == nil {
		if header, isRetry := m.view.FindOutcomeHeader(id, m.caller.GetSubject()); isRetry {
			return header.ByteCount
		}
	}
	largestBytes := writekind.EstimateBatchSize([]*pb.Write{write}).AddedBytes
	// No quota limits the repeats of a request, and its entitlement can grow before the first runs.
	isRepeated := m.operationIDs[*text]
	if m.operationIDs[*text] = true; isRepeated && write.GetRequestAccess() != nil {
		return largestBytes
	}
	review := cmp.Or(write.GetApproveRequest(), write.GetDenyRequest(), write.GetCancelRequest())
	if requestID := cmp.Or(review.GetRequestId(), write.GetRequestAccess().GetEarlierRequestId()); requestID != "" {
		id, _ := validation.ParseRequestID("", requestID)
		if id.GetIndex() > m.summary.Index {
			return largestBytes
		}
		q, _ := m.view.Requests.FindRequest(id)
		return min(2*q.SizeVT(), largestBytes)
	}
	source, _ := m.summary.FindEntitlement(write.GetRequestAccess().GetEntitlement())
	byteCount := (&pb.AccessRequest{
		Resource: source.GetResource(), Actions: source.GetActions(), AdditionalResources: source.GetAdditionalResources(),
	}).SizeVT()
	if len(source.GetActionSets()) > 0 {
		byteCount += writekind.ExpandedSetBytes
	}
	return min(2*byteCount, largestBytes)
}
