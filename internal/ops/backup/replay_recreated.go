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
		hasLostVersion := r.lost.lastVersions[hash].GetEntryId() == entry.EntryId
		if entry.Kind == kind && !hasLostVersion && !deletedIDs[entry.EntryId] && !r.own.changedEntryIDs[entry.EntryId] {
			entryIDs = append(entryIDs, entry.EntryId)
		}
	}
	slices.Sort(entryIDs)
	return r.findEntries(ctx, kind, entryIDs...)
}

// matchRecreatedUsers gives each unmatched user the last version of the lost user that has its subject.
// It adds those to lastVersionsByID, which has the versions of the lost users that were not deleted.
func (r *replay) matchRecreatedUsers(ctx context.Context, lastVersionsByID map[string]*pb.DirectoryEntry) error {
	versionsBySubject := map[string]*pb.DirectoryEntry{}
	for _, version := range r.lost.userVersions {
		if lastVersionsByID[version.EntryId] == version.DirectoryEntry {
			versionsBySubject[version.Target] = version.DirectoryEntry
		}
	}
	users, err := r.findUnmatchedEntries(ctx, pb.DirectoryEntry_USER, r.lost.deletedUserIDs)
	for _, user := range users {
		if version := versionsBySubject[user.Target]; version != nil {
			r.lost.lastVersions[hashEntry(user)], lastVersionsByID[user.EntryId] = r.lost.lastVersions[hashEntry(version)], version
		}
	}
	return err
}

// listRecreatedGroupDeletions deletes each group that would keep or get a name which a later history has released, so that a push
// gives no later group its grants. A rename is unsafe, because an equal name does not prove that two entries are of the same group.
func (r *replay) listRecreatedGroupDeletions(ctx context.Context) (writes []*pb.Write, err error) {
	groups, err := r.findUnmatchedEntries(ctx, pb.DirectoryEntry_GROUP, r.lost.deletedGroupIDs)
	if err != nil {
		return nil, err
	}
	releasedNames := r.lost.findReleasedGroupNames()
	groups = slices.DeleteFunc(groups, func(group *pb.DirectoryEntry) bool { return releasedNames[hashGroupName(group.Name)] == 0 })
	var outdatedIDs []string
	for hash, last := range r.lost.lastVersions {
		// The later history can also be that of an earlier run.
		if last.Kind == pb.DirectoryEntry_GROUP && !r.lost.deletedGroupIDs[last.EntryId] && !r.own.changedEntryIDs[last.EntryId] &&
			r.own.renamePositions[hash] <= last.position && last.position < r.own.renamePositions[hashGroupName(last.Name)] {
			outdatedIDs = append(outdatedIDs, last.EntryId)
		}
	}
	slices.Sort(outdatedIDs)
	outdated, err := r.findEntries(ctx, pb.DirectoryEntry_GROUP, outdatedIDs...)
	for _, group := range append(groups, outdated...) {
		r.lost.deletedGroupIDs[group.EntryId] = true
		request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_GROUP, EntryId: group.EntryId}
		writes = append(writes, &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}})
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
