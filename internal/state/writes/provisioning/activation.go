package provisioning

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// An unconfirmed activation may separate two holders of one entry. Until an admin has decided it, a
// suspension covers both holders, and no right and no reinstatement passes from one to the other.

// maxUnconfirmedActivationCount bounds the dormant rights of one user. A further activation merges the two oldest.
const maxUnconfirmedActivationCount = 32

// getLatestActivation returns nil if history has no unconfirmed activation.
func getLatestActivation(history *wire.StoredEntryHistory) *wire.StoredActivation {
	if count := len(history.UnconfirmedActivations); count > 0 {
		return history.UnconfirmedActivations[count-1]
	}
	return nil
}

// recordActivation updates the unconfirmed activations in c.history. A provider can send a new holder's
// external ID and its activation in separate requests, so all changes between two deactivations count as one.
func (c *userChange) recordActivation(e *execution.Context) {
	history := c.history
	if c.changesPerson {
		history.UnconfirmedActivations = nil
	}
	latest := getLatestActivation(history)
	if latest != nil && c.previous.Active && !c.user.Active {
		latest.HasEnded = true
	}
	switch {
	case c.uncertainty == noUncertainty:
	case latest == nil || latest.HasEnded && latest.Index < e.Summary.Index:
		history.UnconfirmedActivations = append(history.UnconfirmedActivations,
			&wire.StoredActivation{Index: e.Summary.Index, UnixNanos: int64(e.Summary.Floor)})
	case c.user.Active && !c.previous.Active:
		// What an admin has linked to the inactive user may have been the earlier holder's.
		latest.HasEnded, latest.LaterSubjects = false, nil
	}
	c.extendsActivation = c.uncertainty != noUncertainty && latest == getLatestActivation(history)
}

// hasSeveralEarlierHolders reports whether the latest activation of c.user now separates it from the holder of a
// linked subject and from another one, such as that of the entry. One confirmation cannot decide both.
func (c *userChange) hasSeveralEarlierHolders() bool {
	return (c.isEntryUncertain || c.extendsActivation) && getLatestActivation(c.history).GetJoinsEarlierHolder()
}

// recordOffboardedSubject keeps the subject that has the rights of an inactive user through renames, until its activation.
func (c *userChange) recordOffboardedSubject() {
	history := c.history
	switch c.offboardedSubject = history.OffboardedSubject; {
	case c.user.Active || c.changesPerson:
		history.OffboardedSubject = ""
	case c.changesName && history.OffboardedSubject == "":
		history.OffboardedSubject = c.previous.Target
	}
}

// dormantName is a subject of a user, and the activation that makes its rights dormant.
type dormantName struct {
	personName
	activation *wire.StoredActivation
	cause      uncertainty
}

func (p *userPlan) planDormancy(e *execution.Context) {
	// A user that takes back an earlier name of its entry finds there the rights of whoever had the entry then.
	if released := findFormerUserInAnyCase(e, p.user); p.changesName && !p.isReuse && released.FormerEntryId == p.user.EntryId {
		activations := p.history.UnconfirmedActivations
		if index := slices.IndexFunc(activations, func(a *wire.StoredActivation) bool { return a.Index >= released.ReleasedIndex }); index >= 0 {
			name := personName{p.user.Target, findCaseVariants(e, p.user)}
			p.dormantNames = append(p.dormantNames, dormantName{name, activations[index], reactivatedEntry})
		}
	}
	if p.uncertainty == noUncertainty {
		return
	}
	var names personNames
	if p.previous.Revision != 0 && !p.changesPerson {
		if p.isOwnFormerName(e, p.offboardedSubject) {
			names = listNames(e, []string{p.offboardedSubject})
		}
		if p.changesName && !p.previous.Active {
			names = append(names, personName{p.previous.Target, p.formerVariants})
		}
	}
	if !p.isReuse {
		names = append(names, personName{p.user.Target, findCaseVariants(e, p.user)})
	}
	for _, name := range names {
		p.dormantNames = append(p.dormantNames, dormantName{name, getLatestActivation(p.history), p.getDormancyCause(e)})
	}
}

