package cli_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
	"polaris.example/grantd/internal/ops/replay"
)

// These tests cover the runs that follow a killed run, a takeover of the lock or a restore.

func TestKilledApplyDoesNotHideALaterRevokeByHand(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.applyFile(content, "")
	f.applyInSteps(formatTeamFile("x", "u1", "a")+"action_sets: [{name: s, actions: read}]", 1)
	f.runCommands("check u0 read a", "revoke-subject u0")
	testutil.RequireEqual(t, "changes of the next run", len(f.planFile(content).Changes), 0)
}

// A run without a clock can write no marker.
func TestPruneNeedsNoMarker(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.applyFile(content, "")
	f.applyInSteps(formatTeamFile("x", "u1", "a"), 1)
	f.expectDenied("u0 read a")
	f.applyFile(content, "", "+ membership")
	f.runCommands("check u0 read a")
}

const authorityFormat = fileHeader + "roles: [{role: admin, subject: u1}]\n" +
	"entitlements: [{name: e, resource: a, actions: [%s], required_approvals: 0, requesters: {subjects: u0}}]"

func TestApplyDoesNotReturnARemovedRoleOrARevokedEntitlement(t *testing.T) {
	f := newApplyFixture(t)
	content, removals := fmt.Sprintf(authorityFormat, "read"), []string{"entitlement revoke e", "role remove u1 admin"}
	f.applyFile(content, "")
	f.applyInSteps(fileHeader, 3) // What a run has removed itself returns without a flag, also if that run was killed.
	f.applyFile(content, "", "+ entitlement e")
	f.runCommands(removals...)
	f.expectNoWrite(func() {
		f.expectCommand(2, content, "apply -", "entitlement e is omitted", "role admin subject=u1 is omitted")
	})
	f.applyFile(content, "--restore-revoked", "2 to create")
	f.runCommands(removals...)
	f.expectCommand(2, fmt.Sprintf(authorityFormat, "write"), "apply -", "+ entitlement e", "role admin subject=u1 is omitted")
}

// purgeRevokedRecords advances the time until the cluster has removed the records that are revoked now.
func (f *applyFixture) purgeRevokedRecords() {
	for _, step := range []time.Duration{2 * time.Hour, 2 * time.Minute, 0, 0, 0, 0, 0, 0} {
		testutil.RequireNoError(f, f.server.AdvanceTime(step))
	}
}

func TestApplyKeepsARevokeWhoseRecordWasPurged(t *testing.T) {
	for name, commands := range map[string][]string{
		"revocation": {"group remove-member g u0", "revoke-subject u1"},
		"suspension": {"suspend-subject u0", "suspend-subject u1", "reinstate-subject u0", "reinstate-subject u1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newApplyFixture(t)
			formatFile := func(subjects string) string {
				return formatTeamFile("x", subjects, "a") + "- {subject: u1, actions: [write, read], resource: b}"
			}
			content := formatFile("u0, u2")
			f.applyFile(content, "")
			f.applyFile(formatFile("u0"), "--prune")
			f.runCommands(commands...)
			f.purgeRevokedRecords()
			for range 2 {
				f.expectCommand(2, content, "apply -", "revoked by hand")
				f.expectDenied("u0 read a", "u1 read b")
				f.runCommands("check u2 read a")
			}
			f.applyFile(content, "--restore-revoked")
			f.runCommands("check u0 read a", "check u1 read b", "group delete g")
			f.purgeRevokedRecords()
			f.applyFile(content, "")
			f.runCommands("check u0 read a")
		})
	}
}

