package replay

import (
	"context"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
)

// trackStoredGroups takes an entry's stored group from the change, because a reused name gets a suffix that the request lacks.
func (h *lostHistory) trackStoredGroups(event *pb.AuditEvent) {
	write := event.GetWrite()
	switch entry := write.GetPutDirectoryEntry().GetEntry(); {
	case write.GetCreateGroup() != nil:
		h.adminsByCreatedGroup[write.GetCreateGroup().Group] = write.GetCreateGroup().Admins
	case write.GetDeleteGroup() != nil:
		h.deletedGroups[write.GetDeleteGroup().Group] = true
	case entry.GetKind() == pb.DirectoryEntry_GROUP && entry.Revision == 0:
		h.createdEntriesByGroup[event.GetChange().GetGroup()] = entry
	}
}

// listHandovers creates again each lost entry whose stored group the backup has.
// Otherwise a push would give that group, with its grants, to the next entry of its name.
func (r *replay) listHandovers(ctx context.Context) (writes []*pb.Write, err error) {
	for _, group := range slices.Sorted(maps.Keys(r.lost.createdEntriesByGroup)) {
		entry := r.lost.createdEntriesByGroup[group]
		if r.lost.deletedGroups[group] || r.lost.deletedGroupIDs[entry.EntryId] {
			continue
		}
		stored, err := r.cluster.ListGroups(ctx, &pb.ListGroupsRequest{Group: group})
		if err != nil {
			return nil, err
		}
		// After two restores, both histories can have created a group of that name.
		if len(stored.GetGroups()) == 0 || !entity.CoversPrincipals(stored.Groups[0].Admins, r.lost.adminsByCreatedGroup[group]) {
			continue
		}
		present, err := r.findByAttribute(ctx, pb.DirectoryEntry_GROUP, pb.DirectoryEntry_TARGET, group)
		if err != nil {
			return nil, err
		}
		if len(present) == 0 && r.beginRename(entry) {
			entry = proto.CloneOf(r.lost.lastVersions[hashEntry(entry)].DirectoryEntry)
			entry.Target, entry.Revision, entry.Incomplete = group, 0, true
			writes = append(writes, newEntryReplacement(entry))
		}
	}
	return writes, nil
}
