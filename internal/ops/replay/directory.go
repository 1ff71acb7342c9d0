package replay

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/validation"
)

// entryPageSize is the most values that one ListDirectoryEntries accepts.
const entryPageSize = 1000

// formerEntryIDPrefix starts the IDs of the entries that listFormerUsers creates.
const formerEntryIDPrefix = "former-"

func newUserDeprovision(entryID string, keepsEntry bool) *pb.Write {
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: entryID, KeepEntry: keepsEntry}
	return &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}}
}

// findEntries returns those of entryIDs that the cluster has.
func (r *replay) findEntries(ctx context.Context, kind pb.DirectoryEntry_Kind, entryIDs ...string) ([]*pb.DirectoryEntry, error) {
	return r.findByAttribute(ctx, kind, pb.DirectoryEntry_ENTRY_ID, entryIDs...)
}

func (r *replay) findByAttribute(
	ctx context.Context, kind pb.DirectoryEntry_Kind, attribute pb.DirectoryEntry_Attribute, allValues ...string,
) (entries []*pb.DirectoryEntry, err error) {
	for values := range slices.Chunk(allValues, entryPageSize) {
		response, err := r.cluster.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{
			Kind: kind, Attribute: attribute, Values: values, PageSize: entryPageSize,
		})
		if err != nil {
			return nil, err
		}
		entries = append(entries, response.GetEntries()...)
	}
	return entries, nil
}

// listDeactivations deactivates each user whose deactivation or rename was lost, because a reinstatement would give its groups
// to whoever has its old subject. If another user has taken that subject, it deletes the entry, so that the next push is a reuse.
func (r *replay) listDeactivations(ctx context.Context) (writes []*pb.Write, err error) {
	versionsByID, versionsBySubject := map[string][]userVersion{}, map[string][]userVersion{}
	for _, version := range r.lost.userVersions {
		lowercase := model.LowercaseASCII(version.Target)
		versionsBySubject[lowercase] = append(versionsBySubject[lowercase], version)
		if !r.own.changedEntryIDs[version.EntryId] {
			versionsByID[version.EntryId] = append(versionsByID[version.EntryId], version)
		}
	}
	for _, user := range r.listActiveUsers() {
		// An earlier run has created this user from the same version or a later one.
		if hash := hashEntry(user); r.own.renamePositions[hash] > r.lost.lastVersions[hash].position ||
			r.own.executedWrites[newWriteKey(newEntryReplacement(user))] {
			delete(versionsByID, user.EntryId)
		}
	}
	users, err := r.findEntries(ctx, pb.DirectoryEntry_USER, slices.Sorted(maps.Keys(versionsByID))...)
	if err != nil {
		return nil, err
	}
	reuseIndexesByID := r.findLastReuseIndexes()
	for _, user := range users {
		isReused := r.hasLaterUser(user, versionsBySubject[model.LowercaseASCII(user.Target)])
		if !isReused && reuseIndexesByID[user.EntryId] == 0 && slices.ContainsFunc(versionsByID[user.EntryId], r.isCreatedByReplay) {
			continue
		}
		wasRestoredInactive := !user.Active && !r.own.executedWrites[newWriteKey(newUserDeprovision(user.EntryId, true))]
		isEnded, knownID := false, user.ExternalId
		for index, version := range versionsByID[user.EntryId] {
			// A new external ID gives an inactive entry to another person.
			wasInactive, nextID := version.wasInactive || index == 0 && wasRestoredInactive, cmp.Or(version.ExternalId, knownID)
			isReused = isReused || wasInactive && knownID != "" && nextID != knownID
			isEnded, knownID = isEnded || !version.Active || version.Target != user.Target, nextID
		}
		if isEnded || isReused {
			writes = append(writes, newUserDeprovision(user.EntryId, !isReused))
		}
	}
	offboardings, err := r.listRecreatedUserOffboardings(ctx, versionsBySubject)
	return append(writes, offboardings...), err
}

