package access

import (
	"fmt"
	"reflect"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func newPolicyWithSuspensions(subjectCount int) *Policy {
	policy := NewPolicy()
	for index := range subjectCount {
		policy.SuspendSubject(fmt.Sprint("user:", index))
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

func TestCloneCopiesOnlyTheShardsThatItChanges(t *testing.T) {
	original := NewPolicy()
	for index := range 20_000 {
		original.RevokeCertificate(fmt.Sprint(index))
		original.AddRole(Principal{Name: fmt.Sprint("service:", index)}, RoleChecker, nil)
	}
	clone := original.Clone()
	clone.RevokeCertificate("new")
	clone.RemoveRole(Principal{Name: "service:7"}, RoleChecker)
	copiedShardCount := 0
	for index, shard := range &clone.revokedSerials.shards {
		if reflect.ValueOf(shard).Pointer() != reflect.ValueOf(original.revokedSerials.shards[index]).Pointer() {
			copiedShardCount++
		}
	}
	testutil.RequireEqual(t, "copied shards of revoked certificates", copiedShardCount, 1)
	for policy, isClone := range map[*Policy]bool{original: false, clone: true} {
		testutil.RequireEqual(t, "revocation of the new serial number", policy.IsCertificateRevoked("new"), isClone)
		testutil.RequireEqual(t, "service:7 has no role", len(policy.ListBindings("service:7")) == 0, isClone)
	}
}

// BenchmarkSuspendSubject measures what one more offboarding copies after 250,000.
func BenchmarkSuspendSubject(b *testing.B) {
	policy := newPolicyWithSuspensions(250_000)
	for b.Loop() {
		policy.Clone().SuspendSubject("user:new")
	}
}
