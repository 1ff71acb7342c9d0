package provisioning

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// The repair is the data migration of Format6. It gives people and suspensions the form that they would have
// if the cluster had begun in that format, in as many log entries as it needs. It never joins two stored people
// by their external ID, because an admin may have unlinked them.

// maxRepairedSubjectCount replaces tables.MaxPersonSubjectCount in the repair, which cannot refuse a user.
const maxRepairedSubjectCount = 4 * tables.MaxPersonSubjectCount

// The repair has repairWeightPerPeriod for each repairPeriod of the floor, and one log entry takes at most maxRepairPeriodCount.
const (
	repairPeriod          = 100 * time.Millisecond
	repairWeightPerPeriod = 256
	maxRepairPeriodCount  = 8
)

// StartPersonRepair schedules the repair, and excludes the suspended subjects from the grants to everyone.
func StartPersonRepair(e *execution.Context) {
	tables.PublishSuspensions(e.Transaction)
	e.GetPersonWriter().StartMigration()
}

// AdvancePersonRepair does the part of the repair that is due in the current log entry, if one is in progress. previousFormat
// and previousFloor precede that entry. The floor sets the pace, so that the repair takes a bounded share of apply at any rate of entries.
func AdvancePersonRepair(e *execution.Context, previousFormat migration.Format, previousFloor model.Time) {
	periodCount := int(min(e.Summary.Floor/model.Time(repairPeriod)-previousFloor/model.Time(repairPeriod), maxRepairPeriodCount))
	if previousFormat < migration.Format6 {
		periodCount = maxRepairPeriodCount
	}
	if e.Summary.IsPersonMigrationDue() && periodCount > 0 {
		beginMigration(e)
		repair := personRepair{e, e.Listings.ListSearchedBuckets(false), areSubjectsUserNames(e)}
		e.GetPersonWriter().AdvanceMigration(repair, periodCount*repairWeightPerPeriod)
	}
}

type personRepair struct {
	e             *execution.Context
	buckets       []keyspace.Bucket
	usesUserNames bool
}

// HasBudget leaves most positions to the proposals of the entry.
func (r personRepair) HasBudget() bool { return r.e.GetPosition() < model.MaxPosition/8 }

// MigratePerson indexes person, marks a possible link, and joins it with the SCIM users of which it has linked another letter case.
func (r personRepair) MigratePerson(person *pb.Person) {
	e, people := r.e, r.e.GetPersonTable()
	if person.PersonId == "" {
		return
	}
	for _, subject := range tables.ListPersonSubjects(person) {
		user := people.FindUser(subject)
		if user.Revision == 0 {
			continue
		}
		if other := people.FindPerson(user.Target); other.PersonId != person.PersonId && r.canMerge(person, other) {
			mergePeople(e, person, other)
		} else if other.PersonId != person.PersonId || !slices.Contains(person.LinkedSubjects, subject) {
			continue
		}
		removeSubject(e, person, user.Target)
		person.DirectorySubjects = append(person.DirectorySubjects, user.Target)
	}
	putPerson(e, person, "")
	e.GetPersonWriter().AddLinks(person, people.ListLinks(person)...)
}

func (r personRepair) canMerge(person, other *pb.Person) bool {
	return countPresentSubjects(r.e, person)+countPresentSubjects(r.e, other) <= maxRepairedSubjectCount
}

// MigrateUser stores the person of a user from before Format5, so that its external ID leads to it.
func (r personRepair) MigrateUser(user *pb.DirectoryEntry) {
	e, people := r.e, r.e.GetPersonTable()
	if history := e.GetEntryHistory(user); !history.NeverActive && wasNeverActive(e, user, history) {
		history.NeverActive = true
		e.Directory.PutEntryHistory(user, history)
	}
	indexDormantGroups(e, user, listDormantGroups(e, user, func(dormancy tables.Dormancy, group string) bool {
		return !isDormantGroupOutdated(e, user, dormancy, group, isDormantMember(e, user.EntryId, group))
	}))
	unstored := people.FindPerson(user.Target)
	if unstored.PersonId != "" || entity.GetExternalIDKey(user.ExternalId, user.Target) == "" {
		return
	}
	if person := people.FindPersonByExternalID(user); r.canMerge(person, unstored) {
		mergePeople(e, person, unstored)
		e.AdvancePosition()
		putPerson(e, person, newPersonID(e))
	}
}

// wasNeverActive reports whether history proves that user was created inactive and has stayed so.
func wasNeverActive(e *execution.Context, user *pb.DirectoryEntry, history *wire.StoredEntryHistory) bool {
	isDeactivation := func(removal *wire.StoredEntryHistory_Removal) bool { return removal.Group == "" }
	return !user.Active && !user.Incomplete && e.GetUserTable().GetSize().BeganInFormat4 && e.Summary.GetDataLossTime() == 0 &&
		history.ReactivatedUnixNanos == 0 && history.DroppedIndex == 0 && len(history.UnconfirmedActivations) == 0 &&
		!slices.ContainsFunc(history.Removals, isDeactivation)
}

