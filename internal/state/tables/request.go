package tables

import (
	"cmp"
	"iter"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/wire"
)

// RequestTable reads access requests.
type RequestTable struct{ view *View }

// FindRequest decides existence by the floor, whether or not reclamation has run.
func (t RequestTable) FindRequest(id model.ID) (entity.Request, bool) {
	stored := &wire.StoredRequest{}
	if !t.view.getValue(newRequestKey(id), stored) {
		return entity.Request{}, false
	}
	q := entity.Request{ID: id, AccessRequest: stored.GetRequest(), Stored: stored}
	if model.TimeFromProto(cmp.Or(q.ExpiresAt, q.ApprovalDeadline)) <= t.view.Summary.Floor.Add(-model.RetryWindow) {
		if _, isRetained := t.findRetainingGrant(stored); !isRetained {
			return entity.Request{}, false
		}
	}
	q.State = t.resolveState(q)
	return q, true
}

// resolveState applies the endings that no write stores in the request: time, and revocations.
func (t RequestTable) resolveState(q entity.Request) pb.AccessRequest_State {
	isPending := q.State == pb.AccessRequest_PENDING
	isActive := q.State == pb.AccessRequest_ACTIVE
	source, hasEntitlement := t.view.Summary.FindEntitlement(q.EntitlementId)
	switch {
	case isPending && (!hasEntitlement || q.EntitlementRevision < source.NarrowedRevision),
		isPending && t.view.isBeforeUpgradeAndOffboarding(q),
		isActive && t.view.Grants.GetRevokedIndex(q.ParseGrantID()) != 0:
		return pb.AccessRequest_REVOKED
	case isPending && model.TimeFromProto(q.ApprovalDeadline) <= t.view.Summary.Floor:
		return pb.AccessRequest_TIMED_OUT
	case isPending && t.view.HasRule(migration.RequestsAreSuperseded) && t.isSuperseded(q):
		return pb.AccessRequest_SUPERSEDED
	case isPending && min(t.GetMembershipEnd(q), t.GetExtensionDeadline(q)) <= t.view.Summary.Floor:
		return pb.AccessRequest_REVOKED
	case isActive && model.TimeFromProto(q.ExpiresAt) <= t.view.Summary.Floor:
		return pb.AccessRequest_EXPIRED
	default:
		return q.State
	}
}

// IsApprover reports whether caller is, at the floor, an approver of the entitlement of q.
func (t RequestTable) IsApprover(caller *wire.Caller, q entity.Request) bool {
	source, _ := t.view.Summary.FindEntitlement(q.EntitlementId)
	approvers := t.view.GetPersonTable().GetApprovers(source, caller.GetSubject())
	return t.view.Groups.IsPrincipalAtFloor(approvers, caller)
}

// IsAuditorOf reports whether caller has the auditor role for every part of q.
func (t RequestTable) IsAuditorOf(caller *wire.Caller, q entity.Request) bool {
	return !slices.ContainsFunc(q.ListParts(), func(part *pb.ResourceAccess) bool {
		return !t.view.Summary.Access.IsAuthorized(caller, access.ReadAnyRecord, entity.GetPartPattern(part))
	})
}

// FindVisibleRequest gives a caller that is not an auditor the same refusal for
// a missing request as for one that it may not see.
func (t RequestTable) FindVisibleRequest(caller *wire.Caller, text string) (entity.Request, *apierror.Error) {
	id, failure := validation.ParseRequestID(validation.RequestIDField, text)
	if failure != nil {
		return entity.Request{}, failure
	}
	q, exists := t.FindRequest(id)
	subject := caller.GetSubject()
	isAuditor := t.view.Summary.Access.IsAuthorized(caller, access.ReadAnyRecord, access.Cluster)
	switch {
	case exists && (t.IsAuditorOf(caller, q) || t.IsRequestedBy(q, subject) || t.IsApprovedBy(q, subject) || t.IsApprover(caller, q)):
		return q, nil
	case isAuditor:
		failure = apierror.NewForField(apierror.NotFound, validation.RequestIDField, "request %s does not exist, or ended more than %s ago", text,
			model.RetryWindow)
	default:
		failure = apierror.NewForField(apierror.PermissionDenied, validation.RequestIDField,
			"request %s does not exist, or %s is neither its requester nor an approver", text, model.Quote(subject))
	}
	return entity.Request{}, failure
}

