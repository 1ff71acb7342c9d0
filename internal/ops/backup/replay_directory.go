package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/tables"
)

// entryPageSize is the most values that one ListDirectoryEntries accepts.
const entryPageSize = 1000

func newUserDeprovision(entryID string, keepsEntry bool) *pb.Write {
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: entryID, KeepEntry: keepsEntry}
	return &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}}
}

// findUsers returns those of entryIDs that the cluster has.
func (r *replay) findUsers(ctx context.Context, entryIDs ...string) (users []*pb.DirectoryEntry, err error) {
	for values := range slices.Chunk(entryIDs, entryPageSize) {
		response, err := r.cluster.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{
			Kind: pb.DirectoryEntry_USER, Attribute: pb.DirectoryEntry_ENTRY_ID, Values: values, PageSize: entryPageSize,
		})
		if err != nil {
			return nil, err
		}
		users = append(users, response.GetEntries()...)
	}
	return users, nil
}

// listDeactivations deactivates each user whose deactivation or rename was lost, because a reinstatement would give its groups
// to whoever has its old subject. If another user has taken that subject, it deletes the entry, so that the next push is a reuse.
func (r *replay) listDeactivations(ctx context.Context) (writes []*pb.Write, err error) {
	if r.getClusterFormat() < tables.Format2 {
		return nil, nil
	}
	versionsByID, lastIDsBySubject := map[string][]*pb.DirectoryEntry{}, map[string]string{}
	for _, version := range r.lost.userVersions {
		lastIDsBySubject[version.Target] = version.EntryId
		if !r.own.changedEntryIDs[version.EntryId] {
			versionsByID[version.EntryId] = append(versionsByID[version.EntryId], version)
		}
	}
	users, err := r.findUsers(ctx, slices.Sorted(maps.Keys(versionsByID))...)
	for _, user := range users {
		isReused := cmp.Or(lastIDsBySubject[user.Target], user.EntryId) != user.EntryId
		if slices.ContainsFunc(versionsByID[user.EntryId], func(v *pb.DirectoryEntry) bool { return !v.Active || v.Target != user.Target }) {
			writes = append(writes, newUserDeprovision(user.EntryId, !isReused))
		}
	}
	return writes, err
}

func (r *replay) getClusterFormat() tables.Format {
	return tables.DecodeFormat(r.status.GetClusterFormat())
}

// convertToClusterFormat serves a restore that undoes an upgrade. It returns nil if the cluster's format has no equivalent
// of write. The suspensions and the removals of members that such a write caused have events of their own.
func (r *replay) convertToClusterFormat(ctx context.Context, write *pb.Write) (*pb.Write, error) {
	request := write.GetDeprovision()
	switch format := r.getClusterFormat(); {
	case format >= tables.Format(writekind.GetKind(write).MinFormat):
		return write, nil
	case request == nil || format < tables.Format2:
		return nil, nil
	case !request.KeepEntry:
		deletion := &pb.DeleteDirectoryEntryRequest{Kind: request.Kind, EntryId: request.EntryId}
		return &pb.Write{Operation: &pb.Write_DeleteDirectoryEntry{DeleteDirectoryEntry: deletion}}, nil
	case r.own.changedEntryIDs[request.EntryId]:
		return nil, nil
	}
	users, err := r.findUsers(ctx, request.EntryId)
	if len(users) == 0 || !users[0].Active {
		return nil, err
	}
	// A second write would have an outdated revision.
	users[0].Active, r.own.changedEntryIDs[request.EntryId] = false, true
	return &pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: users[0]}}}, nil
}
