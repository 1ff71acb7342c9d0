package sessions

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// runConcurrently runs subtests that mostly sleep, all at once whatever the number of cores.
func runConcurrently(t *testing.T, tests map[string]func(*fixture)) {
	cluster := harness.GetSharedCluster(t)
	var group sync.WaitGroup
	for name, test := range tests {
		group.Go(func() { t.Run(name, func(t *testing.T) { test(newFixture(t, cluster)) }) })
	}
	group.Wait()
}

// accessPath is a member in a nested group, whose outer group has a grant of an action set on a pattern.
type accessPath struct {
	member, innerGroup, outerGroup, actionSet string
	grant                                     *pb.Grant
}

// createPath allows the fixture's query. With isDelegated, the member is another subject and delegates.
func (f *fixture) createPath(isDelegated bool) accessPath {
	ctx, ttl := f.t.Context(), durationpb.New(2*time.Hour)
	p := accessPath{member: f.query.Subject, innerGroup: f.name + "-inner", outerGroup: f.name + "-outer", actionSet: f.name}
	if isDelegated {
		p.member = "lead:" + f.name
	}
	f.requireResult(f.admin.PutActionSet(ctx, &pb.ActionSetRequest{Name: p.actionSet, Actions: []string{"read", "write"}}))
	f.requireResult(f.admin.CreateGroup(ctx, &pb.CreateGroupRequest{Group: p.innerGroup}))
	f.requireResult(f.admin.CreateGroup(ctx, &pb.CreateGroupRequest{Group: p.outerGroup}))
	f.requireResult(f.admin.AddMember(ctx, &pb.AddMemberRequest{Group: p.outerGroup, MemberGroup: p.innerGroup, Ttl: ttl}))
	f.requireResult(f.admin.AddMember(ctx, &pb.AddMemberRequest{Group: p.innerGroup, Subject: p.member, Ttl: ttl}))
	p.grant = f.createGrant(&pb.GrantRequest{
		Group: p.outerGroup, Resource: f.name + "/*/orders", ActionSets: []string{p.actionSet}, Ttl: ttl, DelegationDepth: 1,
	})
	if isDelegated {
		f.requireResult(f.newClient(f.issueCredentials(p.member)).Delegate(ctx, &pb.DelegateRequest{
			ParentGrantId: p.grant.GetGrantId(), Subject: f.query.Subject, Resource: f.query.Resource, Actions: []string{"read"},
			Ttl: durationpb.New(time.Hour),
		}))
	}
	return p
}

type removal struct {
	name     string
	expected client.Reason
	run      func(context.Context, *client.Client, accessPath) (*pb.WriteResult, error)
}

var removals = []removal{
	{"revoke", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.Revoke(ctx, &pb.RevokeRequest{GrantId: p.grant.GetGrantId()})
	}},
	{"revoke-subject", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.RevokeSubject(ctx, &pb.RevokeSubjectRequest{Subject: p.member})
	}},
	{"suspend-subject", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.SuspendSubject(ctx, &pb.SuspensionRequest{Subject: p.member})
	}},
	{"remove-member", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.RemoveMember(ctx, &pb.RemoveMemberRequest{Group: p.innerGroup, Subject: p.member})
	}},
	{"remove-member of a group", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.RemoveMember(ctx, &pb.RemoveMemberRequest{Group: p.outerGroup, MemberGroup: p.innerGroup})
	}},
	{"delete-group", client.Revoked, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.DeleteGroup(ctx, &pb.DeleteGroupRequest{Group: p.innerGroup})
	}},
	{"put-action-set", client.NoGrant, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.PutActionSet(ctx, &pb.ActionSetRequest{Name: p.actionSet, Actions: []string{"write"}})
	}},
	{"put-deny-rule", client.DeniedByRule, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.PutDenyRule(ctx, &pb.PutDenyRuleRequest{
			Name: client.NewOperationID(), Resource: p.grant.GetResource(), Actions: []string{"read"}, Ttl: durationpb.New(time.Hour),
		})
	}},
	{"delete-action-set", client.NoGrant, func(ctx context.Context, admin *client.Client, p accessPath) (*pb.WriteResult, error) {
		return admin.DeleteActionSet(ctx, &pb.DeleteActionSetRequest{Name: p.actionSet})
	}},
}

