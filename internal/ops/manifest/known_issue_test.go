package manifest_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
	"polaris.example/grantd/internal/state/entity"
)

func TestKnownIssueRoleThatWasPrunedWithoutAClockInFormat5IsOmitted(t *testing.T) {
	connection, setFormat := connectToNewServer(t), func(s *manifest.State) { s.SetFormat5(true) }
	applyItems(t, connection, authorityItems, setFormat)
	applyItems(t, connection, "", func(s *manifest.State) { setFormat(s); s.RemoveClock() })
	plan := applyItems(t, connection, authorityItems, setFormat)
	testutil.ExpectFailure(t, "it was revoked by hand", func() error {
		if len(plan.Withheld) > 0 {
			return errors.New(plan.Withheld[0])
		}
		return nil
	})
}

// expectWrongCreation marks a known issue in which plan creates what it must omit.
func expectWrongCreation(t *testing.T, plan *manifest.Plan) {
	t.Helper()
	testutil.ExpectFailure(t, "the plan creates", func() error {
		if len(plan.Changes) > 0 {
			return errors.New("the plan creates " + plan.Changes[0].Key)
		}
		return nil
	})
}

func TestKnownIssueOldReplicaHidesAReuseWhoseLeaverHasLeftTheAuditLog(t *testing.T) {
	address := startServer(t)
	connection, keepState := connectToAddress(t, address), func(*manifest.State) {}
	runWrites(t, connection, provisionerWrite, formatUserWrite("first", "first", "u1", 0), deletionWrite)
	status, err := connection.GetStatus(t.Context())
	testutil.RequireNoError(t, err)
	runWrites(t, connection, formatUserWrite("second", "second", "u1", 0))
	testutil.RequireEqual(t, "omissions at a new replica", len(planItems(t, connection, leaverItems, keepState).Withheld), 1)
	expectWrongCreation(t, planItems(t, connectThroughOldReplica(t, address, status.AppliedIndex+1), leaverItems, keepState))
}

// A plan for format 5 has no fence, so the cluster executes its batch whoever has the lock by then.
func TestKnownIssueDelayedBatchOfFormat5FollowsTheTakeoverOfItsLock(t *testing.T) {
	connection := connectToNewServer(t)
	ctx, cancel := context.WithCancel(t.Context())
	plan, err := manifest.NewLock(connection, "x", func() {}).AcquireWithPlan(ctx, func() (*manifest.Plan, error) {
		return planItems(t, connection, leaverItems, func(s *manifest.State) { s.SetFormat5(true) }), nil
	})
	cancel() // This ends the heartbeat, as a stalled connection does.
	testutil.RequireNoError(t, err)
	page, err := connection.ListOwnedItems(t.Context(), &pb.ListOwnedItemsRequest{})
	testutil.RequireNoError(t, err)
	lock := page.Items[0]
	testutil.RequireEqual(t, "the owned item", lock.Item, entity.NewLockKey("x"))
	runWrites(t, connection, fmt.Sprintf(`set_owner {items: %q previous_owner: %q owner: "other-run"}`, lock.Item, lock.Owner))

	_, err = plan.Apply(t.Context(), connection)
	testutil.ExpectFailure(t, "the delayed batch has succeeded", func() error {
		if err == nil {
			return errors.New("the delayed batch has succeeded")
		}
		return nil
	})
}