func TestDelayedBatchIsRefusedAfterTheTakeoverOfItsLock(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f := newApplyFixture(t)
	f.applyFile(formatTeamFile("x", "u0", "a"), "")
	ctx, cancel := context.WithCancel(t.Context())
	lock := manifest.NewLock(f.connectAs(""), "x", func() {})
	plan, err := lock.AcquireWithPlan(ctx, func() (*manifest.Plan, error) { return f.planFile(formatTeamFile("x", "u0, u1", "a")), nil })
	cancel() // This ends the heartbeat, as a stalled connection does.
	testutil.RequireNoError(t, err)

	// The first half of the delay ends between the plan of the next run and its takeover.
	next, planCount := manifest.NewLock(f.connectAs(""), "x", func() {}), 0
	nextPlan, err := next.AcquireWithPlan(t.Context(), func() (*manifest.Plan, error) {
		created := f.planFile(formatTeamFile("x", "u0", "a", "b"))
		if planCount++; planCount == 1 {
			_, err := f.planFile(formatTeamFile("x", "u0, u2", "a")).Apply(t.Context(), f.server)
			return created, err
		}
		return created, nil
	})
	testutil.RequireNoError(t, err)
	result, err := nextPlan.Apply(t.Context(), next)
	next.Release(t.Context(), result)
	testutil.RequireNoError(t, err)

	// The batch has passed the lock's check in the client before the stall, and arrives now.
	if _, err = plan.Apply(t.Context(), f.connectAs("")); err == nil || !strings.Contains(err.Error(), "has taken over") {
		t.Errorf("the error is %v, expected the loss of the lock", err)
	}
	f.expectDenied("u1 read b", "u2 read b")
}

func (f *applyFixture) createBackup() []byte {
	image, err := f.server.CreateBackup()
	testutil.RequireNoError(f, err)
	return image
}

// restoreAndReplay returns a cluster that has recovered from image, and from the audit export of f.
func (f *applyFixture) restoreAndReplay(image []byte) *applyFixture {
	f.Helper()
	return f.restoreAndReplayAfter(image, func(*applyFixture, func()) {})
}

// restoreAndReplayAfter calls runBeforeReplay with the restored cluster, and with a function that replays the export once more.
func (f *applyFixture) restoreAndReplayAfter(image []byte, runBeforeReplay func(*applyFixture, func())) *applyFixture {
	f.Helper()
	export := f.expectCommand(0, "", "audit export")
	export = export[:strings.LastIndex(export, "}\n")+2]
	server, err := f.server.RestoreBackup(image, slog.New(slog.DiscardHandler))
	testutil.RequireNoError(f, err)
	restored := startApplyFixture(f.T, server)
	connection := restored.connectAs("")
	replayExport := func() {
		_, err := replay.RepeatRevocations(f.Context(), connection, bytes.NewBufferString(export))
		testutil.RequireNoError(f, err)
	}
	runBeforeReplay(restored, replayExport)
	replayExport()
	_, err = connection.AcceptGrants(f.Context(), &pb.AcceptGrantsRequest{RevocationsRepeated: true})
	testutil.RequireNoError(f, err)
	return restored
}

func TestApplyAfterARestoreKeepsTheLostRevokes(t *testing.T) {
	f := newApplyFixture(t)
	const format = fileHeader + "grants: [{subject: [u0, u1], resource: a, actions: [%s]}]"
	f.applyFile(fmt.Sprintf(format, "read"), "")
	image, next := f.createBackup(), fmt.Sprintf(format, "read, write")
	f.applyFile(next, "")
	f.runCommands("revoke-subject u0")
	f = f.restoreAndReplay(image)
	for range 2 {
		f.expectCommand(2, next, "apply -", "subject=u0 resource=a is omitted")
		f.expectDenied("u0 read a")
		f.runCommands("check u1 write a")
	}
	f.applyFile(next, "--restore-revoked")
	f.runCommands("check u0 write a")
}

