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