// isOwnFormerName reports whether p.user has released subject, and it still belongs to p.person and to no other user.
func (p *userPlan) isOwnFormerName(e *execution.Context, subject string) bool {
	isSameName := func(other string) bool { return model.LowercaseASCII(other) == model.LowercaseASCII(subject) }
	return slices.ContainsFunc(p.person.GetDirectorySubjects(), isSameName) && e.GetPersonTable().FindUser(subject).Revision == 0 &&
		!isOtherUser(e.GetSubjectHistory(subject), p.user, p.history.UserGeneration)
}

// splitAtActivation divides person into the subjects of the present holder of user, and the others.
func splitAtActivation(
	e *execution.Context, person *pb.Person, user *pb.DirectoryEntry, activation *wire.StoredActivation,
) (present, earlier *pb.Person) {
	return splitPerson(e, person, append([]string{user.Target}, activation.GetLaterSubjects()...))
}

// findCertainHolder returns the part of the person of subject that no unconfirmed activation separates from subject.
func findCertainHolder(e *execution.Context, subject string) *pb.Person {
	people := e.GetPersonTable()
	person := people.FindPerson(subject)
	if people.IsUndecided(person) {
		person, _ = splitPerson(e, person, []string{subject})
	}
	for _, user := range people.ListUsers(person) {
		for _, activation := range slices.Backward(e.GetEntryHistory(user).UnconfirmedActivations) {
			present, earlier := splitAtActivation(e, person, user, activation)
			if person = earlier; hasSubject(e, present, subject) {
				person = present
				break
			}
			if !e.HasRule(migration.LinksOutlastUncertainty) {
				break
			}
		}
	}
	return person
}

// findWholeHolder is findCertainHolder, together with the holders that a token ID shows to be the same.
func findWholeHolder(e *execution.Context, subject string) *pb.Person {
	return e.GetPersonTable().FindWholePerson(subject, func(other string) *pb.Person { return findTokenHolder(e, subject, other) })
}

// findTokenHolder returns the holder of other, which is subject or shares a token ID with its holder. The token IDs
// of an unconfirmed user can be those of its earlier holder, so they join nobody.
func findTokenHolder(e *execution.Context, subject, other string) *pb.Person {
	people := e.GetPersonTable()
	users := slices.Concat(people.ListUsers(people.FindPerson(subject)), people.ListUsers(people.FindPerson(other)))
	if other != subject && slices.ContainsFunc(users, people.IsUnconfirmed) {
		return &pb.Person{}
	}
	return findCertainHolder(e, other)
}

// updateLatestActivations applies updateActivation to the latest activation of each unconfirmed one of users.
func updateLatestActivations(e *execution.Context, users []*pb.DirectoryEntry, updateActivation func(*wire.StoredActivation)) {
	for _, user := range users {
		history := e.GetEntryHistory(user)
		if latest := getLatestActivation(history); latest != nil {
			updateActivation(latest)
			e.Directory.PutEntryHistory(user, history)
		}
	}
}

// recordLaterSubjects records that subjects have joined the present holders of users.
func recordLaterSubjects(e *execution.Context, users []*pb.DirectoryEntry, subjects []string) {
	updateLatestActivations(e, users, func(activation *wire.StoredActivation) {
		isRepeated := func(subject string) bool { return slices.Contains(subjects, subject) }
		all := append(slices.DeleteFunc(activation.LaterSubjects, isRepeated), entity.SortDistinct(subjects)...)
		activation.LaterSubjects = all[max(0, len(all)-2*tables.MaxPersonSubjectCount):]
	})
}

// cancelReinstatements accompanies a new suspension of person, which no confirmation may end.
func cancelReinstatements(e *execution.Context, person *pb.Person) {
	for _, user := range e.GetPersonTable().ListUsers(person) {
		if history := e.GetEntryHistory(user); len(history.UnconfirmedActivations) > 0 {
			for _, activation := range history.UnconfirmedActivations {
				activation.IsReinstated = false
			}
			e.Directory.PutEntryHistory(user, history)
		}
	}
}
