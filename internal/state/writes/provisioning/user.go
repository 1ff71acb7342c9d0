package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// putUser replaces previous, whose revision is 0 for a new user.
func putUser(e *execution.Context, previous, user *pb.DirectoryEntry) *apierror.Error {
	plan := planEffects(e, classifyChange(e, previous, user))
	if refusal := plan.checkEffects(e); refusal != nil {
		return refusal
	}
	plan.applyEffects(e)
	return nil
}

// hasUnattributedSuspension reports whether an active user has a provisioner's suspension
// from before Format4. That names no provisioner, but the user's own would have deactivated it.
func hasUnattributedSuspension(e *execution.Context, user *pb.DirectoryEntry) bool {
	return e.HasRule(migration.SuspensionsNameProvisioner) && user.Active && e.IsSuspendedByProvisioner(user.Target, "")
}

// keepUnattributedSuspension makes such a suspension an admin's. It must precede a change of user.
func keepUnattributedSuspension(e *execution.Context, user *pb.DirectoryEntry) {
	if hasUnattributedSuspension(e, user) {
		e.Policy.PutSuspension(user.Target, false, "")
	}
}

func deprovisionUser(e *execution.Context, user *pb.DirectoryEntry, keepsEntry bool) *apierror.Error {
	variants, links := findCaseVariants(e, user), listDeactivatedLinks(e, user)
	if keepsEntry && e.GetEntryHistory(user).NeverActive {
		// A provider repeats active=false with each update of a user that has not started yet.
		links = slices.DeleteFunc(links, func(name personName) bool { return e.GetSuspension(name.subject).AwaitsActivation })
	}
	subjects := append([]string{user.Target}, variants.subjects...)
	if refusal := cmp.Or(e.Summary.CheckNotLastAdmin(append(links.listSubjects(), subjects...)...),
		variants.checkNotRecoverySubject(e), links.checkNotRecoverySubject(e), links.checkPositions(e)); refusal != nil {
		return refusal
	}
	keepUnattributedSuspension(e, user)
	suspendAsProvisioner(e, user.Target)
	variants.endAccess(e)
	links.suspendAsProvisioner(e)
	if !keepsEntry {
		for _, subject := range subjects {
			removeRoles(e, subject)
		}
		variants.releaseName(e, user)
		variants.recordSuspensions(e, user)
		deleteUser(e, user)
		return nil
	}
	inactive := proto.CloneOf(user)
	inactive.Active = false
	e.Directory.PutProvisionedEntry(user, inactive)
	e.Directory.RecordEntryRemoval(user, "")
	if user.Active {
		updateLatestActivations(e, []*pb.DirectoryEntry{user}, func(activation *wire.StoredActivation) { activation.HasEnded = true })
	}
	return nil
}

func deleteUser(e *execution.Context, user *pb.DirectoryEntry) {
	people := e.GetPersonWriter()
	wasUnconfirmed := people.IsUnconfirmed(user)
	people.DeleteDormancies(people.ListUserDormancies(user))
	e.Directory.DeleteProvisionedEntry(user)
	if wasUnconfirmed {
		person := people.FindPerson(user.Target)
		people.MarkUndecided(person)
		people.IndexUnconfirmedPerson(person)
	}
}

// suspendAsProvisioner records no event for a suspended subject, which has nothing to end.
func suspendAsProvisioner(e *execution.Context, subject string) {
	if !e.Summary.Access.IsSuspended(subject) {
		recordSuspension(e, subject, provisioningReason, true, "")
	} else {
		e.Policy.SetAwaitsActivation(subject, false)
	}
}

// reinstateAsProvisioner skips a subject without a suspension that the caller can end.
func reinstateAsProvisioner(e *execution.Context, subject string) {
	if e.IsSuspendedByProvisioner(subject, e.Caller.GetSubject()) {
		recordReinstatement(e, subject, provisioningReason)
	}
}

func recordReinstatement(e *execution.Context, subject, reason string) {
	request := &pb.SuspensionRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_ReinstateSubject{ReinstateSubject: request}}, func() { reinstateSubject(e, subject) })
}

func recordSuspension(e *execution.Context, subject, reason string, isByProvisioner bool, provisioner string) {
	request := &pb.SuspensionRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: request}}, func() {
		suspendSubject(e, request, isByProvisioner, provisioner)
	})
}

func recordRevocation(e *execution.Context, subject, reason string) {
	request := &pb.RevokeSubjectRequest{Subject: subject, Reason: reason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}, func() {
		endGrantsAndRequests(e, subject, reason)
	})
}
