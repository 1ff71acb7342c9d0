package state

import (
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// suspensionOperation is what suspending and reinstating have in common.
type suspensionOperation struct{ *pb.SuspensionRequest }

func (o suspensionOperation) validate() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

type suspendSubjectOperation struct{ suspensionOperation }

// execute revokes the subject's grants for good, so checks need not know about suspensions.
func (o suspendSubjectOperation) execute(e *execution) *apierror.Error {
	if refusal := requireAdminOrProvisioner(e, "suspend a subject"); refusal != nil {
		return refusal
	}
	if refusal := e.summary.Access.CheckNotLastAdmin(o.Subject); refusal != nil {
		return refusal
	}
	suspendSubject(e, o.SuspensionRequest, !e.summary.Access.HasRole(e.caller, access.RoleAdmin))
	return nil
}

func suspendSubject(e *execution, request *pb.SuspensionRequest, isByProvisioner bool) {
	assignmentWriter{e}.migrateAssignments(request.Subject)
	e.grantWriter.revokeSubject(request.Subject)
	pending := e.requests.listPendingRequests(request.Subject)
	e.recordRemoval(&pb.Removal{Matched: len(pending) > 0, RequestCount: uint32(len(pending))})
	for _, q := range pending {
		e.requestWriter.closeRequest(q, pb.AccessRequest_REVOKED, request.Reason)
		e.putValue(newRequestKey(q.id), q.stored)
	}
	// An admin's suspension replaces a provisioner's, and never the reverse.
	if !isByProvisioner || !e.summary.Access.IsSuspended(request.Subject) {
		e.putValue(newSuspensionKey(request.Subject), &wire.StoredSuspension{ByProvisioner: isByProvisioner})
	}
	e.getMutableAccess().SuspendSubject(request.Subject)
	e.change.Kind = pb.Change_SUBJECT_SUSPENDED
}

type reinstateSubjectOperation struct{ suspensionOperation }

func (o reinstateSubjectOperation) execute(e *execution) *apierror.Error {
	if refusal := e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "reinstate a subject"); refusal != nil {
		return refusal
	}
	if !e.summary.Access.IsSuspended(o.Subject) {
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is not suspended", model.Quote(o.Subject))
	}
	reinstateSubject(e, o.Subject)
	assignmentWriter{e}.restoreAfterReinstatement(o.Subject)
	return nil
}

func reinstateSubject(e *execution, subject string) {
	e.getMutableAccess().ReinstateSubject(subject)
	e.deleteValue(newSuspensionKey(subject))
	e.change.Kind, e.isSecurityEvent = pb.Change_SUBJECT_REINSTATED, true
}

// suspensionRemainder ends the description of a suspension.
const suspensionRemainder = "; the root grants that it issued, the members that it added, its roles and its group administration remain"

func (o suspendSubjectOperation) describeRemoval(r *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	if r.countRevokedGrants(o.Subject, result, removal); !hasEndedAccess(removal) && removal.RequestCount == 0 {
		return describeNoMatch("%q is suspended, but had no active grant or pending request; subjects are matched exactly"+
			suspensionRemainder, o.Subject)
	}
	return describeMatch(removal, "suspended %q, and ended %s and %s, and any grant that it delegated"+suspensionRemainder,
		o.Subject, formatGrantCount(removal), formatCount(removal.RequestCount, "pending request"))
}
