package client

import (
	"context"
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// newAllow returns an allow that was decided at this moment, after a wait of latency.
func newAllow(grantID string, expiresAt time.Time, latency time.Duration) allow {
	decision := Decision{Allowed: true, GrantID: grantID, ExpiresAt: expiresAt, Earliest: time.Now(), Latest: time.Now()}
	return allow{Decision: decision, sentAt: readClock() - latency}
}

// newConfirmedSession returns a session whose Explain calls never start.
func newConfirmedSession(t *testing.T, first allow) *session {
	c := &Client{config: Config{SessionGracePeriod: time.Minute, SessionExpiryMargin: DefaultSessionExpiryMargin}}
	c.sessions.explainLimit = semaphore.NewWeighted(0)
	s := &session{client: c, expiryTimer: time.AfterFunc(time.Hour, func() {})}
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	s.finishCheck(first, nil, s.impact)
	return s
}

func TestRecheckKeepsTheDeadlineOfALongerGrantForTheGracePeriod(t *testing.T) {
	s := newConfirmedSession(t, newAllow("long", time.Now().Add(time.Hour), 0))
	graceEnd := s.confirmedAt + time.Minute
	expiresAt := time.Now().Add(time.Second)
	for range 2 {
		s.finishCheck(newAllow("oldest", expiresAt, 0), nil, s.impact)
		testutil.RequireEqual(t, "deadline", s.deadline, graceEnd)
		testutil.RequireEqual(t, "Explain has started", s.isExplaining, true)
		testutil.RequireEqual(t, "a check is due by the shorter expiry", s.expiryCheckAt <= readClock()+time.Second, true)
	}
}

func TestSlowRecheckDoesNotAdvanceTheDeadline(t *testing.T) {
	expiresAt := time.Now().Add(time.Hour)
	s := newConfirmedSession(t, newAllow("g", expiresAt, 0))
	expected := s.deadline
	s.finishCheck(newAllow("g", expiresAt, 10*time.Minute), nil, s.impact)
	testutil.RequireEqual(t, "change of the deadline", (s.deadline - expected).Round(time.Minute), 0)
}

func TestRecheckAdvancesTheDeadlineAfterTheClockStoodStill(t *testing.T) {
	expiresAt := time.Now().Add(time.Hour)
	s := newConfirmedSession(t, newAllow("g", expiresAt, 0))
	previous, next := s.deadline, newAllow("g", expiresAt, 0)
	next.Earliest, next.Latest = next.Earliest.Add(30*time.Minute), next.Latest.Add(30*time.Minute)
	s.finishCheck(next, nil, s.impact)
	testutil.RequireEqual(t, "change of the deadline", (s.deadline - previous).Round(time.Minute), -30*time.Minute)
}

func TestSuspensionOfTheCallerEndsOnlyItsOwnSession(t *testing.T) {
	refusal := &Error{Reason: ReasonUnauthenticated, Metadata: map[string]string{"suspended_subject": "user:alice"}}
	for subject, expectedIsDenied := range map[string]bool{"user:alice": true, "user:bob": false} {
		s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
		s.query.Subject = subject
		s.finishCheck(allow{}, refusal, s.impact)
		testutil.RequireEqual(t, "denial of "+subject, errors.Is(context.Cause(s.ctx), ErrDenied), expectedIsDenied)
	}
}

func TestRetainedDeadlineIsExplainedAtOnce(t *testing.T) {
	s := newConfirmedSession(t, newAllow("long", time.Now().Add(time.Hour), 0))
	s.finishCheck(newAllow("short", time.Now().Add(30*time.Second), 0), nil, s.impact)
	testutil.RequireEqual(t, "Explain has started", s.isExplaining, true)
}

func TestEveryDenialOfASessionNamesItsRemainingTime(t *testing.T) {
	s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
	s.query.Subject = "alice"
	s.finishCheck(allow{}, &Error{Metadata: map[string]string{"suspended_subject": "alice"}}, s.impact)
	remaining, _ := time.ParseDuration(AsError(context.Cause(s.ctx)).Metadata[MetadataExpiresIn])
	testutil.RequireEqual(t, "remaining time", remaining.Round(time.Hour), time.Hour)
}

func TestSessionEndsAsExpiredOnlyAfterAnExplain(t *testing.T) {
	for _, isExplained := range []bool{false, true} {
		s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
		s.isExplained = isExplained
		s.endBeforeExpiry()
		cause := context.Cause(s.ctx)
		testutil.RequireEqual(t, "matches ErrDenied", errors.Is(cause, ErrDenied), isExplained)
		testutil.RequireEqual(t, "is retryable", AsError(cause).IsRetryable(), !isExplained)
		testutil.RequireEqual(t, "has the remaining time", AsError(cause).Metadata[MetadataExpiresIn] != "", true)
	}
}

// newSessionWithSuccessor returns a session whose grant expires in 5 s, after an Explain with an interval of 10 ms
// has listed a candidate that starts overlap before that. outlastsExpiry is true if the session relies on that candidate.
func newSessionWithSuccessor(t *testing.T, reason Reason, overlap time.Duration, path []*pb.PathLink) (s *session, outlastsExpiry bool) {
	now := time.Now()
	expiresAt := now.Add(5 * time.Second)
	s = newConfirmedSession(t, newAllow("first", expiresAt, 0))
	s.adoptLatestAllow(&pb.ExplainResponse{
		Decision: &pb.CheckResponse{
			Allowed: true, Reason: Allowed, GrantId: "first", ExpiresAt: timestamppb.New(expiresAt),
			Interval: &pb.Interval{Earliest: timestamppb.New(now.Add(-10 * time.Millisecond)), Latest: timestamppb.New(now)},
		},
		Candidates: []*pb.ExplainedGrant{{
			Reason: reason, ExpiresAt: timestamppb.New(expiresAt.Add(time.Hour)), Path: path,
			Chain: []*pb.Grant{{GrantId: "second", NotBefore: timestamppb.New(expiresAt.Add(-overlap))}},
		}},
	}, convertToClock(now))
	return s, s.deadline > convertToClock(expiresAt.Add(time.Minute))
}

func TestScheduledGrantTakesOverOnlyIfChecksAllowThroughout(t *testing.T) {
	for name, test := range map[string]struct {
		reason          Reason
		overlap         time.Duration
		expectsTakeover bool
	}{
		"short overlap":               {NotYetValid, 200 * time.Millisecond, true},
		"starting grant":              {ValidityUncertain, 5 * time.Second, true},
		"overlap within the interval": {NotYetValid, 10 * time.Millisecond, false},
		"gap":                         {NotYetValid, -time.Millisecond, false},
		"revoked grant":               {Revoked, time.Second, false},
		"other action":                {NoGrant, time.Second, false},
	} {
		_, outlastsExpiry := newSessionWithSuccessor(t, test.reason, test.overlap, nil)
		testutil.RequireEqual(t, name+": the session outlasts the expiry", outlastsExpiry, test.expectsTakeover)
	}
}

func TestSessionWithAScheduledGrantDependsOnTheDelegatorsOfBoth(t *testing.T) {
	for _, grantID := range []string{"first", "second"} {
		s, _ := newSessionWithSuccessor(t, NotYetValid, time.Second, nil)
		s.origin, s.impact = origin{grantID: grantID, isComplete: true}, model.EndsDelegatedAllow
		testutil.RequireEqual(t, "a check is due although the origin of "+grantID+" is known", s.isAffected(), true)
	}
}

func TestEndOfARetainedDeadlineIsNoDenial(t *testing.T) {
	s := newConfirmedSession(t, newAllow("long", time.Now().Add(time.Hour), 0))
	s.markExplained(s.allow.Decision)
	s.finishCheck(newAllow("oldest", time.Now().Add(time.Second), 0), nil, s.impact)
	s.endBeforeExpiry()
	testutil.RequireEqual(t, "reason", AsError(context.Cause(s.ctx)).Reason, ReasonDecisionPending)
}

func TestCheckOfASlightlyOlderGrantKeepsTheExplainedExpiry(t *testing.T) {
	expiresAt := time.Now().Add(30 * time.Second)
	s := newConfirmedSession(t, newAllow("newer", expiresAt, 0))
	s.markExplained(s.allow.Decision)
	for _, offset := range []time.Duration{-100 * time.Millisecond, -time.Nanosecond, 0, time.Second} {
		s.finishCheck(newAllow("g", expiresAt.Add(offset), 0), nil, s.impact)
		testutil.RequireEqual(t, "isExplained after an expiry at "+offset.String(), s.isExplained, offset <= 0)
	}
}

func TestScheduledGrantsTakeOverInTurnUntilAGap(t *testing.T) {
	now := time.Now()
	getTimestamp := func(milliseconds time.Duration) *timestamppb.Timestamp {
		return timestamppb.New(now.Add(milliseconds * time.Millisecond))
	}
	response := &pb.ExplainResponse{Decision: &pb.CheckResponse{
		Allowed: true, Reason: Allowed, ExpiresAt: getTimestamp(1000),
		Interval: &pb.Interval{Earliest: getTimestamp(-10), Latest: getTimestamp(0)},
	}}
	for _, validity := range [][2]time.Duration{{850, 1150}, {1000, 2000}, {1995, 3000}} {
		response.Candidates = append(response.Candidates, &pb.ExplainedGrant{
			Reason: NotYetValid, ExpiresAt: getTimestamp(validity[1]), Chain: []*pb.Grant{{NotBefore: getTimestamp(validity[0])}},
		})
	}
	testutil.RequireEqual(t, "remaining access", findContinuousAllow(response).ExpiresAt.Sub(now), 2*time.Second)
}

func TestUnconfirmedAllowLastsForTheGracePeriodOrUntilItIsRefuted(t *testing.T) {
	expiresAt := time.Now().Add(5 * time.Second)
	s := newConfirmedSession(t, newAllow("oldest", expiresAt, 0))
	longer := newAllow("longer", time.Now().Add(time.Hour), time.Second)
	s.markExplained(longer.Decision)
	s.applyUnconfirmedAllow(longer)
	testutil.RequireEqual(t, "deadline", s.deadline, longer.sentAt+s.client.config.SessionGracePeriod)
	testutil.RequireEqual(t, "isExplained", s.isExplained, false)
	s.applyUnconfirmedAllow(s.allow)
	testutil.RequireEqual(t, "the deadline precedes the expiry after the refutation", s.deadline < convertToClock(expiresAt), true)
}

func TestExpiryTimerDoesNotEndAnExtendedSession(t *testing.T) {
	s := newConfirmedSession(t, newAllow("g", time.Now().Add(time.Hour), 0))
	s.handleExpiryTimer()
	testutil.RequireNoError(t, context.Cause(s.ctx))
	s.deadline = readClock()
	s.handleExpiryTimer()
	testutil.RequireEqual(t, "the session has ended at its deadline", s.ctx.Err() != nil, true)
}

func TestLongerGrantHasNoGracePeriodAfterItsRevoke(t *testing.T) {
	longer, expiresAt := newAllow("longer", time.Now().Add(time.Hour), 0), time.Now().Add(30*time.Second)
	s := newConfirmedSession(t, longer)
	s.query = Query{Subject: "alice", Resource: "logs"}
	s.recordChange(&pb.Change{Kind: pb.Change_GRANT_REVOKED, Subject: "alice", Resource: "logs", GrantId: "longer"})
	s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
	testutil.RequireEqual(t, "the deadline precedes the expiry", s.deadline < convertToClock(expiresAt), true)
	s.applyUnconfirmedAllow(longer)
	testutil.RequireEqual(t, "it does after an Explain from before the change", s.deadline < convertToClock(expiresAt), true)
}

func TestLongerGrantKeepsItsGracePeriodAfterAnUnrelatedChange(t *testing.T) {
	for name, change := range map[string]*pb.Change{
		"group":           {Kind: pb.Change_GROUP_DELETED, Group: "other"},
		"membership":      {Kind: pb.Change_MEMBER_REMOVED, Subject: "alice", Group: "other"},
		"own grant":       {Kind: pb.Change_GRANT_REVOKED, Subject: "alice", Resource: "logs", GrantId: "other"},
		"delegable grant": {Kind: pb.Change_GRANT_REVOKED, Subject: "bob", Resource: "logs", GrantId: "other", Cascades: true},
	} {
		t.Run(name, func(t *testing.T) {
			longer := newAllow("longer", time.Now().Add(time.Hour), 0)
			s := newConfirmedSession(t, longer)
			s.query = Query{Subject: "alice", Resource: "logs"}
			s.recordChange(change)
			s.finishCheck(newAllow("shorter", time.Now().Add(30*time.Second), 0), nil, s.impact)
			graceEnd := longer.sentAt + s.client.config.SessionGracePeriod
			testutil.RequireEqual(t, "deadline", s.deadline, graceEnd)
			s.applyUnconfirmedAllow(longer)
			testutil.RequireEqual(t, "deadline after an Explain from before the change", s.deadline, graceEnd)
		})
	}
}

func TestRevokeAmongOthersEndsTheGracePeriodOfARetainedGrant(t *testing.T) {
	s, expiresAt := newConfirmedSession(t, newAllow("longer", time.Now().Add(time.Hour), 0)), time.Now().Add(30*time.Second)
	s.query = Query{Subject: "alice", Resource: "logs"}
	s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
	for _, grantID := range []string{"previous", "longer", "next"} {
		s.recordChange(&pb.Change{Kind: pb.Change_GRANT_REVOKED, Subject: "alice", Resource: "logs", GrantId: grantID})
	}
	s.finishCheck(newAllow("shorter", expiresAt, 0), nil, s.impact)
	testutil.RequireEqual(t, "the deadline precedes the expiry", s.deadline < convertToClock(expiresAt), true)
}
