package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

// batchWriteDelayPerItem postpones the hedge and the timeout of a batch by the time that it can wait in a paced bulk load.
// It also counts for the items of the client's earlier batches, because a second copy joins the same queue and is applied in full.
const batchWriteDelayPerItem = 5 * time.Millisecond

// Grant issues a root grant.
//
// Like every write, it stores a new operation ID in request if that has none, and
// retries with it until the outcome is known or the context ends. After an error with
// [ReasonOutcomeUnknown], pass the same request again.
func (c *Client) Grant(ctx context.Context, request *pb.GrantRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_Grant{Grant: request}})
}

// Delegate passes on a subset of a grant that the caller holds.
func (c *Client) Delegate(ctx context.Context, request *pb.DelegateRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_Delegate{Delegate: request}})
}

// Renew extends a grant or a membership that has not ended. Its ID stays the same.
func (c *Client) Renew(ctx context.Context, request *pb.RenewRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_Renew{Renew: request}})
}

// Revoke revokes a grant and its descendants. Once it succeeds, no replica allows by them.
func (c *Client) Revoke(ctx context.Context, request *pb.RevokeRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_Revoke{Revoke: request}})
}

// RevokeSubject revokes every existing grant of a subject, and their descendants.
func (c *Client) RevokeSubject(ctx context.Context, request *pb.RevokeSubjectRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}})
}

// RecordImport announces an import, so that the revocation of a subject also refuses its rows.
func (c *Client) RecordImport(ctx context.Context, request *pb.RecordImportRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RecordImport{RecordImport: request}})
}

// AddRole gives a role to a subject.
func (c *Client) AddRole(ctx context.Context, request *pb.RoleRequest) (*pb.WriteResult, error) {
	if err := validateRoleScopes("scopes", request); err != nil {
		return nil, err
	}
	return c.runWrite(confirmOmittedScopes(ctx), &pb.Write{Operation: &pb.Write_AddRole{AddRole: request}})
}

// RemoveRole takes a role from a subject.
func (c *Client) RemoveRole(ctx context.Context, request *pb.RoleRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: request}})
}

// RevokeCertificate makes the cluster refuse one client certificate.
func (c *Client) RevokeCertificate(ctx context.Context, request *pb.RevokeCertificateRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RevokeCertificate{RevokeCertificate: request}})
}

// AcceptTime makes the replicas admit witnesses that have stepped to about request.Time.
func (c *Client) AcceptTime(ctx context.Context, request *pb.AcceptTimeRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}})
}

// RevokeToken makes the cluster refuse one bearer token.
func (c *Client) RevokeToken(ctx context.Context, request *pb.RevokeTokenRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RevokeToken{RevokeToken: request}})
}

// RecordAuthorityScopes is what each voter sends by itself when its CA file changes.
func (c *Client) RecordAuthorityScopes(ctx context.Context, request *pb.RecordAuthorityScopesRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RecordAuthorityScopes{RecordAuthorityScopes: request}})
}

// RetireAuthority makes the cluster permanently refuse every client certificate of one authority.
func (c *Client) RetireAuthority(ctx context.Context, request *pb.RetireAuthorityRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RetireAuthority{RetireAuthority: request}})
}

// AcceptGrants reinstates the grants that a recovery with data loss suspended.
func (c *Client) AcceptGrants(ctx context.Context, request *pb.AcceptGrantsRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AcceptGrants{AcceptGrants: request}})
}

// PutNode adds a check replica, or changes the addresses or keys of a node.
func (c *Client) PutNode(ctx context.Context, request *pb.PutNodeRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_PutNode{PutNode: request}})
}

// ReportNodeKeys is what each node sends by itself when its server certificate or its CA file changes.
func (c *Client) ReportNodeKeys(ctx context.Context, request *pb.ReportNodeKeysRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_ReportNodeKeys{ReportNodeKeys: request}})
}

// RemoveNode removes a check replica.
func (c *Client) RemoveNode(ctx context.Context, request *pb.RemoveNodeRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveNode{RemoveNode: request}})
}

