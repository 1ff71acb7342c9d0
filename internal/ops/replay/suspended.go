package replay

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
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

// getLastUser returns nil if the lost history has no version of entryID.
func (h *lostHistory) getLastUser(entryID string) *pb.DirectoryEntry {
	return h.lastVersions[hashEntry(&pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: entryID})].DirectoryEntry
}

// addSuspendedSpelling records an admin's suspension of subject.
func (h *lostHistory) addSuspendedSpelling(subject string) {
	if lowercase := model.LowercaseASCII(subject); !slices.Contains(h.suspendedSpellings[lowercase], subject) {
		h.suspendedSpellings[lowercase] = append(h.suspendedSpellings[lowercase], subject)
	}
	if user := h.lastUsersBySubject[access.GetAnyCaseKey(subject)]; h.deletedUserIDs[user.GetEntryId()] {
		h.trackSuspendedSpelling(user)
	}
}

// trackSuspendedSpelling records a deleted user, which may be nil, if an admin has suspended a spelling of its subject.
func (h *lostHistory) trackSuspendedSpelling(user *pb.DirectoryEntry) {
	for _, subject := range h.suspendedSpellings[model.LowercaseASCII(user.GetTarget())] {
		if h.isSuspendedByAdmin[subject] {
			h.addSuspendedPerson(user, subject)
		}
	}
}

// addSuspendedPerson ties the suspension of subject, a spelling of user.Target, to user, unless that has one.
func (h *lostHistory) addSuspendedPerson(user *pb.DirectoryEntry, subject string) {
	isSameSubject := subject == user.Target || strings.HasSuffix(user.Target, user.Name)
	if isSameSubject && user.ExternalId != "" && h.suspendedUsersByExternalID[user.ExternalId] == nil {
		user = proto.CloneOf(user)
		user.Target = subject
		h.suspendedUsersByExternalID[user.ExternalId] = user
	}
}

// trackRestoredSuspensions records the users that the lost history deleted under a suspension from the backup, which it never ended.
// It must precede the writes of this run. The cluster ignores the link to a provisioner's suspension.
func (r *replay) trackRestoredSuspensions(ctx context.Context) error {
	usersBySubject := map[string][]*pb.DirectoryEntry{}
	for _, entryID := range slices.Sorted(maps.Keys(r.lost.deletedUserIDs)) {
		if user := r.lost.getLastUser(entryID); user.GetExternalId() != "" {
			lowercase := model.LowercaseASCII(user.Target)
			usersBySubject[lowercase] = append(usersBySubject[lowercase], user)
		}
	}
	if len(usersBySubject) == 0 {
		return nil
	}
	response, err := r.cluster.ListSuspendedSubjects(ctx, &pb.ListSuspendedSubjectsRequest{})
	for _, subject := range response.GetSubjects() {
		if r.lost.wasReinstated[subject] || r.own.hadSuspension[subject] {
			continue
		}
		for _, user := range usersBySubject[model.LowercaseASCII(subject)] {
			r.lost.addSuspendedPerson(user, subject)
		}
	}
	return err
}

// linkSuspensionsToUsers creates and deletes an entry for each lost user that an admin had suspended. The cluster then has
// its external ID, by which the suspension follows the person to another name. The planned writes must have been sent.
func (r *replay) linkSuspensionsToUsers(ctx context.Context) error {
	isCreated := r.findCreatedUserIDs()
	for _, externalID := range slices.Sorted(maps.Keys(r.lost.suspendedUsersByExternalID)) {
		user := r.lost.suspendedUsersByExternalID[externalID]
		if !isCreated[user.EntryId] || user.Target == r.own.recoverySubject {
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
