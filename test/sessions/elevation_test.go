package sessions

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

// entitlement is one that the fixture's subject can request.
type entitlement struct {
	*fixture
	id                  string
	requester, approver *client.Client
}

func (f *fixture) createEntitlement(definition *pb.Entitlement) entitlement {
	approver := "approver:" + f.name
	definition.Name, definition.MaxTtl, definition.RequiredApprovals = f.name, durationpb.New(time.Hour), 1
	definition.Requesters, definition.Approvers = &pb.Principals{
		Subjects: []string{f.query.Subject},
	}, &pb.Principals{
		Subjects: []string{approver},
	}
	result := f.requireResult(f.admin.CreateEntitlement(f.t.Context(), &pb.CreateEntitlementRequest{Entitlement: definition}))
	return entitlement{
		fixture: f, id: result.GetEntitlement().GetEntitlementId(),
		requester: f.newClient(f.issueCredentials(f.query.Subject)), approver: f.newClient(f.issueCredentials(approver)),
	}
}

func (e entitlement) tryRequestAndApprove(request *pb.RequestAccessRequest) (*pb.WriteResult, error) {
	request.Justification = "incident 1"
	result, err := e.requester.RequestAccess(e.t.Context(), request)
	if err != nil {
		return nil, err
	}
	return e.approver.ApproveRequest(e.t.Context(), &pb.ReviewRequest{RequestId: result.GetRequest().GetRequestId()})
}

func (e entitlement) requestAndApprove(request *pb.RequestAccessRequest) *pb.WriteResult {
	return e.requireResult(e.tryRequestAndApprove(request))
}

func TestSessionFollowsAnExtensionAndTheEntitlement(t *testing.T) {
	t.Parallel()
	var e entitlement
	s := newFixture(t, harness.GetSharedCluster(t)).setUpBeforeExpiry(func(s *expiringSession) error {
		e = s.createEntitlement(&pb.Entitlement{Resource: s.query.Resource, Actions: []string{s.query.Action}})
		first := e.requestAndApprove(&pb.RequestAccessRequest{Entitlement: e.id, Ttl: durationpb.New(shortTTL)})
		s.expiresAt = first.GetGrant().GetExpiresAt()
		sessionError := s.openSession(0)
		_, err := e.tryRequestAndApprove(&pb.RequestAccessRequest{
			EarlierRequestId: first.GetRequest().GetRequestId(), Extend: true, Ttl: durationpb.New(time.Hour),
		})
		return errors.Join(sessionError, err)
	})
	s.requireOpen(s.ctx, shortTTL)
	s.requireResult(s.admin.RevokeEntitlement(t.Context(), &pb.RevokeEntitlementRequest{Entitlement: e.id}))
	s.requireDenial(s.ctx, client.Revoked)
}
