package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/writes/quota"
	"polaris.example/grantd/internal/wire"
)

// putUser replaces previous, whose revision is 0 for a new user.
func putUser(e *execution.Context, previous, user *pb.DirectoryEntry) *apierror.Error {
	provisioner, changesSubject := e.Caller.GetSubject(), user.Target != previous.Target
	history, changesPerson := getNextHistory(e, previous, user)
	isReuse := changesPerson && !changesSubject || changesSubject && hasFormerUser(e, user, history.UserGeneration)
	changesName := model.LowercaseASCII(user.Target) != model.LowercaseASCII(previous.Target)
	isReuse = isReuse || changesName && hasFormerUserInAnyCase(e, user, history.UserGeneration)
	isReuse = isReuse || changesPerson && !changesName && ignoresLetterCase(e, user)
	restoresMemberships := user.Active && (changesSubject || !previous.Active || e.IsSuspendedByProvisioner(user.Target, provisioner))
	var endedSubjects []string
	if changesSubject && previous.Revision != 0 {
		endedSubjects = append(endedSubjects, previous.Target)
	}
	if isReuse || !user.Active {
		endedSubjects = append(endedSubjects, user.Target)
	}
	var formerVariants, presentVariants caseVariants
	if changesName {
		formerVariants = findCaseVariants(e, previous)
	}
	// After a change of only the letter case, the variants are the user's own.
	reusesVariants := isReuse && (changesName || changesPerson)
	// A provider finds the entry for a new person by its name. If that changes too, it may be renaming the same person.
	isNewHire := changesPerson && model.LowercaseASCII(user.Name) == model.LowercaseASCII(previous.Name)
	isSuspensionInherited := inheritsSuspension(e, previous, user, formerVariants.subjects, isNewHire)
	if reusesVariants || !user.Active || isSuspensionInherited && changesName {
		presentVariants = findCaseVariants(e, user)
	}
	refusedSubjects := slices.Concat(endedSubjects, formerVariants.subjects, presentVariants.subjects)
	refusal := e.Summary.CheckNotLastAdmin(refusedSubjects...)
	if e.HasRule(migration.SuspensionsFollowPerson) && isSuspensionInherited {
		refusal = e.Summary.CheckNotLastAdmin(append([]string{user.Target}, refusedSubjects...)...)
	}
	refusal = cmp.Or(refusal, formerVariants.checkNotRecoverySubject(e))
	if !user.Active || isSuspensionInherited {
		refusal = cmp.Or(refusal, presentVariants.checkNotRecoverySubject(e))
	}
	var reusedSubjects []string
	var userIDDigest []byte
	if isReuse {
		reusedSubjects, userIDDigest = []string{user.Target}, hashNewUserID(e, user, changesPerson && !changesName)
	}
	if isReuse && changesSubject && !changesPerson {
		refusal = cmp.Or(refusal, checkAmbiguousReuse(e, user, history.UserGeneration))
	}
	if reusesVariants {
		reusedSubjects = append(reusedSubjects, presentVariants.listReusedSubjects(e)...)
	}
	for _, subject := range reusedSubjects {
		refusal = cmp.Or(refusal, checkReuse(e, subject))
	}
	if restoresMemberships && !changesPerson {
		refusal = cmp.Or(refusal, quota.CheckQuotaHeadroom(e, len(e.GetAssignments(user.EntryId).Groups)))
	}
	if refusal != nil {
		return refusal
	}

	keepUnattributedSuspension(e, previous)
	if e.HasRule(migration.SuspensionsFollowPerson) && user.ExternalId != previous.ExternalId {
		// A suspension from before Format4 is tied to its person only by this entry.
		findCaseVariants(e, previous).recordSuspensions(e, previous)
		e.RecordSuspendedUser(previous.ExternalId, previous.Target)
	}
	if changesPerson && previous.Active && e.Summary.Access.IsSuspended(user.Target) {
		// Without a new suspension, only this event shows replay-audit that the entry has passed to another person.
		recordRevocation(e, user.Target)
	}
	for _, subject := range endedSubjects {
		suspendAsProvisioner(e, subject)
	}
	formerVariants.endAccess(e)
	if changesSubject {
		e.ReleaseSubject(previous)
		formerVariants.releaseName(e, previous)
	}
	for _, subject := range reusedSubjects {
		resetSubject(e, subject, userIDDigest)
	}
	if isSuspensionInherited {
		recordSuspension(e, user.Target, "SCIM: an admin suspended this user under an earlier name", false)
	}
	presentVariants.endAccess(e)
	if reusesVariants {
		presentVariants.completeReuse(e, userIDDigest)
	} else if changesSubject {
		reinstateOwnSpellings(e, user, history.UserGeneration)
	}
	if changesPerson {
		e.DeleteAssignments(user.EntryId)
	}
	if previous.Revision != 0 {
		e.PutEntryHistory(user, history)
	}
	if previous.Revision == 0 || changesPerson {
		e.PutAssignments(user.EntryId, &wire.StoredAssignments{Migrated: true})
	}
	e.PutProvisionedEntry(previous, user)
	if previous.Active && !user.Active {
		e.RecordEntryRemoval(user, "")
	}
	if user.Active {
		reinstateAsProvisioner(e, user.Target)
	}
	if user.Active && !e.Summary.Access.IsSuspended(user.Target) {
		e.AdmitCaseVariants(user.Target)
	}
	if restoresMemberships {
		restoreMemberships(e, user, e.Caller)
	}
	return nil
}

