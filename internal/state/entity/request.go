package entity

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// Request is an access request whose state is current as of a summary.
type Request struct {
	ID model.ID
	*pb.AccessRequest
	// Stored contains AccessRequest.
	Stored *wire.StoredRequest
}

// GetBucket returns the bucket of the latest end that the request's grant can have.
func (q Request) GetBucket() keyspace.Bucket {
	latestStart := model.TimeFromProto(cmp.Or(q.ApprovalDeadline, q.CreatedAt))
	return keyspace.ChooseBucket(model.TimeFromProto(q.CreatedAt), latestStart.Add(q.Ttl.AsDuration()))
}

// ParseGrantID returns the zero ID until the request is granted.
func (q Request) ParseGrantID() model.ID {
	id, _ := grantIDKind.ParseID(q.GrantId)
	return id
}

// ToChange returns the audited change for the first part of q, without a kind.
func (q Request) ToChange() *pb.Change {
	return &pb.Change{
		Subject: q.Requester, Resource: q.Resource, HasWildcards: q.HasWildcards, Actions: q.Actions,
		EntitlementId: q.EntitlementId, RequestId: q.RequestId, BreakGlass: q.BreakGlass,
	}
}

// ListParts returns all access of the request. Changes to the first element are lost.
func (q Request) ListParts() []*pb.ResourceAccess {
	parts := joinParts(q)
	parts[0].GrantId = q.GrantId
	return parts
}

// ListGrantIDs is parallel to ListParts. The IDs are zero until the request is granted.
func (q Request) ListGrantIDs() (ids []model.ID) {
	for _, part := range q.ListParts() {
		id, _ := grantIDKind.ParseID(part.GrantId)
		ids = append(ids, id)
	}
	return ids
}

// NeedsNotification is false once approvers can do nothing about q, except for break-glass.
func (q Request) NeedsNotification() bool {
	return q.State == pb.AccessRequest_PENDING || q.BreakGlass
}

// HideSuspensionReason returns request without the reason for its requester's suspension, which is for auditors.
func HideSuspensionReason(request *pb.AccessRequest) *pb.AccessRequest {
	// Only a suspension gives a revoked request a closure.
	if request.GetState() == pb.AccessRequest_REVOKED && request.GetClosure() != nil {
		request = proto.CloneOf(request)
		request.Closure.Reason = ""
	}
	return request
}
