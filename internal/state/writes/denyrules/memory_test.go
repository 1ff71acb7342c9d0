package denyrules_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/denyrules"
)

func newLongActions(count int) (actions []string) {
	for index := range count {
		actions = append(actions, fmt.Sprintf("%0*d", model.MaxActionBytes, index))
	}
	return actions
}

func putRules(f *statetest.Fixture, ruleCount int, actions, sets, groups []string) {
	for index := range ruleCount {
		f.ExpectWrite("admin", &pb.Write{Operation: &pb.Write_PutDenyRule{PutDenyRule: &pb.PutDenyRuleRequest{
			OperationId: f.NewID(), Name: fmt.Sprint("freeze-", index), Resource: fmt.Sprint("docs/", index),
			Actions: actions, ActionSets: sets, ExceptGroups: groups, Ttl: durationpb.New(time.Hour),
		}}}, "")
	}
}

// applyWithinBytes applies writes in one entry, and limits the heap's allocations and the growth of the check index.
func applyWithinBytes(t *testing.T, f *statetest.Fixture, writes []*pb.Write, maxHeapBytes, maxIndexBytes int) {
	t.Helper()
	var before, after runtime.MemStats
	indexBytes := f.Machine.GetIndex().GetResidentArenaBytes()
	runtime.ReadMemStats(&before)
	results := f.ApplyWrites("admin", writes...)
	runtime.ReadMemStats(&after)
	for _, result := range results {
		testutil.RequireEqual(t, "the error of a write", result.GetError().GetMessage(), "")
	}
	heapBytes, addedIndexBytes := int(after.TotalAlloc-before.TotalAlloc), int(f.Machine.GetIndex().GetResidentArenaBytes()-indexBytes)
	if heapBytes > maxHeapBytes || addedIndexBytes > maxIndexBytes {
		t.Errorf("the entry allocated %d bytes of heap and %d of the check index, expected at most %d and %d",
			heapBytes, addedIndexBytes, maxHeapBytes, maxIndexBytes)
	}
}

func requireHighEstimate(t *testing.T, f *statetest.Fixture, write *pb.Write, ruleCount int) {
	t.Helper()
	if stepCount := f.Machine.EstimateSteps(state.CostKey{}, write); stepCount < ruleCount*denyrules.MaxActionCount {
		t.Errorf("EstimateSteps = %d, expected at least one step for each action of %d full rules", stepCount, ruleCount)
	}
}

func requireSameRulesAfterRestart(t *testing.T, f *statetest.Fixture) {
	t.Helper()
	expected := &pb.ListDenyRulesResponse{DenyRules: f.Machine.GetSummary().ListDenyRules()}
	f.ReopenMachine(state.Options{})
	statetest.RequireSameMessage(t, &pb.ListDenyRulesResponse{DenyRules: f.Machine.GetSummary().ListDenyRules()}, expected)
}

func TestEntryOfActionSetWritesTakesBoundedMemory(t *testing.T) {
	const ruleCount, writeCount = 4, denyrules.MaxActionCount - 1
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	f.IssueGrant("alice", time.Hour)
	f.RunWrite("admin", `put_action_set {name: "deployer" actions: "read"}`)
	putRules(f, ruleCount, nil, []string{"deployer"}, nil)
	var writes []*pb.Write
	for _, action := range slices.Backward(newLongActions(writeCount)) {
		writes = append(writes, f.ParseWrite(`put_action_set {name: "deployer" actions: %q}`, action))
	}
	requireHighEstimate(t, f, writes[0], ruleCount)
	applyWithinBytes(t, f, writes, ruleCount*writeCount*(48<<10), ruleCount*writeCount*(6<<10))
	expected := append(newLongActions(writeCount), "read")
	testutil.RequireEqual(t, "the rule has all actions", slices.Equal(f.Machine.GetSummary().FindDenyRule("freeze-0").Actions, expected), true)
	f.ExpectCheck("alice", "docs/0", pb.Reason_DENIED_BY_RULE)
	requireSameRulesAfterRestart(t, f)
}

func TestEntryOfGroupDeletionsTakesBoundedMemory(t *testing.T) {
	const ruleCount = 64
	for format, expectedKeyCount := range map[migration.Format]int{migration.Format5: 1 + ruleCount, migration.Format6: 1 + 2*ruleCount} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, format)
			f.IssueGrant("bob", time.Hour)
			var groups []string
			var writes []*pb.Write
			for index := range denyrules.MaxExceptGroupCount {
				groups = append(groups, fmt.Sprint("on-call-", index))
				f.RunWrite("admin", `create_group {group: %q}`, groups[index])
				f.RunWrite("admin", `add_member {group: %q subject: "bob" ttl {seconds: 600}}`, groups[index])
				writes = append(writes, f.ParseWrite(`delete_group {group: %q}`, groups[index]))
			}
			putRules(f, ruleCount, append(newLongActions(denyrules.MaxActionCount-1), "read"), nil, groups)
			requireHighEstimate(t, f, writes[0], ruleCount)
			applyWithinBytes(t, f, writes[1:], 96<<20, ruleCount*len(writes)<<10)
			requireSameRulesAfterRestart(t, f)
			f.ExpectCheck("bob", "docs/0", pb.Reason_ALLOWED)
			f.ExpectWrite("admin", writes[0], "")
			f.ExpectStoredCheck("bob", "docs/0", pb.Reason_DENIED_BY_RULE)
			testutil.RequireEqual(t, "the keys of deny rules", f.CountKeys(keyspace.PrefixDenyRule), expectedKeyCount)

			// A replacement and a deletion also end the stored exceptions of their rule.
			f.RunWrite("admin", `create_group {group: "sre"}`)
			putRules(f, 1, []string{"read"}, nil, []string{"sre"})
			f.RunWrite("admin", `delete_deny_rule {name: "freeze-1"}`)
			requireSameRulesAfterRestart(t, f)
		})
	}
}

// The versions of a rule share their actions, which must outlast the discarding of the earlier version.
func TestSharedActionsOutlastTheirFirstVersion(t *testing.T) {
	f := newFixture(t)
	putRules(f, 1, append(newLongActions(100), "read"), nil, []string{"on-call", "sre"})
	f.RunWrite("admin", `delete_group {group: "on-call"}`)
	for range 5 {
		f.AdvanceTime(2 * time.Minute)
		f.IssueGrant("carol", time.Hour)
		f.ExpectCheck("alice", "docs/0", pb.Reason_DENIED_BY_RULE)
	}
}
