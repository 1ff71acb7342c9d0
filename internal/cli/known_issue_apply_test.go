package cli_test

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

// expectKnownIssue marks a test whose state hasIssue.
func (f *applyFixture) expectKnownIssue(description string, hasIssue bool) {
	f.Helper()
	testutil.ExpectFailure(f.T, description, func() error { return map[bool]error{true: errors.New(description)}[hasIssue] })
}

func TestKnownIssueKilledApplyHidesALaterRevokeByHand(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.applyFile(content, "")
	f.applyInSteps(formatTeamFile("x", "u1", "a"), 1)
	f.runCommands("check u0 read a", "revoke-subject u0")
	f.expectKnownIssue("the next run adds u0 again", len(f.planFile(content).Changes) > 0)
}

func TestKnownIssueFirstRunAfterAPruneWithoutAMarkerOmitsTheMember(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.applyFile(content, "")
	f.removeWithoutMarker()
	f.expectKnownIssue("u0 counts as revoked by hand", len(f.planFile(content).Withheld) > 0)
}

func TestKnownIssueDelayedBatchFollowsTheTakeoverOfItsLock(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f := newApplyFixture(t)
	f.applyFile(formatTeamFile("x", "u0", "a"), "")
	ctx, cancel := context.WithCancel(t.Context())
	lock := manifest.NewLock(f.connectAs(""), "x", func() {})
	plan, err := lock.AcquireWithPlan(ctx, func() (*manifest.Plan, error) { return f.planFile(formatTeamFile("x", "u0, u1", "a")), nil })
	cancel() // This ends the heartbeat, as a stalled connection does.
	testutil.RequireNoError(t, err)
	f.applyFile(formatTeamFile("x", "u0", "a", "b"), "--prune")
	// The batch has passed the lock's check in the client before the stall, and arrives now.
	_, err = plan.Apply(t.Context(), f.connectAs(""))
	testutil.RequireEqual(t, "report of the lost lock", lock.VerifyHeld(t.Context()) != nil, true)
	f.expectKnownIssue("the cluster accepts the batch of the former holder", err == nil)
}

// A replay repeats the lost revokes, but neither the lost grants nor the markers of apply.
func TestKnownIssueApplyForgetsARevokeThatARestoreHasLost(t *testing.T) {
	f := newApplyFixture(t)
	const format = fileHeader + "grants: [{subject: u0, resource: a, actions: [%s]}]"
	f.applyFile(fmt.Sprintf(format, "read"), "")
	// The lost history added an action to the grant, and an admin then revoked the new grant. The replay revokes the old one.
	f.runCommands("revoke-subject u0")
	f.expectKnownIssue("the next run creates the revoked grant", len(f.planFile(fmt.Sprintf(format, "read, write")).Changes) > 0)
}
