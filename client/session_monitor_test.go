package client

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestSessionIsCheckedOnlyWhenItCanHaveEnded(t *testing.T) {
	const alice, bob, revoked = "user:alice", "user:bob", pb.Change_GRANT_REVOKED
	for name, test := range map[string]struct {
		change                                *pb.Change
		floorOffset                           time.Duration
		lacksOrigin, followsGap, expectsCheck bool
	}{
		"new grant":             {change: &pb.Change{Kind: pb.Change_GRANT_CREATED, Subject: alice, Resource: "db/a"}},
		"own grant":             {change: &pb.Change{Kind: revoked, Subject: alice, Resource: "db/**"}, expectsCheck: true},
		"other resource":        {change: &pb.Change{Kind: revoked, Subject: alice, Resource: "db/b", Cascades: true}},
		"other subject's grant": {change: &pb.Change{Kind: revoked, Subject: bob, Resource: "db/a"}},
		"possible ancestor": {
			change: &pb.Change{Kind: revoked, Subject: bob, Resource: "db/a", Cascades: true}, lacksOrigin: true, expectsCheck: true,
		},
		"no ancestor": {change: &pb.Change{Kind: revoked, Subject: bob, Resource: "db/a", Cascades: true}},
		"ancestor": {
			change: &pb.Change{Kind: revoked, Subject: "user:lead", Resource: "**", Cascades: true}, expectsCheck: true,
		},
		"grant of a group":          {change: &pb.Change{Kind: revoked, Group: "sre", Resource: "db/a", Cascades: true}, expectsCheck: true},
		"other member":              {change: &pb.Change{Kind: pb.Change_MEMBER_REMOVED, Subject: bob}},
		"possible delegator":        {change: &pb.Change{Kind: pb.Change_MEMBER_REMOVED, Subject: bob}, lacksOrigin: true, expectsCheck: true},
		"delegator":                 {change: &pb.Change{Kind: pb.Change_MEMBER_REMOVED, Subject: "user:lead"}, expectsCheck: true},
		"other action":              {change: &pb.Change{Kind: pb.Change_ACTION_SET_CHANGED, RemovedActions: []string{"write"}}},
		"unknown kind":              {change: &pb.Change{Kind: 999}, expectsCheck: true},
		"gap":                       {followsGap: true, expectsCheck: true},
		"watch with a backlog":      {floorOffset: -time.Hour, expectsCheck: true},
		"resumed from a suspension": {floorOffset: time.Hour, expectsCheck: true},
	} {
		c := &Client{config: Config{SessionGracePeriod: time.Hour}}
		s := &session{client: c, query: Query{Subject: alice, Action: "read", Resource: "db/a"}}
		// The check then fails without a replica.
		s.ctx, s.cancel = context.WithCancelCause(t.Context())
		s.cancel(nil)
		now, checkedAt := time.Now(), readClock()-time.Minute
		s.allow = allow{Decision: Decision{GrantID: "g1", Earliest: now.Add(-time.Minute), Latest: now.Add(time.Minute)}, sentAt: readClock()}
		s.recheckState = recheckState{confirmedAt: checkedAt, checkedAt: checkedAt, expiryCheckAt: checkedAt + time.Hour}
		s.origin = origin{grantID: s.allow.GrantID, delegators: []string{"user:lead"}, isComplete: !test.lacksOrigin}
		response := &pb.WatchResponse{ExpiredBefore: timestamppb.New(now.Add(test.floorOffset))}
		if test.change != nil {
			response.Events = []*pb.WatchEvent{{Change: test.change}}
		}
		c.sessions = sessionMonitor{index: newSessionIndex(), latestAllow: s.allow, watchedAt: checkedAt}
		c.sessions.index.addSession(s)
		c.sessions.applyResponse(t.Context(), response, test.followsGap)
		c.sessions.mutex.Lock()
		c.sessions.advanceSessions()
		c.sessions.mutex.Unlock()
		testutil.RequireEqual(t, name+": a check has started", s.checkedAt != checkedAt, test.expectsCheck)
	}
}

// The watch would otherwise queue for the lock behind the check of every session.
func TestFinishedCheckDoesNotWaitForTheMonitor(t *testing.T) {
	c := &Client{}
	s := &session{client: c, recheckState: recheckState{isChecking: true}}
	s.ctx, s.cancel = context.WithCancelCause(t.Context())
	s.cancel(nil)
	c.sessions.mutex.Lock()
	unlockTimer := time.AfterFunc(10*time.Second, c.sessions.mutex.Unlock)
	s.repeatCheck(s.impact)
	if !unlockTimer.Stop() {
		t.Fatal("repeatCheck has waited for the lock of the monitor")
	}
	for deadline := time.Now().Add(10 * time.Second); s.isChecking && time.Now().Before(deadline); c.sessions.mutex.Lock() {
		c.sessions.mutex.Unlock()
		time.Sleep(time.Millisecond)
	}
	testutil.RequireEqual(t, "the result is recorded", s.checkError != nil, true)
}
