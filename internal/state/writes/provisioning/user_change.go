package provisioning

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// reactivationWindow is how long after an activation the provider may send the profile of the person that it was for.
const reactivationWindow = 10 * time.Minute

// uncertainty is the reason why a user may be either the earlier holder of its subject or a new hire.
type uncertainty int

const (
	noUncertainty uncertainty = iota
	// reactivatedEntry: a provider sends the same activation for a returning person and for the next holder of the name.
	reactivatedEntry
	// changedNickname: an offboarded entry got another external ID, but not both are generated IDs.
	changedNickname
	// earlierSuspension: an admin suspended the subject at a time when a deleted user left no other record.
	earlierSuspension
	// earlierOffboarding: the subject was probably offboarded, but no record shows which user had it.
	earlierOffboarding
)

// refusesEarlierCredentials is false if nothing shows that the subject was offboarded.
func (u uncertainty) refusesEarlierCredentials(e *execution.Context) bool {
	return u.makesGroupsDormant(e) || u == earlierOffboarding
}

// makesGroupsDormant is true if the assignments of the entry may be those of an earlier holder.
func (u uncertainty) makesGroupsDormant(e *execution.Context) bool {
	return u == changedNickname || u == reactivatedEntry && e.HasRule(migration.ReactivationsAwaitConfirmation)
}

// userChange classifies the replacement of the entry previous, whose revision is 0 for a new user, by user.
type userChange struct {
	previous, user *pb.DirectoryEntry
	// history is that of the entry after the change.
	history *wire.StoredEntryHistory
	// changesName is changesSubject without regard to letter case.
	changesSubject, changesName bool
	// changesPerson means that the entry passes to another person.
	changesPerson bool
	// isReuse means that the subject of user belonged to another person.
	isReuse     bool
	uncertainty uncertainty
	// isSubjectUncertain means that the subject of user may have belonged to another person. isEntryUncertain means that of the entry.
	isSubjectUncertain, isEntryUncertain bool
	// extendsActivation means that uncertainty joins that of an unconfirmed activation from an earlier write.
	extendsActivation bool
	// offboardedSubject is that of the history before the change.
	offboardedSubject string
}

func classifyChange(e *execution.Context, previous, user *pb.DirectoryEntry) userChange {
	c := userChange{
		previous: previous, user: user, history: e.GetEntryHistory(user),
		changesSubject: user.Target != previous.Target,
		changesName:    model.LowercaseASCII(user.Target) != model.LowercaseASCII(previous.Target),
	}
	if e.HasRule(migration.EntriesChangePerson) && previous.Revision != 0 {
		c.classifyExternalID(e)
	}
	c.classifySubject(e)
	if e.HasRule(migration.UncertainHolderHasDormantRights) {
		c.classifyActivation()
		c.recordActivation(e)
		c.recordOffboardedSubject()
	}
	return c
}

// classifyExternalID detects a provider that never deletes, and gives a leaver's inactive entry to the next person of that name.
func (c *userChange) classifyExternalID(e *execution.Context) {
	previous, user, history := c.previous, c.user, c.history
	knownID := cmp.Or(previous.ExternalId, history.ClearedExternalId)
	wasInactive := !previous.Active || e.Summary.Floor < model.Time(history.ReactivatedUnixNanos).Add(reactivationWindow)
	// The provider may have offboarded the user of an incomplete entry, which replay-audit has created, after the export's end.
	mayBeOffboarded := wasInactive || previous.Incomplete
	if mayBeOffboarded && knownID != "" && user.ExternalId != "" && user.ExternalId != knownID {
		areImmutable := !ignoresLetterCase(e, user) ||
			entity.IsGeneratedID(knownID, previous.Target) && entity.IsGeneratedID(user.ExternalId, user.Target)
		if areImmutable || !e.HasRule(migration.UncertainHolderHasDormantRights) {
			c.changesPerson = true
			history.UserGeneration++
		} else if !history.NeverActive {
			c.uncertainty, c.isEntryUncertain = changedNickname, true
		}
	}
	if history.ClearedExternalId = ""; user.ExternalId == "" {
		history.ClearedExternalId = knownID
	}
	if user.Active && !previous.Active {
		history.ReactivatedUnixNanos = int64(e.Summary.Floor)
	}
}

