package backup

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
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
		if r.getClusterFormat() >= tables.Format4 && isCreated[user.EntryId] && r.lost.lastVersions[hashEntry(user)].DirectoryEntry == user &&
			!r.lost.deletedUserIDs[user.EntryId] && !r.lost.inactiveUserIDs[user.EntryId] &&
			!r.lost.hadSuspension.hasSubject(user.Target) {
			user = proto.CloneOf(user)
			user.Revision, user.Incomplete = 0, true
			users = append(users, user)
		}
	}
	return users
}

// recreateActiveUsers lets the provider offboard a lost user that it no longer pushes. Otherwise that one's credentials and grants
// would stay valid, also for the next user of its name. It skips a user that conflicts with the cluster after the planned writes.
func (r *replay) recreateActiveUsers(ctx context.Context) error {
	users := slices.DeleteFunc(r.listActiveUsers(), func(user *pb.DirectoryEntry) bool {
		return r.own.recoverySubject == "" || user.Target == r.own.recoverySubject ||
			r.own.provisionedSubjects[user.Target] || r.own.hadSuspension.hasSubject(user.Target) ||
			r.own.reinstatedSubjects[user.Target] || !r.beginRename(user)
	})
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
		isUsed := map[string]bool{}
		for _, user := range present {
			isUsed[getValue(user)] = true
		}
		users = slices.DeleteFunc(users, func(user *pb.DirectoryEntry) bool { return isUsed[getValue(user)] })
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
