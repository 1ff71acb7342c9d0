package client

import (
	"context"
	"iter"

	pb "polaris.example/grantd/api/grantdv1"
)

// CreateGroup creates an empty group.
func (c *Client) CreateGroup(ctx context.Context, request *pb.CreateGroupRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}})
}

// UpdateGroup replaces the description of a group.
func (c *Client) UpdateGroup(ctx context.Context, request *pb.UpdateGroupRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_UpdateGroup{UpdateGroup: request}})
}

// DeleteGroup ends a group's grants and memberships. Only CreateGroup with ReuseName can use its name again.
func (c *Client) DeleteGroup(ctx context.Context, request *pb.DeleteGroupRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DeleteGroup{DeleteGroup: request}})
}

// AddGroupAdmin lets a caller add and remove the members of a group.
func (c *Client) AddGroupAdmin(ctx context.Context, request *pb.GroupAdminRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AddGroupAdmin{AddGroupAdmin: request}})
}

// RemoveGroupAdmin undoes [Client.AddGroupAdmin].
func (c *Client) RemoveGroupAdmin(ctx context.Context, request *pb.GroupAdminRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveGroupAdmin{RemoveGroupAdmin: request}})
}

// AddMember puts a subject or a group into a group for a limited time.
func (c *Client) AddMember(ctx context.Context, request *pb.AddMemberRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AddMember{AddMember: request}})
}

// RemoveMember ends a member's direct memberships of a group. Once it succeeds, no replica allows through them.
func (c *Client) RemoveMember(ctx context.Context, request *pb.RemoveMemberRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}})
}

// PutActionSet creates an action set, or replaces its actions in every grant that refers to it.
func (c *Client) PutActionSet(ctx context.Context, request *pb.ActionSetRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: request}})
}

// RemoveActions removes actions from an action set.
func (c *Client) RemoveActions(ctx context.Context, request *pb.ActionSetRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveActions{RemoveActions: request}})
}

// MigrateDelegations is what the leader sends by itself after an upgrade, for the delegations from before cluster format 4.
func (c *Client) MigrateDelegations(ctx context.Context, request *pb.MigrateDelegationsRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_MigrateDelegations{MigrateDelegations: request}})
}

// DeleteActionSet removes all actions from an action set. Its name cannot be used again.
func (c *Client) DeleteActionSet(ctx context.Context, request *pb.DeleteActionSetRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DeleteActionSet{DeleteActionSet: request}})
}

// ListGroups returns one page of groups.
func (c *Client) ListGroups(ctx context.Context, request *pb.ListGroupsRequest) (*pb.ListGroupsResponse, error) {
	return callEachOnce[pb.ListGroupsResponse](ctx, c, pb.GroupService_ListGroups_FullMethodName, request)
}

// ListMemberships returns one page of direct memberships.
func (c *Client) ListMemberships(ctx context.Context, request *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error) {
	return callEachOnce[pb.ListMembershipsResponse](ctx, c, pb.GroupService_ListMemberships_FullMethodName, request)
}

// ListActionSets returns one page of action sets.
func (c *Client) ListActionSets(ctx context.Context, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	return callEachOnce[pb.ListActionSetsResponse](ctx, c, pb.GroupService_ListActionSets_FullMethodName, request)
}

// ListAllGroups iterates over the groups of every page, and ends after an error.
func (c *Client) ListAllGroups(ctx context.Context, request *pb.ListGroupsRequest) iter.Seq2[*pb.Group, error] {
	return iteratePages(ctx, request, c.ListGroups, (*pb.ListGroupsResponse).GetGroups)
}

// ListAllMemberships iterates over the memberships of every page, and ends after an error.
func (c *Client) ListAllMemberships(ctx context.Context, request *pb.ListMembershipsRequest) iter.Seq2[*pb.Membership, error] {
	return iteratePages(ctx, request, c.ListMemberships, (*pb.ListMembershipsResponse).GetMemberships)
}

// ListAllActionSets iterates over the action sets of every page, and ends after an error.
func (c *Client) ListAllActionSets(ctx context.Context, request *pb.ListActionSetsRequest) iter.Seq2[*pb.ActionSet, error] {
	return iteratePages(ctx, request, c.ListActionSets, (*pb.ListActionSetsResponse).GetActionSets)
}
