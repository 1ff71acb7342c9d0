package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

const bobGrantStep = `writes {grant {subject: "bob" resource: "docs/**" actions: "read" ttl {seconds: 60}}}`

func TestAtomicWriteAppliesEveryStepAtOneIndex(t *testing.T) {
	f := statetest.NewFixture(t)
	old := f.IssueGrant("alice", time.Hour)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	result := f.RunWrite("admin", `atomic_write {
		preconditions {grant_id: %q}
		writes {revoke {grant_id: %[1]q}}
		writes {create_group {group: "team"}}
		writes {add_member {group: "team" subject: "alice" ttl {seconds: 60}}}
		writes {put_condition {name: "always" expression: "true"}}
		writes {grant {group: "team" resource: "moved/**" actions: "read" condition: "always" ttl {seconds: 60}}}
	}`, old.GrantId)
	for _, step := range result.Results {
		testutil.RequireEqual(t, "the index of a step", step.Index, result.Index)
	}
	testutil.RequireEqual(t, "the revoked grants", result.Results[0].Removal.GetGrantCount(), 1)
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_REVOKED)
	f.ExpectCheck("alice", "moved/a", pb.Reason_ALLOWED)
	testutil.RequireEqual(t, "the allowing grant", f.DecideCheck("alice", "moved/a").GrantID.String(), result.Results[4].Grant.GrantId)
	changes, _ := f.ReadChanges(&cursor)
	testutil.RequireEqual(t, "the events of a watch", len(changes), 5)
}

func TestRefusedAtomicWriteChangesNothing(t *testing.T) {
	const nestFormat = `writes {add_member {group: %q member_group: %q ttl {seconds: 60}}}`
	var shapes strings.Builder
	for depth := range 40 {
		for _, end := range []string{"a", "**"} {
			fmt.Fprintf(&shapes, `writes {put_deny_rule {name: "r%d" resource: "%s" actions: "x" ttl {seconds: 9}}}`,
				shapes.Len(), strings.Repeat("*/", depth)+end)
		}
	}
	for _, test := range []struct{ rest, reason, fragment string }{
		{`writes {grant {group: "typo" resource: "a" actions: "a" ttl {seconds: 9}}}`, apierror.NotFound, "writes[2].group: there is no group"},
		{`preconditions {group: "outer" subject: "carol"}`, apierror.FailedPrecondition, "preconditions[0]"},
		{`preconditions {group: "outer" member_group: "inner" absent: true}`, apierror.FailedPrecondition, "has not ended"},
		{fmt.Sprintf(nestFormat, "inner", "outer"), apierror.FailedPrecondition, "cycle"},
		{fmt.Sprintf(nestFormat+nestFormat, "inner", "other", "other", "outer"), apierror.InvalidArgument, "only one group"},
		{
			`writes {put_action_set {name: "viewer" actions: "a"}} writes {grant {subject: "a" resource: "a" actions: "viewer" ttl {seconds: 9}}}`,
			apierror.FailedPrecondition, "is an action set",
		},
		{shapes.String(), apierror.LimitExceeded, "shapes"},
		{strings.Repeat(bobGrantStep, 99), apierror.LimitExceeded, "101 writes"},
	} {
		f := statetest.NewFixture(t)
		old := f.IssueGrant("alice", time.Hour)
		for _, group := range []string{"outer", "inner", "other"} {
			f.RunWrite("admin", `create_group {group: %q}`, group)
		}
		f.RunWrite("admin", `add_member {group: "outer" member_group: "inner" ttl {seconds: 60}}`)
		prefixes := []byte{keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixPurge, keyspace.PrefixActionSet, keyspace.PrefixDenyRule}
		keyCount, cursor := f.CountKeys(prefixes...), queries.GetEndCursor(f.Machine.GetSummary())

		write := f.ParseWrite(`atomic_write {%s writes {revoke {grant_id: %q}} %s}`, bobGrantStep, old.GrantId, test.rest)
		f.ExpectWrite("admin", write, test.reason, test.fragment)
		changes, _ := f.ReadChanges(&cursor)
		testutil.RequireEqual(t, "the events and rules", len(changes)+len(f.Machine.GetSummary().ListDenyRules()), 0)
		testutil.RequireEqual(t, "the stored keys", f.CountKeys(prefixes...), keyCount)
		f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
		f.ExpectStoredCheck("alice", "docs/a", pb.Reason_ALLOWED)
	}
}

// The limit counts the grants of the batch itself, which the check index lacks during the trial.
func TestAtomicWriteBeyondTheShapeLimitChangesNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	parent := f.IssueGrant("alice", time.Hour)
	var steps strings.Builder
	for number := range tables.MaxDelegatedShapeCount + 1 {
		fmt.Fprintf(&steps, `writes {delegate {parent_grant_id: %q subject: "bob" resource: "docs%s" actions: "read"}}`,
			parent.GrantId, strings.Repeat("/*", 1+number/2)+strings.Repeat("/**", number%2))
	}
	write := f.ParseWrite(`atomic_write {%s}`, &steps)
	statetest.RequireReason(t, state.ValidateWrite(write), statetest.Succeeded)
	f.ExpectWrite("alice", write, apierror.LimitExceeded, "shapes")
	f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
}