// hasLaterUser reports whether another entry had the subject of user after the cluster's version of user.
// versions has, in order, the lost ones with any spelling of that subject.
func (r *replay) hasLaterUser(user *pb.DirectoryEntry, versions []userVersion) bool {
	for _, version := range slices.Backward(versions) {
		if version.EntryId == user.EntryId {
			if r.isCreatedByReplay(version) {
				return false
			}
		} else if hasSameSubject(version.DirectoryEntry, user) {
			return true
		}
	}
	return false
}

// hasSameSubject takes users whose subjects are equal in lowercase. The letter case matters unless both are from their userNames.
func hasSameSubject(first, second *pb.DirectoryEntry) bool {
	return first.Target == second.Target || strings.HasSuffix(first.Target, first.Name) && strings.HasSuffix(second.Target, second.Name)
}

// listUserRenames repeats each change of a userName that kept the subject. Otherwise a push would match a later user of the
// old name with the restored entry, and give it that one's groups. A user whose last name is still in use gets a temporary name.
// The writes must precede every other change of these entries.
func (r *replay) listUserRenames(ctx context.Context) (writes []*pb.Write, err error) {
	lastVersionsByID := map[string]*pb.DirectoryEntry{}
	for _, version := range r.lost.userVersions {
		if !r.lost.deletedUserIDs[version.EntryId] && !r.own.changedEntryIDs[version.EntryId] {
			lastVersionsByID[version.EntryId] = version.DirectoryEntry
		}
	}
	if err := r.matchRecreatedUsers(ctx, lastVersionsByID); err != nil {
		return nil, err
	}
	users, err := r.findEntries(ctx, pb.DirectoryEntry_USER, slices.Sorted(maps.Keys(lastVersionsByID))...)
	if err != nil {
		return nil, err
	}
	users = slices.DeleteFunc(users, func(user *pb.DirectoryEntry) bool {
		last := lastVersionsByID[user.EntryId]
		return last.Target != user.Target || model.LowercaseASCII(last.Name) == model.LowercaseASCII(user.Name) || !r.beginRename(user)
	})
	var names []string
	for _, user := range users {
		names = append(names, lastVersionsByID[user.EntryId].Name)
	}
	isNameUsed, err := r.findUsedNames(ctx, names)
	for index, user := range users {
		name := names[index]
		if isNameUsed[model.LowercaseASCII(name)] {
			name = getTemporaryName(user)
		}
		if name != user.Name {
			user.Name = name
			writes = append(writes, newEntryReplacement(user))
		}
	}
	return writes, err
}

// finishRenames replaces the temporary names of users whose last names the planned writes have freed, and sends the receipts.
func (r *replay) finishRenames(ctx context.Context) error {
	writes, err := r.listUserRenames(ctx)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(writes, replayBatchLength) {
		if err := r.sendBatch(ctx, batch); err != nil {
			return err
		}
	}
	for keys := range slices.Chunk(r.lost.listRenameKeys(r.own.entriesBeforeLoss), replayBatchLength) {
		if err := r.sendReceipts(ctx, keys); err != nil {
			return err
		}
	}
	return nil
}

// findUsedNames returns the lowercase form of each of names that a user of the cluster has.
func (r *replay) findUsedNames(ctx context.Context, names []string) (map[string]bool, error) {
	users, err := r.findByAttribute(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_NAME, names...)
	isNameUsed := map[string]bool{}
	for _, user := range users {
		isNameUsed[model.LowercaseASCII(user.Name)] = true
	}
	return isNameUsed, err
}

