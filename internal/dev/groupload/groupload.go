// Package groupload draws random writes and checks on a small graph of groups, action sets and
// patterns. The simulator and the fault tests send them, and package history verifies the answers.
package groupload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
)

const (
	groupCount = 4
	// recentCount is how many of the newest grants and memberships a write chooses from.
	recentCount = 6
	maxTTL      = 5 * time.Second
)

// The graph is small, so that most writes change some answer, and many answers have several paths.
var (
	actions    = []string{"read", "write"}
	actionSets = []string{"viewer", "editor"}
	paths      = []string{"a/logs", "b/logs", "b/data"}
	patterns   = []string{"a/logs", "b/data", "*/logs", "b/*", "b/**"}
)

// Step is one write, and a check whose answer it may change.
type Step struct {
	// Caller is empty for the admin.
	Caller string
	// Write has no operation ID.
	Write *pb.Write
	Query model.Query
}

// Generator draws steps, of which the cluster must refuse many. It belongs to one goroutine.
type Generator struct {
	random *rand.Rand
	// delegators are the subjects that the load can call as.
	subjects, delegators []string
	stepCount            int

	// These hold what is known to have been created.
	groups      []string
	grants      []*pb.Grant
	memberships []*pb.Membership
}

// NewGenerator returns a Generator for subjects, of which delegators can send writes.
func NewGenerator(random *rand.Rand, subjects, delegators []string) *Generator {
	return &Generator{random: random, subjects: subjects, delegators: delegators}
}

func drawElement[Element any](random *rand.Rand, elements []Element) (result Element) {
	if len(elements) > 0 {
		result = elements[random.IntN(len(elements))]
	}
	return result
}

func appendRecent[Element any](elements []Element, added Element) []Element {
	return append(elements[max(0, len(elements)+1-recentCount):], added)
}

// DrawQuery returns a check of one of subjects.
func DrawQuery(random *rand.Rand, subjects []string) model.Query {
	return model.Query{
		Subject: drawElement(random, subjects), Action: drawElement(random, actions), Resource: history.GraphPrefix + drawElement(random, paths),
	}
}

// ObserveResult takes the result of a step that succeeded.
func (g *Generator) ObserveResult(write *pb.Write, result *pb.WriteResult) {
	switch {
	case write.GetCreateGroup() != nil:
		g.groups = appendRecent(g.groups, write.GetCreateGroup().Group)
	case write.GetDeleteGroup() != nil:
		g.groups = slices.DeleteFunc(g.groups, func(name string) bool { return name == write.GetDeleteGroup().Group })
	case result.GetGrant() != nil:
		g.grants = appendRecent(g.grants, result.Grant)
	case result.GetMembership() != nil:
		g.memberships = appendRecent(g.memberships, result.Membership)
	}
}

// DrawStep returns the next step.
func (g *Generator) DrawStep() Step {
	g.stepCount++
	step := Step{Write: &pb.Write{}, Query: DrawQuery(g.random, g.subjects)}
	switch kind := g.random.IntN(100); {
	case len(g.groups) == 0 || len(g.groups) < groupCount && kind%2 == 0:
		step.Write.Operation = &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{Group: fmt.Sprint("group-", g.stepCount)}}
	case kind < 1:
		step.Write.Operation = &pb.Write_DeleteGroup{DeleteGroup: &pb.DeleteGroupRequest{Group: drawElement(g.random, g.groups)}}
	case kind < 14:
		g.drawActionSetChange(&step)
	case kind < 60:
		g.drawMembershipChange(&step)
	default:
		g.drawGrantChange(&step)
	}
	return step
}

func (g *Generator) drawTTL() *durationpb.Duration {
	return durationpb.New(time.Duration(g.random.Int64N(int64(maxTTL))) + 1)
}

// drawGrantee returns subject, or with the given probability a group.
func (g *Generator) drawGrantee(subject string, groupProbability float64) (drawnSubject, group string) {
	if g.random.Float64() < groupProbability {
		return "", drawElement(g.random, g.groups)
	}
	return subject, ""
}

func (g *Generator) drawActionSetChange(step *Step) {
	request := &pb.ActionSetRequest{Name: drawElement(g.random, actionSets), Actions: []string{step.Query.Action}}
	step.Write.Operation = &pb.Write_PutActionSet{PutActionSet: request}
	switch g.random.IntN(4) {
	case 0:
		step.Write.Operation = &pb.Write_RemoveActions{RemoveActions: request}
	case 1:
		request.Actions = actions
	}
}

func (g *Generator) drawMembershipChange(step *Step) {
	target, kind := drawElement(g.random, g.memberships), g.random.IntN(100)
	switch {
	case kind < 55 || target == nil:
		request := &pb.AddMemberRequest{Group: drawElement(g.random, g.groups), Ttl: g.drawTTL()}
		request.Subject, request.MemberGroup = g.drawGrantee(step.Query.Subject, 0.35)
		step.Write.Operation = &pb.Write_AddMember{AddMember: request}
		return
	case kind < 80:
		request := &pb.RemoveMemberRequest{Group: target.Group, Subject: target.Subject, MemberGroup: target.MemberGroup}
		step.Write.Operation = &pb.Write_RemoveMember{RemoveMember: request}
	default:
		step.Write.Operation = &pb.Write_Renew{Renew: &pb.RenewRequest{MembershipId: target.MembershipId, Ttl: g.drawTTL()}}
	}
	step.Query.Subject = cmp.Or(target.Subject, step.Query.Subject)
}

func (g *Generator) drawGrantChange(step *Step) {
	target, kind := drawElement(g.random, g.grants), g.random.IntN(100)
	switch {
	case kind < 35 || target == nil:
		request := &pb.GrantRequest{Resource: history.GraphPrefix + drawElement(g.random, patterns), Ttl: g.drawTTL(), DelegationDepth: 2}
		if request.Subject, request.Group = g.drawGrantee(step.Query.Subject, 0.8); kind%2 == 0 {
			request.Actions = actions
		} else {
			request.ActionSets = []string{drawElement(g.random, actionSets)}
		}
		step.Write.Operation = &pb.Write_Grant{Grant: request}
	case kind < 70:
		request := &pb.DelegateRequest{
			ParentGrantId: target.GrantId, Resource: target.Resource, Actions: target.Actions, ActionSets: target.ActionSets,
			DelegationDepth: max(target.DelegationDepth, 1) - 1,
		}
		request.Subject, request.Group = g.drawGrantee(step.Query.Subject, 0.2)
		step.Caller, step.Write.Operation = g.drawDelegator(target), &pb.Write_Delegate{Delegate: request}
	case kind < 80:
		step.Write.Operation = &pb.Write_Revoke{Revoke: &pb.RevokeRequest{GrantId: target.GrantId}}
	default:
		step.Write.Operation = &pb.Write_Renew{Renew: &pb.RenewRequest{GrantId: target.GrantId, Ttl: g.drawTTL()}}
	}
}

// drawDelegator prefers a subject that holds parent, or has recently joined its group.
func (g *Generator) drawDelegator(parent *pb.Grant) string {
	grantee := parent.Subject
	for _, membership := range g.memberships {
		if membership.Group == parent.Group {
			grantee = membership.Subject
		}
	}
	if slices.Contains(g.delegators, grantee) {
		return grantee
	}
	return drawElement(g.random, g.delegators)
}
