package provisioning

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
)

// planInactiveLinks suspends the subjects that an admin has linked to the name that an inactive user takes.
// No ConfirmPerson follows the first activation of a user, so p.history lists them until then.
func (p *userPlan) planInactiveLinks(e *execution.Context) {
	history := p.history
	if !p.changesPerson && p.user.Active && p.uncertainty == noUncertainty {
		p.reinstatedLinks = history.SuspendedLinks
	}
	if p.changesPerson || p.user.Active {
		history.SuspendedLinks = nil
	}
	if p.user.Active || !p.changesSubject {
		return
	}
	for _, name := range p.listJoinedLinks(e) {
		p.offboardedNames = append(p.offboardedNames, name)
		if history.NeverActive && !e.Summary.Access.IsSuspendedInAnyCase(name.subject) {
			history.SuspendedLinks = append(history.SuspendedLinks, name.subject)
		}
	}
	history.SuspendedLinks = history.SuspendedLinks[max(0, len(history.SuspendedLinks)-2*tables.MaxPersonSubjectCount):]
}

// listJoinedLinks returns the linked subjects that p.person gains with the subject of p.user, unless it has another active user.
func (p *userPlan) listJoinedLinks(e *execution.Context) (names personNames) {
	if hasOtherActiveUser(e, p.person, p.user) || p.joinsActiveUser(e) {
		return nil
	}
	for _, holder := range append([]*pb.Person{p.subjectHolder}, p.spellingHolders...) {
		if !p.isJoined(holder) || len(holder.LinkedSubjects) == 0 {
			continue
		}
		for _, name := range listOffboardedLinks(e, &pb.DirectoryEntry{EntryId: p.user.EntryId, Target: holder.LinkedSubjects[0]}) {
			isOwnName := name.subject == p.user.Target ||
				ignoresLetterCase(e, p.user) && model.LowercaseASCII(name.subject) == model.LowercaseASCII(p.user.Target)
			if !isOwnName && !slices.ContainsFunc(names, func(other personName) bool { return other.subject == name.subject }) {
				names = append(names, name)
			}
		}
	}
	return names
}

// reinstateLinks skips the subjects that an admin has since suspended or unlinked.
func (p *userPlan) reinstateLinks(e *execution.Context) {
	if len(p.reinstatedLinks) == 0 {
		return
	}
	for _, subject := range findWholeHolder(e, p.user.Target).LinkedSubjects {
		if slices.Contains(p.reinstatedLinks, subject) {
			reinstateAsProvisioner(e, subject)
		}
	}
}
