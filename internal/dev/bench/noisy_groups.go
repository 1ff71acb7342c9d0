package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// The scenarios of this file make single checks or writes expensive, with groups and action sets that an admin prepares.
const (
	noisyTeamCount, noisyDepartmentCount, noisyApplicationCount = 20_000, 200, 2000
	// shapesPerGroup is the most that one caller may delegate to a grantee.
	shapesPerGroup = 16
	fullBatchSize  = 10_000
)

var noisyTTL = durationpb.New(24 * time.Hour)

// noisySetup writes the data of one scenario as an admin. After its first error it writes nothing more.
type noisySetup struct {
	*noisyTask
	ctx   context.Context
	admin *client.Client
	err   error
}

// runWrites returns the result of the last write.
func (s *noisySetup) runWrites(writeCount int, newWrite func(index int) *pb.Write) (last *pb.WriteResult) {
	for start := 0; start < writeCount && s.err == nil; start += fullBatchSize {
		var response *pb.BatchWriteResponse
		response, s.err = s.admin.BatchWrite(s.ctx, newWriteBatch(start, min(start+fullBatchSize, writeCount), newWrite))
		for _, last = range response.GetResults() {
			if last.Error != nil {
				s.err = apierror.FromProto(last.Error)
			}
		}
	}
	return last
}

func newWriteBatch(start, end int, newWrite func(index int) *pb.Write) *pb.BatchWriteRequest {
	request := &pb.BatchWriteRequest{}
	for index := start; index < end; index++ {
		request.Writes = append(request.Writes, newWrite(index))
	}
	return request
}

// formatName returns the name of a group or an action set that no other scenario or run has.
func (t *noisyTask) formatName(kind string, index int) string {
	return t.Subject + "-" + kind + strconv.Itoa(index)
}

// createGroups makes the noisy caller the administrator of each.
func (s *noisySetup) createGroups(kind string, groupCount int) {
	s.runWrites(groupCount, func(index int) *pb.Write {
		request := &pb.CreateGroupRequest{Group: s.formatName(kind, index), Admins: &pb.Principals{Subjects: []string{s.Subject}}}
		return &pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: request}}
	})
}

// issueParent replaces the grant from which the noisy caller delegates.
func (s *noisySetup) issueParent(request *pb.GrantRequest) {
	request.Resource, request.Ttl = "noisy/**", noisyTTL
	request.DelegationDepth = 1
	result := s.runWrites(1, func(int) *pb.Write { return &pb.Write{Operation: &pb.Write_Grant{Grant: request}} })
	s.ParentGrantID = result.GetGrant().GetGrantId()
}

func newMemberAddition(group, subject, memberGroup string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_AddMember{AddMember: &pb.AddMemberRequest{
		OperationId: client.NewOperationID(), Group: group, Subject: subject, MemberGroup: memberGroup, Ttl: noisyTTL,
	}}}
}

func newMemberRemoval(group, subject, memberGroup string) *pb.Write {
	return &pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: &pb.RemoveMemberRequest{
		OperationId: client.NewOperationID(), Group: group, Subject: subject, MemberGroup: memberGroup,
	}}}
}

// newChurn returns a function whose writes add and remove one member in turn.
func newChurn(group, subject, memberGroup string) func(index int) *pb.Write {
	return func(index int) *pb.Write {
		if index%2 == 0 {
			return newMemberAddition(group, subject, memberGroup)
		}
		return newMemberRemoval(group, subject, memberGroup)
	}
}

// deniedChecks is a scenario in which the caller reaches groupCount groups that each hold an action set on one
// subtree. It has delegated wildcard patterns to shapeGroupCount of them, and revoked those again.
type deniedChecks struct{ groupCount, directCount, shapeGroupCount, batchSize int }

func (d deniedChecks) newScenario(name string) noisyScenario {
	scenario := noisyScenario{name: name, prepare: d.prepareGroups}
	scenario.runFlood = func(c *noisyCaller, ctx context.Context) error { return d.floodChecks(ctx, c) }
	if d.shapeGroupCount > 0 {
		scenario.runOnce = func(c *noisyCaller, ctx context.Context) error { return d.delegateShapes(ctx, c) }
	}
	return scenario
}

func (d deniedChecks) prepareGroups(s *noisySetup) {
	s.putActionSets(1, func(int) []string { return []string{"read", "list"} })
	s.createGroups("team", d.groupCount)
	s.runWrites(d.groupCount, func(index int) *pb.Write {
		if index < d.directCount {
			return newMemberAddition(s.formatName("team", index), s.Subject, "")
		}
		return newMemberAddition(s.formatName("team", index), "", s.formatName("team", index%d.directCount))
	})
	s.runWrites(d.groupCount, func(index int) *pb.Write {
		return &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{
			Group: s.formatName("team", index), Resource: "noisy/wiki/**", ActionSets: []string{s.formatName("set", 0)}, Ttl: noisyTTL,
		}}}
	})
}

var shapeSegment = "/" + strings.Repeat("x", 30)

