package actionsets_test

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueDelegationOfFormat3KeepsARemovedAction(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, tables.Format3)
	f.RunWrite("admin", `put_action_set {name: "editor" actions: ["read", "write"]}`)
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" action_sets: "editor"}`,
		f.IssueGrant("alice", time.Hour).GrantId)
	f.RaiseFormat(tables.Format4)
	f.RunWrite("admin", `remove_actions {name: "editor" actions: "read"}`)
	testutil.ExpectFailure(t, "still allows", func() error {
		if f.DecideCheck("bob", "docs/a").Reason == pb.Reason_ALLOWED {
			return errors.New("the delegation still allows the removed action")
		}
		return nil
	})
}
