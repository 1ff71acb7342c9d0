package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

// A linked subject is suspended when its users are inactive. If they have never been active, no ConfirmPerson follows
// their activation, so the suspension has wire.StoredSuspension.AwaitsActivation and ends by itself.

// listJoinedLinks returns the linked subjects that the inactive user of p gains with its subject, unless its person has an active user.
func listJoinedLinks(e *execution.Context, p *userPlan) (names personNames) {
	// During a quarantine, a replay repeats the lost suspensions itself.
	if !e.HasRule(migration.InactiveUsersSuspendLinks) || p.user.Active || !p.changesSubject || p.isSubjectUncertain ||
		e.Summary.Access.IsQuarantined() || hasOtherActiveUser(e, p.person, p.user) || p.joinsActiveUser(e) {
		return nil
	}
	for _, holder := range append([]*pb.Person{p.subjectHolder}, p.spellingHolders...) {
		if !p.isJoined(holder) || len(holder.LinkedSubjects) == 0 {
			continue
		}
		for _, name := range listOffboardedLinks(e, &pb.DirectoryEntry{EntryId: p.user.EntryId, Target: holder.LinkedSubjects[0]}) {
			isOwnName := name.subject == p.user.Target ||
				ignoresLetterCase(e, p.user) && model.LowercaseASCII(name.subject) == model.LowercaseASCII(p.user.Target)
			if !isOwnName && !slices.Contains(names.listSubjects(), name.subject) {
				names = append(names, name)
			}
		}
	}
	return names
}

// findOrphanedPart returns the subjects of person that links and external IDs connect to user, unless they have an active, confirmed user.
// users are those of person. The result is empty if the links of person are unknown.
func findOrphanedPart(e *execution.Context, person *pb.Person, users []*pb.DirectoryEntry, user *pb.DirectoryEntry) *pb.Person {
	if !e.HasRule(migration.InactiveUsersSuspendLinks) || len(users) < 2 || len(person.LinkedSubjects) == 0 {
		return &pb.Person{}
	}
	links, areKnown := listKnownLinks(e, person)
	links = append(links, listDirectoryLinks(e, person, users)...)
	part, _ := splitPerson(e, person, followLinks(e, person, []string{user.Target}, links))
	if !areKnown || slices.ContainsFunc(part.DirectorySubjects, func(subject string) bool {
		other := findUserOfName(e, users, subject)
		return other.GetActive() && !e.GetPersonTable().IsUnconfirmed(other)
	}) {
		return &pb.Person{}
	}
	return part
}

// listOrphanedLinks returns the linked subjects of findOrphanedPart for each inactive one of users.
// staged has those whose users have never been active.
func listOrphanedLinks(e *execution.Context, person *pb.Person, users []*pb.DirectoryEntry) (offboarded, staged []string) {
	for _, inactive := range slices.DeleteFunc(slices.Clone(users), (*pb.DirectoryEntry).GetActive) {
		part := findOrphanedPart(e, person, users, inactive)
		if slices.ContainsFunc(part.DirectorySubjects, func(subject string) bool {
			user := findUserOfName(e, users, subject)
			return user == nil || !e.GetEntryHistory(user).NeverActive
		}) {
			offboarded = append(offboarded, part.LinkedSubjects...)
		} else {
			staged = append(staged, part.LinkedSubjects...)
		}
	}
	return entity.SortDistinct(offboarded), entity.SortDistinct(staged)
}

// listDisconnectedLinks returns the linked subjects of person that links and external IDs connect only to inactive or deleted users,
// although person has an active one. The result is empty if the links of person are unknown.
func listDisconnectedLinks(e *execution.Context, person *pb.Person) []string {
	users := e.GetPersonTable().ListUsers(person)
	var activeSubjects []string
	for _, user := range users {
		if user.Active {
			activeSubjects = append(activeSubjects, user.Target)
		}
	}
	if !e.HasRule(migration.InactiveUsersSuspendLinks) || len(activeSubjects) == 0 || len(person.LinkedSubjects) == 0 {
		return nil
	}
	links, areKnown := listKnownLinks(e, person)
	if !areKnown {
		return nil
	}
	links = append(links, listDirectoryLinks(e, person, users)...)
	_, remainder := splitPerson(e, person, followLinks(e, person, activeSubjects, links))
	// A former name of a deleted user records no external ID, so it may belong to the holder of an active user.
	offboardedSubjects := slices.DeleteFunc(slices.Clone(remainder.DirectorySubjects), func(subject string) bool {
		return findUserOfName(e, users, subject) == nil && e.GetSubjectHistory(subject).FormerExternalId == ""
	})
	part, _ := splitPerson(e, remainder, followLinks(e, person, offboardedSubjects, links))
	return part.LinkedSubjects
}

// findUserOfName returns the one of users that has or had subject, or nil.
func findUserOfName(e *execution.Context, users []*pb.DirectoryEntry, subject string) *pb.DirectoryEntry {
	entryID := cmp.Or(getUser(e, subject).EntryId, e.GetSubjectHistory(subject).FormerEntryId)
	if index := slices.IndexFunc(users, func(user *pb.DirectoryEntry) bool { return user.EntryId == entryID }); index >= 0 {
		return users[index]
	}
	return nil
}

