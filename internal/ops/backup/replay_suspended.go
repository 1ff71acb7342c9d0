package backup

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/tables"
)

// scimReason is the reason of the suspensions that SCIM makes, and can lift.
const scimReason = "SCIM"

// linkEntryIDPrefix starts the IDs of the entries that linkSuspensionsToUsers creates. They refuse no other spelling.
const linkEntryIDPrefix = formerEntryIDPrefix + "link-"

// trackSuspendedPerson records user, which may be nil or outdated, if an admin has suspended its subject.
func (h *lostHistory) trackSuspendedPerson(user *pb.DirectoryEntry) {
	if user.GetExternalId() != "" && h.isSuspendedByAdmin[user.Target] && h.lastVersions[hashEntry(user)].DirectoryEntry == user {
		h.suspendedUsersByExternalID[user.ExternalId] = user
	}
}

// linkSuspensionsToUsers creates and deletes an entry for each lost user that an admin had suspended. The cluster then has
// its external ID, by which the suspension follows the person to another name. The planned writes must have been sent.
func (r *replay) linkSuspensionsToUsers(ctx context.Context) error {
	isCreated := r.findCreatedUserIDs()
	for _, externalID := range slices.Sorted(maps.Keys(r.lost.suspendedUsersByExternalID)) {
		user := r.lost.suspendedUsersByExternalID[externalID]
		if !isCreated[user.EntryId] || user.Target == r.own.recoverySubject || r.getClusterFormat() < tables.Format3 {
			continue
		}
		writes, err := r.listLinkWrites(ctx, user)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(writes, 1) {
			if err := r.sendBatch(ctx, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// listLinkWrites returns nothing if another entry has the subject or the external ID of user.
func (r *replay) listLinkWrites(ctx context.Context, user *pb.DirectoryEntry) ([]*pb.Write, error) {
	entryID := fmt.Sprintf("%s%x", linkEntryIDPrefix, sha256.Sum256([]byte(user.ExternalId)))
	entry := &pb.DirectoryEntry{Kind: user.Kind, EntryId: entryID, Name: entryID, Target: user.Target, ExternalId: user.ExternalId}
	creation, deletion := newEntryReplacement(entry), newUserDeprovision(entryID, false)
	present, err := r.findByAttribute(ctx, user.Kind, pb.DirectoryEntry_EXTERNAL_ID, user.ExternalId)
	if err == nil && len(present) == 0 {
		present, err = r.findByAttribute(ctx, user.Kind, pb.DirectoryEntry_TARGET, user.Target)
	}
	switch {
	case len(present) > 0 && present[0].EntryId == entryID: // An earlier run was interrupted.
		return []*pb.Write{deletion}, err
	case len(present) > 0 || r.own.executedWrites[newWriteKey(creation)] || r.own.reinstatedSubjects[user.Target]:
		return nil, err
	default:
		return []*pb.Write{creation, deletion}, err
	}
}
