package state

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// maxPendingRequestCount applies to each subject. It bounds the approval queue
// that one subject can fill, and the work of a suspension.
const maxPendingRequestCount = 16

// requestWriter moves access requests between their states.
type requestWriter struct{ *execution }

// enqueueRequest makes a new request wait for approvals.
func (w requestWriter) enqueueRequest(q storedRequest, source entitlement) *apierror.Error {
	pending := w.requests.listPendingRequests(q.Requester)
	if len(pending) >= maxPendingRequestCount {
		return apierror.NewForField(apierror.LimitExceeded, entitlementField,
			"%s already has the limit of %d pending requests; cancel one", model.Quote(q.Requester), maxPendingRequestCount)
	}
	var candidates wire.StoredPendingRequests
	for _, request := range append(pending, q) {
		candidates.RequestKeys = append(candidates.RequestKeys, request.id.AppendKey(nil))
	}
	w.putValue(newPendingRequestsKey(q.Requester), &candidates)
	q.ApprovalDeadline = min(w.summary.Floor.Add(source.ApprovalTimeout.AsDuration()), w.requests.getExtensionDeadline(q)).ToProto()
	w.putKey(newListingKey(q.getBucket(), pendingListing, q.id))
	w.change.Kind = pb.Change_REQUEST_CREATED
	return nil
}

// finishRequestWrite stores q and makes it part of the write's result.
func (w requestWriter) finishRequestWrite(q storedRequest) {
	w.putValue(newRequestKey(q.id), q.stored)
	w.outcome.Result = &pb.WriteResult{Grant: w.outcome.Result.GetGrant(), Request: q.AccessRequest}
}

func (w requestWriter) newReview(reason string) *pb.Review {
	return &pb.Review{Subject: w.caller.GetSubject(), Reason: reason, Time: w.summary.Floor.ToProto()}
}

// closeRequest ends a pending request in memory and takes it off the approval queue.
func (w requestWriter) closeRequest(q storedRequest, state pb.AccessRequest_State, reason string) {
	q.State, q.Closure = state, w.newReview(reason)
	w.deleteKey(newListingKey(q.getBucket(), pendingListing, q.id))
}

// reviewOperation is what approving, denying and canceling have in common.
type reviewOperation struct{ *pb.ReviewRequest }

func (o reviewOperation) validate() *apierror.Error {
	_, failure := parseRequestID(requestIDField, o.GetRequestId())
	return failure
}

// findTarget returns the request if the caller may see it. A later refusal is audited with its details.
func (o reviewOperation) findTarget(e *execution) (storedRequest, *apierror.Error) {
	q, refusal := e.requests.findVisibleRequest(e.caller, o.RequestId)
	if refusal == nil {
		e.describeBundle(q.toChange(), q)
	}
	return q, refusal
}

func checkPending(q storedRequest) *apierror.Error {
	if q.State != pb.AccessRequest_PENDING {
		return apierror.NewForField(apierror.FailedPrecondition, requestIDField, "request %s is %s, expected PENDING", q.RequestId, q.State)
	}
	return nil
}

func (w requestWriter) requireApprover(q storedRequest) *apierror.Error {
	if !w.requests.isApprover(w.caller, q) {
		return apierror.New(apierror.PermissionDenied, "%s is not an approver of entitlement %q", model.Quote(w.caller.GetSubject()),
			q.EntitlementName)
	}
	return nil
}

type approveRequestOperation struct{ reviewOperation }

func (o approveRequestOperation) execute(e *execution) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	if q.Requester == e.caller.GetSubject() {
		return apierror.New(apierror.PermissionDenied, "%s cannot approve its own request", model.Quote(q.Requester))
	}
	if refusal := cmp.Or(checkPending(q), e.requestWriter.requireApprover(q)); refusal != nil {
		return refusal
	}
	source, _ := e.summary.entitlements.findEntitlement(q.EntitlementId)
	e.requestWriter.dropVoidApprovals(q)
	isLastApproval := len(q.Approvals)+1 >= int(q.RequiredApprovals)
	if refusal := cmp.Or(e.checkEntitlementActive(source, isLastApproval), e.requestWriter.checkApprovable(q)); refusal != nil {
		return refusal
	}

	approver, isApprover := e.groups.matchPrincipal(source.Approvers, e.caller, e.interval)
	if !isApprover {
		return apierror.New(
			apierror.PermissionDenied,
			"the membership that makes %s an approver may have ended",
			model.Quote(e.caller.GetSubject()),
		)
	}
	approval := e.requestWriter.newReview(o.Reason)
	approval.StoredGroup = approver.group
	q.Approvals = append(q.Approvals, approval)
	q.stored.ApproverSerials = append(q.stored.ApproverSerials, e.caller.GetCertificateSerial())
	e.requestWriter.recordIssuers(q)
	e.change.Kind = pb.Change_REQUEST_APPROVED
	if isLastApproval {
		e.deleteKey(newListingKey(q.getBucket(), pendingListing, q.id))
		e.requestWriter.grantRequest(q, source)
	}
	e.requestWriter.finishRequestWrite(q)
	return nil
}