// runWrite takes the method and the hedging policy from the declaration of write's kind.
func (c *Client) runWrite(ctx context.Context, write *pb.Write) (*pb.WriteResult, error) {
	request, operationID := writekind.GetRequest(write)
	if request == nil {
		return nil, newInvalidError("request", "is nil")
	}
	method, hedging := writekind.GetKind(write).FullMethodName, callHedging
	if writekind.IsRevocation(write) {
		hedging = revocationHedging
	}
	ctx, cancel := c.applyCallTimeout(ctx)
	defer cancel()
	o := c.newOperation(write, operationID)
	for {
		sent := []*pb.Write{write}
		callContext := moveGrantsAtOnceToHeader(moveAllActionsToHeader(ctx, sent), sent)
		if sent[0] != write {
			request, _ = writekind.GetRequest(sent[0])
		}
		outcome := invokeWrite(callContext, c, call{method: method, request: request, hedging: hedging, isRepeated: true}, write)
		if outcome.err == nil {
			return outcome.response, nil
		}
		if o.isAmbiguous = outcome.isAmbiguous; !c.correctOperationID(&o, outcome.err) {
			return nil, wrapContextError(ctx, o.getFinalError(outcome.err))
		}
	}
}

// BatchWrite runs up to 10,000 independent writes and returns their results in
// order. A write that fails has WriteResult.Error set. Writes that fail retryably
// are sent again, unless a later write has run whose effect depends on their order.
//
// An error return means that no write has a result. If its reason is
// [ReasonOutcomeUnknown], pass the same request again.
func (c *Client) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	for index, write := range request.GetWrites() {
		if addition := write.GetAddRole(); addition != nil {
			if err := validateRoleScopes(fmt.Sprintf("writes[%d].add_role.scopes", index), addition); err != nil {
				return nil, err
			}
		}
	}
	return c.runBatchWrite(confirmOmittedScopes(confirmOmittedActions(ctx)), request)
}

func (c *Client) runBatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if writekind.IsAtomicBatch(request) {
		return c.runAtomicBatch(ctx, request)
	}
	queueLength := c.getBatchedCount(request).Load() + int64(len(request.GetWrites()))
	ctx, cancel := applyDefaultTimeout(ctx, c.config.CallTimeout+time.Duration(queueLength)*batchWriteDelayPerItem)
	defer cancel()
	response := &pb.BatchWriteResponse{Results: make([]*pb.WriteResult, len(request.GetWrites()))}
	var remaining []batchItem
	for i, write := range request.GetWrites() {
		_, id := writekind.GetRequest(write)
		if id == nil {
			response.Results[i] = &pb.WriteResult{Error: newInvalidError(fmt.Sprintf("writes[%d]", i), "no operation is set").ToProto()}
			continue
		}
		if err := validateRequestedActions(fmt.Sprintf("writes[%d].request_access.actions", i), write.GetRequestAccess()); err != nil {
			return nil, err
		}
		remaining = append(remaining, batchItem{operation: c.newOperation(write, id), write: write, result: &response.Results[i]})
	}
	retry := failover{router: &c.router}
	for {
		outcome := c.sendBatch(ctx, remaining)
		if outcome.err != nil && (len(remaining) == 0 || *remaining[0].result == nil) {
			return nil, wrapContextError(ctx, getBatchError(outcome))
		}
		sentCount := len(remaining)
		remaining = c.recordBatchOutcome(remaining, outcome)
		if len(remaining) < sentCount && outcome.err == nil {
			retry.handleSuccess(readClock())
		}
		remaining = dropOvertakenItems(request.GetWrites(), response.Results, remaining)
		if len(remaining) == 0 || waitForBatchRetry(ctx, &retry, remaining) != nil {
			return response, nil
		}
	}
}

// dropOvertakenItems returns the items that can be sent again without changing the meaning of the batch.
// A grant, for example, would otherwise survive the revocation of its subject that follows it.
func dropOvertakenItems(writes []*pb.Write, results []*pb.WriteResult, items []batchItem) (kept []batchItem) {
	finished := writekind.OrderSet{}
	for position := len(writes) - 1; len(items) > 0; position-- {
		failure := results[position].GetError()
		if item := items[len(items)-1]; item.result == &results[position] {
			items = items[:len(items)-1]
			if !finished.DependsOnOrder(item.write) {
				kept = append(kept, item)
				continue
			}
			failure.Message += "; it was not sent again, because it would take effect after a later write of the batch with the same target"
		}
		if failure == nil || failure.Reason == ReasonOutcomeUnknown || writekind.IsRevocation(writes[position]) {
			finished.AddWrite(writes[position])
		}
	}
	slices.Reverse(kept)
	return kept
}

