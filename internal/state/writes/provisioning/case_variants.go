package provisioning

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// caseVariants are the subjects that differ from a user's only in ASCII letter case. SCIM's userName ignores the case, so
// the provider's tokens may spell it differently. An offboarding ends them all. Access never passes from one to another.
type caseVariants struct {
	// target is the user's subject, or empty if its letter case matters.
	target string
	// subjects has the variants that can hold something.
	subjects []string
}

// ignoresLetterCase is false for a subject that is formed from the external ID.
func ignoresLetterCase(e *execution.Context, user *pb.DirectoryEntry) bool {
	return e.HasRule(migration.OffboardingIgnoresCase) && tables.IsNamedByUserName(user)
}

func findCaseVariants(e *execution.Context, user *pb.DirectoryEntry) caseVariants {
	if !ignoresLetterCase(e, user) {
		return caseVariants{}
	}
	variants := caseVariants{target: user.Target}
	for _, subject := range e.Spellings.ListCaseVariants(user.Target) {
		if owner := e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject); owner.Revision != 0 && owner.EntryId != user.EntryId {
			return caseVariants{}
		}
		variants.subjects = append(variants.subjects, subject)
	}
	return variants
}

// checkNotRecoverySubject fails during a quarantine if a variant is the subject of the only certificate that can end it.
func (v caseVariants) checkNotRecoverySubject(e *execution.Context) *apierror.Error {
	subject := e.Summary.Access.GetRecoverySubject()
	if subject == v.target || model.LowercaseASCII(subject) != model.LowercaseASCII(v.target) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "subject",
		"the suspension of %s would refuse the recovery certificate of %s, so it must follow accept-grants",
		model.Quote(v.target), model.Quote(subject))
}

// endAccess follows the suspension of v.target.
func (v caseVariants) endAccess(e *execution.Context) { v.endAccessWithReason(e, provisioningReason) }

func (v caseVariants) endAccessWithReason(e *execution.Context, reason string) {
	if v.target == "" {
		return
	}
	for _, subject := range v.subjects {
		recordRevocation(e, subject, reason)
	}
	// This ends the requests from before Format4 without a closure, so it must follow the loop.
	e.Spellings.RefuseCaseVariants(v.target)
}

// releaseName records user as the former one of the lowercase subject, which stands for all spellings.
func (v caseVariants) releaseName(e *execution.Context, user *pb.DirectoryEntry) {
	if v.target != "" {
		e.Directory.ReleaseSubject(&pb.DirectoryEntry{
			Kind: user.Kind, EntryId: user.EntryId, Revision: user.Revision, Target: model.LowercaseASCII(v.target),
		})
	}
}

func hasFormerUserInAnyCase(e *execution.Context, user *pb.DirectoryEntry, userGeneration uint64) bool {
	if !ignoresLetterCase(e, user) {
		return false
	}
	history := findFormerUserInAnyCase(e, user)
	return history.FormerEntryId != "" && isOtherUser(history, user, userGeneration)
}

// findFormerUserInAnyCase returns the history that names the last user to give up the subject of user. It is empty if there is none.
func findFormerUserInAnyCase(e *execution.Context, user *pb.DirectoryEntry) *wire.StoredSubjectHistory {
	if !ignoresLetterCase(e, user) {
		return e.GetSubjectHistory(user.Target)
	}
	// Before format 4, only the exact subject got a history.
	for _, subject := range append([]string{model.LowercaseASCII(user.Target), user.Target}, e.Spellings.ListCaseVariants(user.Target)...) {
		if history := e.GetSubjectHistory(subject); history.FormerEntryId != "" {
			return history
		}
	}
	return &wire.StoredSubjectHistory{}
}

// reinstateOwnSpellings follows a rename, which can return user to a name that it had in another letter case.
func reinstateOwnSpellings(e *execution.Context, user *pb.DirectoryEntry, userGeneration uint64) {
	for _, subject := range findCaseVariants(e, user).subjects {
		if !isOtherUser(e.GetSubjectHistory(subject), user, userGeneration) {
			reinstateAsProvisioner(e, subject)
		}
	}
}

// recordSuspensions lets an admin's suspension of a variant follow user to a later entry.
func (v caseVariants) recordSuspensions(e *execution.Context, user *pb.DirectoryEntry) {
	for _, subject := range v.subjects {
		e.Directory.RecordSuspendedUser(user.ExternalId, subject)
	}
}

// maxEntitlementSpellingCount bounds the variants that a reuse takes from entitlements.
const maxEntitlementSpellingCount = 8

// listReusedSubjects returns v.subjects, and the variants that only entitlements name.
func (v caseVariants) listReusedSubjects(e *execution.Context) []string {
	if v.target == "" {
		return nil
	}
	var named []string
	lowercase := model.LowercaseASCII(v.target)
	addVariants := func(subjects ...string) {
		for _, subject := range subjects {
			if subject != v.target && strings.EqualFold(subject, lowercase) && model.LowercaseASCII(subject) == lowercase {
				named = append(named, subject)
			}
		}
	}
	e.CountExpansionSteps(e.Summary.GetEntitlementCount() / entitlementsPerStep)
	for source := range e.Summary.WalkEntitlements() {
		addVariants(source.GetRequesters().GetSubjects()...)
		addVariants(source.GetApprovers().GetSubjects()...)
		addVariants(source.ResolveAuthor().GetSubject())
		if e.HasRule(migration.DormancyCoversEveryAppointment) {
			addVariants(source.Delegates...)
		}
	}
	named = entity.SortDistinct(named)
	return entity.SortDistinct(slices.Concat(v.subjects, named[:min(len(named), maxEntitlementSpellingCount)]))
}

// completeReuse refuses the earlier credentials of every spelling, and then admits the new user's.
func (v caseVariants) completeReuse(e *execution.Context, userIDDigest []byte) {
	if v.target != "" {
		e.Directory.PutReuse(access.GetAnyCaseKey(v.target), newReuse(e, userIDDigest))
	}
	for _, subject := range v.subjects {
		reinstateAsProvisioner(e, subject)
	}
}