// listFormerUsers creates and deletes an inactive entry for each subject that a user got and
// gave up in the lost history. The subject's next user is then a reuse, which refuses the former one's credentials.
func (r *replay) listFormerUsers(ctx context.Context) (writes []*pb.Write, err error) {
	releasedSubjects, offboardedUsers := r.listReleasedSubjects(), r.listOffboardedUsers()
	r.addSuspendedUsers(releasedSubjects, offboardedUsers)
	if err := r.addSubjectsOfRenamedUsers(ctx, releasedSubjects, offboardedUsers); err != nil {
		return nil, err
	}
	maps.Copy(releasedSubjects, r.own.provisionedSubjects) // An interrupted run may have left their entries.
	delete(releasedSubjects, "")
	delete(releasedSubjects, r.own.recoverySubject)
	users, err := r.findByAttribute(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_TARGET, slices.Sorted(maps.Keys(releasedSubjects))...)
	usersBySubject := map[string]*pb.DirectoryEntry{}
	for _, user := range users {
		usersBySubject[user.Target] = user
	}
	var deletions []*pb.Write
	for _, subject := range slices.Sorted(maps.Keys(releasedSubjects)) {
		entryID := fmt.Sprintf("%s%x", formerEntryIDPrefix, sha256.Sum256([]byte(subject)))
		name := cmp.Or(offboardedUsers[subject].GetName(), entryID)
		if name != entryID && len(subject) <= validation.MaxStoredNameBytes {
			name = subject // With its prefix, the name conflicts with that of no restored user.
		}
		entry := &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: entryID, Name: name, Target: subject}
		if user := usersBySubject[subject]; user == nil && !r.own.provisionedSubjects[subject] {
			writes = append(writes, newEntryReplacement(entry))
		} else if user.GetEntryId() != entryID {
			continue
		}
		// An earlier run whose creation failed has executed the deletion without effect.
		deletion := newUserDeprovision(entryID, false)
		delete(r.own.executedWrites, newWriteKey(deletion))
		deletions = append(deletions, deletion)
	}
	return append(writes, deletions...), err
}

// addSuspendedUsers adds to offboardedUsers the active users that got or inherited an admin's suspension under their last userName,
// which refused all of its spellings. It adds to subjects those whose entries the backup lacks.
func (r *replay) addSuspendedUsers(subjects map[string]bool, offboardedUsers map[string]*pb.DirectoryEntry) {
	isCreated := r.findCreatedUserIDs()
	for subject, user := range r.lost.suspendedUsers {
		isLastSubject := r.lost.lastVersions[hashEntry(user)].Target == subject && !r.lost.deletedUserIDs[user.EntryId]
		if !isLastSubject ||
			r.lost.inactiveUserIDs[user.EntryId] || !strings.HasSuffix(subject, user.Name) {
			continue
		}
		offboardedUsers[subject] = user
		if isCreated[user.EntryId] && !r.own.changedEntryIDs[user.EntryId] {
			subjects[subject] = true
		}
	}
}

// addSubjectsOfRenamedUsers adds to subjects those of offboardedUsers whose restored entries have other names.
// The deactivation of such an entry refuses only the spellings of its restored name. So does its deletion by an earlier run.
func (r *replay) addSubjectsOfRenamedUsers(
	ctx context.Context, subjects map[string]bool, offboardedUsers map[string]*pb.DirectoryEntry,
) error {
	isCreated, subjectsByID := r.findCreatedUserIDs(), map[string]string{}
	for subject, user := range offboardedUsers {
		if !subjects[subject] && !isCreated[user.EntryId] && !r.own.changedEntryIDs[user.EntryId] {
			subjectsByID[user.EntryId] = subject
		}
	}
	users, err := r.findEntries(ctx, pb.DirectoryEntry_USER, slices.Sorted(maps.Keys(subjectsByID))...)
	for _, user := range users {
		if subject := subjectsByID[user.EntryId]; model.LowercaseASCII(subject) != model.LowercaseASCII(user.Target) {
			subjects[subject] = true
		}
		delete(subjectsByID, user.EntryId)
	}
	isProvisioned := map[string]bool{}
	for subject := range r.own.provisionedSubjects {
		isProvisioned[model.LowercaseASCII(subject)] = true
	}
	for _, subject := range subjectsByID {
		if !isProvisioned[model.LowercaseASCII(subject)] {
			subjects[subject] = true
		}
	}
	return err
}

func (r *replay) findCreatedUserIDs() map[string]bool {
	isCreated := map[string]bool{}
	for _, version := range r.lost.userVersions {
		isCreated[version.EntryId] = isCreated[version.EntryId] || version.Revision == 0
	}
	return isCreated
}

