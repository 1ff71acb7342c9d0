package replay

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
)

// suspensionSet has the subjects that a history has suspended. A suspension by SCIM stands for all spellings.
type suspensionSet map[string]bool

func (s suspensionSet) addWrite(write *pb.Write) {
	if request := write.GetSuspendSubject(); request != nil {
		s[request.Subject] = true
		if strings.HasPrefix(request.Reason, scimReason) {
			s[access.GetAnyCaseKey(request.Subject)] = true
		}
	}
}

func (s suspensionSet) hasSubject(subject string) bool {
	return s[subject] || s[access.GetAnyCaseKey(subject)]
}

// listActiveUsers returns, as new entries, the users that the lost history created, and whose last subjects it never suspended.
// The replay suspends any other subject, so that its next user counts as a reuse.
func (r *replay) listActiveUsers() (users []*pb.DirectoryEntry) {
	isCreated := r.findCreatedUserIDs()
	for _, version := range r.lost.userVersions {
		user := version.DirectoryEntry
		if isCreated[user.EntryId] && r.isLastActiveVersion(user) {
			user = proto.CloneOf(user)
			user.Revision, user.Incomplete = 0, true
			users = append(users, user)
		}
	}
	return users
}

// repeatSubjectChanges gives each restored user that the lost history renamed its last subject, so that an offboarding ends the
// access of that one. The entry stays inactive until the push, which would suspend that subject anyway.
func (r *replay) repeatSubjectChanges(ctx context.Context) error {
	isCreated := r.findCreatedUserIDs()
	var entryIDs []string
	for _, version := range r.lost.userVersions {
		if !isCreated[version.EntryId] && r.isLastActiveVersion(version.DirectoryEntry) {
			entryIDs = append(entryIDs, version.EntryId)
		}
	}
	present, err := r.findEntries(ctx, pb.DirectoryEntry_USER, entryIDs...)
	if err != nil {
		return err
	}
	var users []*pb.DirectoryEntry
	for _, previous := range present {
		user := proto.CloneOf(r.lost.getLastUser(previous.EntryId))
		isRenamed := model.LowercaseASCII(user.Target) != model.LowercaseASCII(previous.GetTarget())
		if isRenamed && !previous.GetActive() && r.canRecreateUser(user) {
			user.Active, user.Incomplete, user.Revision = false, false, previous.GetRevision()
			users = append(users, user)
		}
	}
	return r.putUsersWithoutConflict(ctx, users)
}

// isLastActiveVersion reports whether the lost history ends with user, as an active one whose subject it never suspended.
func (r *replay) isLastActiveVersion(user *pb.DirectoryEntry) bool {
	return r.lost.getLastUser(user.EntryId) == user &&
		!r.lost.deletedUserIDs[user.EntryId] && !r.lost.inactiveUserIDs[user.EntryId] && !r.lost.hadSuspension.hasSubject(user.Target)
}

// canRecreateUser is false after the quarantine, and if the cluster has a later decision on user or its subject.
func (r *replay) canRecreateUser(user *pb.DirectoryEntry) bool {
	return r.own.recoverySubject != "" && user.Target != r.own.recoverySubject && !r.own.provisionedSubjects[user.Target] &&
		!r.own.hadSuspension.hasSubject(user.Target) && !r.own.reinstatedSubjects[user.Target] && r.beginRename(user)
}

// recreateActiveUsers lets the provider offboard a lost user that it no longer pushes. Otherwise that one's credentials and grants
// would stay valid, also for the next user of its name.
func (r *replay) recreateActiveUsers(ctx context.Context) error {
	users := slices.DeleteFunc(r.listActiveUsers(), func(user *pb.DirectoryEntry) bool {
		return !r.canRecreateUser(user)
	})
	return r.putUsersWithoutConflict(ctx, users)
}

// putUsersWithoutConflict skips each of users that conflicts with the cluster after the planned writes.
func (r *replay) putUsersWithoutConflict(ctx context.Context, users []*pb.DirectoryEntry) error {
	for attribute, getValue := range map[pb.DirectoryEntry_Attribute]func(*pb.DirectoryEntry) string{
		pb.DirectoryEntry_ENTRY_ID: (*pb.DirectoryEntry).GetEntryId, pb.DirectoryEntry_TARGET: (*pb.DirectoryEntry).GetTarget,
		pb.DirectoryEntry_NAME: func(user *pb.DirectoryEntry) string { return model.LowercaseASCII(user.Name) },
	} {
		var values []string
		for _, user := range users {
			if value := getValue(user); value != "" {
				values = append(values, value)
			}
		}
		present, err := r.findByAttribute(ctx, pb.DirectoryEntry_USER, attribute, values...)
		if err != nil {
			return err
		}
		ownerIDs := map[string]string{}
		for _, user := range present {
			ownerIDs[getValue(user)] = user.EntryId
		}
		users = slices.DeleteFunc(users, func(user *pb.DirectoryEntry) bool {
			ownerID := ownerIDs[getValue(user)]
			return ownerID != "" && (ownerID != user.EntryId || user.Revision == 0)
		})
	}
	for batch := range slices.Chunk(users, replayBatchLength) {
		var writes []*pb.Write
		for _, user := range batch {
			writes = append(writes, newEntryReplacement(user))
		}
		if err := r.sendBatch(ctx, writes); err != nil {
			return err
		}
	}
	return nil
}
