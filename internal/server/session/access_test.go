package session

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/statetest"
)

var (
	randomSubjects  = []string{"alice", "bob", "carol"}
	randomResources = []string{"docs/a", "docs/b", "docs/a/b/c/d", "logs/a"}
	randomPatterns  = append([]string{"**", "docs/**", "*/a", "docs/a/b/c/**", "docs/*/b/**"}, randomResources...)
)

// randomWriter applies writes of every kind that changes access. Some of them are refused.
type randomWriter struct {
	*fixture
	grants      []*pb.Grant
	memberships []*pb.Membership
}

func chooseRecent[Element any](random *rand.Rand, elements []Element) Element {
	return elements[len(elements)-1-random.IntN(min(len(elements), 9))]
}

func (w *randomWriter) applyRandomWrite() {
	random := w.Random
	subject, pattern := chooseRecent(random, randomSubjects), chooseRecent(random, randomPatterns)
	grant, membership := chooseRecent(random, w.grants), chooseRecent(random, w.memberships)
	group, otherGroup := fmt.Sprint("g", random.IntN(3)), fmt.Sprint("g", random.IntN(3))
	ttl := fmt.Sprintf("ttl {seconds: %d}", 10+random.IntN(60))
	validity := ttl
	if random.IntN(3) == 0 {
		validity += fmt.Sprintf(" not_before {seconds: %d}", w.Now.ToProto().GetSeconds()+random.Int64N(40))
	}
	actions := chooseRecent(random, []string{`actions: "read"`, `action_sets: "set"`})
	if random.IntN(3) == 0 {
		actions += ` condition: "member"`
	}
	caller := "admin"
	choices := []string{
		fmt.Sprintf(`grant {subject: %q resource: %q %s %s delegation_depth: 3}`, subject, pattern, actions, validity),
		fmt.Sprintf(`grant {group: %q resource: %q %s %s delegation_depth: 3}`, group, pattern, actions, validity),
		fmt.Sprintf(`add_member {group: %q subject: %q %s}`, group, subject, validity),
		fmt.Sprintf(`add_member {group: %q member_group: %q %s}`, group, otherGroup, validity),
		fmt.Sprintf(`create_group {group: %q}`, group),
		`put_action_set {name: "set" actions: "read"}`,
		fmt.Sprintf(`renew {grant_id: %q %s}`, grant.GetGrantId(), ttl),
		fmt.Sprintf(`renew {membership_id: %q %s}`, membership.GetMembershipId(), ttl),
	}
	switch kind := random.IntN(10); {
	case kind < 2:
		choices = []string{
			fmt.Sprintf(`revoke {grant_id: %q}`, grant.GetGrantId()),
			fmt.Sprintf(`revoke_subject {subject: %q}`, subject),
			fmt.Sprintf(`remove_member {group: %q subject: %q}`, group, subject),
			fmt.Sprintf(`remove_member {group: %q member_group: %q}`, group, otherGroup),
			fmt.Sprintf(`delete_group {group: %q}`, group),
			`put_action_set {name: "set" actions: "write"}`,
		}
	case kind < 5:
		caller = chooseRecent(random, randomSubjects)
		choices = []string{
			fmt.Sprintf(`delegate {parent_grant_id: %q subject: %q resource: %q actions: "read" expires_at {%v} delegation_depth: %d}`,
				grant.GetGrantId(), subject, grant.GetResource(), grant.GetExpiresAt(), max(grant.GetDelegationDepth(), 1)-1),
		}
	}
	text := choices[random.IntN(len(choices))]
	result := w.ApplyWrites(caller, w.ParseWrite("%s", text))[0]
	if result.GetGrant() != nil {
		w.grants = append(w.grants, result.GetGrant())
	} else if result.GetMembership() != nil {
		w.memberships = append(w.memberships, result.GetMembership())
	}
}

// findFirstDenial returns the first time from now on at which a check of the present state would not allow.
func (f *fixture) findFirstDenial(check *pb.CheckRequest) model.Time {
	query := model.Query{Subject: check.GetSubject(), Action: check.GetAction(), Resource: check.GetResource()}
	for instant := f.Now; ; {
		decision := f.Machine.GetIndex().Decide(query, f.Machine.GetSummary().GetHorizon(), model.Interval{Earliest: instant, Latest: instant})
		if decision.Reason != pb.Reason_ALLOWED {
			return instant
		}
		instant = decision.ExpiresAt
	}
}

