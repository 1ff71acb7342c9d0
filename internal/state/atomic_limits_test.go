package state_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAtomicWriteCountsItsOwnStepsTowardTheLimitOfGroups(t *testing.T) {
	const addition = `add_member {group: "g%d" subject: "alice" ttl {seconds: 3600}}`
	for format, expected := range map[migration.Format]string{
		migration.Format5: statetest.Succeeded, migration.Format6: apierror.LimitExceeded,
	} {
		f := statetest.NewFixtureOfFormat(t, format)
		var writes []*pb.Write
		for index := range model.MaxDirectGroups + 1 {
			if writes = append(writes, f.ParseWrite(`create_group {group: "g%d"}`, index)); index < model.MaxDirectGroups-2 {
				writes = append(writes, f.ParseWrite(addition, index))
			}
		}
		f.ApplyWrites("admin", writes...)
		newAtomicWrite := func(groups ...int) *pb.Write {
			var steps []*pb.Write
			for _, group := range groups {
				steps = append(steps, f.ParseWrite(addition, group))
			}
			return statetest.NewAtomicSample(steps...)
		}
		const last = model.MaxDirectGroups
		f.ExpectWrite("admin", newAtomicWrite(last-2, last-1, last), expected)
		// Further memberships of the same groups do not count.
		f.ExpectWrite("admin", newAtomicWrite(0, last-2, 1, last-1, 2), statetest.Succeeded)
	}
}

func TestStepsWithoutEffectStayWithinTheAuditQuota(t *testing.T) {
	const writeCount, stepCount, reasonBytes, quotaBytes = 20, 100, 1000, 256 << 10
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		for _, effectiveStep := range []string{"", `writes {delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "read"}}`} {
			f := statetest.NewFixtureOfFormat(t, format)
			steps := effectiveStep
			if parent := f.IssueGrant("alice", statetest.LastingTTL); steps != "" {
				steps = fmt.Sprintf(steps, parent.GrantId)
			}
			for index := range stepCount - 1 {
				steps += fmt.Sprintf(`writes {remove_member {group: "g%d" subject: "alice" reason: %q}}`, index, strings.Repeat("r", reasonBytes))
			}
			for range writeCount {
				f.ExpectWrite("alice", f.ParseWrite("atomic_write {%s}", steps), statetest.Succeeded)
			}
			auditBytes := f.Machine.GetSummary().EncodeProgress().GetAudit().GetComplete().GetTotalBytes()
			testutil.RequireEqual(t, fmt.Sprintf("%d bytes of format %d are near the quota", auditBytes, format),
				auditBytes < 2*quotaBytes, format.HasRule(migration.AtomicEventsOmitIneffectiveSteps))
		}
	}
}