// dropVoidApprovals removes the approvals of suspended or reused subjects, of revoked certificates and of former members of a stored group.
func (w requestWriter) dropVoidApprovals(q storedRequest) {
	policy := w.summary.Access
	for position := len(q.Approvals) - 1; position >= 0; position-- {
		approval := q.Approvals[position]
		hasLeftGroup := approval.StoredGroup != "" &&
			!w.groups.isPrincipalAtFloor(&pb.Principals{StoredGroups: []string{approval.StoredGroup}}, &wire.Caller{Subject: approval.Subject})
		if hasLeftGroup || !w.requests.isApprovedBy(q, approval.Subject) ||
			policy.IsSuspended(approval.Subject) || policy.IsCertificateRevoked(q.stored.ApproverSerials[position]) {
			q.Approvals = slices.Delete(q.Approvals, position, position+1)
			q.stored.ApproverSerials = slices.Delete(q.stored.ApproverSerials, position, position+1)
		}
	}
}

func (w requestWriter) checkApprovable(q storedRequest) *apierror.Error {
	newRefusal := func(format string, arguments ...any) *apierror.Error {
		return apierror.NewForField(apierror.FailedPrecondition, requestIDField, format, arguments...)
	}
	switch deadline := model.TimeFromProto(q.ApprovalDeadline); {
	case deadline <= w.interval.Latest:
		return newRefusal("the approval_deadline %s of request %s may have passed", deadline, q.RequestId)
	case w.requests.getMembershipEnd(q) <= w.interval.Latest:
		return newRefusal("the membership of %s in group %s may have ended", model.Quote(q.Requester), model.Quote(q.StoredGroup))
	case w.requests.isApprovedBy(q, w.caller.GetSubject()):
		return newRefusal("%s has already approved request %s", model.Quote(w.caller.GetSubject()), q.RequestId)
	case w.summary.Access.IsCertificateRevoked(q.stored.RequesterSerial):
		return newRefusal("request %s was made with the certificate %s, which is revoked", q.RequestId, q.stored.RequesterSerial)
	case w.summary.Access.IsAnyAuthorityRetired(q.stored.IssuerKeyFingerprints):
		return newRefusal("request %s was made or approved with a certificate whose authority is retired; request again", q.RequestId)
	}
	return nil
}

type denyRequestOperation struct{ reviewOperation }

func (o denyRequestOperation) execute(e *execution) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal != nil {
		return refusal
	}
	if refusal = checkPending(q); !e.summary.Access.HasRole(e.caller, access.RoleAdmin) {
		refusal = cmp.Or(refusal, e.requestWriter.requireApprover(q))
	}
	if refusal != nil {
		return refusal
	}
	e.requestWriter.closeRequest(q, pb.AccessRequest_DENIED, o.Reason)
	e.change.Kind = pb.Change_REQUEST_DENIED
	e.requestWriter.finishRequestWrite(q)
	return nil
}

type cancelRequestOperation struct{ reviewOperation }

// execute succeeds in every state, so a cancellation that loses the race with
// the last approval still ends the access.
func (o cancelRequestOperation) execute(e *execution) *apierror.Error {
	q, refusal := o.findTarget(e)
	if refusal == nil && q.Requester != e.caller.GetSubject() {
		refusal = e.summary.Access.RequireRole(e.caller, access.RoleAdmin, "cancel the request of another subject")
	}
	if refusal != nil {
		return refusal
	}
	removal := &pb.Removal{}
	switch q.State {
	case pb.AccessRequest_PENDING:
		removal.Matched, removal.RequestCount = true, 1
		e.requestWriter.closeRequest(q, pb.AccessRequest_CANCELED, o.Reason)
		e.change.Kind, e.isSecurityEvent = pb.Change_REQUEST_CANCELED, true
	case pb.AccessRequest_ACTIVE:
		removal = e.requestWriter.releaseRequest(q, o.Reason)
	case pb.AccessRequest_EXTENDED:
		if latest, isActive := e.requests.findActiveExtension(q); isActive {
			removal = e.requestWriter.releaseRequest(latest, o.Reason)
			q = latest
		}
	}
	e.requestWriter.finishRequestWrite(q)
	e.recordRemoval(removal)
	return nil
}

func (o cancelRequestOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	switch request := result.GetRequest(); {
	case removal.GrantCount > 1:
		return describeMatch(
			removal,
			"revoked the %d grants of request %s of %q",
			removal.GrantCount,
			request.GetRequestId(),
			request.GetRequester(),
		)
	case removal.GrantCount > 0:
		return describeMatch(removal, "revoked grant %s of %q", request.GetGrantId(), request.GetRequester())
	case removal.RequestCount > 0:
		return describeMatch(removal, "canceled the pending request of %q", request.GetRequester())
	default:
		return describeNoMatch("request %s was already %s", request.GetRequestId(), request.GetState())
	}
}

func (o denyRequestOperation) describeRemoval(_ *removalReporter, result *pb.WriteResult) *pb.Removal {
	return describeMatch(&pb.Removal{RequestCount: 1}, "denied the request of %q", result.GetRequest().GetRequester())
}