func TestApplyAfterARestoreKeepsTheRevokeOfARenewedRecord(t *testing.T) {
	f := newApplyFixture(t)
	start := time.Now()
	formatFile := func(length time.Duration) string {
		return fmt.Sprintf("owner: x\ngroups: [{name: g}]\nmemberships: [{group: g, subject: u0, expires_at: %[1]s}]\n"+
			"grants: [{subject: u1, resource: a, actions: [write, read], delegation_depth: 1, expires_at: %[1]s}]",
			start.Add(length).Format(time.RFC3339))
	}
	f.applyFile(formatFile(time.Hour), "")
	image := f.createBackup()
	f.applyFile(formatFile(2*time.Hour), "", "2 to update")
	f.runCommands("group remove-member g u0", "revoke-subject u1")
	f.restoreAndReplay(image).expectCommand(2, formatFile(2*time.Hour), "apply -", "No changes", "subject=u0 is omitted")
}

// drawAccessFile returns a file in which each item allows one check of listAllowedQueries, and the bits of those checks.
func drawAccessFile(random *rand.Rand) (content string, declaredBits uint) {
	memberships, grants := "memberships:\n", "grants:\n- {group: g, actions: read, resource: b}\n"
	for subject := range 3 {
		if choice := random.IntN(3); choice < 2 {
			grants += fmt.Sprintf("- {subject: u%d, actions: %s, resource: a}\n", subject, []string{"read", "write"}[choice])
			declaredBits |= 1 << (4*subject + 2*choice)
		}
		if random.IntN(4) > 0 {
			memberships += fmt.Sprintf("- {group: g, subject: u%d}\n", subject)
			declaredBits |= 1 << (4*subject + 1)
		}
	}
	// Two nestings keep a run from being atomic.
	for _, group := range [][]string{{"m", "n"}, {"o", "p"}}[random.IntN(2)] {
		memberships += "- {group: g, member_group: " + group + "}\n"
	}
	return "owner: x\ndefault_ttl: 30d\ngroups: [{name: g}, {name: m}, {name: n}, {name: o}, {name: p}]\n" + memberships + grants, declaredBits
}

// applyUntilKilled returns the plan of a run that has stopped after stepCount writes, and whose lock has then ended.
func (f *applyFixture) applyUntilKilled(content string, stepCount int) (_ *manifest.Plan, isComplete bool) {
	lock := manifest.NewLock(f.connectAs(""), "x", func() {})
	plan, err := lock.AcquireWithPlan(f.Context(), func() (*manifest.Plan, error) { return f.planFile(content), nil })
	testutil.RequireNoError(f, err)
	defer lock.Release(f.Context(), manifest.Result{})
	if _, err = plan.Apply(f.Context(), &steppingWriter{observingWriter{applyFixture: f}, stepCount}); !errors.Is(err, context.Canceled) {
		testutil.RequireNoError(f, err)
	}
	return plan, err == nil
}

func TestKillsRestoresAndDelayedBatchesUndoNoRevoke(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := newApplyFixture(t), rand.New(rand.NewPCG(seed, 2))
			content, declaredBits := drawAccessFile(random)
			f.applyFile(content, "")
			image := f.createBackup()
			// A run must omit revokedBits, and may omit omittableBits. A restore can bring back the revocations of replayedBits.
			var revokedBits, omittableBits, replayedBits uint
			for round := range 40 {
				if random.IntN(2) == 0 {
					content, declaredBits = drawAccessFile(random)
				}
				plan, isComplete := f.applyUntilKilled(content, random.IntN(20))
				allowedBits := f.listAllowedQueries()
				if revokedBits &= declaredBits; allowedBits&revokedBits != 0 {
					t.Fatalf("round %d allows the revoked checks %012b:\n%s", round, allowedBits&revokedBits, content)
				}
				if !isComplete {
					_, _ = plan.Apply(t.Context(), f.server) // The cluster refuses the first batch that has not run.
					testutil.RequireEqual(t, "allowed checks after the delayed batches", f.listAllowedQueries(), allowedBits)
				} else if omittableBits &= declaredBits; allowedBits&^omittableBits != declaredBits&^omittableBits {
					t.Fatalf("round %d allows %012b, expected %012b apart from %012b", round, allowedBits, declaredBits, omittableBits)
				}
				if subject := random.IntN(6); subject < 3 {
					// The grant lets the revocation match something.
					f.runCommands(fmt.Sprintf("grant u%d list c --ttl 1h", subject), fmt.Sprint("revoke-subject u", subject))
					subjectBits := uint(0b1111) << (4 * subject)
					revokedBits, replayedBits = revokedBits|allowedBits&subjectBits, replayedBits|subjectBits
					omittableBits |= revokedBits
				}
				switch random.IntN(4) {
				case 0:
					f.purgeRevokedRecords()
				case 1:
					f, omittableBits = f.restoreAndReplay(image), omittableBits|replayedBits
					image, replayedBits = f.createBackup(), omittableBits
				}
			}
		})
	}
}