func TestEveryRemovalEndsOnlyItsSession(t *testing.T) {
	t.Parallel()
	// The removals take turns, because the event of one would make up for another's that is missed.
	var turn sync.Mutex
	tests := map[string]func(*fixture){}
	for _, r := range removals {
		for _, isDelegated := range []bool{false, true} {
			tests[fmt.Sprintf("%s, delegated %t", r.name, isDelegated)] = func(f *fixture) {
				path := f.createPath(isDelegated)
				session := f.startSession(f.newClient(f.credentials), f.query)
				f.requireOpen(session, settleDuration)
				// After this change the session knows whether its grant is delegated.
				f.requireResult(f.admin.RevokeSubject(f.t.Context(), &pb.RevokeSubjectRequest{Subject: "other:" + f.name}))
				f.requireOpen(session, settleDuration)
				turn.Lock()
				defer turn.Unlock()
				harness.RequireNoError(f.t, context.Cause(session))
				f.requireResult(r.run(f.t.Context(), f.admin, path))
				f.requireDenial(session, r.expected)
			}
		}
	}
	runConcurrently(t, tests)
}

// openWithScheduledMembership opens a session on a short grant. A membership takes over within the session's expiry margin.
func (s *expiringSession) openWithScheduledMembership() error {
	s.expiryMargin = time.Second
	s.requireResult(s.admin.CreateGroup(s.t.Context(), &pb.CreateGroupRequest{Group: s.name}))
	s.createGrant(&pb.GrantRequest{Group: s.name, Resource: s.query.Resource, Actions: []string{"read"}, Ttl: durationpb.New(time.Hour)})
	s.expiresAt = s.grantAccess(shortTTL + s.expiryMargin).GetExpiresAt()
	s.requireResult(s.admin.AddMember(s.t.Context(), &pb.AddMemberRequest{
		Group: s.name, Subject: s.query.Subject, Ttl: durationpb.New(time.Hour),
		NotBefore: timestamppb.New(s.expiresAt.AsTime().Add(-s.expiryMargin)),
	}))
	return s.openSession(settleDuration)
}

