package queries_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

// getLongestLifetime returns how long the access of subject lasts, according to its explanation.
func getLongestLifetime(f *statetest.Fixture, subject string) (longest time.Duration) {
	for _, c := range explainCheck(f, "auditor", subject).Candidates {
		longest = max(longest, time.Duration(model.TimeFromProto(c.ExpiresAt)-f.Now))
	}
	return longest.Round(time.Second)
}

func TestExplainShowsThePathThatEndsLast(t *testing.T) {
	const addMember = `add_member {group: %q subject: %q ttl {seconds: %d}}`
	f, _, _ := statetest.NewGroupFixture(t)
	for subject, groups := range map[string][2]string{"same": {"sre", "sre"}, "direct": {"sre", "engineers"}, "nested": {"engineers", "sre"}} {
		for seconds := 4; seconds < 50; seconds++ {
			f.RunWrite("admin", addMember, groups[0], subject, seconds)
		}
		f.RunWrite("admin", addMember, groups[1], subject, 55)
		f.RunWrite("admin", addMember, groups[0], subject, 5)
		testutil.RequireEqual(t, "lifetime of "+subject, getLongestLifetime(f, subject), 55*time.Second)
	}
}

func TestTruncatedExplanationHasTheGrantThatEndsLast(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.IssueGrant("dan", 4*time.Second)
	f.IssueGrant("dan", time.Minute)
	for range queries.MaxCandidateCount {
		f.IssueGrant("dan", 4*time.Second)
	}
	testutil.RequireEqual(t, "lifetime", getLongestLifetime(f, "dan"), time.Minute)
}

func TestTruncatedExplanationHasTheGrantThatStartsNext(t *testing.T) {
	f := statetest.NewFixture(t)
	for index := range queries.MaxCandidateCount + 1 {
		write := f.NewGrant("dan", time.Hour)
		write.GetGrant().NotBefore = f.Now.Add(time.Duration(index+1) * time.Hour).ToProto()
		f.ExpectWrite("admin", write, statetest.Succeeded)
	}
	f.IssueGrant("dan", time.Minute)
	start := explainCheck(f, "dan", "dan").Candidates[1].Chain[0].NotBefore
	testutil.RequireEqual(t, "time until the start", time.Duration(model.TimeFromProto(start)-f.Now).Round(time.Hour), time.Hour)
}

func TestExplainFollowsScheduledMembershipsUntilAGap(t *testing.T) {
	for name, test := range map[string]struct {
		group            string
		overlap          time.Duration
		expectedDuration time.Duration
	}{
		"same group":                  {"sre", 200 * time.Millisecond, 2 * time.Minute},
		"other path":                  {"engineers", 200 * time.Millisecond, 2 * time.Minute},
		"overlap of the interval":     {"sre", statetest.IntervalWidth, 2 * time.Minute},
		"overlap within the interval": {"sre", statetest.IntervalWidth - 1, time.Minute},
		"gap":                         {"sre", -time.Millisecond, time.Minute},
	} {
		f, _, alice := statetest.NewGroupFixture(t)
		expiresAt := model.TimeFromProto(alice.ExpiresAt)
		const addMember = `add_member {group: %q subject: "alice" not_before {%v} expires_at {%v}}`
		f.RunWrite("admin", addMember, "sre", expiresAt.Add(-time.Second).ToProto(), expiresAt.Add(time.Minute).ToProto())
		f.RunWrite("admin", addMember, test.group, expiresAt.Add(time.Minute-test.overlap).ToProto(), expiresAt.Add(2*time.Minute).ToProto())
		continuesUntil := explainCheck(f, "alice", "alice").ContinuesUntil.AsTime()
		testutil.RequireEqual(t, name+": access after the expiry", continuesUntil.Sub(expiresAt.ToTime()), test.expectedDuration)
	}
}

func TestExplainFollowsAScheduledGrantOfAGroupUnlessItIsRevoked(t *testing.T) {
	f, granted, alice := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `revoke {grant_id: %q}`, granted.GrantId)
	first := f.RunWrite("admin", `grant {group: "sre" resource: "docs/a" actions: "read" ttl {seconds: 60}}`).Grant
	second := f.RunWrite("admin", `grant {group: "sre" resource: "docs/a" actions: "read" not_before {%v} ttl {seconds: 7200}}`,
		model.TimeFromProto(first.ExpiresAt).Add(-200*time.Millisecond).ToProto()).Grant
	statetest.RequireSameMessage(t, explainCheck(f, "alice", "alice").ContinuesUntil, alice.ExpiresAt)
	f.RunWrite("admin", `revoke {grant_id: %q}`, second.GrantId)
	testutil.RequireEqual(t, "ContinuesUntil is set after the revoke", explainCheck(f, "alice", "alice").ContinuesUntil != nil, false)
}

func TestSessionExpiryOfExplainIncludesAConsecutiveGrant(t *testing.T) {
	for gap, expectedDuration := range map[time.Duration]time.Duration{0: time.Hour, time.Nanosecond: 0} {
		f := statetest.NewFixture(t)
		boundary := model.TimeFromProto(f.IssueGrant("dan", time.Minute).ExpiresAt)
		f.RunWrite("admin", `grant {subject: "dan" resource: "docs/a" actions: "read" not_before {%v} expires_at {%v}}`,
			boundary.Add(gap).ToProto(), boundary.Add(time.Hour).ToProto())
		statetest.RequireSameMessage(t, explainCheck(f, "dan", "dan").SessionExpiresAt, boundary.Add(expectedDuration).ToProto())
	}
}

func TestExplainFollowsAScheduledGrantThatItOmits(t *testing.T) {
	f := statetest.NewFixture(t)
	for range queries.MaxCandidateCount {
		f.IssueGrant("dan", time.Minute)
	}
	next := f.RunWrite("admin", `grant {subject: "dan" resource: "docs/a" actions: "read" not_before {%v} ttl {seconds: 3600}}`,
		f.Now.Add(30*time.Second).ToProto()).Grant
	statetest.RequireSameMessage(t, explainCheck(f, "dan", "dan").ContinuesUntil, next.ExpiresAt)
}