func TestUpdatesAgreeWithChecksAfterRandomWrites(t *testing.T) {
	for seed := range uint64(8) {
		runWithFixture(t, func(f *fixture) {
			f.Random = rand.New(rand.NewPCG(seed, 0))
			f.RunWrite("admin", `create_group {group: "g0"}`)
			f.RunWrite("admin", `put_condition {name: "member" required_groups: "g0"}`)
			writer := &randomWriter{fixture: f, grants: []*pb.Grant{f.IssueGrant("alice", time.Minute)}, memberships: []*pb.Membership{{}}}
			var registrations []*pb.SessionRegistration
			for id := range len(randomSubjects) * len(randomResources) {
				registrations = append(registrations, newRegistration(id, randomSubjects[id%3], randomResources[id/3]))
			}
			s := f.openStream("checker")
			request := &pb.SessionStreamRequest{Registrations: registrations}
			for step := range 600 {
				f.Now = f.Now.Add(time.Second)
				writer.applyRandomWrite()
				f.replicateWrites()
				s.requests <- request
				advanceTime(minProofInterval)
				// The next request starts each session that has ended again.
				request = &pb.SessionStreamRequest{}
				for id, registration := range registrations {
					update, expected := s.getUpdate(id), f.findFirstDenial(registration.GetCheck())
					if update.GetExpiresAtUnixNanos() <= int64(f.Now) {
						request.RemovedIds, request.Registrations = append(request.RemovedIds, uint64(id)), append(request.Registrations, registration)
					}
					if actual := max(model.Time(update.GetExpiresAtUnixNanos()), f.Now); actual != expected {
						f.Fatalf("seed %d, step %d: the session of %v ends at %s, expected %s", seed, step, registration.GetCheck(), actual, expected)
					}
				}
			}
		})
	}
}

func TestEndOfALongerElevationRestoresTheShorterExpiry(t *testing.T) {
	for name, removal := range map[string]func(f *fixture, elevation *pb.AccessRequest) *pb.Write{
		"entitlement": func(f *fixture, _ *pb.AccessRequest) *pb.Write { return f.NewRevokeEntitlement("docs") },
		"release":     (*fixture).NewCancellation,
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(f *fixture) {
				elevation, longer := f.RequestAccess(0), &pb.Grant{ExpiresAt: f.DecideCheck("alice", "docs/a").ExpiresAt.ToProto()}
				shorter := f.IssueGrant("alice", 10*time.Second)
				f.replicateWrites()
				s := f.openStream("alice")
				s.sendRequest(newRegistration(1, "alice", "docs/a"))
				s.requireExpiry(longer)
				f.ExpectWrite("admin", removal(f, elevation), statetest.Succeeded)
				f.replicateWrites()
				s.requireExpiry(shorter)
			})
		})
	}
}