// listOffboardedUsers returns, by subject, the last version of each user with a subject from its userName that it has since lost in
// every letter case. Only an entry with such a name repeats that offboarding for all spellings.
func (r *replay) listOffboardedUsers() map[string]*pb.DirectoryEntry {
	usersBySubject, activeNamesByID, isListed := map[string]*pb.DirectoryEntry{}, map[string]string{}, map[string]bool{}
	for _, version := range r.lost.userVersions {
		if !r.lost.deletedUserIDs[version.EntryId] && !r.lost.inactiveUserIDs[version.EntryId] {
			activeNamesByID[version.EntryId] = model.LowercaseASCII(version.Target)
		}
	}
	reuseIndexesByID := r.findLastReuseIndexes()
	for index, version := range slices.Backward(r.lost.userVersions) {
		lowercase := model.LowercaseASCII(version.Target)
		isOffboarded := activeNamesByID[version.EntryId] != lowercase || index < reuseIndexesByID[version.EntryId]
		if isOffboarded && !isListed[lowercase] && strings.HasSuffix(version.Target, version.Name) {
			usersBySubject[version.Target], isListed[lowercase] = version.DirectoryEntry, true
		}
	}
	return usersBySubject
}

// listInactiveUsers creates the entries of the lost users that were only deactivated. writes must precede the repeated suspensions,
// after which they would count as reuses. reuses must follow the deletions of the restored users that have their names.
func (r *replay) listInactiveUsers(ctx context.Context) (writes, reuses []*pb.Write, err error) {
	usersBySubject := r.listOffboardedUsers()
	for subject := range r.listReleasedSubjects() {
		delete(usersBySubject, subject)
	}
	for subject := range r.own.provisionedSubjects {
		delete(usersBySubject, subject)
	}
	delete(usersBySubject, r.own.recoverySubject)
	present, err := r.findByAttribute(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_TARGET, slices.Sorted(maps.Keys(usersBySubject))...)
	if err != nil {
		return nil, nil, err
	}
	for _, user := range present {
		delete(usersBySubject, user.Target)
	}
	var names []string
	for _, user := range usersBySubject {
		names = append(names, user.Name)
	}
	isNameUsed, err := r.findUsedNames(ctx, names)
	if err != nil {
		return nil, nil, err
	}
	isCreated := r.findCreatedUserIDs()
	var entryIDs []string
	for _, subject := range slices.Sorted(maps.Keys(usersBySubject)) {
		user := usersBySubject[subject]
		if !isCreated[user.EntryId] || r.own.changedEntryIDs[user.EntryId] {
			continue
		}
		if entryIDs = append(entryIDs, user.EntryId); isNameUsed[model.LowercaseASCII(user.Name)] {
			reuses = append(reuses, newInactiveUserCreation(user))
		} else {
			writes = append(writes, newInactiveUserCreation(user))
		}
	}
	// The replay of a shorter export may have created these entries under earlier names.
	outdated, err := r.findEntries(ctx, pb.DirectoryEntry_USER, entryIDs...)
	var deletions []*pb.Write
	for _, user := range outdated {
		deletion := newUserDeprovision(user.EntryId, false)
		delete(r.own.executedWrites, newWriteKey(deletion))
		deletions = append(deletions, deletion)
	}
	return append(deletions, writes...), reuses, err
}

func newInactiveUserCreation(user *pb.DirectoryEntry) *pb.Write {
	user = proto.CloneOf(user)
	user.Active, user.Revision = false, 0
	return newEntryReplacement(user)
}

// isCreatedByReplay reports whether an earlier run has created an inactive entry from version.
func (r *replay) isCreatedByReplay(version userVersion) bool {
	return r.own.executedWrites[newWriteKey(newInactiveUserCreation(version.DirectoryEntry))]
}

