package elevation

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// maxPendingRequestCount applies to each subject. It bounds the approval queue
// that one subject can fill, and the work of a suspension.
const maxPendingRequestCount = 16

// enqueueRequest makes a new request wait for approvals.
func enqueueRequest(e *execution.Context, q entity.Request, source entity.Entitlement) *apierror.Error {
	pending := e.Requests.ListPendingRequests(q.Requester)
	if len(pending) >= maxPendingRequestCount {
		return apierror.NewForField(apierror.LimitExceeded, validation.EntitlementField,
			"%s already has the limit of %d pending requests; cancel one", model.Quote(q.Requester), maxPendingRequestCount)
	}
	e.Requests.PutPendingRequests(q.Requester, append(pending, q))
	q.ApprovalDeadline = min(e.Summary.Floor.Add(source.ApprovalTimeout.AsDuration()), e.Requests.GetExtensionDeadline(q)).ToProto()
	e.Requests.AddToListing(q, keyspace.PendingListing)
	addPendingDependencies(e, q)
	e.Change.Kind = pb.Change_REQUEST_CREATED
	return nil
}

// finishRequestWrite stores q and makes it part of the write's result.
func finishRequestWrite(e *execution.Context, q entity.Request) {
	e.Requests.PutRequest(q)
	e.Outcome.Result = &pb.WriteResult{Grant: e.Outcome.Result.GetGrant(), Request: q.AccessRequest}
}

func newReview(e *execution.Context, reason string) *pb.Review {
	return &pb.Review{Subject: e.Caller.GetSubject(), Reason: reason, Time: e.Summary.Floor.ToProto()}
}

// CloseRequest ends a pending request in memory and takes it off the approval queue.
func CloseRequest(e *execution.Context, q entity.Request, state pb.AccessRequest_State, reason string) {
	q.State, q.Closure = state, newReview(e, reason)
	e.Requests.RemoveFromListing(q, keyspace.PendingListing)
}

// reviewOperation is what approving, denying and canceling have in common.
type reviewOperation struct{ *pb.ReviewRequest }

func (o reviewOperation) ValidateRequest() *apierror.Error {
	_, failure := validation.ParseRequestID(validation.RequestIDField, o.GetRequestId())
	return failure
}

// findTarget returns the request if the caller may see it. A later refusal is audited with its details.
func (o reviewOperation) findTarget(e *execution.Context) (entity.Request, *apierror.Error) {
	q, refusal := e.Requests.FindVisibleRequest(e.Caller, o.RequestId)
	if refusal == nil {
		e.DescribeBundle(q.ToChange(), q)
	}
	return q, refusal
}

func checkPending(q entity.Request) *apierror.Error {
	if q.State != pb.AccessRequest_PENDING {
		return apierror.NewForField(apierror.FailedPrecondition, validation.RequestIDField,
			"request %s is %s, expected PENDING", q.RequestId, q.State)
	}
	return nil
}

func requireApprover(e *execution.Context, q entity.Request) *apierror.Error {
	if !e.Requests.IsApprover(e.Caller, q) {
		return apierror.New(apierror.PermissionDenied, "%s is not an approver of entitlement %q", model.Quote(e.Caller.GetSubject()),
			q.EntitlementName)
	}
	return nil
}

type approveRequestOperation struct{ reviewOperation }

// NewApproveRequest returns the operation of Write.ApproveRequest.
func NewApproveRequest(request *pb.ReviewRequest) execution.Operation {
	return approveRequestOperation{reviewOperation{request}}
}

