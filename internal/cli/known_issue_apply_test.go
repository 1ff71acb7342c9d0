package cli_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// expectKnownIssue marks a test whose state hasIssue.
func (f *applyFixture) expectKnownIssue(description string, hasIssue bool) {
	f.Helper()
	testutil.ExpectFailure(f.T, description, func() error { return map[bool]error{true: errors.New(description)}[hasIssue] })
}

func TestKnownIssueFirstRunAfterAPruneWithoutAMarkerOmitsTheMember(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.applyFile(content, "")
	f.removeWithoutMarker()
	f.expectKnownIssue("u0 counts as revoked by hand", len(f.planFile(content).Withheld) > 0)
}

func TestKnownIssueReplayOmitsARestoredItemWhoseRevokedRecordWasPurged(t *testing.T) {
	f := newApplyFixture(t)
	const content = fileHeader + "grants: [{subject: u0, resource: a, actions: read}]"
	f.applyFile(content, "")
	f.runCommands("revoke-subject u0")
	image := f.createBackup()
	f.purgeRevokedRecords()
	f.applyFile(content, "--restore-revoked")
	f.expectKnownIssue("the grant counts as revoked by hand", len(f.restoreAndReplay(image).planFile(content).Withheld) > 0)
}

func TestKnownIssueApplyReturnsAScopeThatWasRemovedBeforeTheReplay(t *testing.T) {
	lost := newApplyFixture(t)
	lost.applyFile(formatScopeFile("a"), "")
	image := lost.createBackup()
	lost.applyFile(formatScopeFile("b"), "--prune")
	lost.applyFile(formatScopeFile("a"), "--prune")
	f := lost.restoreAndReplayAfter(image, func(restored *applyFixture, _ func()) {
		restored.runCommands("role remove u1 checker --scope a")
	})
	f.expectKnownIssue("the removed role returns", len(f.planFile(formatScopeFile("a")).Withheld) == 0)
}
