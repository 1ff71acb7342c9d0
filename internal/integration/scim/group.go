package scim

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// groupStore changes a group by one idempotent write for each member, so that no write grows with the group.
type groupStore struct{ api apiClient }

// createEntry marks the entry as incomplete until it has its members, so that the retry of a failed request is no duplicate.
func (s groupStore) createEntry(ctx context.Context, u *update) (*pb.DirectoryEntry, error) {
	group := newEntry(pb.DirectoryEntry_GROUP)
	u.setFields(group)
	if group.Name == "" {
		return nil, newBadRequest(invalidValue, "displayName is required")
	}
	existing, err := s.api.findEntries(ctx, group.Kind, pb.DirectoryEntry_NAME, group.Name)
	if err != nil {
		return nil, err
	}
	if len(existing) > 0 && existing[0].Incomplete && existing[0].ExternalId == group.ExternalId {
		u.replacesMembers = true
		return s.updateEntry(ctx, existing[0], u)
	}
	group.Target = strings.TrimSpace(strings.ReplaceAll(group.Name, "*", "_"))
	group.Incomplete = u.replacesMembers
	if err := s.api.putEntry(ctx, group, 0); err != nil {
		return nil, err
	}
	// The write may have chosen another target.
	if group, err = s.api.findEntry(ctx, group.Kind, group.EntryId); err != nil {
		return nil, err
	}
	return s.applyUpdate(ctx, group, u, false)
}

// updateEntry announces a replacement before it lists the members, so that no running request adds one after that.
func (s groupStore) updateEntry(ctx context.Context, group *pb.DirectoryEntry, u *update) (*pb.DirectoryEntry, error) {
	isAnnounced := u.replacesMembers && !u.mayOmitMembers
	if isAnnounced {
		_, err := s.api.updateEntry(ctx, group, func(group *pb.DirectoryEntry) error {
			write := newEntryWrite(group)
			write.GetPutDirectoryEntry().ReplacesMembers = true
			return s.api.runWrites(ctx, nil, write)
		})
		u.failure = cmp.Or(u.failure, err)
	}
	return s.applyUpdate(ctx, group, u, isAnnounced)
}

// applyUpdate removes members first, so no other part of the request can prevent that.
func (s groupStore) applyUpdate(ctx context.Context, group *pb.DirectoryEntry, u *update, isAnnounced bool) (*pb.DirectoryEntry, error) {
	removed, added, err := s.computeDifference(ctx, group, u)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.removeMembers(ctx, group, removed), u.failure); err != nil {
		return nil, err
	}
	if group, err = s.changeEntry(ctx, group, u.setFields); err != nil {
		return nil, err
	}
	if err := s.addMembers(ctx, group, added, u.arrival, isAnnounced); err != nil {
		return nil, err
	}
	return s.changeEntry(ctx, group, func(group *pb.DirectoryEntry) { group.Incomplete = false })
}

func (s groupStore) changeEntry(
	ctx context.Context,
	group *pb.DirectoryEntry,
	change func(*pb.DirectoryEntry),
) (*pb.DirectoryEntry, error) {
	return s.api.updateEntry(ctx, group, func(group *pb.DirectoryEntry) error {
		previous := proto.CloneOf(group)
		change(group)
		if proto.Equal(previous, group) {
			return nil
		}
		return s.api.putEntry(ctx, group, 0)
	})
}

// computeDifference lets a member that stays keep its membership, and so the elevations that depend on it.
// It skips an unknown ID, such as that of a deleted user. Only a replacement lists the present members.
func (s groupStore) computeDifference(
	ctx context.Context,
	group *pb.DirectoryEntry,
	u *update,
) (removed, added []*pb.DirectoryEntry, _ error) {
	pending := maps.Clone(u.isMemberByID)
	if u.replacesMembers && !u.mayOmitMembers {
		members, err := s.api.listMembers(ctx, group)
		if err != nil {
			return nil, nil, err
		}
		for _, m := range members {
			if !u.isMemberByID[m.EntryId] {
				removed = append(removed, m.DirectoryEntry)
			}
			if !u.isMemberByID[m.EntryId] || m.isSynchronized {
				delete(pending, m.EntryId)
			}
		}
	}
	for _, kind := range entryKinds {
		entries, err := s.api.findEntries(ctx, kind, pb.DirectoryEntry_ENTRY_ID, slices.Sorted(maps.Keys(pending))...)
		if err != nil {
			return nil, nil, err
		}
		for _, entry := range entries {
			if pending[entry.EntryId] {
				added = append(added, entry)
			} else {
				removed = append(removed, entry)
			}
			delete(pending, entry.EntryId)
		}
	}
	return removed, added, nil
}

func newMemberRequest(group, entry *pb.DirectoryEntry) *pb.DirectoryMemberRequest {
	return &pb.DirectoryMemberRequest{GroupId: group.EntryId, MemberKind: entry.Kind, MemberId: entry.EntryId}
}

func (s groupStore) removeMembers(ctx context.Context, group *pb.DirectoryEntry, entries []*pb.DirectoryEntry) error {
	var writes []*pb.Write
	for _, entry := range entries {
		write := &pb.Write{Operation: &pb.Write_RemoveDirectoryMember{RemoveDirectoryMember: newMemberRequest(group, entry)}}
		writes = append(writes, write)
	}
	return s.api.runWrites(ctx, isNotFound, writes...)
}

func (s groupStore) addMembers(
	ctx context.Context, group *pb.DirectoryEntry, entries []*pb.DirectoryEntry, arrival indexRange, isAnnounced bool,
) error {
	var writes []*pb.Write
	for _, entry := range entries {
		request := newMemberRequest(group, entry)
		request.ReadIndex, request.InReplacement = arrival.minIndex, isAnnounced
		writes = append(writes, &pb.Write{Operation: &pb.Write_AddDirectoryMember{AddDirectoryMember: request}})
	}
	isDeletedMember := func(err error) bool {
		return isRefusalOf(err, apierror.NotFound, "member_id") || isOvertaken(err) && arrival.checkLaterRemoval(err) == nil
	}
	err := s.api.runWrites(ctx, isDeletedMember, writes...)
	if isOvertaken(err) {
		return errUnknownOrder
	}
	return err
}