func (o approveRequestOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	if e.Requests.MayBeSamePerson(q.Requester, e.Caller) {
		return apierror.New(apierror.PermissionDenied, "%s cannot approve its own request", model.Quote(q.Requester))
	}
	if refusal := cmp.Or(checkPending(q), requireApprover(e, q)); refusal != nil {
		return refusal
	}
	source, _ := e.Summary.FindEntitlement(q.EntitlementId)
	e.Requests.DropVoidApprovals(q)
	isLastApproval := len(q.Approvals)+1 >= int(q.RequiredApprovals)
	if refusal := cmp.Or(checkEntitlementActive(e, source, isLastApproval), checkApprovable(e, q)); refusal != nil {
		return refusal
	}
	if subject := e.Requests.FindUnknownHolder(q, e.Caller); subject != "" {
		return apierror.New(apierror.FailedPrecondition,
			"request %s would involve a sign-in and the certificate of %s, which may be one person's; an admin must first run "+
				`"grantd person link SUBJECT SIGN_IN_SUBJECT" for that certificate, or "grantd person link SUBJECT --no-sign-in"`,
			q.RequestId, model.Quote(subject))
	}
	if refusal := e.GetPersonTable().CheckTokenIDs(e.Caller); refusal != nil {
		return refusal
	}
	if q.Actions = e.Requests.ListRemainingActions(q, source); len(q.Actions) == 0 {
		return apierror.NewForField(apierror.FailedPrecondition, validation.RequestIDField,
			"request %s lost all its actions when they were removed from an action set; request again", q.RequestId)
	}

	approvers := e.GetPersonTable().GetApprovers(source, e.Caller.GetSubject())
	approver, isApprover := e.Groups.MatchPrincipal(approvers, e.Caller, e.Interval)
	if !isApprover {
		return apierror.New(apierror.PermissionDenied,
			"the membership that makes %s an approver may have ended", model.Quote(e.Caller.GetSubject()))
	}
	approval := newReview(e, o.Reason)
	approval.StoredGroup = approver.Group
	q.Approvals = append(q.Approvals, approval)
	q.Stored.ApproverSerials = append(q.Stored.ApproverSerials, e.Caller.GetCertificateSerial())
	if e.HasRule(migration.VoidApprovalsStayVoid) {
		q.Stored.Approvals = append(q.Stored.Approvals, &wire.StoredApproval{
			Subject: approval.Subject, ReinstatementCount: e.GetReinstatementCount(approval.Subject),
			PathKeys: entity.EncodeIDs(approver.Path.Memberships), Sequence: e.NewGrantID().GetSequence(),
			Credential: e.Requests.NewRecordedCredential(e.Caller, approvers, approver),
		})
	}
	recordIssuers(e, q)
	e.GetPersonWriter().RecordTokenIDs(e.Caller)
	e.Change.Kind = pb.Change_REQUEST_APPROVED
	updateApproverDependencies(e, q, approver.Path, isLastApproval)
	if isLastApproval {
		e.Requests.RemoveFromListing(q, keyspace.PendingListing)
		grantRequest(e, q, source)
	}
	finishRequestWrite(e, q)
	return nil
}

// updateApproverDependencies follows the approval of q by the approver with path.
func updateApproverDependencies(e *execution.Context, q entity.Request, path model.Path, isLastApproval bool) {
	dependencies := tables.DependencyShards{}
	if !isLastApproval {
		e.Requests.AddApproverDependencies(dependencies, q, path)
	} else if len(q.Approvals) > 1 {
		e.Requests.DropApproverDependencies(dependencies, q)
	}
	e.Grants.PutDependencies(dependencies)
}