// MigrateSuspension extends the suspension of subject to its letter cases, and an admin's also to its person and its tokens.
func (r personRepair) MigrateSuspension(subject string) {
	e, people := r.e, r.e.GetPersonTable()
	if !e.Summary.Access.IsSuspended(subject) {
		return
	}
	isByAdmin := e.IsSuspendedByAdmin(subject, "")
	if user := people.FindUser(subject); user.Target == subject || user.Revision == 0 && (isByAdmin || r.usesUserNames) {
		r.endOtherSpellings(subject)
	}
	if user := getUser(e, subject); !isByAdmin && !user.Active {
		r.offboardLinks(subject, user)
	}
	if !isByAdmin || !r.coversPerson(subject) {
		return
	}
	person := people.FindPerson(subject)
	holder := people.FindWholePerson(subject, func(other string) *pb.Person {
		// Before Format6, unlinking a subject left the token IDs that connect it to its former person.
		if otherID := people.FindPerson(other).PersonId; person.PersonId != "" && otherID != "" && otherID != person.PersonId {
			return &pb.Person{}
		}
		return findTokenHolder(e, subject, other)
	})
	for _, name := range listNames(e, tables.ListPersonSubjects(holder)) {
		if names := (personNames{name}); !e.IsSuspendedByAdmin(name.subject, e.GetSuspension(name.subject).Provisioner) && r.canSuspend(names) {
			names.extendAdminSuspension(e)
		}
	}
	if suspension := e.GetSuspension(subject); !suspension.ByProvisioner && len(suspension.UserIdDigests) == 0 {
		refuseOwnUserIDs(e, person, subject)
	}
}

// refuseOwnUserIDs makes the suspension of subject, which is one of person, refuse the IDs of subject that no other person has.
func refuseOwnUserIDs(e *execution.Context, person *pb.Person, subject string) {
	people := e.GetPersonWriter()
	people.SetRefusedUserIDs(subject, slices.DeleteFunc(people.ListSubjectDigests(subject), func(digest []byte) bool {
		return people.IsDigestOfOtherPerson(person, digest)
	}))
}

// offboardLinks suspends the linked subjects that the offboarding of subject has missed. user is empty if SCIM has deleted or renamed it.
func (r personRepair) offboardLinks(subject string, user *pb.DirectoryEntry) {
	e := r.e
	if !slices.Contains(e.GetPersonTable().FindPerson(subject).DirectorySubjects, subject) || e.GetEntryHistory(user).NeverActive {
		return
	}
	// The suspension of a former name is no offboarding while its user exists, even if an admin has unlinked that.
	released := e.GetSubjectHistory(subject)
	if renamed := e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, released.FormerEntryId); user.Revision == 0 &&
		renamed.Revision != 0 && !isOtherUser(released, renamed, e.GetEntryHistory(renamed).UserGeneration) {
		return
	}
	// An inactive user without a suspension has been reinstated by an admin.
	isAdmitted := func(other *pb.DirectoryEntry) bool {
		return other.Active || !e.Summary.Access.IsSuspended(other.Target) && e.GetReinstatementCount(other.Target) > 0
	}
	if slices.ContainsFunc(e.GetPersonTable().ListUsers(findWholePerson(e, subject)), isAdmitted) {
		return
	}
	for _, name := range listOffboardedLinks(e, &pb.DirectoryEntry{EntryId: user.EntryId, Target: subject}) {
		// A subject whose suspension has ended may have been reinstated by an admin after the offboarding.
		names := personNames{name}
		if !e.Summary.Access.IsSuspendedInAnyCase(name.subject) && e.GetReinstatementCount(name.subject) == 0 && r.canSuspend(names) {
			names.suspendAsProvisioner(e)
		}
	}
}

func (r personRepair) canSuspend(names personNames) bool {
	return r.e.Summary.CheckNotLastAdmin(names.listSubjects()...) == nil && names.checkNotRecoverySubject(r.e) == nil &&
		names.checkPositions(r.e) == nil
}

// endOtherSpellings ends what the other letter cases of the suspended subject still hold, if they name the same person.
func (r personRepair) endOtherSpellings(subject string) {
	e, name := r.e, listNames(r.e, []string{subject})[0]
	if name.variants.target == "" && r.usesUserNames && e.GetSubjectHistory(subject).FormerEntryId != "" {
		name.variants = findCaseVariants(e, &pb.DirectoryEntry{Name: subject, Target: subject})
	}
	if name.variants.target == "" || !r.canSuspend(personNames{name}) {
		return
	}
	for _, variant := range name.variants.subjects {
		if hasLiveRecord(e, variant, r.buckets) || len(e.Requests.ListPendingRequests(variant)) > 0 {
			recordRevocation(e, variant, otherSpellingReason)
		}
	}
	if e.Summary.Access.FindSuspendedSpelling(subject) == "" {
		e.Spellings.RefuseCaseVariants(subject)
	}
}

// coversPerson is false if the history shows that the admin's suspension of subject may not be meant for its present person.
func (r personRepair) coversPerson(subject string) bool {
	e, people := r.e, r.e.GetPersonTable()
	// A replay after a data loss repeats the suspensions of SCIM as an admin.
	mayBeReplayed := !e.GetSuspension(subject).BeganInFormat4 && (e.Summary.GetDataLossTime() != 0 || e.Summary.Access.IsQuarantined())
	if mayBeReplayed || e.Summary.Access.GetReuse(subject).Index != 0 {
		return false
	}
	// Before Format5, a user inherited the suspension of its former name, and a reinstatement lifted only that of the present one.
	isFormerName := getUser(e, subject).Revision == 0 && e.GetSubjectHistory(subject).FormerEntryId != ""
	return !isFormerName || !slices.ContainsFunc(people.ListUsers(people.FindPerson(subject)), func(user *pb.DirectoryEntry) bool {
		return user.Active && !e.Summary.Access.IsSuspended(user.Target) && e.MayBeReinstatedByAdmin(user)
	})
}
