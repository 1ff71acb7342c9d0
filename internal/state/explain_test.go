package state

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

// getLongestLifetime returns how long the access of subject lasts, according to its explanation.
func (f *fixture) getLongestLifetime(subject string) (longest time.Duration) {
	for _, c := range f.explainCheck("auditor", subject).Candidates {
		longest = max(longest, time.Duration(model.TimeFromProto(c.ExpiresAt)-f.now))
	}
	return longest.Round(time.Second)
}

func TestExplainShowsThePathThatEndsLast(t *testing.T) {
	const addMember = `add_member {group: %q subject: %q ttl {seconds: %d}}`
	f, _, _ := newGroupFixture(t)
	for subject, groups := range map[string][2]string{"same": {"sre", "sre"}, "direct": {"sre", "engineers"}, "nested": {"engineers", "sre"}} {
		for seconds := 4; seconds < 50; seconds++ {
			f.runWrite("admin", addMember, groups[0], subject, seconds)
		}
		f.runWrite("admin", addMember, groups[1], subject, 55)
		f.runWrite("admin", addMember, groups[0], subject, 5)
		requireEqual(t, "lifetime of "+subject, f.getLongestLifetime(subject), 55*time.Second)
	}
}

func TestTruncatedExplanationHasTheGrantThatEndsLast(t *testing.T) {
	f, _, _ := newGroupFixture(t)
	f.issueGrant("dan", 4*time.Second)
	f.issueGrant("dan", time.Minute)
	for range maxCandidateCount {
		f.issueGrant("dan", 4*time.Second)
	}
	requireEqual(t, "lifetime", f.getLongestLifetime("dan"), time.Minute)
}
