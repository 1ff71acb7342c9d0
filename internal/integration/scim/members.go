package scim

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// member is a direct member that the provider has given a group.
type member struct {
	*pb.DirectoryEntry
	// isSynchronized is true if adding the member again would change nothing.
	isSynchronized bool
}

type memberKey struct {
	kind   pb.DirectoryEntry_Kind
	target string
}

// splitTarget returns one empty string.
func splitTarget(entry *pb.DirectoryEntry) (subject, group string) {
	if entry.Kind == pb.DirectoryEntry_GROUP {
		return "", entry.Target
	}
	return entry.Target, ""
}

// listMembers returns, by ID, the assigned users and the other entries whose membership SCIM issued. It reads the assignments last:
// a concurrent rename or suspension can hide a user from the reads by name, but leaves it assigned.
func (c apiClient) listMembers(ctx context.Context, group *pb.DirectoryEntry) ([]member, error) {
	isProvisioned, err := c.listMemberships(ctx, &pb.ListMembershipsRequest{Group: group.Target})
	if err != nil {
		return nil, err
	}
	targetsByKind := map[pb.DirectoryEntry_Kind][]string{}
	for key := range isProvisioned {
		targetsByKind[key.kind] = append(targetsByKind[key.kind], key.target)
	}
	membersByID := map[string]member{}
	for kind, targets := range targetsByKind {
		entries, err := c.findEntries(ctx, kind, pb.DirectoryEntry_TARGET, targets...)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			membersByID[entry.EntryId] = member{DirectoryEntry: entry}
		}
	}
	users, err := c.listAssignedUsers(ctx, group)
	for _, user := range users {
		membersByID[user.EntryId] = member{user, !user.Active || isProvisioned[memberKey{user.Kind, user.Target}]}
	}
	return slices.SortedFunc(maps.Values(membersByID), func(a, b member) int { return cmp.Compare(a.EntryId, b.EntryId) }), err
}

// listMemberships returns the members whose membership SCIM issued. That of another issuer has an end of its own,
// and stays hidden, because a provider that sent it back would make it permanent.
func (c apiClient) listMemberships(ctx context.Context, request *pb.ListMembershipsRequest) (map[memberKey]bool, error) {
	isProvisioned := map[memberKey]bool{}
	request.PageSize = batchSize
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := c.groups.ListMemberships(ctx, request)
		if err != nil {
			return nil, err
		}
		for _, membership := range page.GetMemberships() {
			key := memberKey{pb.DirectoryEntry_USER, membership.Subject}
			if membership.MemberGroup != "" {
				key = memberKey{pb.DirectoryEntry_GROUP, membership.MemberGroup}
			}
			if membership.Issuer == Subject {
				isProvisioned[key] = true
			}
		}
		request.PageToken = page.GetNextPageToken()
	}
	return isProvisioned, nil
}

func (c apiClient) listAssignedUsers(ctx context.Context, group *pb.DirectoryEntry) (users []*pb.DirectoryEntry, _ error) {
	request := &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER, AssignedGroup: group.Target, PageSize: batchSize}
	for {
		page, err := c.groups.ListDirectoryEntries(ctx, request)
		users = append(users, page.GetEntries()...)
		if len(page.GetEntries()) < batchSize {
			return users, err
		}
		request.AfterEntryId = users[len(users)-1].EntryId
	}
}

// hasMember reports whether listMembers would return id, at a cost that does not depend on the size of group.
func (c apiClient) hasMember(ctx context.Context, group *pb.DirectoryEntry, id string) (bool, error) {
	for _, kind := range entryKinds {
		entries, err := c.findEntries(ctx, kind, pb.DirectoryEntry_ENTRY_ID, id)
		if err != nil {
			return false, err
		}
		if len(entries) == 0 {
			continue
		}
		request := &pb.ListMembershipsRequest{Group: group.Target}
		request.Subject, request.MemberGroup = splitTarget(entries[0])
		if memberships, err := c.listMemberships(ctx, request); len(memberships) > 0 || err != nil {
			return err == nil, err
		}
		assigned, err := c.groups.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{
			Kind: pb.DirectoryEntry_USER, Attribute: pb.DirectoryEntry_ENTRY_ID, Values: []string{id}, AssignedGroup: group.Target,
		})
		return assigned.GetTotalCount() > 0, err
	}
	return false, nil
}