func checkApprovable(e *execution.Context, q entity.Request) *apierror.Error {
	newRefusal := func(format string, arguments ...any) *apierror.Error {
		return apierror.NewForField(apierror.FailedPrecondition, validation.RequestIDField, format, arguments...)
	}
	switch deadline := model.TimeFromProto(q.ApprovalDeadline); {
	case deadline <= e.Interval.Latest:
		return newRefusal("the approval_deadline %s of request %s may have passed", deadline, q.RequestId)
	case e.Requests.GetMembershipEnd(q) <= e.Interval.Latest:
		return newRefusal("the membership of %s in group %s may have ended", model.Quote(q.Requester), model.Quote(q.StoredGroup))
	case e.HasRule(migration.OffboardingIgnoresCase) &&
		(e.Summary.Access.IsSuspendedInAnyCase(q.Requester) || !e.Requests.IsRequestedBy(q, q.Requester)):
		// An offboarding does not find the request of a spelling beyond the limit of recorded spellings.
		return newRefusal("the user %s that made request %s was offboarded", model.Quote(q.Requester), q.RequestId)
	case e.Requests.IsApprovedByPerson(q, e.Caller):
		return newRefusal("%s has already approved request %s", model.Quote(e.Caller.GetSubject()), q.RequestId)
	case e.Summary.Access.IsCertificateRevoked(q.Stored.RequesterSerial, q.Stored.IssuerKeyFingerprints...):
		return newRefusal("request %s was made with the certificate %s, which is revoked", q.RequestId, q.Stored.RequesterSerial)
	case e.Summary.Access.IsAnyAuthorityRetired(q.Stored.IssuerKeyFingerprints):
		return newRefusal("request %s was made or approved with a certificate whose authority is retired; request again", q.RequestId)
	case e.Requests.IsCertificateWithdrawn(q, q.Stored.RequesterSerial, q.Stored.RequesterCredential):
		return newRefusal("request %s was made with a certificate whose authority is removed, "+
			"or may no longer name its subject or group; request again", q.RequestId)
	}
	return nil
}

type denyRequestOperation struct{ reviewOperation }

// NewDenyRequest returns the operation of Write.DenyRequest.
func NewDenyRequest(request *pb.ReviewRequest) execution.Operation {
	return denyRequestOperation{reviewOperation{request}}
}

func (o denyRequestOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	refusal = checkPending(q)
	if !e.IsAuthorized(access.DenyAnyRequest, access.Cluster) {
		refusal = cmp.Or(refusal, requireApprover(e, q))
	}
	if refusal != nil {
		return refusal
	}
	CloseRequest(e, q, pb.AccessRequest_DENIED, o.Reason)
	e.Change.Kind = pb.Change_REQUEST_DENIED
	finishRequestWrite(e, q)
	return nil
}

type cancelRequestOperation struct{ reviewOperation }

// NewCancelRequest returns the operation of Write.CancelRequest.
func NewCancelRequest(request *pb.ReviewRequest) execution.Operation {
	return cancelRequestOperation{reviewOperation{request}}
}

// ExecuteWrite succeeds in every state, so a cancellation that loses the race with
// the last approval still ends the access.
func (o cancelRequestOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal == nil && q.Requester != e.Caller.GetSubject() {
		refusal = e.Authorize(access.CancelAnyRequest, access.Cluster)
	}
	if refusal != nil {
		return refusal
	}
	removal := &pb.Removal{}
	switch q.State {
	case pb.AccessRequest_PENDING:
		removal.Matched, removal.RequestCount = true, 1
		CloseRequest(e, q, pb.AccessRequest_CANCELED, o.Reason)
		e.Change.Kind, e.IsSecurityEvent = pb.Change_REQUEST_CANCELED, true
	case pb.AccessRequest_ACTIVE:
		removal = releaseRequest(e, q, o.Reason)
	case pb.AccessRequest_EXTENDED:
		if latest, isActive := e.Requests.FindActiveExtension(q); isActive {
			removal = releaseRequest(e, latest, o.Reason)
			q = latest
		}
	}
	finishRequestWrite(e, q)
	e.RecordRemoval(removal)
	return nil
}

func (o cancelRequestOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	switch request := result.GetRequest(); {
	case removal.GrantCount > 1:
		return removals.DescribeMatch(removal, "revoked the %d grants of request %s of %q", removal.GrantCount, request.GetRequestId(),
			request.GetRequester())
	case removal.GrantCount > 0:
		return removals.DescribeMatch(removal, "revoked grant %s of %q", request.GetGrantId(), request.GetRequester())
	case removal.RequestCount > 0:
		return removals.DescribeMatch(removal, "canceled the pending request of %q", request.GetRequester())
	default:
		return removals.DescribeNoMatch("request %s was already %s", request.GetRequestId(), request.GetState())
	}
}

func (o denyRequestOperation) DescribeRemoval(_ *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	return removals.DescribeMatch(&pb.Removal{RequestCount: 1}, "denied the request of %q", result.GetRequest().GetRequester())
}
