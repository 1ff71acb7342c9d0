package statetest

import (
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// NewEntitlement lets alice and bob request "docs/**", with approvals from alice, bob, carol and the group "leads".
func (f *WriteFactory) NewEntitlement(name string, requiredApprovals uint32) *pb.Write {
	definition := &pb.Entitlement{
		Name: name, Requesters: &pb.Principals{Subjects: []string{"bob", "alice"}}, Resource: "docs/**", Actions: []string{"write", "read"},
		RequiredApprovals: requiredApprovals, BreakGlass: requiredApprovals == 0,
	}
	if requiredApprovals > 0 {
		definition.Approvers = &pb.Principals{Subjects: []string{"alice", "bob", "carol"}, Groups: []string{"leads"}}
	}
	return &pb.Write{
		Operation: &pb.Write_CreateEntitlement{CreateEntitlement: &pb.CreateEntitlementRequest{OperationId: f.NewID(), Entitlement: definition}},
	}
}

func (f *WriteFactory) NewRevokeEntitlement(reference string) *pb.Write {
	return &pb.Write{
		Operation: &pb.Write_RevokeEntitlement{RevokeEntitlement: &pb.RevokeEntitlementRequest{OperationId: f.NewID(), Entitlement: reference}},
	}
}

func (f *WriteFactory) NewRequest(reference string) *pb.Write {
	return &pb.Write{
		Operation: &pb.Write_RequestAccess{
			RequestAccess: &pb.RequestAccessRequest{OperationId: f.NewID(), Entitlement: reference, Justification: "incident"},
		},
	}
}

func (f *WriteFactory) NewApproval(target *pb.AccessRequest) *pb.Write {
	return &pb.Write{
		Operation: &pb.Write_ApproveRequest{ApproveRequest: &pb.ReviewRequest{OperationId: f.NewID(), RequestId: target.RequestId}},
	}
}

func (f *WriteFactory) NewDenial(target *pb.AccessRequest) *pb.Write {
	return &pb.Write{Operation: &pb.Write_DenyRequest{DenyRequest: &pb.ReviewRequest{OperationId: f.NewID(), RequestId: target.RequestId}}}
}

func (f *WriteFactory) NewCancellation(target *pb.AccessRequest) *pb.Write {
	return &pb.Write{Operation: &pb.Write_CancelRequest{CancelRequest: &pb.ReviewRequest{OperationId: f.NewID(), RequestId: target.RequestId}}}
}

// RequestAccess creates the entitlement "docs" and a request of alice under it.
func (f *Fixture) RequestAccess(requiredApprovals uint32) *pb.AccessRequest {
	f.Helper()
	f.ExpectWrite("admin", f.NewEntitlement("docs", requiredApprovals), Succeeded)
	return f.ExpectWrite("alice", f.NewRequest("docs"), Succeeded).Request
}

func (f *Fixture) ExpectState(request *pb.AccessRequest, expected pb.AccessRequest_State) {
	f.Helper()
	response, err := f.NewReader().GetRequest(NewCaller("auditor"), &pb.GetRequestRequest{RequestId: request.RequestId})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "state", response.Request.State, expected)
}

func (f *Fixture) ListRequests(subject string, scope pb.ListRequestsRequest_Scope) (requests []*pb.AccessRequest) {
	f.Helper()
	reader, request := f.NewReader(), &pb.ListRequestsRequest{Scope: scope, PageSize: 5}
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		response, err := reader.ListRequests(NewCaller(subject), request)
		testutil.RequireNoError(f, err)
		requests = append(requests, response.Requests...)
		request.PageToken = response.NextPageToken
	}
	return requests
}

func (f *WriteFactory) NewUpdate(present *pb.Entitlement, edit func(*pb.Entitlement)) *pb.Write {
	request := &pb.UpdateEntitlementRequest{OperationId: f.NewID(), Entitlement: proto.CloneOf(present)}
	edit(request.Entitlement)
	return &pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}}
}