func (d deniedChecks) delegateShapes(ctx context.Context, c *noisyCaller) error {
	err := c.sendWrites(ctx, shapesPerGroup*d.shapeGroupCount, func(index int) *pb.Write {
		literalIndex := index / d.shapeGroupCount
		resource := "noisy" + strings.Repeat("/*", literalIndex) + shapeSegment + strings.Repeat("/*", 62-literalIndex)
		request := &pb.DelegateRequest{
			OperationId: client.NewOperationID(), ParentGrantId: c.ParentGrantID,
			Group: c.formatName("team", index%d.shapeGroupCount), Resource: resource, Actions: []string{"*"},
		}
		return &pb.Write{Operation: &pb.Write_Delegate{Delegate: request}}
	})
	if err != nil {
		return err
	}
	return c.sendWrites(ctx, 1, func(int) *pb.Write {
		return &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: c.ParentGrantID}}}
	})
}

func (d deniedChecks) floodChecks(ctx context.Context, c *noisyCaller) error {
	resource := "noisy/wiki/a/b/c/d/e/f/g"
	if d.shapeGroupCount > 0 {
		resource = "noisy" + strings.Repeat(shapeSegment, 63)
	}
	request := &pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{c.newCheck(resource)}, d.batchSize)}
	return c.repeatRequest(ctx, 4, pb.PermissionService_BatchCheck_FullMethodName, request)
}

func (s *noisySetup) prepareTeam() { s.createGroups("team", 1) }

// churnMembership leaves 50,000 ended memberships of one member, and then removes it 10,000 times more.
func (c *noisyCaller) churnMembership(ctx context.Context) error {
	group := c.formatName("team", 0)
	if err := c.sendWrites(ctx, 100_000, newChurn(group, c.Subject, "")); err != nil {
		return err
	}
	return c.sendWrites(ctx, fullBatchSize, func(int) *pb.Write { return newMemberRemoval(group, c.Subject, "") })
}

// prepareOrganization nests teams in departments, and those in one top group.
func (s *noisySetup) prepareOrganization() {
	s.createGroups("top", 1)
	s.createGroups("department", noisyDepartmentCount)
	s.createGroups("team", noisyTeamCount)
	s.createGroups("application", noisyApplicationCount)
	s.runWrites(noisyDepartmentCount, func(index int) *pb.Write {
		return newMemberAddition(s.formatName("top", 0), "", s.formatName("department", index))
	})
	s.runWrites(noisyTeamCount, func(index int) *pb.Write {
		return newMemberAddition(s.formatName("department", index%noisyDepartmentCount), "", s.formatName("team", index))
	})
}

// nestOrganization nests the top group in one group repeatedly, and then in each of many.
func (c *noisyCaller) nestOrganization(ctx context.Context) error {
	top := c.formatName("top", 0)
	if err := c.sendWrites(ctx, noisyApplicationCount, newChurn(c.formatName("application", 0), "", top)); err != nil {
		return err
	}
	return c.sendWrites(ctx, noisyApplicationCount, func(index int) *pb.Write {
		return newMemberAddition(c.formatName("application", index), "", top)
	})
}

// prepareWideMember gives the caller the most paths to a grant of the top group, each with another end.
func (s *noisySetup) prepareWideMember() {
	s.prepareOrganization()
	s.runWrites(model.MaxDirectGroups, func(index int) *pb.Write {
		write := newMemberAddition(s.formatName("team", index), s.Subject, "")
		write.GetAddMember().Ttl = durationpb.New(12*time.Hour + time.Duration(index)*time.Second)
		return write
	})
	s.issueParent(&pb.GrantRequest{Group: s.formatName("top", 0), Actions: []string{"read"}})
}

// searchRemainingPaths sends cheap removals, and then ones that each search for the caller's remaining path to the top group.
func (c *noisyCaller) searchRemainingPaths(ctx context.Context) error {
	newCheapWrite := newChurn(c.formatName("application", 0), c.formatName("member", 0), "")
	newExpensiveWrite := newChurn(c.formatName("top", 0), c.Subject, "")
	if err := c.sendWrites(ctx, loadBatchSize, newCheapWrite); err != nil {
		return err
	}
	return c.sendWrites(ctx, 2*loadBatchSize, newExpensiveWrite)
}

func (s *noisySetup) putActionSets(setCount int, listActions func(setIndex int) []string) (names []string) {
	s.runWrites(setCount, func(index int) *pb.Write {
		names = append(names, s.formatName("set", index))
		request := &pb.ActionSetRequest{Name: names[index], Actions: listActions(index)}
		return &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: request}}
	})
	return names
}

// prepareLargeSets gives the caller a grant of the most and the largest action sets.
func (s *noisySetup) prepareLargeSets() {
	names := s.putActionSets(16, func(setIndex int) []string {
		actions := []string{"read"}
		for index := range 255 {
			actions = append(actions, fmt.Sprintf("%0*d", model.MaxActionBytes, setIndex*1000+index))
		}
		return actions
	})
	s.issueParent(&pb.GrantRequest{Subject: s.Subject, ActionSets: names})
}

func (c *noisyCaller) delegateReads(ctx context.Context) error {
	return c.sendWrites(ctx, fullBatchSize, func(index int) *pb.Write {
		resource := "noisy/jobs/" + strconv.Itoa(index)
		return c.newDelegation(&pb.DelegateRequest{Resource: resource, Actions: []string{"read"}, Ttl: durationpb.New(time.Hour)})
	})
}
