package access

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func newPolicyWithSuspensions(subjectCount int) *Policy {
	policy := NewPolicy()
	for index := range subjectCount {
		policy.LoadSuspension(fmt.Sprint("user:", index))
	}
	return policy
}

func TestSuspensionsOfACloneLeaveTheOriginalUnchanged(t *testing.T) {
	original := newPolicyWithSuspensions(2000)
	clone := original.Clone()
	clone.SuspendSubject("user:new")
	clone.ReinstateSubject("user:7")
	for policy, isClone := range map[*Policy]bool{original: false, clone: true} {
		testutil.RequireEqual(t, "suspension of user:new", policy.IsSuspended("user:new"), isClone)
		testutil.RequireEqual(t, "suspension of user:7", policy.IsSuspended("user:7"), !isClone)
		testutil.RequireEqual(t, "suspension count", len(policy.ListSuspendedSubjects()), 2000)
	}
}

// BenchmarkSuspendSubject measures what one more offboarding copies after 250,000.
func BenchmarkSuspendSubject(b *testing.B) {
	policy := newPolicyWithSuspensions(250_000)
	for b.Loop() {
		policy.Clone().SuspendSubject("user:new")
	}
}