// classifySubject decides whether the subject of c.user belonged to another person.
func (c *userChange) classifySubject(e *execution.Context) {
	user, generation := c.user, c.history.UserGeneration
	released := e.GetSubjectHistory(user.Target)
	hasFormerUser := c.changesSubject && released.FormerEntryId != "" && isOtherUser(released, user, generation)
	mayHaveFormerUser := c.changesSubject && released.FormerEntryId == "" && mayBeTraceOfFormerUser(e, user.Target)
	awaitsAdmin := e.HasRule(migration.UncertainHolderHasDormantRights)
	c.isReuse = hasFormerUser || mayHaveFormerUser && !awaitsAdmin ||
		c.changesName && hasFormerUserInAnyCase(e, user, generation) ||
		c.changesPerson && (!c.changesSubject || !c.changesName && ignoresLetterCase(e, user))
	if c.isReuse || !awaitsAdmin || !c.changesName || released.FormerEntryId != "" {
		return
	}
	suspended := cmp.Or(e.Summary.Access.FindSuspendedSpelling(user.Target), user.Target)
	switch isOffboarded := hasOffboardingSuspension(e, suspended) && e.GetSubjectHistory(suspended).FormerEntryId == ""; {
	case e.GetSuspension(suspended).AwaitsActivation: // No user has had the subject.
	case isOffboarded || mayHaveFormerUser && (e.Summary.GetDataLossTime() != 0 || e.Summary.Access.IsQuarantined()):
		c.uncertainty, c.isSubjectUncertain = cmp.Or(c.uncertainty, earlierOffboarding), true
	case mayHaveFormerUser:
		c.uncertainty, c.isSubjectUncertain = cmp.Or(c.uncertainty, earlierSuspension), true
	}
}

// hasOffboardingSuspension reports whether SCIM has suspended subject. An admin's suspension replaces that record,
// so it counts for a linked subject whose holder has no active user, and may have had one.
func hasOffboardingSuspension(e *execution.Context, subject string) bool {
	if !e.HasRule(migration.LinksOutlastUncertainty) || !e.IsSuspendedByAdmin(subject, "") {
		return e.IsSuspendedByProvisioner(subject, "")
	}
	people, holder := e.GetPersonTable(), findCertainHolder(e, subject)
	// A user that has passed to another person leaves only its link behind.
	_, areLinksKnown := listKnownLinks(e, people.FindPerson(subject))
	return slices.Contains(holder.LinkedSubjects, subject) && (isOffboarded(e, holder, subject) ||
		!areLinksKnown && !slices.ContainsFunc(people.ListUsers(holder), (*pb.DirectoryEntry).GetActive))
}

// classifyActivation exempts the first activation of a person whose entry was created inactive, ahead of its start date.
func (c *userChange) classifyActivation() {
	isFirst := c.previous.Revision == 0 || c.changesPerson || c.history.NeverActive
	if c.user.Active && !c.previous.Active && !isFirst {
		c.uncertainty, c.isEntryUncertain = cmp.Or(c.uncertainty, reactivatedEntry), true
	}
	c.history.NeverActive = isFirst && !c.user.Active
}

// getDormancyCause is c.uncertainty, unless an uncertain subject hides that the entry is reactivated too.
func (c *userChange) getDormancyCause(e *execution.Context) uncertainty {
	if c.isEntryUncertain && c.uncertainty != changedNickname && e.HasRule(migration.LinksOutlastUncertainty) {
		return reactivatedEntry
	}
	return c.uncertainty
}

// mayBeTraceOfFormerUser reports whether subject has a suspension that can be all that
// remains of a user: one that format 2 renamed or deleted, or that a data loss removed.
func mayBeTraceOfFormerUser(e *execution.Context, subject string) bool {
	if e.GetUserTable().GetSize().BeganInFormat4 && e.Summary.GetDataLossTime() == 0 {
		return false // Every user that this directory had has left a history.
	}
	return e.Summary.Access.IsSuspended(subject) &&
		(!e.HasRule(migration.SuspensionsNameProvisioner) || !e.GetSuspension(subject).BeganInFormat4)
}

func isOtherUser(history *wire.StoredSubjectHistory, user *pb.DirectoryEntry, userGeneration uint64) bool {
	return history.FormerEntryId != user.EntryId || history.FormerUserGeneration != userGeneration
}
