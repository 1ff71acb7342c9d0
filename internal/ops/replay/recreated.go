package replay

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// addEntriesOfGap assumes that the evicted records wrote every entry. One that both histories have
// matches no other lost entry, because names, subjects and external IDs are unique.
func (r *replay) addEntriesOfGap(ctx context.Context) error {
	if !r.own.hasGap {
		return nil
	}
	for _, kind := range []pb.DirectoryEntry_Kind{pb.DirectoryEntry_USER, pb.DirectoryEntry_GROUP} {
		for offset := uint32(0); ; {
			page, err := r.cluster.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{Kind: kind, Offset: offset, PageSize: entryPageSize})
			if err != nil {
				return err
			} else if len(page.GetEntries()) == 0 {
				break
			}
			for _, entry := range page.Entries {
				r.own.entriesBeforeLoss[hashEntry(entry)] = entry
				offset++
			}
		}
	}
	return nil
}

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

// listRecreatedGroupRemovals repeats the removals of a lost group's memberships for each unmatched group with its name or external ID.
// Their stored groups have different names if the provider renamed the group before it created it again.
func (r *replay) listRecreatedGroupRemovals(ctx context.Context) (writes []*pb.Write, err error) {
	groups, err := r.findUnmatchedEntries(ctx, pb.DirectoryEntry_GROUP, r.lost.deletedGroupIDs)
	targetsByName, targetsByExternalID := map[string]string{}, map[string]string{}
	for _, group := range groups {
		targetsByName[model.LowercaseASCII(group.Name)], targetsByExternalID[group.ExternalId] = group.Target, group.Target
	}
	delete(targetsByExternalID, "")
	findRestoredGroup := func(group string) string {
		entry := r.lost.createdEntriesByGroup[group]
		return cmp.Or(targetsByExternalID[entry.GetExternalId()], targetsByName[model.LowercaseASCII(entry.GetName())], group)
	}
	for _, write := range r.lost.revocations {
		if lost := write.GetRemoveMember(); lost != nil {
			request := proto.CloneOf(lost)
			request.Group, request.MemberGroup = findRestoredGroup(lost.Group), findRestoredGroup(lost.MemberGroup)
			if !proto.Equal(request, lost) {
				writes = append(writes, &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: request}})
			}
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