func TestShorterTTLDoesNotUndoAConcurrentRevoke(t *testing.T) {
	const format = "owner: x\ndefault_ttl: %s\ngroups: [{name: g}]\nmemberships: [{group: g, subject: u0}]\n" +
		"grants: [{subject: u1, resource: a, actions: read}, {group: g, resource: a, actions: read}]\nconditions:\n"
	for _, subject := range []string{"u0", "u1"} {
		for name, conditions := range map[string]string{"atomic": "  - {name: c, expression: 'true'}", "large": formatFillerConditions(0)} {
			t.Run(name+" "+subject, func(t *testing.T) {
				f := newApplyFixture(t)
				f.applyFile(fmt.Sprintf(format, "30d")+"  - {name: first, expression: 'true'}", "")
				content := fmt.Sprintf(format, "1d") + conditions
				plan := f.planFile(content)
				f.runCommands("revoke-subject " + subject)
				_, err := plan.Apply(t.Context(), f.connectAs(""))
				f.expectDenied(subject + " read a")
				testutil.RequireEqual(t, "the error names the cause", strings.Contains(fmt.Sprint(err), "was revoked during this run"), true)
				f.expectCommand(2, content, "apply -", "revoked by hand")
				f.expectDenied(subject + " read a")
				f.runCommands("check " + map[string]string{"u0": "u1", "u1": "u0"}[subject] + " read a")
			})
		}
	}
}

func TestTombstoneDoesNotWithholdAChangedItem(t *testing.T) {
	formatStart := func(offset time.Duration) string {
		return "not_before: " + time.Now().Add(offset).Format(time.RFC3339) + ", ttl: 7d"
	}
	for name, fields := range map[string][2]string{
		"depth": {"delegation_depth: 2", "delegation_depth: 1"}, "start": {formatStart(-24 * time.Hour), formatStart(time.Minute)},
	} {
		for _, isLost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " with a data loss: ", isLost), func(t *testing.T) {
				f := newApplyFixture(t)
				const format = fileHeader + "grants: [{subject: u0, resource: a, actions: read, %s}]"
				image := f.createBackup()
				f.applyFile(fmt.Sprintf(format, fields[0]), "")
				if f.runCommands("revoke-subject u0"); isLost {
					f = f.restoreAndReplay(image)
				} else {
					f.purgeRevokedRecords()
				}
				f.expectCommand(2, fmt.Sprintf(format, fields[0]), "apply - --dry-run", "revoked by hand")
				f.applyFile(fmt.Sprintf(format, fields[1]), "", "+ grant")
			})
		}
	}
}

func TestApplyAfterARestoreRepeatsTheLostReturnOfARevokedItem(t *testing.T) {
	f := newApplyFixture(t)
	const content = fileHeader + "grants: [{subject: u0, resource: a, actions: read}]"
	f.applyFile(content, "")
	image := f.createBackup()
	f.runCommands("revoke-subject u0")
	f.applyFile(content, "--restore-revoked")
	f.restoreAndReplay(image).applyFile(content, "", "+ grant")
}
