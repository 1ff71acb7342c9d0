package backup

import (
	"context"
	"maps"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// listRecreatedUserOffboardings matches by subject the users that the cluster wrote between the fork and the loss.
// A history that continues an older backup has them under other entry IDs, because the provider's push created them again.
// versionsBySubject has the lost versions by lowercase subject.
func (r *replay) listRecreatedUserOffboardings(
	ctx context.Context, versionsBySubject map[string][]userVersion,
) (writes []*pb.Write, err error) {
	entryIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(r.own.userIDsBeforeLoss)), func(entryID string) bool {
		_, hasLostVersion := r.lost.lastVersions[hashEntry(&pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: entryID})]
		return hasLostVersion || r.lost.deletedUserIDs[entryID] || r.own.changedEntryIDs[entryID]
	})
	users, err := r.findEntries(ctx, pb.DirectoryEntry_USER, entryIDs...)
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