// waitForBatchRetry also waits for the retry budget if all items were shed and none is a revocation.
func waitForBatchRetry(ctx context.Context, retry *failover, items []batchItem) error {
	retry.isShed = !slices.ContainsFunc(items, func(item batchItem) bool {
		return (*item.result).GetError().GetReason() != ReasonOverloaded || writekind.IsRevocation(item.write)
	})
	for delay := retry.retryBackoff.getNextDelay(minRetryDelay, maxRetryDelay); delay > 0; delay = retry.postponeRetry(readClock()) {
		if err := wait.Sleep(ctx, delay); err != nil {
			return err
		}
	}
	return nil
}

// batchItem is a write that has no final result yet.
type batchItem struct {
	operation
	write *pb.Write
	// result points into the response. It holds what to report if no further attempt is made.
	result **pb.WriteResult
}

// getBatchedCount returns the counter of the client's batched writes that share a queue at the leader with request.
func (c *Client) getBatchedCount(request *pb.BatchWriteRequest) *atomic.Int64 {
	if writekind.AreRevocations(request.GetWrites()) {
		return &c.batchedRevocationCount
	}
	return &c.batchedOrdinaryCount
}

func (c *Client) sendBatch(ctx context.Context, items []batchItem) callOutcome[pb.BatchWriteResponse] {
	request := &pb.BatchWriteRequest{Writes: make([]*pb.Write, len(items))}
	for i := range items {
		request.Writes[i] = items[i].write
	}
	ctx = moveGrantsAtOnceToHeader(moveAllActionsToHeader(ctx, request.Writes), request.Writes)
	pendingCount := c.getBatchedCount(request)
	queueLength := pendingCount.Add(int64(len(items)))
	defer pendingCount.Add(-int64(len(items)))
	hedging := callHedging
	hedging.slowDelay += time.Duration(queueLength) * batchWriteDelayPerItem
	outcome := invokeCall[pb.BatchWriteResponse](ctx, c, call{
		method: pb.PermissionService_BatchWrite_FullMethodName, request: request, hedging: hedging, isRepeated: true,
	})
	return checkResultCount(outcome, len(items))
}

// checkResultCount turns outcome into a failure if its response does not have writeCount results.
func checkResultCount(outcome callOutcome[pb.BatchWriteResponse], writeCount int) callOutcome[pb.BatchWriteResponse] {
	if resultCount := len(outcome.response.GetResults()); outcome.err == nil && resultCount != writeCount {
		outcome.err, outcome.isAmbiguous = newError(apierror.Internal, "%d results for %d writes", resultCount, writeCount), true
	}
	return outcome
}

// recordBatchOutcome stores the results of items and returns those to send again.
func (c *Client) recordBatchOutcome(items []batchItem, outcome callOutcome[pb.BatchWriteResponse]) (remaining []batchItem) {
	for i, item := range items {
		err := outcome.err
		if err == nil {
			*item.result = outcome.response.GetResults()[i]
			if err = convertProtoError((*item.result).GetError()); err == nil {
				continue
			}
		}
		item.isAmbiguous = item.isAmbiguous || outcome.isAmbiguous || outcome.err == nil && isAmbiguousError(err)
		*item.result = &pb.WriteResult{Error: item.getFinalError(err).ToProto()}
		if outcome.err == nil && (err.IsRetryable() || c.correctOperationID(&item.operation, err)) {
			remaining = append(remaining, item)
		}
	}
	return remaining
}

func getBatchError(outcome callOutcome[pb.BatchWriteResponse]) *Error {
	if !outcome.isAmbiguous {
		return outcome.err
	}
	return newError(
		apierror.OutcomeUnknown,
		"the batch may have taken effect; retry with the same operation IDs (last error: %v)",
		outcome.err,
	)
}

// GetOperationID returns the operation ID of whichever request write holds.
func GetOperationID(write *pb.Write) string {
	if _, id := writekind.GetRequest(write); id != nil {
		return *id
	}
	return ""
}