// ListPendingRequests returns at most maxPendingRequestCount requests, oldest first.
func (t RequestTable) ListPendingRequests(subject string) []entity.Request {
	var candidates wire.StoredPendingRequests
	t.view.getValue(newPendingRequestsKey(subject), &candidates)
	var pending []entity.Request
	for _, key := range candidates.RequestKeys {
		if q, exists := t.FindRequest(model.IDFromKey(key)); exists && q.State == pb.AccessRequest_PENDING {
			pending = append(pending, q)
		}
	}
	return pending
}

// WalkIDs yields the stored IDs above after, in order. Some of their requests may no longer exist.
func (t RequestTable) WalkIDs(after model.ID) iter.Seq[model.ID] {
	return func(yield func(model.ID) bool) {
		t.view.scanRange(getKeyAfter(newRequestKey(after)), []byte{keyspace.PrefixRequest + 1}, func(key, _ []byte) bool {
			return yield(parseTrailingID(key))
		})
	}
}

// ScanStoredRequests visits every stored request with its stored state, which can be outdated.
func (t RequestTable) ScanStoredRequests(visit func(entity.Request)) {
	t.view.scanPrefix([]byte{keyspace.PrefixRequest}, func(key, value []byte) bool {
		stored := &wire.StoredRequest{}
		if t.view.decodeValue(key, value, stored) {
			visit(entity.Request{ID: parseTrailingID(key), AccessRequest: stored.Request, Stored: stored})
		}
		return true
	})
}

// RequestWriter changes access requests and their listings.
type RequestWriter struct {
	RequestTable
	transaction *Transaction
}

// PutRequest creates or replaces a request.
func (w RequestWriter) PutRequest(q entity.Request) {
	w.transaction.putValue(newRequestKey(q.ID), q.Stored)
}

// AddToListing lets l find q.
func (w RequestWriter) AddToListing(q entity.Request, l keyspace.Listing) {
	w.transaction.putKey(newListingKey(q.GetBucket(), l, q.ID))
	if l == keyspace.PendingListing {
		w.transaction.Spellings.recordSpelling(q.Requester, q.Requester, q.GetBucket(), maxSpellingCount)
	}
}

// RequeueNotification also lists q as unnotified in the bucket b. The key stays until b is reclaimed.
func (w RequestWriter) RequeueNotification(q entity.Request, b keyspace.Bucket) {
	w.transaction.putKey(newListingKey(b, keyspace.UnnotifiedListing, q.ID))
}

// RemoveFromListing undoes AddToListing.
func (w RequestWriter) RemoveFromListing(q entity.Request, l keyspace.Listing) {
	w.transaction.deleteKey(newListingKey(q.GetBucket(), l, q.ID))
}

// PutPendingRequests replaces the candidates of ListPendingRequests for subject.
func (w RequestWriter) PutPendingRequests(subject string, requests []entity.Request) {
	var candidates wire.StoredPendingRequests
	for _, request := range requests {
		candidates.RequestKeys = append(candidates.RequestKeys, request.ID.AppendKey(nil))
	}
	w.transaction.putValue(newPendingRequestsKey(subject), &candidates)
}

// GetRequestQuota returns the token buckets of subject. The empty value is full.
func (t RequestTable) GetRequestQuota(subject string) *wire.StoredRequestQuota {
	quota := &wire.StoredRequestQuota{}
	t.view.getValue(newRequestQuotaKey(subject), quota)
	return quota
}

// PutRequestQuota replaces the token buckets of subject.
func (w RequestWriter) PutRequestQuota(subject string, quota *wire.StoredRequestQuota) {
	w.transaction.putValue(newRequestQuotaKey(subject), quota)
}

func newRequestQuotaKey(subject string) []byte {
	return []byte(string(keyspace.PrefixRequestQuota) + subject)
}

// FindRequestOfGrant returns the request that created or last extended g.
func (t RequestTable) FindRequestOfGrant(g entity.Grant) (entity.Request, bool) {
	if len(g.RequestKey) == 0 {
		return entity.Request{}, false
	}
	return t.FindRequest(entity.ParseOptionalID(g.RequestKey))
}

// ListRequestIDs includes the requests of this transaction, which a scan does not see,
// because replicas divide the log into transactions differently. An ID can occur twice.
func (w RequestWriter) ListRequestIDs() (ids []model.ID) {
	w.transaction.scanPrefix([]byte{keyspace.PrefixRequest}, func(key, _ []byte) bool {
		ids = append(ids, parseTrailingID(key))
		return true
	})
	for _, c := range w.transaction.changes {
		if c.key[0] == keyspace.PrefixRequest {
			ids = append(ids, parseTrailingID(c.key))
		}
	}
	return ids
}
