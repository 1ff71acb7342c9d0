package sessions

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func TestDenyRuleEndsASessionLater(t *testing.T) {
	t.Parallel()
	newRule := func(f *fixture) *pb.PutDenyRuleRequest {
		return &pb.PutDenyRuleRequest{
			Name: client.NewOperationID(), Resource: f.query.Resource, Actions: []string{"*"}, Ttl: durationpb.New(time.Hour),
		}
	}
	runConcurrently(t, map[string]func(*fixture){
		"removal from the excepted group": func(f *fixture) {
			f.grantAccess(time.Hour)
			f.requireResult(f.admin.CreateGroup(f.t.Context(), &pb.CreateGroupRequest{Group: f.name}))
			f.requireResult(f.admin.AddMember(f.t.Context(),
				&pb.AddMemberRequest{Group: f.name, Subject: f.query.Subject, Ttl: durationpb.New(time.Hour)}))
			session, rule := f.startSession(f.newClient(f.credentials), f.query), newRule(f)
			rule.ExceptGroups = []string{f.name}
			f.requireResult(f.admin.PutDenyRule(f.t.Context(), rule))
			f.requireOpen(session, settleDuration)
			f.requireResult(f.admin.RemoveMember(f.t.Context(), &pb.RemoveMemberRequest{Group: f.name, Subject: f.query.Subject}))
			f.requireDenial(session, client.DeniedByRule)
		},
		"scheduled start": func(f *fixture) {
			f.grantAccess(time.Hour)
			sdk, rule := f.newClient(f.credentials), newRule(f)
			var session context.Context
			// The assertions need a put that is acknowledged well before its rule starts, which a busy test machine can prevent.
			for lead := settleDuration + 2*time.Second; time.Until(rule.NotBefore.AsTime()) < settleDuration+1500*time.Millisecond; lead *= 2 {
				if session != nil {
					f.query.Resource += "-again"
					f.grantAccess(time.Hour)
				}
				session, rule = f.startSession(sdk, f.query), newRule(f)
				rule.NotBefore = timestamppb.New(time.Now().Add(lead))
				f.requireResult(f.admin.PutDenyRule(f.t.Context(), rule))
			}
			f.requireOpen(session, settleDuration)
			time.Sleep(time.Until(rule.NotBefore.AsTime()))
			if session.Err() == nil {
				f.t.Error("the session is open at the start of the rule")
			}
			f.t.Log(context.Cause(session))
		},
	})
}

func TestConditionEndsASession(t *testing.T) {
	t.Parallel()
	openSession := func(f *fixture, expression string) (name string, session context.Context) {
		name = client.NewOperationID()
		f.requireResult(f.admin.PutCondition(f.t.Context(), &pb.PutConditionRequest{Name: name, Expression: expression}))
		f.createGrant(&pb.GrantRequest{
			Subject: f.query.Subject, Resource: f.query.Resource, Actions: []string{"read"}, Ttl: durationpb.New(time.Hour), Condition: name,
		})
		f.query.Context, _ = client.NewCheckContext(map[string]any{"level": 1, "mfa_at": time.Now()})
		return name, f.startSession(f.newClient(f.credentials), f.query)
	}
	runConcurrently(t, map[string]func(*fixture){
		"narrowed": func(f *fixture) {
			name, session := openSession(f, "context.level >= 1")
			f.requireOpen(session, settleDuration)
			f.requireResult(f.admin.PutCondition(f.t.Context(), &pb.PutConditionRequest{Name: name, Expression: "context.level >= 2"}))
			f.requireDenial(session, client.ConditionFailed)
		},
		"age of the second factor": func(f *fixture) {
			_, session := openSession(f, `now.isWithin(duration("5s"), context.mfa_at)`)
			deadline := time.Now().Add(5 * time.Second)
			f.requireOpen(session, settleDuration)
			if time.Sleep(time.Until(deadline)); session.Err() == nil {
				f.t.Error("the session is open after its condition has ended")
			}
		},
	})
}