func TestShortenedElevationShortensTheSession(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var remaining *pb.Membership
		for index, team := range []string{"sre", "dba"} {
			f.RunWrite("admin", `create_group {group: %q}`, team)
			remaining = f.RunWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: %d}}`, team, 600-570*index).Membership
		}
		f.RunWrite("admin", `create_entitlement {entitlement {
			name: "docs" requesters {stored_groups: ["dba", "sre"]} resource: "docs/a" actions: "read" max_ttl {seconds: 60}}}`)
		elevation := f.RunWrite("alice", `request_access {entitlement: "docs" justification: "x" ttl {seconds: 60}}`).Grant
		f.replicateWrites()
		s := f.openStream("alice")
		s.sendRequest(newRegistration(1, "alice", "docs/a"))
		s.requireExpiry(elevation)
		f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
		f.replicateWrites()
		s.requireExpiry(&pb.Grant{ExpiresAt: remaining.ExpiresAt})
	})
}

// requireExpiry checks the session with the ID 1.
func (s *fakeStream) requireExpiry(last *pb.Grant) {
	s.Helper()
	testutil.RequireEqual(s, "expiry", model.Time(s.getUpdate(1).GetExpiresAtUnixNanos()), model.NewTime(last.GetExpiresAt().AsTime()))
}

// scheduleGrants lets alice read with consecutive grants of one minute each.
func (f *fixture) scheduleGrants(count int) (grants []*pb.Grant) {
	for number := range time.Duration(count) {
		write := f.NewGrant("alice", time.Minute)
		write.GetGrant().NotBefore = statetest.NewTimestamp(number * time.Minute)
		grants = append(grants, f.ExpectWrite("admin", write, statetest.Succeeded).GetGrant())
	}
	f.replicateWrites()
	return grants
}

func TestRevokeOfOneOfManyConsecutiveGrantsShortensTheSession(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		grants, s := f.scheduleGrants(maxSourceKeyCount+2), f.openStream("alice")
		s.sendRequest(newRegistration(1, "alice", "docs/a"))
		s.requireExpiry(grants[len(grants)-1])
		f.ExpectWrite("admin", f.NewRevoke(grants[5]), statetest.Succeeded)
		f.replicateWrites()
		s.requireExpiry(grants[4])
	})
}

func TestTruncatedSearchContinuesLongBeforeItsExpiry(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		grants, s := f.scheduleGrants(100), f.openStream("alice")
		s.sendRequest(newRegistration(1, "alice", "docs/a"))
		for range 80 {
			f.AdvanceTime(time.Minute)
			f.replicateWrites()
			s.sendRequest()
			testutil.RequireEqual(f, "10 minutes remain", s.getUpdate(1).GetExpiresAtUnixNanos() > int64(f.Now.Add(10*time.Minute)), true)
		}
		s.requireExpiry(grants[99])
	})
}

func TestSessionLastsThroughMostOfThousandsOfOverlappingGrantsAtOnce(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		ttl := time.Second
		for range 5 {
			f.RepeatWrite("admin", 1000, func() *pb.Write {
				ttl += 10 * time.Millisecond
				return f.NewGrant("alice", ttl)
			})
		}
		f.replicateWrites()
		s := f.openStream("alice")
		s.sendRequest(newRegistration(1, "alice", "docs/a"))
		testutil.RequireEqual(f, "99% of the access is found", s.getUpdate(1).GetExpiresAtUnixNanos() > int64(f.Now.Add(ttl*99/100)), true)
	})
}

func TestGrantThatHasJustStartedAllowsFromTheTimeOfItsCheck(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for subject, delay := range map[string]time.Duration{"alice": statetest.IntervalWidth / 2, "bob": time.Minute} {
			write := f.NewGrant(subject, time.Hour)
			write.GetGrant().NotBefore = statetest.NewTimestamp(delay)
			f.ExpectWrite("admin", write, statetest.Succeeded)
		}
		f.replicateWrites()
		s, started, scheduled := f.openStream("checker"), newRegistration(1, "alice", "docs/a"), newRegistration(2, "bob", "docs/a")
		started.AllowedAtUnixNanos, scheduled.AllowedAtUnixNanos = int64(f.Now.Add(statetest.IntervalWidth/2)), int64(f.Now.Add(time.Minute))
		s.sendRequest(started, scheduled)
		s.requireReason(1, pb.Reason_ALLOWED)
		s.requireReason(2, pb.Reason_NOT_YET_VALID)
	})
}

func TestDataLossEndsEverySession(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, _ := f.openSessions("alice", 1)
		f.LoseData()
		f.replicateWrites()
		s.requireReason(1, pb.Reason_REVOKED)
	})
}

func TestQuarantineEndsEveryStreamAndConfirmsNothing(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		s, _ := f.openSessions("alice", 1)
		f.ApplyEntry(statetest.NewDataLossEntry())
		f.replicateWrites()
		s.requireEnd(apierror.Recovering)
		s = f.openStream("alice")
		s.sendRequest(newRegistration(1, "alice", "docs/a"))
		s.requireEnd(apierror.Recovering)
		s.requireCounts(0, 0)
	})
}

// getImpact returns the impact of changes on the session of subject, which the present state must allow.
func (f *fixture) getImpact(changes changeSet, subject string) (highest impact) {
	snapshot := f.Machine.GetIndex().OpenSnapshot(f.Machine.GetSummary().GetHorizon(), model.Interval{})
	defer snapshot.Close()
	query := model.Query{Subject: subject, Action: "read", Resource: "docs/a"}
	access := snapshot.FindContinuousAccess(query, f.Now)
	for _, sessionKey := range listKeys(snapshot, query, &access) {
		highest = max(highest, changes[sessionKey])
	}
	return highest
}

func TestUnrelatedWritesCauseNoEvaluation(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.IssueChain()
		f.acknowledgeWrites()
		previous := f.replica.acknowledged
		f.ExpectWrite("admin", f.NewRevoke(f.IssueGrant("dana", time.Hour)), statetest.Succeeded)
		f.ExpectWrite("admin", f.NewRevokeSubject("dana"), statetest.Succeeded)
		f.RunWrite("admin", `grant {subject: "carol" resource: "logs/**" actions: "read" ttl {seconds: 60}}`)
		f.acknowledgeWrites()
		changes, failure := readChanges(previous, f.replica.acknowledged)
		statetest.RequireReason(f, failure, statetest.Succeeded)
		testutil.RequireEqual(f, "impact", f.getImpact(changes, "carol"), noImpact)
	})
}

func TestUnknownKindOfChangeCanShortenEverySessionWithinItsResource(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.IssueGrant("alice", time.Hour)
		unknown := protowire.AppendBytes(protowire.AppendTag(nil, 1000, protowire.BytesType), nil)
		for pattern, expected := range map[string]impact{"": mayShorten, "*/a": mayShorten, "docs/**": mayShorten, "logs/**": noImpact} {
			changes := changeSet{}
			changes.addChange(nil, feed.Change{Resource: model.NewPattern(pattern), Encoded: unknown})
			testutil.RequireEqual(f, "impact of a change of "+pattern, f.getImpact(changes, "alice"), expected)
		}
	})
}

func TestChangeDuringAnEvaluationQueuesTheSessionAgain(t *testing.T) {
	const revokedKey = key(7)
	source := &follower{dependents: dependents{firstLinks: map[key]*link{}}}
	evaluated, queue := &version{}, &workQueue{ready: make(chan struct{}, 1)}
	source.dependents.appendVersion(evaluated, &version{changes: changeSet{revokedKey: mayShorten}}, &source.latest)
	source.dependents.setKeys(&session{queue: queue}, []key{revokedKey}, evaluated)
	taken, _ := source.dependents.takeSessions(queue)
	testutil.RequireEqual(t, "queued session count", len(taken), 1)
}

func TestRemovalOfTheDelegatorFromItsGroupShortensASession(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.RunWrite("admin", `create_group {group: "oncall"}`)
		f.RunWrite("admin", `add_member {group: "oncall" subject: "alice" ttl {seconds: 600}}`)
		root := f.RunWrite("admin", `grant {group: "oncall" resource: "docs/a" actions: "read" ttl {seconds: 600} delegation_depth: 1}`).Grant
		delegation := f.RunWrite("alice",
			`delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "read" ttl {seconds: 500}}`, root.GrantId).Grant
		own := f.IssueGrant("bob", 10*time.Second)
		f.replicateWrites()
		s := f.openStream("bob")
		s.sendRequest(newRegistration(1, "bob", "docs/a"))
		s.requireExpiry(delegation)
		f.RunWrite("admin", `remove_member {group: "oncall" subject: "alice"}`)
		f.replicateWrites()
		s.requireExpiry(own)
	})
}

func TestMembershipOfTheDelegatorExtendsASession(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.RunWrite("admin", `create_group {group: "oncall"}`)
		membership := f.RunWrite("admin", `add_member {group: "oncall" subject: "alice" ttl {seconds: 30}}`).Membership
		f.RunWrite("admin", `add_member {group: "oncall" subject: "bob" ttl {seconds: 600}}`)
		f.RunWrite("admin", `put_condition {name: "oncall" required_groups: "oncall"}`)
		root := f.RunWrite("admin",
			`grant {subject: "alice" resource: "docs/a" actions: "read" ttl {seconds: 600} delegation_depth: 1 condition: "oncall"}`).Grant
		f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "read" ttl {seconds: 500}}`, root.GrantId)
		f.replicateWrites()
		s := f.openStream("bob")
		s.sendRequest(newRegistration(1, "bob", "docs/a"))
		s.requireExpiry(&pb.Grant{ExpiresAt: membership.ExpiresAt})
		membership = f.RunWrite("admin", `renew {membership_id: %q ttl {seconds: 100}}`, membership.MembershipId).Membership
		f.replicateWrites()
		s.requireExpiry(&pb.Grant{ExpiresAt: membership.ExpiresAt})
		// The session then relies on no record of the delegator.
		own := f.IssueGrant("bob", 200*time.Second)
		f.replicateWrites()
		s.requireExpiry(own)
		membership = f.RunWrite("admin", `add_member {group: "oncall" subject: "alice" ttl {seconds: 300}}`).Membership
		f.replicateWrites()
		s.requireExpiry(&pb.Grant{ExpiresAt: membership.ExpiresAt})
	})
}

