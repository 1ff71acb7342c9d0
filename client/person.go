package client

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
)

// LinkSubject records that two subjects name one person, who then counts once in approvals and is suspended under both.
func (c *Client) LinkSubject(ctx context.Context, request *pb.LinkSubjectRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_LinkSubject{LinkSubject: request}})
}

// UnlinkSubject makes a subject a person of its own. It ends no suspension.
func (c *Client) UnlinkSubject(ctx context.Context, request *pb.UnlinkSubjectRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_UnlinkSubject{UnlinkSubject: request}})
}

// ConfirmPerson restores the dormant rights of a returning person, or deletes those that a new hire must not have.
func (c *Client) ConfirmPerson(ctx context.Context, request *pb.ConfirmPersonRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_ConfirmPerson{ConfirmPerson: request}})
}

// ListPeople returns one page of people, with their subjects and dormant rights.
func (c *Client) ListPeople(ctx context.Context, request *pb.ListPeopleRequest) (*pb.ListPeopleResponse, error) {
	return callEachOnce[pb.ListPeopleResponse](ctx, c, pb.AdminService_ListPeople_FullMethodName, request)
}
