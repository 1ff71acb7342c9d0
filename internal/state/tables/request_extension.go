package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

// An extension is a request of its own, with its own approvals. Granting it renews
// the grants of the extended request, which keep their IDs, and moves them to it.

// FindExtendedRequest returns the request whose grants q extends.
func (t RequestTable) FindExtendedRequest(q entity.Request) (entity.Request, bool) {
	if q.ExtendedRequestId == "" {
		return entity.Request{}, false
	}
	id, _ := entity.RequestIDKind.ParseID(q.ExtendedRequestId)
	return t.FindRequest(id)
}

// GetExtensionDeadline returns the time from which q can no longer renew the grants
// that it extends: 0 if they have ended, and MaxGrantTime if q is not an extension.
func (t RequestTable) GetExtensionDeadline(q entity.Request) model.Time {
	switch extended, _ := t.FindExtendedRequest(q); {
	case q.ExtendedRequestId == "":
		return entity.MaxGrantTime
	case extended.GetState() == pb.AccessRequest_ACTIVE:
		return model.TimeFromProto(extended.ExpiresAt).Add(-entity.MinRenewalMargin)
	default:
		return 0
	}
}

// isSuperseded reports whether q is an extension of a request that another one has extended.
func (t RequestTable) isSuperseded(q entity.Request) bool {
	extended, _ := t.FindExtendedRequest(q)
	return extended.GetState() == pb.AccessRequest_EXTENDED
}

// FindActiveExtension returns the request that now has the grants of q, after any number of extensions.
func (t RequestTable) FindActiveExtension(q entity.Request) (latest entity.Request, isActive bool) {
	if g, exists := t.view.Grants.FindGrant(q.ParseGrantID()); exists {
		latest, _ = t.FindRequestOfGrant(g)
	}
	return latest, latest.GetState() == pb.AccessRequest_ACTIVE
}

// findRetainingGrant returns the grant that keeps an extended request beyond its own end, so that its ID still releases the access.
func (t RequestTable) findRetainingGrant(stored *wire.StoredRequest) (entity.Grant, bool) {
	if !stored.IsRetainedWithGrant {
		return entity.Grant{}, false
	}
	return t.view.Grants.FindGrant(entity.Request{AccessRequest: stored.Request}.ParseGrantID())
}

// IsLastApprover reports whether subject gave the last approval of the request that created or last extended g.
func (t RequestTable) IsLastApprover(g entity.Grant, subject string) bool {
	q, _ := t.FindRequestOfGrant(g)
	approvals := q.GetApprovals()
	return len(approvals) > 0 && approvals[len(approvals)-1].Subject == subject && t.IsApprovedBy(q, subject)
}
