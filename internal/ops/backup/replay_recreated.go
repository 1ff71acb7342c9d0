package backup

import (
	"context"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// findUnmatchedEntries returns the entries that the cluster wrote between the fork and the loss, and whose IDs the lost history lacks.
// A history that continues an older backup has them under other IDs, because the provider's push created them again.
func (r *replay) findUnmatchedEntries(
	ctx context.Context, kind pb.DirectoryEntry_Kind, deletedIDs map[string]bool,
) ([]*pb.DirectoryEntry, error) {
	var entryIDs []string
	for hash, entry := range r.own.entriesBeforeLoss {
		_, hasLostVersion := r.lost.lastVersions[hash]
		if entry.Kind == kind && !hasLostVersion && !deletedIDs[entry.EntryId] && !r.own.changedEntryIDs[entry.EntryId] {
			entryIDs = append(entryIDs, entry.EntryId)
		}
	}
	slices.Sort(entryIDs)
	return r.findEntries(ctx, kind, entryIDs...)
}

// listRecreatedGroupDeletions deletes each unmatched group whose name a lost group has released, so that a push gives no later group
// its grants. A rename is unsafe, because an equal name does not prove that both entries are of the same group.
func (r *replay) listRecreatedGroupDeletions(ctx context.Context) (writes []*pb.Write, err error) {
	isReleased := map[string]bool{}
	for _, version := range r.lost.groupVersions {
		name := model.LowercaseASCII(version.Name)
		if r.lost.deletedGroupIDs[version.EntryId] || model.LowercaseASCII(r.lost.lastVersions[hashEntry(version)].Name) != name {
			isReleased[name] = true
		}
	}
	groups, err := r.findUnmatchedEntries(ctx, pb.DirectoryEntry_GROUP, r.lost.deletedGroupIDs)
	for _, group := range groups {
		if isReleased[model.LowercaseASCII(group.Name)] {
			request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_GROUP, EntryId: group.EntryId}
			writes = append(writes, &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
		}
	}
	return writes, err
}

// listRecreatedUserOffboardings deactivates or deletes each unmatched user whose subject a lost user has given up.
// versionsBySubject has the lost versions by lowercase subject.
func (r *replay) listRecreatedUserOffboardings(
	ctx context.Context, versionsBySubject map[string][]userVersion,
) (writes []*pb.Write, err error) {
	users, err := r.findUnmatchedEntries(ctx, pb.DirectoryEntry_USER, r.lost.deletedUserIDs)
	reuseIndexesByID := r.findLastReuseIndexes()
	for _, user := range users {
		isEnded, needsDeletion := false, false
		for _, version := range versionsBySubject[model.LowercaseASCII(user.Target)] {
			entryID := version.EntryId
			if !hasSameSubject(version.DirectoryEntry, user) || strings.HasPrefix(entryID, formerEntryIDPrefix) {
				continue
			}
			isReleased := r.lost.deletedUserIDs[entryID] || reuseIndexesByID[entryID] != 0 ||
				r.lost.lastVersions[hashEntry(version.DirectoryEntry)].Target != version.Target
			isInactive := r.lost.inactiveUserIDs[entryID]
			isEnded = isEnded || isInactive || !version.Active || version.followsDeactivation
			// listInactiveUsers creates the entry of another spelling, whose name would conflict with that of user.
			needsDeletion = needsDeletion || isReleased || isInactive && version.Target != user.Target
		}
		if isEnded || needsDeletion {
			writes = append(writes, newUserDeprovision(user.EntryId, !needsDeletion))
		}
	}
	return writes, err
}
