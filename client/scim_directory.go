package client

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
)

// PutDirectoryEntry stores what SCIM knows of a user or a group, and makes its subject or stored group match.
func (c *Client) PutDirectoryEntry(ctx context.Context, request *pb.PutDirectoryEntryRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: request}})
}

// DeleteDirectoryEntry deletes an entry, and ends no access.
func (c *Client) DeleteDirectoryEntry(ctx context.Context, request *pb.DeleteDirectoryEntryRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_DeleteDirectoryEntry{DeleteDirectoryEntry: request}})
}

// Deprovision suspends a user's subject or deletes a group's stored group, and deactivates or deletes the entry.
func (c *Client) Deprovision(ctx context.Context, request *pb.DeprovisionRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
}

// AddDirectoryMember makes one entry a member of another.
func (c *Client) AddDirectoryMember(ctx context.Context, request *pb.DirectoryMemberRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AddDirectoryMember{AddDirectoryMember: request}})
}

// RemoveDirectoryMember is RemoveMember for the present targets of two entries.
func (c *Client) RemoveDirectoryMember(ctx context.Context, request *pb.DirectoryMemberRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_RemoveDirectoryMember{RemoveDirectoryMember: request}})
}

// ListDirectoryEntries returns one page of the users or the groups that an identity provider has sent.
func (c *Client) ListDirectoryEntries(
	ctx context.Context,
	request *pb.ListDirectoryEntriesRequest,
) (*pb.ListDirectoryEntriesResponse, error) {
	return callEachOnce[pb.ListDirectoryEntriesResponse](ctx, c, pb.GroupService_ListDirectoryEntries_FullMethodName, request)
}
