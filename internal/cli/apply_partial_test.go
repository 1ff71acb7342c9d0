package cli_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/ops/manifest"
)

// These tests cover runs that omit an item, fail, or follow a run that left no marker.

func (f *applyFixture) reuseSubject(subject string) {
	f.Helper()
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "first-"+subject, subject, 0)
	f.deprovisionUser("first-"+subject, false)
	f.putDirectoryEntry(pb.DirectoryEntry_USER, "second-"+subject, subject, 0)
}

// requestAccess asks for the entitlement e, which may be absent.
func (f *applyFixture) requestAccess(subject string) {
	_, _ = f.connectAs(subject).RequestAccess(f.Context(), &pb.RequestAccessRequest{Entitlement: "e", Justification: "a test"})
}

// removeWithoutMarker removes u0 from g as apply does in version 0.5.0.
func (f *applyFixture) removeWithoutMarker() {
	f.Helper()
	_, err := f.connectAs("").RemoveMember(f.Context(), &pb.RemoveMemberRequest{Group: "g", Subject: "u0", Owner: "x"})
	testutil.RequireNoError(f, err)
}

func TestMemberThatWasPrunedWithoutAMarkerCanBeDeclaredAgain(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(formatTeamFile("x", "u0, u1", "a"), "")
	f.removeWithoutMarker()
	f.applyFile(formatTeamFile("x", "u1", "a"), "--prune", "No changes")
	f.applyFile(formatTeamFile("x", "u0", "a"), "--prune")
	f.runCommands("check u0 read a")
}

func TestDeletedGroupOfAnotherOwnerDoesNotBlockAFile(t *testing.T) {
	for name, items := range map[string]string{
		"grant":      "- {group: o, actions: read, resource: b}",
		"membership": "groups: [{name: g}]\nmemberships: [{group: g, member_group: o}, {group: o, subject: u2}]",
		"entitlement": "entitlements: [{name: e, resource: c, actions: read, required_approvals: 0,\n" +
			"  requesters: {subjects: [%[1]s], stored_groups: o}}]",
		"condition": "conditions: [{name: c, expression: 'true', required_groups: o}]",
		"deny rule": "- {subject: u0, actions: read, resource: b, ttl: 9d}\n" +
			"deny_rules: [{name: r, actions: read, resource: b, except_groups: o}]",
	} {
		t.Run(name, func(t *testing.T) {
			f := newApplyFixture(t)
			format := fileHeader + "grants:\n- {subject: [%s], actions: read, resource: a}\n" + items
			f.applyFile("owner: other\ngroups: [{name: o}]", "")
			f.applyFile(fmt.Sprintf(format, "u0, u1"), "")
			f.applyFile("owner: other", "--prune")
			for range 3 {
				testutil.RequireNoError(t, f.server.AdvanceTime(13*time.Hour))
				f.expectCommand(2, fmt.Sprintf(format, "u0"), "apply - --prune", "group o was deleted")
				f.runCommands("check u0 read a")
				f.expectDenied("u1 read a", "u0 read b")
			}
		})
	}
}

func TestSetWithTheNameOfADeniedActionDoesNotBlockAFile(t *testing.T) {
	f := newApplyFixture(t)
	const content = fileHeader + "grants: [{subject: u0, actions: read, resource: a, ttl: 9d}]\n" +
		"deny_rules: [{name: r, actions: read, resource: a}]"
	f.applyFile(content, "")
	f.applyFile("owner: other\naction_sets: [{name: read, actions: list}]", "")
	for range 2 {
		testutil.RequireNoError(t, f.server.AdvanceTime(13*time.Hour))
		f.expectDenied("u0 read a")
		f.applyFile(content, "", "~ deny_rule r")
	}
	f.expectCommand(2, strings.Replace(content, "name: r,", "name: new,", 1), "apply -", "is an action set")
}

func TestRemovedSetOfADenyRuleDoesNotBlockAFile(t *testing.T) {
	for name, removeSet := range map[string]func(*applyFixture){
		"pruned":  func(f *applyFixture) { f.applyFile("owner: other", "--prune") },
		"deleted": func(f *applyFixture) { f.runCommands("action-set delete s") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newApplyFixture(t)
			const format = fileHeader + "grants: [{subject: [%s], actions: [read, write], resource: a, ttl: 9d}]\n" +
				"deny_rules: [{name: r, action_sets: s, resource: a}]"
			f.applyFile("owner: other\naction_sets: [{name: s, actions: write}]", "")
			f.applyFile(fmt.Sprintf(format, "u0, u1"), "")
			removeSet(f)
			for range 3 {
				testutil.RequireNoError(t, f.server.AdvanceTime(13*time.Hour))
				f.expectCommand(2, fmt.Sprintf(format, "u0"), "apply - --prune", "action_set s was removed")
				f.runCommands("check u0 read a")
				f.expectDenied("u1 read a", "u0 write a")
			}
		})
	}
}