func TestRevokeOfThePresentGrantOvertakesOtherEvaluations(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		grants, previous := f.scheduleGrants(2*maxSourceKeyCount), f.replica.acknowledged
		f.ExpectWrite("admin", f.NewRevoke(f.IssueGrant("dana", time.Hour)), statetest.Succeeded)
		f.acknowledgeWrites()
		changes, _ := readChanges(previous, f.replica.acknowledged)
		testutil.RequireEqual(f, "impact of an unrelated revoke", f.getImpact(changes, "alice"), mayShorten)
		changes.addRevocation(newRecordKey(f.DecideCheck("alice", "docs/a").GrantID))
		testutil.RequireEqual(f, "impact of a revoke of "+grants[0].GetGrantId(), f.getImpact(changes, "alice"), mayRevoke)
	})
	source, queue := &dependents{}, &workQueue{ready: make(chan struct{}, 1)}
	sessions := make([]*session, 10*sliceSessionCount)
	for index := range sessions {
		sessions[index] = &session{queue: queue}
	}
	endCount := source.queueSessions(queue, sessions, mayShorten)
	source.queueSessions(queue, sessions[len(sessions)-1:], mayRevoke)
	taken, takenCount := source.takeSessions(queue)
	testutil.RequireEqual(t, "first session", taken[0], sessions[len(sessions)-1])
	for takenCount < endCount {
		var next []*session
		next, takenCount = source.takeSessions(queue)
		taken = append(taken, next...)
	}
	testutil.RequireEqual(t, "evaluation count", len(taken), len(sessions))
}