// listDirectoryLinks pairs the directory subjects of person that belong to the same user, or have the same external ID.
// users are those of person that SCIM has not deleted.
func listDirectoryLinks(e *execution.Context, person *pb.Person, users []*pb.DirectoryEntry) (links []tables.Link) {
	subjectsByExternalID, subjectsByFormerEntryID := map[string]string{}, map[string]string{}
	for _, subject := range person.DirectorySubjects {
		released := e.GetSubjectHistory(subject)
		externalID := released.FormerExternalId
		if user := findUserOfName(e, users, subject); user != nil {
			externalID = cmp.Or(user.ExternalId, e.GetEntryHistory(user).ClearedExternalId, getUser(e, user.Target).ExternalId)
			links = append(links, tables.Link{subject, user.Target})
		} else if other, exists := subjectsByFormerEntryID[released.FormerEntryId]; exists {
			links = append(links, tables.Link{subject, other})
		} else if released.FormerEntryId != "" {
			subjectsByFormerEntryID[released.FormerEntryId] = subject
		}
		if other, exists := subjectsByExternalID[externalID]; exists && externalID != "" {
			links = append(links, tables.Link{subject, other})
		}
		subjectsByExternalID[externalID] = subject
	}
	return links
}

// listUsersAfterChange returns the users of person, of which the one with entryID has externalID and isActive.
func listUsersAfterChange(e *execution.Context, person *pb.Person, entryID, externalID string, isActive bool) []*pb.DirectoryEntry {
	users := e.GetPersonTable().ListUsers(person)
	for index, user := range users {
		if user.EntryId == entryID {
			users[index] = proto.CloneOf(user)
			users[index].ExternalId, users[index].Active = externalID, isActive
		}
	}
	return users
}

// listDeactivatedLinks returns the linked subjects that the deactivation or deletion of user suspends.
func listDeactivatedLinks(e *execution.Context, user *pb.DirectoryEntry) personNames {
	if names := listOffboardedLinks(e, user); len(names) > 0 || !e.HasRule(migration.InactiveUsersSuspendLinks) {
		return names
	}
	person := e.GetPersonTable().FindPerson(user.Target)
	users := listUsersAfterChange(e, person, user.EntryId, user.ExternalId, false)
	return listNames(e, findOrphanedPart(e, person, users, user).LinkedSubjects)
}

// listCorrectedLinks returns what listOrphanedLinks gains by the new external ID of p.user.
func listCorrectedLinks(e *execution.Context, p *userPlan) (offboardedNames, stagedNames personNames) {
	earlier := slices.Concat(listOrphanedLinks(e, p.person, e.GetPersonTable().ListUsers(p.person)))
	isEarlier := func(subject string) bool { return slices.Contains(earlier, subject) }
	users := listUsersAfterChange(e, p.person, p.user.EntryId, p.user.ExternalId, p.user.Active || p.joinsActiveUser(e))
	offboarded, staged := listOrphanedLinks(e, p.person, users)
	return listNames(e, slices.DeleteFunc(offboarded, isEarlier)), listNames(e, slices.DeleteFunc(staged, isEarlier))
}

// planLinkSuspensions sets p.offboardedNames and p.stagedNames.
func planLinkSuspensions(e *execution.Context, p *userPlan) {
	previous, user := p.previous, p.user
	if previous.Active && (!user.Active || p.changesPerson && e.HasRule(migration.ChangesOfPersonOffboardLinks)) {
		p.offboardedNames = listDeactivatedLinks(e, previous)
	}
	if previous.Revision != 0 && !p.changesPerson && user.ExternalId != previous.ExternalId {
		offboarded, staged := listCorrectedLinks(e, p)
		p.offboardedNames, p.stagedNames = append(p.offboardedNames, offboarded...), staged
	}
	if joined := listJoinedLinks(e, p); p.history.NeverActive {
		p.stagedNames = append(p.stagedNames, joined...)
	} else {
		p.offboardedNames = append(p.offboardedNames, joined...)
	}
}

// suspendUntilActivation skips the suspended names, whose suspension has another cause.
func (names personNames) suspendUntilActivation(e *execution.Context) {
	for _, name := range names {
		if !e.Summary.Access.IsSuspendedInAnyCase(name.subject) {
			personNames{name}.suspendAsProvisioner(e)
			e.Policy.SetAwaitsActivation(name.subject, true)
		}
	}
}

// reinstateStagedLinks undoes suspendUntilActivation for the holder of user, if that has an active user.
func reinstateStagedLinks(e *execution.Context, user *pb.DirectoryEntry) {
	var subjects []string
	if holder := findWholeHolder(e, user.Target); user.Active || hasOtherActiveUser(e, holder, user) {
		subjects = listAdmissibleLinks(e, holder, user)
	}
	if user.Active {
		subjects = append(subjects, findCaseVariants(e, user).subjects...)
	}
	for _, subject := range subjects {
		if e.GetSuspension(subject).AwaitsActivation {
			reinstateAsProvisioner(e, subject)
		}
	}
}

// listAdmissibleLinks returns the linked subjects of holder, which is that of user, without those of listOrphanedLinks
// and listDisconnectedLinks.
func listAdmissibleLinks(e *execution.Context, holder *pb.Person, user *pb.DirectoryEntry) []string {
	person := e.GetPersonTable().FindPerson(user.Target)
	offboarded, staged := listOrphanedLinks(e, person, e.GetPersonTable().ListUsers(person))
	orphaned := slices.Concat(offboarded, staged, listDisconnectedLinks(e, person))
	return slices.DeleteFunc(slices.Clone(holder.LinkedSubjects), func(subject string) bool { return slices.Contains(orphaned, subject) })
}