func TestUnchangedEntitlementOutlastsTheDeletionOfItsApprovers(t *testing.T) {
	f := newApplyFixture(t)
	const content = fileHeader +
		"entitlements: [{name: e, resource: a, actions: read, requesters: {subjects: u0}, required_approvals: 1, approvers: {stored_groups: o}}]"
	f.runCommands("group create o")
	f.applyFile(content, "")
	f.runCommands("group delete o")
	f.expectNoWrite(func() { f.expectCommand(2, content, "apply -", "group o was deleted") })
}

func TestOmittedApproverDoesNotMakeAnInvalidEntitlementValid(t *testing.T) {
	f := newApplyFixture(t)
	f.reuseSubject("lead")
	const content = fileHeader +
		"entitlements: [{name: e, resource: a, actions: read, requesters: {subjects: u0}, approvers: {subjects: lead}}]"
	f.expectNoWrite(func() { f.expectCommand(2, content, "apply -", "required_approvals") })
}

const approvalTerms = ", required_approvals: 1, approvers: {subjects: lead}"

func TestOmittedEntitlementDoesNotKeepItsFormerTerms(t *testing.T) {
	f := newApplyFixture(t)
	f.reuseSubject("lead")
	const format = fileHeader + "groups: [{name: g}]\nmemberships: [{group: g, subject: [%s]}]\n" +
		"entitlements: [{name: e, resource: a, actions: read, requesters: {stored_groups: g}%s}]"
	f.applyFile(fmt.Sprintf(format, "u0", immediateTerms), "")
	next := fmt.Sprintf(format, "u0, u1", approvalTerms)
	f.expectCommand(2, next, "apply -", "entitlement e is omitted")
	f.requestAccess("u1")
	f.expectDenied("u1 read a")
	f.applyFile(next, "--accept-reused-names", "+ entitlement e")
}

// isAllowedAfterInterruption stops the change from previous to next after stepCount writes. u0 then requests e, and checks action on a.
func (f *applyFixture) isAllowedAfterInterruption(previous, next string, stepCount int, action string) bool {
	f.Helper()
	f.applyFile(previous, "")
	f.applyInSteps(next, stepCount)
	f.requestAccess("u0")
	response, err := f.connectAs("").Check(f.Context(), client.Query{Subject: "u0", Action: action, Resource: "a"})
	testutil.RequireNoError(f, err)
	f.applyInSteps(next, math.MaxInt)
	testutil.RequireEqual(f, "changes after the second run", len(f.planFile(next).Changes), 0)
	return response.Allowed
}

const immediateTerms = ", required_approvals: 0"

const setEntitlementFormat = fileHeader + "action_sets: [{name: s, actions: [%s]}]\n" +
	"entitlements: [{name: e, resource: a, action_sets: s, requesters: {subjects: u0}%s}]\n"

func TestWiderDefinitionFollowsTheStricterTermsOfAnEntitlement(t *testing.T) {
	const rule = "deny_rules: [{name: r, resource: a, actions: [%s]}]"
	const setRule = "deny_rules: [{name: r, resource: b, action_sets: s}]"
	formatFile := func(actions, terms string) string { return fmt.Sprintf(setEntitlementFormat, actions, terms) }
	for name, files := range map[string][2]string{
		"wider set":    {formatFile("read", immediateTerms), formatFile("read, write", approvalTerms)},
		"disjoint set": {formatFile("read", immediateTerms), formatFile("write", approvalTerms)},
		"narrower set": {formatFile("read, write", approvalTerms), formatFile("read, list", immediateTerms)},
		"denied set":   {formatFile("read", immediateTerms) + setRule, formatFile("read, write", approvalTerms) + setRule},
		"moved rule": {
			formatFile("write", immediateTerms) + fmt.Sprintf(rule, "write"),
			formatFile("write", approvalTerms) + "deny_rules: [{name: r, resource: b, actions: write}]",
		},
		"narrower rule": {
			formatFile("write", immediateTerms) + fmt.Sprintf(rule, "list, write"), formatFile("write", approvalTerms) + fmt.Sprintf(rule, "list"),
		},
	} {
		for stepCount := range 4 {
			t.Run(fmt.Sprint(name, " after ", stepCount), func(t *testing.T) {
				isAllowed := newApplyFixture(t).isAllowedAfterInterruption(files[0], files[1], stepCount, "write")
				testutil.RequireEqual(t, "write without an approval", isAllowed, false)
			})
		}
	}
}

