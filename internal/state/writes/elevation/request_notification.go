package elevation

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
)

func enqueueNotification(e *execution.Context, q entity.Request) {
	if e.HasRule(migration.NotificationsAreQueued) && q.NeedsNotification() {
		e.Requests.AddToListing(q, keyspace.UnnotifiedListing)
	}
	if q.BreakGlass && e.HasRule(migration.BreakGlassMessagesAreSaved) {
		e.Requests.SaveMessage(q)
	}
	if q.State == pb.AccessRequest_PENDING && e.HasRule(migration.OutcomesAreQueued) {
		e.Requests.AddToListing(q, keyspace.UnnotifiedOutcomeListing)
	}
}

type recordNotificationOperation struct{ *pb.RecordNotificationRequest }

// NewRecordNotification returns the operation of Write.RecordNotification.
func NewRecordNotification(request *pb.RecordNotificationRequest) execution.Operation {
	return recordNotificationOperation{request}
}

func (o recordNotificationOperation) ValidateRequest() *apierror.Error {
	_, failure := validation.ParseRequestID(validation.RequestIDField, o.GetRequestId())
	return failure
}

func (o recordNotificationOperation) FindFormat5Feature() string {
	if o.GetOutcome() {
		return "outcome"
	}
	return ""
}

func (o recordNotificationOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.RecordNotification, access.Cluster); refusal != nil {
		return refusal
	}
	id, _ := entity.RequestIDKind.ParseID(o.RequestId)
	q, exists := e.Requests.FindRequest(id)
	if !o.Outcome && (!exists || q.BreakGlass) && e.HasRule(migration.BreakGlassMessagesAreSaved) {
		if saved := e.Requests.DeleteSavedMessage(entity.RequestIDKind.FormatID(id)); saved != nil && !exists {
			e.Change.RequestId, e.Change.EntitlementId = saved.RequestId, saved.EntitlementId
			return nil
		}
	}
	if !exists {
		return apierror.NewForField(apierror.NotFound, validation.RequestIDField,
			"request %s does not exist, or ended more than %s ago", o.RequestId, model.RetryWindow)
	}
	e.Change.RequestId, e.Change.EntitlementId = q.RequestId, q.EntitlementId
	if o.Outcome {
		return recordOutcomeNotification(e, q)
	}
	e.HasNoEffect = q.NotifiedAt != nil
	if !e.HasNoEffect {
		q.NotifiedAt = e.Summary.Floor.ToProto()
		e.Requests.RemoveFromListing(q, keyspace.UnnotifiedListing)
		e.Requests.PutRequest(q)
		requeueExtendedRequest(e, q)
	}
	return nil
}

func recordOutcomeNotification(e *execution.Context, q entity.Request) *apierror.Error {
	if q.State == pb.AccessRequest_PENDING {
		return apierror.NewForField(apierror.FailedPrecondition, "outcome", "request %s is still pending", q.RequestId)
	}
	if e.HasNoEffect = q.OutcomeNotifiedAt != nil; !e.HasNoEffect {
		q.OutcomeNotifiedAt = e.Summary.Floor.ToProto()
		e.Requests.RemoveFromListing(q, keyspace.UnnotifiedOutcomeListing)
		e.Requests.PutRequest(q)
	}
	return nil
}

// requeueExtendedRequest keeps the undelivered break-glass request that q extends in the queue for as long as their access
// is retained. Each delivery does this for one predecessor, so the work does not grow with the number of extensions.
func requeueExtendedRequest(e *execution.Context, q entity.Request) {
	if !e.HasRule(migration.ExtendedRequestsAreRetained) {
		return
	}
	if extended, exists := e.Requests.FindExtendedRequest(q); exists && extended.BreakGlass && extended.NotifiedAt == nil {
		if latest, _ := e.Requests.FindActiveExtension(extended); latest.AccessRequest != nil {
			e.Requests.RequeueNotification(extended, latest.GetBucket())
		}
	}
}

// maxRequeuedRequestCount bounds the work of an extension. Older messages are requeued by requeueExtendedRequest.
const maxRequeuedRequestCount = 16

// requeueEarlierRequests keeps the undelivered break-glass messages of the access that q extends queued until bucket is reclaimed.
func requeueEarlierRequests(e *execution.Context, q, extended entity.Request, bucket keyspace.Bucket) {
	if !e.HasRule(migration.ExtensionsRequeueNotifications) {
		return
	}
	var keys [][]byte
	for _, key := range append(slices.Clip(extended.Stored.UnnotifiedRequestKeys), extended.ID.AppendKey(nil)) {
		if earlier, exists := e.Requests.FindRequest(model.IDFromKey(key)); exists && earlier.BreakGlass && earlier.NotifiedAt == nil {
			e.Requests.RequeueNotification(earlier, bucket)
			keys = append(keys, key)
		}
	}
	q.Stored.UnnotifiedRequestKeys = keys[max(0, len(keys)-maxRequeuedRequestCount):]
}
