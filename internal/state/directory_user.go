package state

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// isSuspendedByProvisioner reports whether only a provisioner has suspended subject.
func (r *storeReader) isSuspendedByProvisioner(subject string) bool {
	var suspension wire.StoredSuspension
	r.getValue(newSuspensionKey(subject), &suspension)
	return suspension.ByProvisioner
}

func (r *storeReader) isSuspendedByAdmin(subject string) bool {
	return r.summary.Access.IsSuspended(subject) && !r.isSuspendedByProvisioner(subject)
}

// userWriter makes a subject's suspension and memberships match its user's entry, in the write that changes the entry.
type userWriter struct{ *execution }

// putUser replaces previous, whose revision is 0 for a new user.
func (w userWriter) putUser(previous, user *pb.DirectoryEntry) *apierror.Error {
	changesSubject := user.Target != previous.Target
	isReuse := changesSubject && w.hasFormerHolder(user)
	restoresMemberships := user.Active && (changesSubject || !previous.Active || w.isSuspendedByProvisioner(user.Target))
	var endedSubjects []string
	if changesSubject && previous.Revision != 0 {
		endedSubjects = append(endedSubjects, previous.Target)
	}
	if isReuse || !user.Active {
		endedSubjects = append(endedSubjects, user.Target)
	}
	refusal := w.summary.Access.CheckNotLastAdmin(endedSubjects...)
	if isReuse {
		refusal = cmp.Or(refusal, w.checkReuse(user.Target))
	}
	if restoresMemberships {
		refusal = cmp.Or(refusal, w.checkQuotaHeadroom(len(w.getAssignments(user.EntryId).Groups)))
	}
	if refusal != nil {
		return refusal
	}

	for _, subject := range endedSubjects {
		w.suspendAsProvisioner(subject)
	}
	if changesSubject {
		w.releaseSubject(previous)
	}
	if isReuse {
		w.resetSubject(user.Target)
	}
	if w.inheritsSuspension(previous, user) {
		w.recordSuspension(user.Target, "SCIM: an admin suspended this user under an earlier name", false)
	}
	if previous.Revision == 0 {
		assignmentWriter(w).putAssignments(user.EntryId, &wire.StoredAssignments{Migrated: true})
	}
	w.storeDirectoryEntry(previous, user)
	if user.Active && w.isSuspendedByProvisioner(user.Target) {
		request := &pb.SuspensionRequest{Subject: user.Target, Reason: directoryReason}
		w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}}, func() {
			reinstateSubject(w.execution, user.Target)
		})
	}
	if restoresMemberships {
		assignmentWriter(w).restoreMemberships(user, w.caller)
	}
	return nil
}

// inheritsSuspension reports whether an admin has suspended the same person under another subject:
// the entry's previous one, or that of a deleted entry with the same external ID.
func (w userWriter) inheritsSuspension(previous, user *pb.DirectoryEntry) bool {
	var deleted wire.StoredSuspendedUser
	if user.ExternalId != previous.ExternalId {
		w.getValue(newDirectoryInfixKey(infixSuspendedUser, user.ExternalId), &deleted)
	}
	return !w.isSuspendedByAdmin(user.Target) && (w.isSuspendedByAdmin(previous.Target) || w.isSuspendedByAdmin(deleted.Subject))
}

func (w userWriter) deprovisionUser(user *pb.DirectoryEntry, keepsEntry bool) *apierror.Error {
	if refusal := w.summary.Access.CheckNotLastAdmin(user.Target); refusal != nil {
		return refusal
	}
	w.suspendAsProvisioner(user.Target)
	if !keepsEntry {
		w.removeRoles(user.Target)
		w.deleteDirectoryEntry(user)
		return nil
	}
	inactive := proto.CloneOf(user)
	inactive.Active = false
	w.storeDirectoryEntry(user, inactive)
	return nil
}

// recordDeletion keeps what a later user with the same subject or external ID is judged by.
func (w userWriter) recordDeletion(user *pb.DirectoryEntry) {
	if !w.hasFormat3() {
		return
	}
	w.releaseSubject(user)
	if user.ExternalId != "" && w.isSuspendedByAdmin(user.Target) {
		w.putValue(newDirectoryInfixKey(infixSuspendedUser, user.ExternalId), &wire.StoredSuspendedUser{Subject: user.Target})
	}
}

// suspendAsProvisioner skips a suspended subject, which has nothing to end.
func (w userWriter) suspendAsProvisioner(subject string) {
	if !w.summary.Access.IsSuspended(subject) {
		w.recordSuspension(subject, directoryReason, true)
	}
}

func (w userWriter) recordSuspension(subject, reason string, isByProvisioner bool) {
	request := &pb.SuspensionRequest{Subject: subject, Reason: reason}
	w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}}, func() {
		suspendSubject(w.execution, request, isByProvisioner)
	})
}
