package client

import (
	"context"
	"iter"

	pb "polaris.example/grantd/api/grantdv1"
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