// findLastReuseIndexes returns, by entry ID, the index in userVersions of the last version whose external ID
// gave the entry to another person. The entry's versions before that index are those of former users.
func (r *replay) findLastReuseIndexes() map[string]int {
	indexesByID, externalIDsByID, isActiveSinceCreation := map[string]int{}, map[string]string{}, map[string]bool{}
	isIncomplete := map[string]bool{}
	for index, version := range r.lost.userVersions {
		entryID, knownID := version.EntryId, externalIDsByID[version.EntryId]
		externalIDsByID[entryID] = cmp.Or(version.ExternalId, knownID)
		isActiveSinceCreation[entryID] = version.Revision == 0 || isActiveSinceCreation[entryID] && !version.followsDeactivation
		mayBeOffboarded := !isActiveSinceCreation[entryID] || isIncomplete[entryID]
		isIncomplete[entryID] = version.Incomplete
		if version.wasInactive && mayBeOffboarded && knownID != "" && externalIDsByID[entryID] != knownID {
			indexesByID[entryID] = index
		}
	}
	return indexesByID
}

func (r *replay) listReleasedSubjects() map[string]bool {
	lastSubjectsByID, releasedSubjects := map[string]string{}, map[string]bool{}
	for _, version := range r.lost.userVersions {
		lastSubjectsByID[version.EntryId] = version.Target
	}
	reuseIndexesByID := r.findLastReuseIndexes()
	for index, version := range r.lost.userVersions {
		if id := version.EntryId; r.lost.deletedUserIDs[id] || lastSubjectsByID[id] != version.Target || index < reuseIndexesByID[id] {
			releasedSubjects[version.Target] = true
		}
	}
	return releasedSubjects
}

// findRecoveryEntryID returns the ID of the user that has the recovery subject, or "".
func (r *replay) findRecoveryEntryID(ctx context.Context) (string, error) {
	if r.own.recoverySubject == "" {
		return "", nil
	}
	users, err := r.findByAttribute(ctx, pb.DirectoryEntry_USER, pb.DirectoryEntry_TARGET, r.own.recoverySubject)
	return cmp.Or(users...).GetEntryId(), err
}

// listGroupRenames gives each group its last name in the lost history. Otherwise a push would
// match a later group of the old name with the restored entry, and give its members that one's grants.
// A group whose present name passes to another first gets a temporary name, so that no rename conflicts.
// So does each group if another export is needed, because only that one may free the last name.
func (r *replay) listGroupRenames(ctx context.Context) ([]*pb.Write, error) {
	lastNamesByID := map[string]string{}
	for _, version := range r.lost.groupVersions {
		if !r.lost.deletedGroupIDs[version.EntryId] {
			lastNamesByID[version.EntryId] = version.Name
		}
	}
	groups, err := r.findEntries(ctx, pb.DirectoryEntry_GROUP, slices.Sorted(maps.Keys(lastNamesByID))...)
	groups = slices.DeleteFunc(groups, func(group *pb.DirectoryEntry) bool {
		return group.Name == lastNamesByID[group.EntryId] ||
			r.own.changedEntryIDs[group.EntryId] && group.Name != getTemporaryName(group) || !r.beginRename(group)
	})
	isNewName := map[string]bool{}
	for _, group := range groups {
		isNewName[model.LowercaseASCII(lastNamesByID[group.EntryId])] = true
	}
	var temporaryRenames, finalRenames []*pb.Write
	needsOtherExport := r.checkExportCoversLoss() != nil
	for _, group := range groups {
		if needsOtherExport && group.Name != getTemporaryName(group) || isNewName[model.LowercaseASCII(group.Name)] {
			group.Name = getTemporaryName(group)
			temporaryRenames = append(temporaryRenames, newEntryReplacement(proto.CloneOf(group)))
			group.Revision++
		}
		group.Name = lastNamesByID[group.EntryId]
		finalRenames = append(finalRenames, newEntryReplacement(group))
	}
	return append(temporaryRenames, finalRenames...), err
}

func getTemporaryName(entry *pb.DirectoryEntry) string {
	return fmt.Sprintf("renaming-%x", sha256.Sum256([]byte(entry.EntryId)))
}

func newEntryReplacement(entry *pb.DirectoryEntry) *pb.Write {
	return &pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: entry}}}
}
