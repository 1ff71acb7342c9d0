package provisioning

import (
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/state/writes/grants"
)

// suspensionOperation is what suspending and reinstating have in common.
type suspensionOperation struct{ *pb.SuspensionRequest }

func (o suspensionOperation) ValidateRequest() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

type suspendSubjectOperation struct{ suspensionOperation }

// NewSuspendSubject returns the operation of Write.SuspendSubject.
func NewSuspendSubject(request *pb.SuspensionRequest) execution.Operation {
	return suspendSubjectOperation{suspensionOperation{request}}
}

// ExecuteWrite revokes the subject's grants permanently, so checks need not know about suspensions.
func (o suspendSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.RequireAdminOrProvisioner("suspend a subject"); refusal != nil {
		return refusal
	}
	variants := findCaseVariants(e, e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, o.Subject))
	if refusal := e.Summary.CheckNotLastAdmin(append([]string{o.Subject}, variants.subjects...)...); refusal != nil {
		return refusal
	}
	if refusal := variants.checkNotRecoverySubject(e); refusal != nil {
		return refusal
	}
	suspendSubject(e, o.SuspensionRequest, !e.Summary.Access.HasRole(e.Caller, access.RoleAdmin), e.Caller.GetSubject())
	variants.endAccessWithReason(e, "the user was suspended under another spelling")
	if removal := e.Outcome.Result.GetRemoval(); removal != nil && variants.target != "" {
		removals.DescribeMatch(removal, anyCaseDescription)
	}
	return nil
}

func suspendSubject(e *execution.Context, request *pb.SuspensionRequest, isByProvisioner bool, provisioner string) {
	migrateAssignments(e, request.Subject)
	deactivateAssignments(e, request.Subject)
	endGrantsAndRequests(e, request.Subject, request.Reason)
	e.PutSuspension(request.Subject, isByProvisioner, provisioner)
	e.Change.Kind = pb.Change_SUBJECT_SUSPENDED
}

func endGrantsAndRequests(e *execution.Context, subject, reason string) {
	grants.RevokeSubject(e, subject)
	pending := e.Requests.ListPendingRequests(subject)
	e.RecordRemoval(&pb.Removal{Matched: len(pending) > 0, RequestCount: uint32(len(pending))})
	for _, q := range pending {
		elevation.CloseRequest(e, q, pb.AccessRequest_REVOKED, reason)
		e.PutRequest(q)
	}
}

type reinstateSubjectOperation struct{ suspensionOperation }

// NewReinstateSubject returns the operation of Write.ReinstateSubject.
func NewReinstateSubject(request *pb.SuspensionRequest) execution.Operation {
	return reinstateSubjectOperation{suspensionOperation{request}}
}

func (o reinstateSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Summary.Access.RequireRole(e.Caller, access.RoleAdmin, "reinstate a subject"); refusal != nil {
		return refusal
	}
	if !e.Summary.Access.IsSuspended(o.Subject) {
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is not suspended", model.Quote(o.Subject))
	}
	reinstateSubject(e, o.Subject)
	restoreAfterReinstatement(e, o.Subject)
	return nil
}

func reinstateSubject(e *execution.Context, subject string) {
	e.DeleteSuspension(subject)
	e.Change.Kind, e.IsSecurityEvent = pb.Change_SUBJECT_REINSTATED, true
}

// anyCaseDescription marks the stored outcome of a suspension that covers the case variants. It is part of Format4.
const anyCaseDescription = "suspended every letter case"

// suspensionRemainder ends the description of a suspension.
const suspensionRemainder = "; the root grants that it issued, the members that it added, its roles and its group administration remain"

func (o suspendSubjectOperation) DescribeRemoval(r *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	r.CountRevokedGrants(o.Subject, o.OperationId, result, removal)
	if removal.Description == anyCaseDescription {
		return removals.DescribeMatch(removal,
			"suspended %q, and ended %s and %s, and any grant that it delegated, as well as those of its other letter cases"+suspensionRemainder,
			o.Subject, removals.FormatGrantCount(removal), removals.FormatCount(removal.RequestCount, "pending request"))
	}
	if !removals.HasEndedAccess(removal) && removal.RequestCount == 0 {
		return removals.DescribeNoMatch("%q is suspended, but had no active grant or pending request; subjects are matched exactly"+
			suspensionRemainder, o.Subject)
	}
	return removals.DescribeMatch(removal, "suspended %q, and ended %s and %s, and any grant that it delegated"+suspensionRemainder,
		o.Subject, removals.FormatGrantCount(removal), removals.FormatCount(removal.RequestCount, "pending request"))
}
