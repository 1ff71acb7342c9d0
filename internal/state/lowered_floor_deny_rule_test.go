package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const unrelatedRuleFormat = `put_deny_rule {name: "unrelated" resource: "other" actions: "read" ttl {seconds: 60}}`

// newDenyRuleFixture has the group "on-call", and lets alice read "docs/**" for longer than any step of the clocks.
func newDenyRuleFixture(t *testing.T, format migration.Format) *statetest.Fixture {
	f := statetest.NewFixtureOfFormat(t, format)
	f.IssueGrant("alice", statetest.LastingTTL)
	f.RunWrite("admin", `create_group {group: "on-call"}`)
	return f
}

// One history runs with true time, and with clocks that are ahead during its second part. Both must then have the same rules.
func TestLoweredFloorKeepsTheDenyRulesOfTrueTime(t *testing.T) {
	const ruleCount = 6
	for seed := range uint64(24) {
		format := []migration.Format{migration.Format5, migration.LatestFormat}[seed%2]
		var descriptions [2]string
		for run, step := range []time.Duration{0, 12 * time.Hour} {
			f, random := newDenyRuleFixture(t, format), rand.New(rand.NewPCG(seed, 0))
			f.RunWrite("admin", `put_action_set {name: "changes" actions: "write"}`)
			for range 2 * ruleCount {
				name := fmt.Sprint("rule", random.IntN(ruleCount))
				rule := fmt.Sprintf(`put_deny_rule {name: %q resource: "docs/%s" reason: "freeze" %s %s not_before {seconds: %d} ttl {seconds: %d}}`,
					name, name, []string{`actions: "read"`, `action_sets: "changes"`}[random.IntN(2)],
					[]string{"", `except_groups: "on-call"`}[random.IntN(2)],
					f.Now.ToTime().Unix()-60+random.Int64N(2)*4*3600, []int{2, 6, 20}[random.IntN(3)]*3600)
				if random.IntN(3) == 0 {
					rule = fmt.Sprintf(`atomic_write {writes {%s}}`, rule)
				}
				if f.RunWrite("admin", "%s", rule); random.IntN(4) == 0 {
					f.RunWrite("admin", `delete_deny_rule {name: %q}`, name)
				}
			}
			lastCorrectTime := f.Now
			f.AdvanceTime(step + time.Minute)
			for range 4 {
				switch random.IntN(3) {
				case 0:
					f.RunWrite("admin", unrelatedRuleFormat)
				case 1:
					f.RunWrite("admin", `put_action_set {name: "changes" actions: "action%d"}`, random.IntN(4))
				default:
					f.RunWrite("admin", `delete_group {group: "on-call"}`)
					f.RunWrite("admin", `create_group {group: "on-call" reuse_name: true}`)
				}
			}
			if f.Now = lastCorrectTime.Add(time.Hour); step != 0 {
				f.RestoreState(lastCorrectTime)
			}
			for number := range ruleCount {
				if rule := f.Machine.GetSummary().FindDenyRule(fmt.Sprint("rule", number)); rule != nil {
					descriptions[run] += fmt.Sprintln(rule.Name, rule.Resource, rule.Actions, rule.ActionSets, rule.ExceptGroups,
						rule.NotBefore.GetSeconds(), rule.ExpiresAt.GetSeconds(), rule.Issuer, rule.Reason)
				}
			}
		}
		testutil.RequireEqual(t, fmt.Sprint("rules of seed ", seed), descriptions[1], descriptions[0])
	}
}

// The clocks step beyond the audit retention, so no audit record has the rules.
func TestLoweredFloorRecoversDenyRulesWithoutAuditRecords(t *testing.T) {
	for format, expected := range map[migration.Format]pb.Reason{
		migration.Format5: pb.Reason_ALLOWED, migration.LatestFormat: pb.Reason_DENIED_BY_RULE,
	} {
		f := newDenyRuleFixture(t, format)
		for number := range 100 {
			f.RunWrite("admin", `put_deny_rule {name: "rule%d" resource: "docs/%[1]d" actions: "read" ttl {seconds: 86400}}`, number)
		}
		lastCorrectTime := f.Now
		f.AdvanceTime(200 * 24 * time.Hour)
		for range 3 {
			f.RunWrite("admin", unrelatedRuleFormat)
			f.AdvanceTime(time.Hour)
		}
		testutil.RequireEqual(t, "stored rule count", len(f.Machine.GetSummary().ListDenyRules()), 1)
		f.ReopenMachine(state.Options{})
		f.Now = lastCorrectTime.Add(time.Hour)
		f.RestoreState(lastCorrectTime)
		f.AcceptGrantsAsRecovery()
		for number := range 100 {
			f.ExpectCheck("alice", fmt.Sprint("docs/", number), expected)
		}
		f.AdvanceTime(24 * time.Hour)
		f.ExpectCheck("alice", "docs/0", pb.Reason_ALLOWED)
	}
}

// The start of such a rule may count from the wrong time.
func TestLoweredFloorKeepsARuleStartedThatWasPutUnderTheWrongTime(t *testing.T) {
	f := newDenyRuleFixture(t, migration.LatestFormat)
	lastCorrectTime := f.Now
	f.AdvanceTime(12 * time.Hour)
	f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "docs/*" actions: "read" not_before {seconds: %d} ttl {seconds: 3600}}`,
		f.Now.Add(time.Minute).ToTime().Unix())
	f.AdvanceTime(2 * time.Minute)
	f.Now = lastCorrectTime.Add(time.Hour)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
}