func TestRefusedApplyDoesNotHideALaterRevokeByHand(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("group create a", "group create b", "group add-member a --member-group b --ttl 9d")
	const format = fileHeader + "grants: [{subject: u0, actions: [%s], resource: a}]\n"
	f.applyFile(fmt.Sprintf(format, "read"), "")
	f.expectCommand(2, fmt.Sprintf(format, "read, write")+"memberships: [{group: b, member_group: a}]", "apply -", "member_group=a")
	f.runCommands("check u0 read a", "revoke-subject u0")
	f.expectCommand(2, fmt.Sprintf(format, "read"), "apply -", "revoked by hand")
	f.expectDenied("u0 read a")
}

// interruptedWriter calls interrupt during a removal. Like a client, it then reports an unknown outcome, and the removal stays in progress.
type interruptedWriter struct {
	manifest.Writer
	interrupt      func(context.Context) error
	pendingRequest *pb.BatchWriteRequest
}

func (w *interruptedWriter) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	isRemoval := func(step *pb.Write) bool { return step.GetRemoveMember() != nil }
	if writekind.HasStep(request.Writes[0], isRemoval) && w.interrupt(ctx) != nil {
		w.pendingRequest = request
		return nil, &client.Error{Reason: client.ReasonOutcomeUnknown}
	}
	return w.Writer.BatchWrite(ctx, request)
}

func TestRemovalOfAnInterruptedApplyIsNoRevokeByHand(t *testing.T) {
	for _, isSignal := range []bool{true, false} {
		t.Run(fmt.Sprint("signal: ", isSignal), func(t *testing.T) {
			f := newApplyFixture(t)
			const format = fileHeader + "groups: [{name: g}]\nmemberships: [{group: g, subject: u0, ttl: %dd}]"
			f.applyFile(fmt.Sprintf(format, 30), "")
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			shorter, lock := fmt.Sprintf(format, 10), manifest.NewLock(f.connectAs(""), "x", func() {})
			plan, err := lock.AcquireWithPlan(ctx, func() (*manifest.Plan, error) { return f.planFile(shorter), nil })
			testutil.RequireNoError(t, err)
			writer := &interruptedWriter{Writer: lock, interrupt: func(batchContext context.Context) error {
				if !isSignal {
					return context.DeadlineExceeded
				}
				cancel()
				return batchContext.Err()
			}}
			result, err := plan.Apply(ctx, writer)
			testutil.RequireEqual(t, "the run has failed, and has an unknown outcome",
				[2]bool{err != nil, result.HasUnknownOutcome}, [2]bool{true, !isSignal})
			lock.Release(ctx, manifest.Result{})
			if writer.pendingRequest != nil {
				_, err := f.server.BatchWrite(t.Context(), writer.pendingRequest)
				testutil.RequireNoError(t, err)
			}
			f.applyFile(shorter, "", "+ membership")
		})
	}
}

func TestTakeOwnershipDoesNotUndoARevokeByHand(t *testing.T) {
	for _, hasMarker := range []bool{false, true} {
		t.Run(fmt.Sprint("with a marker: ", hasMarker), func(t *testing.T) {
			f := newApplyFixture(t)
			formatFile := func(owner string) string {
				return formatTeamFile(owner, "u0, u1", "a") + "- {subject: u0, actions: read, resource: b}"
			}
			f.applyFile(formatFile("first"), "")
			f.runCommands("revoke-subject u0")
			if hasMarker {
				f.expectCommand(2, formatFile("first"), "apply -")
				testutil.RequireNoError(t, f.server.AdvanceTime(72*time.Hour))
			}
			for _, flags := range []string{"--take-ownership", ""} {
				f.expectCommand(2, formatFile("second"), "apply - "+flags, "revoked by hand")
				f.expectDenied("u0 read a", "u0 read b")
				f.runCommands("check u1 read a")
			}
			f.applyFile(formatFile("second"), "--restore-revoked")
			f.runCommands("check u0 read a", "check u0 read b")
		})
	}
}

func TestAcceptingOneReuseDoesNotUndoARevokeOfAnotherSubject(t *testing.T) {
	f := newApplyFixture(t)
	content := formatTeamFile("x", "u0, u1", "a")
	f.reuseSubject("u0")
	f.applyFile(content, "--accept-reused-names")
	f.runCommands("group remove-member g u0")
	f.reuseSubject("u1")
	output := f.expectCommand(2, content, "apply - --accept-reused-names", "subject=u0 is omitted")
	testutil.RequireEqual(t, "omission of u1", strings.Contains(output, "subject=u1 is omitted"), false)
	f.expectDenied("u0 read a")
	f.runCommands("check u1 read a")
}