// inheritsSuspension reports whether an admin has suspended the same person under another subject:
// the entry's previous one, or that of another entry with the same external ID, which may be deleted.
func inheritsSuspension(e *execution.Context, previous, user *pb.DirectoryEntry, formerVariants []string, isNewHire bool) bool {
	if isNewHire {
		previous, formerVariants = &pb.DirectoryEntry{}, nil
	}
	subjects := append([]string{previous.Target}, formerVariants...)
	if user.ExternalId != previous.ExternalId {
		subjects = append(subjects, e.GetSuspendedUserSubject(user.ExternalId))
		if e.HasRule(migration.SuspensionsFollowPerson) {
			subjects = append(subjects, e.GetUserTable().GetEntry(pb.DirectoryEntry_EXTERNAL_ID, user.ExternalId).Target)
		}
	}
	isSuspendedByAdmin := func(subject string) bool { return e.IsSuspendedByAdmin(subject, e.Caller.GetSubject()) }
	return !isSuspendedByAdmin(user.Target) && (slices.ContainsFunc(subjects, isSuspendedByAdmin) || hasUnattributedSuspension(e, previous))
}

// hasUnattributedSuspension reports whether an active user has a provisioner's suspension
// from before Format4. That names no provisioner, but the user's own would have deactivated it.
func hasUnattributedSuspension(e *execution.Context, user *pb.DirectoryEntry) bool {
	return e.HasRule(migration.SuspensionsNameProvisioner) && user.Active && e.IsSuspendedByProvisioner(user.Target, "")
}

// keepUnattributedSuspension makes such a suspension an admin's. It must precede a change of user.
func keepUnattributedSuspension(e *execution.Context, user *pb.DirectoryEntry) {
	if hasUnattributedSuspension(e, user) {
		e.PutSuspension(user.Target, false, "")
	}
}

func deprovisionUser(e *execution.Context, user *pb.DirectoryEntry, keepsEntry bool) *apierror.Error {
	variants := findCaseVariants(e, user)
	subjects := append([]string{user.Target}, variants.subjects...)
	if refusal := cmp.Or(e.Summary.CheckNotLastAdmin(subjects...), variants.checkNotRecoverySubject(e)); refusal != nil {
		return refusal
	}
	keepUnattributedSuspension(e, user)
	suspendAsProvisioner(e, user.Target)
	variants.endAccess(e)
	if !keepsEntry {
		for _, subject := range subjects {
			removeRoles(e, subject)
		}
		variants.releaseName(e, user)
		variants.recordSuspensions(e, user)
		e.DeleteProvisionedEntry(user)
		return nil
	}
	inactive := proto.CloneOf(user)
	inactive.Active = false
	e.PutProvisionedEntry(user, inactive)
	e.RecordEntryRemoval(user, "")
	return nil
}

// suspendAsProvisioner skips a suspended subject, which has nothing to end.
func suspendAsProvisioner(e *execution.Context, subject string) {
	if !e.Summary.Access.IsSuspended(subject) {
		recordSuspension(e, subject, provisioningReason, true)
	}
}

// reinstateAsProvisioner skips a subject without a suspension that the caller can end.
func reinstateAsProvisioner(e *execution.Context, subject string) {
	if e.IsSuspendedByProvisioner(subject, e.Caller.GetSubject()) {
		request := &pb.SuspensionRequest{Subject: subject, Reason: provisioningReason}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}}, func() { reinstateSubject(e, subject) })
	}
}

func recordSuspension(e *execution.Context, subject, reason string, isByProvisioner bool) {
	request := &pb.SuspensionRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}}, func() {
		suspendSubject(e, request, isByProvisioner, "")
	})
}

func recordRevocation(e *execution.Context, subject string) {
	recordRevocationWithReason(e, subject, provisioningReason)
}

func recordRevocationWithReason(e *execution.Context, subject, reason string) {
	request := &pb.RevokeSubjectRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}, func() {
		endGrantsAndRequests(e, subject, reason)
	})
}
