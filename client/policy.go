package client

import (
	"context"
	"encoding/json"
	"iter"

	"google.golang.org/protobuf/types/known/structpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// PutDenyRule creates or replaces a deny rule. Once it succeeds, no replica allows what the rule denies.
func (c *Client) PutDenyRule(ctx context.Context, request *pb.PutDenyRuleRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: request}})
}

// DeleteDenyRule ends a deny rule, so that the grants which it overrode allow again.
func (c *Client) DeleteDenyRule(ctx context.Context, request *pb.DeleteDenyRuleRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DeleteDenyRule{DeleteDenyRule: request}})
}

// ListDenyRules returns one page of the deny rules that have not expired.
func (c *Client) ListDenyRules(ctx context.Context, request *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error) {
	return callEachOnce[pb.ListDenyRulesResponse](ctx, c, pb.PolicyService_ListDenyRules_FullMethodName, request)
}

// ListAllDenyRules iterates over the deny rules of every page, and ends after an error.
func (c *Client) ListAllDenyRules(ctx context.Context, request *pb.ListDenyRulesRequest) iter.Seq2[*pb.DenyRule, error] {
	return iteratePages(ctx, request, c.ListDenyRules, (*pb.ListDenyRulesResponse).GetDenyRules)
}

// CheckContext is the JSON object that a caller asserts about a [Query], such as the network or the time of a second factor.
// It is immutable and comparable, and its zero value is the empty object.
type CheckContext = model.Context

// NewCheckContext encodes fields, whose values may be anything that encoding/json accepts. Reuse the result for many checks.
func NewCheckContext(fields map[string]any) (CheckContext, error) {
	var encoded CheckContext
	var failure *apierror.Error
	if converted, err := structpb.NewStruct(fields); err == nil {
		encoded, failure = model.NewContext(converted)
	} else if text, err := json.Marshal(fields); err == nil { // This slower path converts such values as []string and time.Time.
		encoded, failure = model.ParseContext(text)
	} else {
		failure = apierror.NewInvalid("context", "%v", err)
	}
	if failure != nil {
		return CheckContext{}, AsError(failure)
	}
	return encoded, nil
}

// PutCondition creates a condition, or replaces it in every grant that names it.
func (c *Client) PutCondition(ctx context.Context, request *pb.PutConditionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_PutCondition{PutCondition: request}})
}

// DeleteCondition makes the grants that name a condition allow nothing, until it is put again.
func (c *Client) DeleteCondition(ctx context.Context, request *pb.DeleteConditionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DeleteCondition{DeleteCondition: request}})
}

// ListConditions returns one page of conditions.
func (c *Client) ListConditions(ctx context.Context, request *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error) {
	return callEachOnce[pb.ListConditionsResponse](ctx, c, pb.PolicyService_ListConditions_FullMethodName, request)
}

// ListAllConditions iterates over the conditions of every page, and ends after an error.
func (c *Client) ListAllConditions(ctx context.Context, request *pb.ListConditionsRequest) iter.Seq2[*pb.Condition, error] {
	return iteratePages(ctx, request, c.ListConditions, (*pb.ListConditionsResponse).GetConditions)
}