func TestSessionLifetime(t *testing.T) {
	runConcurrently(t, map[string]func(*fixture){
		"no grant": func(f *fixture) {
			_, err := f.tryStartSession(f.newClient(f.credentials), f.query)
			testutil.RequireEqual(f.t, "matches ErrDenied", errors.Is(err, client.ErrDenied), true)
			testutil.RequireEqual(f.t, "reason", client.AsError(err).Reason, "NO_GRANT")
		},
		"expiry": func(f *fixture) {
			f.expiryMargin = 3 * time.Second
			expiresAt := f.grantAccess(shortTTL + f.expiryMargin).GetExpiresAt().AsTime()
			f.requireDenial(f.startSession(f.newClient(f.credentials), f.query), client.Expired)
			if lead := time.Until(expiresAt); lead <= 0 {
				f.t.Fatalf("the session ended %s after the expiry", -lead)
			}
		},
		"renewal": func(f *fixture) {
			s := f.setUpBeforeExpiry(func(s *expiringSession) error {
				grant := s.grantAccess(shortTTL)
				s.expiresAt = grant.GetExpiresAt()
				sessionError := s.openSession(settleDuration)
				_, err := s.admin.Renew(s.t.Context(), &pb.RenewRequest{GrantId: grant.GetGrantId(), Ttl: durationpb.New(time.Hour)})
				return errors.Join(sessionError, err)
			})
			s.requireOpen(s.ctx, shortTTL)
		},
		"a later grant takes over": func(f *fixture) {
			var second, third *pb.Grant
			s := f.setUpBeforeExpiry(func(s *expiringSession) error {
				s.expiresAt = s.grantAccess(shortTTL).GetExpiresAt()
				err := s.openSession(settleDuration)
				second, third = s.grantAccess(time.Hour), s.grantAccess(time.Hour)
				return err
			})
			s.requireOpen(s.ctx, shortTTL)
			s.revokeGrant(second)
			s.requireOpen(s.ctx, settleDuration)
			s.revokeGrant(third)
			s.requireDenial(s.ctx, client.Revoked)
		},
		"a longer membership takes over": func(f *fixture) {
			f.requireResult(f.admin.CreateGroup(f.t.Context(), &pb.CreateGroupRequest{Group: f.name}))
			f.createGrant(&pb.GrantRequest{Group: f.name, Resource: f.query.Resource, Actions: []string{"read"}, Ttl: durationpb.New(time.Hour)})
			for _, lifetime := range []time.Duration{shortTTL, time.Hour} {
				request := &pb.AddMemberRequest{Group: f.name, Subject: f.query.Subject, Ttl: durationpb.New(lifetime)}
				f.requireResult(f.admin.AddMember(f.t.Context(), request))
			}
			f.requireOpen(f.startSession(f.newClient(f.credentials), f.query), shortTTL+settleDuration)
		},
		"a scheduled membership takes over": func(f *fixture) {
			s := f.setUpBeforeExpiry((*expiringSession).openWithScheduledMembership)
			s.requireOpen(s.ctx, time.Until(s.expiresAt.AsTime())+settleDuration)
		},
		"the scheduled membership is removed first": func(f *fixture) {
			s := f.setUpBeforeExpiry(func(s *expiringSession) error {
				err := s.openWithScheduledMembership()
				s.requireResult(s.admin.RemoveMember(s.t.Context(), &pb.RemoveMemberRequest{Group: s.name, Subject: s.query.Subject}))
				return err
			})
			s.requireDenial(s.ctx, client.Expired)
		},
		"sessions start throughout a takeover": func(f *fixture) {
			sdk, expiresAt := f.newClient(f.credentials), f.grantAccess(shortTTL).GetExpiresAt().AsTime()
			f.grantAccess(time.Hour)
			time.Sleep(time.Until(expiresAt) - time.Second)
			var sessions []context.Context
			for ; time.Now().Before(expiresAt); time.Sleep(time.Millisecond) {
				// startSession would repeat a start that the near expiry has failed.
				session, cancel, err := sdk.StartSession(harness.NewContext(f.t), f.query)
				harness.RequireNoError(f.t, err)
				f.t.Cleanup(cancel)
				sessions = append(sessions, session)
			}
			time.Sleep(settleDuration)
			for _, session := range sessions {
				harness.RequireNoError(f.t, context.Cause(session))
			}
		},
		"the later grant is revoked first": func(f *fixture) {
			s := f.setUpBeforeExpiry(func(s *expiringSession) error {
				s.expiresAt = s.grantAccess(shortTTL).GetExpiresAt()
				later := s.grantAccess(time.Hour)
				err := s.openSession(settleDuration)
				s.revokeGrant(later)
				return err
			})
			s.requireDenial(s.ctx, client.Expired)
		},
		"a second query widens the watch": func(f *fixture) {
			sdk, firstGrant := f.newClient(f.credentials), f.grantAccess(time.Hour)
			first := f.startSession(sdk, f.query)
			f.requireOpen(first, settleDuration)
			f.query.Resource += "-2"
			secondGrant := f.grantAccess(time.Hour)
			second := f.startSession(sdk, f.query)
			f.requireOpen(second, settleDuration)
			f.revokeGrant(secondGrant)
			f.requireDenial(second, client.Revoked)
			f.requireOpen(first, settleDuration)
			f.revokeGrant(firstGrant)
			f.requireDenial(first, client.Revoked)
		},
		"a caller without a role": func(f *fixture) {
			grant := f.grantAccess(time.Hour)
			_, err := f.tryStartSession(f.newClient(f.issueCredentials("other:"+f.name)), f.query)
			testutil.RequireEqual(f.t, "reason for another subject", client.AsError(err).Reason, client.ReasonPermissionDenied)
			session := f.startSession(f.newClient(f.issueCredentials(f.query.Subject)), f.query)
			f.requireOpen(session, 2*settleDuration)
			f.revokeGrant(grant)
			f.requireDenial(session, client.Revoked)
		},
		"the client closes": func(f *fixture) {
			f.grantAccess(time.Hour)
			sdk := f.newClient(f.credentials)
			session := f.startSession(sdk, f.query)
			harness.RequireNoError(f.t, sdk.Close())
			<-session.Done()
			testutil.RequireEqual(f.t, "reason", client.AsError(context.Cause(session)).Reason, client.ReasonClosed)
		},
	})
}

// A filtered watch gets every change of a condition, so this test cannot use the shared cluster.
func TestFilteredWatchOmitsOtherChanges(t *testing.T) {
	harness.RunInParallel(t)
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	check := &pb.CheckRequest{Subject: f.query.Subject, Action: f.query.Action, Resource: f.query.Resource}
	var grant *pb.Grant
	for response, err := range f.newClient(f.credentials).WatchCheck(harness.NewContext(t), "", check) {
		harness.RequireNoError(t, err)
		if grant == nil {
			grant = f.grantAccess(time.Hour)
			f.query.Resource += "-2"
			f.revokeGrant(f.grantAccess(time.Hour))
			f.revokeGrant(grant)
		}
		if events := response.GetEvents(); len(events) > 0 {
			testutil.RequireEqual(t, "kind", events[0].GetChange().GetKind(), pb.Change_GRANT_REVOKED)
			testutil.RequireEqual(t, "grant ID", events[0].GetChange().GetGrantId(), grant.GetGrantId())
			break
		}
	}
	for _, err := range f.newClient(f.issueCredentials(f.query.Subject)).WatchCheck(harness.NewContext(t), "", check) {
		if err == nil || client.AsError(err).Reason != client.ReasonPermissionDenied {
			t.Fatalf("the watch of a caller without a role returned %v; expected %s", err, client.ReasonPermissionDenied)
		}
	}
}
