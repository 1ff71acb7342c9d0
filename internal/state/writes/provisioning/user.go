package provisioning

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/writes/quota"
	"polaris.example/grantd/internal/wire"
)

// putUser replaces previous, whose revision is 0 for a new user.
func putUser(e *execution.Context, previous, user *pb.DirectoryEntry) *apierror.Error {
	provisioner, changesSubject := e.Caller.GetSubject(), user.Target != previous.Target
	history, changesPerson := getNextHistory(e, previous, user)
	isReuse := changesPerson && !changesSubject || changesSubject && hasFormerUser(e, user, history.UserGeneration)
	restoresMemberships := user.Active && (changesSubject || !previous.Active || e.IsSuspendedByProvisioner(user.Target, provisioner))
	var endedSubjects []string
	if changesSubject && previous.Revision != 0 {
		endedSubjects = append(endedSubjects, previous.Target)
	}
	if isReuse || !user.Active {
		endedSubjects = append(endedSubjects, user.Target)
	}
	refusal := e.Summary.CheckNotLastAdmin(endedSubjects...)
	if e.HasFormat4() && inheritsSuspension(e, previous, user) {
		refusal = e.Summary.CheckNotLastAdmin(append([]string{user.Target}, endedSubjects...)...)
	}
	if isReuse {
		refusal = cmp.Or(refusal, checkReuse(e, user.Target))
	}
	if restoresMemberships && !changesPerson {
		refusal = cmp.Or(refusal, quota.CheckQuotaHeadroom(e, len(e.GetAssignments(user.EntryId).Groups)))
	}
	if refusal != nil {
		return refusal
	}

	for _, subject := range endedSubjects {
		suspendAsProvisioner(e, subject)
	}
	if changesSubject {
		e.ReleaseSubject(previous)
	}
	if isReuse {
		resetSubject(e, user.Target)
	}
	if inheritsSuspension(e, previous, user) {
		recordSuspension(e, user.Target, "SCIM: an admin suspended this user under an earlier name", false)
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
	if user.Active && e.IsSuspendedByProvisioner(user.Target, provisioner) {
		request := &pb.SuspensionRequest{Subject: user.Target, Reason: provisioningReason}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}}, func() {
			reinstateSubject(e, user.Target)
		})
	}
	if restoresMemberships {
		restoreMemberships(e, user, e.Caller)
	}
	return nil
}

// inheritsSuspension reports whether an admin has suspended the same person under another subject:
// the entry's previous one, or that of a deleted entry with the same external ID.
func inheritsSuspension(e *execution.Context, previous, user *pb.DirectoryEntry) bool {
	provisioner, deletedSubject := e.Caller.GetSubject(), ""
	if user.ExternalId != previous.ExternalId {
		deletedSubject = e.GetSuspendedUserSubject(user.ExternalId)
	}
	return !e.IsSuspendedByAdmin(user.Target, provisioner) &&
		(e.IsSuspendedByAdmin(previous.Target, provisioner) || e.IsSuspendedByAdmin(deletedSubject, provisioner))
}

func deprovisionUser(e *execution.Context, user *pb.DirectoryEntry, keepsEntry bool) *apierror.Error {
	if refusal := e.Summary.CheckNotLastAdmin(user.Target); refusal != nil {
		return refusal
	}
	suspendAsProvisioner(e, user.Target)
	if !keepsEntry {
		removeRoles(e, user.Target)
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

func recordSuspension(e *execution.Context, subject, reason string, isByProvisioner bool) {
	request := &pb.SuspensionRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}}, func() {
		suspendSubject(e, request, isByProvisioner, "")
	})
}
