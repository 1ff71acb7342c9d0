package migration_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

const (
	reviewedEntitlement = `name: "db" resource: "db" requesters {subjects: "alice"} approvers {subjects: "bob"} required_approvals: 1`
	readRequest         = `entitlement: "db" actions: "read" justification: "outage"`
	approvalFormat      = `approve_request {request_id: %q}`
)

func getReason(f *statetest.Fixture, caller *wire.Caller, writes ...*pb.Write) string {
	return f.ApplyEntry(f.NewEntry(caller, writes...)).Results[0].Writes[len(writes)-1].GetError().GetReason()
}

// getReasonAtPosition applies write in one log entry after position empty writes.
func getReasonAtPosition(f *statetest.Fixture, position int, write *pb.Write) string {
	return getReason(f, statetest.NewCaller("admin"), append(slices.Repeat([]*pb.Write{{}}, position), write)...)
}

// getReasonOfOldProposal applies write as a replica of proposalFormat forwards it, with the fields that it does not know.
func getReasonOfOldProposal(f *statetest.Fixture, proposalFormat migration.Format, subject string, write *pb.Write) string {
	entry := f.NewEntry(statetest.NewCaller(subject), write)
	entry.Proposals[0].Format = uint32(proposalFormat)
	return f.ApplyEntry(entry).Results[0].Writes[0].GetError().GetReason()
}

// lowerFloor restores the state after the clocks have run 30 days ahead, and corrects them.
func lowerFloor(f *statetest.Fixture) {
	correctTime := f.Now
	f.SkipDays(30)
	f.AdvanceTime(3 * time.Hour)
	f.Now = correctTime.Add(3 * time.Hour)
	f.RestoreState(correctTime)
	f.AcceptGrantsAsRecovery()
}

// ruleExamples covers the rules whose features have no short test of both behaviors. testdata/generate turns them into fixtures too.
var ruleExamples = []struct {
	rule                  *migration.Rule
	observe               func(f *statetest.Fixture) string
	withoutRule, withRule string
}{
	{migration.ExpiredShapesAreExempt, func(f *statetest.Fixture) string {
		parent := f.IssueGrant("alice", time.Hour)
		newDelegation := func(depth, ttlSeconds int) *pb.Write {
			return f.ParseWrite(`delegate {parent_grant_id: %q subject: "bob" resource: "docs/*%s" actions: "read" ttl {seconds: %d}}`,
				parent.GrantId, strings.Repeat("/x", depth), ttlSeconds)
		}
		// The first shape has more grants than it can list.
		for range 17 {
			f.ExpectWrite("alice", newDelegation(0, 60), statetest.Succeeded)
		}
		for depth := 1; depth < tables.MaxShapeCountPerIssuer; depth++ {
			f.ExpectWrite("alice", newDelegation(depth, 1800), statetest.Succeeded)
		}
		f.AdvanceTime(59 * time.Second)
		f.ExpectWrite("alice", newDelegation(tables.MaxShapeCountPerIssuer, 60), apierror.LimitExceeded)
		f.AdvanceTime(10 * time.Minute) // A bucket is wider than a minute.
		return getReason(f, statetest.NewCaller("alice"), newDelegation(tables.MaxShapeCountPerIssuer, 60))
	}, apierror.LimitExceeded, statetest.Succeeded},
	{migration.StoredDeniedActionsAreAccepted, func(f *statetest.Fixture) string {
		const rule = `put_deny_rule {name: "freeze" resource: "db" actions: "deploy" ttl {seconds: 3600}}`
		f.RunWrite("admin", rule)
		f.RunWrite("admin", `put_action_set {name: "deploy" actions: "read"}`)
		return getReason(f, statetest.NewCaller("admin"), f.ParseWrite(rule))
	}, apierror.FailedPrecondition, statetest.Succeeded},
	{migration.RecoveryMatchesSubject, func(f *statetest.Fixture) string {
		f.RestoreState(0)
		sameSerial := statetest.NewCaller("admin")
		sameSerial.CertificateSerial = statetest.RecoveryCaller.CertificateSerial
		return getReason(f, sameSerial, f.NewRevokeSubject("alice"))
	}, statetest.Succeeded, apierror.Recovering},
	{migration.RecoverySubjectIsNoAdmin, func(f *statetest.Fixture) string {
		// The generator exports the audit log as this subject.
		f.ExpectWrite("admin", f.NewAddRole("admin", "auditor"), statetest.Succeeded)
		f.RestoreState(0)
		return getReason(f, statetest.RecoveryCaller, f.NewRemoveRole("admin", "admin"))
	}, statetest.Succeeded, apierror.FailedPrecondition},
	{migration.DataLossAuditsCommitIndex, func(f *statetest.Fixture) string {
		f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true, CommitIndex: 2}})
		page, _ := f.ExportAudit(0)
		return fmt.Sprint(page.Records[len(page.Records)-1].ColdStart.CommitIndex)
	}, "0", "2"},
	{migration.DataLossAdoptsSyncedNodes, func(f *statetest.Fixture) string {
		f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{
			DataLoss: true, Nodes: []*pb.Node{statetest.NewNode("synced", true, 9)}, NodesAsOfUnixNanos: int64(f.Now.Add(time.Hour)),
		}})
		return f.Machine.GetSummary().Nodes[0].Name
	}, "a1", "synced"},
	{migration.LoweredFloorClosesIDs, func(f *statetest.Fixture) string {
		lowerFloor(f)
		f.AdvanceTime(30*24*time.Hour - 2*time.Hour)
		return getReason(f, statetest.NewCaller("admin"), f.NewGrant("alice", time.Hour))
	}, statetest.Succeeded, apierror.RetryWindowClosed},
	{migration.LoweredFloorBlocksImports, func(f *statetest.Fixture) string {
		f.ExpectWrite("admin", f.NewImport("alice", 24*time.Hour), statetest.Succeeded)
		lowerFloor(f)
		return getReason(f, statetest.NewCaller("admin"), f.NewImport("alice", 12*time.Hour))
	}, statetest.Succeeded, apierror.SubjectRevoked},
	{migration.WritesReserveBundlePositions, func(f *statetest.Fixture) string {
		return getReasonAtPosition(f, model.MaxPosition-2, f.NewGrant("alice", time.Hour))
	}, statetest.Succeeded, apierror.Overloaded},
	{migration.WritesReserveOffboardingPositions, func(f *statetest.Fixture) string {
		return getReasonAtPosition(f, model.MaxPosition-50, f.NewGrant("alice", time.Hour))
	}, statetest.Succeeded, apierror.Overloaded},
	{migration.DerivedWritesHaveBudget, func(f *statetest.Fixture) string {
		f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
		return getReasonAtPosition(f, model.MaxPosition/2+1, f.NewReinstatement("alice"))
	}, statetest.Succeeded, apierror.Overloaded},
	{migration.ExpansionsReservePositions, func(f *statetest.Fixture) string {
		f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
		return getReasonAtPosition(f, model.MaxPosition/4+1, f.NewReinstatement("alice"))
	}, statetest.Succeeded, apierror.Overloaded},
	{migration.EntitlementUpdatesUseBudget, func(f *statetest.Fixture) string {
		id := f.RunWrite("admin", `create_entitlement {entitlement {%s actions: "read"}}`, reviewedEntitlement).Entitlement.EntitlementId
		update := f.ParseWrite(`update_entitlement {entitlement {entitlement_id: %q %s actions: "list"}}`, id, reviewedEntitlement)
		return getReasonAtPosition(f, model.MaxPosition/2+1, update)
	}, statetest.Succeeded, apierror.Overloaded},
	{migration.ActionSetsHavePreconditions, func(f *statetest.Fixture) string {
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
		write := f.ParseWrite(`put_action_set {name: "viewer" actions: "list" create_only: true}`)
		return getReasonOfOldProposal(f, migration.Format2, "admin", write)
	}, statetest.Succeeded, apierror.FailedPrecondition},
	{migration.MaxAccessIsEnforced, func(f *statetest.Fixture) string {
		f.RunWrite("admin", `create_entitlement {entitlement {%s actions: "read"}}`, reviewedEntitlement)
		write := f.ParseWrite(`request_access {%s max_access {resource: "db" actions: "list"}}`, readRequest)
		return getReasonOfOldProposal(f, migration.Format4, "alice", write)
	}, statetest.Succeeded, apierror.FailedPrecondition},
	{migration.RequestsAreSuperseded, func(f *statetest.Fixture) string {
		f.RunWrite("admin", `create_entitlement {entitlement {%s actions: "read"}}`, reviewedEntitlement)
		id := f.RunWrite("alice", `request_access {%s ttl {seconds: 60}}`, readRequest).Request.RequestId
		f.RunWrite("bob", approvalFormat, id)
		first := f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 600}}`, id).Request
		second := f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 900}}`, id).Request
		f.RunWrite("bob", approvalFormat, first.RequestId)
		result := f.ExpectWrite("bob", f.ParseWrite(approvalFormat, second.RequestId), apierror.FailedPrecondition)
		return fmt.Sprint(strings.Contains(result.Error.Message, "REVOKED"))
	}, "true", "false"},
	{migration.ApprovalsDropLostActions, func(f *statetest.Fixture) string {
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["list", "read"]}`)
		f.RunWrite("admin", `create_entitlement {entitlement {%s action_sets: "viewer"}}`, reviewedEntitlement)
		id := f.RunWrite("alice", `request_access {%s}`, readRequest).Request.RequestId
		f.RunWrite("admin", `remove_actions {name: "viewer" actions: "read"}`)
		return getReason(f, statetest.NewCaller("bob"), f.ParseWrite(approvalFormat, id))
	}, statetest.Succeeded, apierror.FailedPrecondition},
	{migration.RequestsRecordAuthorities, func(f *statetest.Fixture) string {
		f.RunWrite("admin", `create_entitlement {entitlement {%s actions: "read"}}`, reviewedEntitlement)
		request := f.ParseWrite(`request_access {%s}`, readRequest)
		requestID := f.ExpectWriteBy(statetest.NewIssuedCaller("alice", "old"), request, statetest.Succeeded).Request.RequestId
		f.RaiseFormat(migration.Format2)
		f.ExpectWrite("admin", f.NewRetireAuthority("old"), statetest.Succeeded)
		return getReason(f, statetest.NewCaller("bob"), f.ParseWrite(approvalFormat, requestID))
	}, statetest.Succeeded, apierror.FailedPrecondition},
	{migration.ReuseHidesFormerGrants, func(f *statetest.Fixture) string {
		grantID := f.ProvisionUser(0).IssueGrant("dana", 24*time.Hour).GrantId
		f.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
		f.RunWrite("scim", statetest.PutUserFormat, "successor", "dana", 0)
		f.AdvanceTime(30 * time.Minute)
		successor := statetest.NewCaller("dana")
		successor.NotBeforeUnixNanos, successor.IssuedUnixNanos = int64(f.Now), int64(f.Now)
		result := f.ExpectWriteBy(successor, f.ParseWrite(statetest.RenewalFormat, grantID, 60), apierror.PermissionDenied)
		return fmt.Sprint(strings.Contains(result.Error.Message, "does not exist"))
	}, "false", "true"},
}

func TestRuleHoldsFromItsFormatOn(t *testing.T) {
	for _, example := range ruleExamples {
		for format := migration.Format1; format <= migration.LatestFormat; format++ {
			if !migration.IsAtBoundary(example.rule, format) {
				continue
			}
			t.Run(fmt.Sprint(example.rule, "/format-", format), func(t *testing.T) {
				expected := example.withoutRule
				if format.HasRule(example.rule) {
					expected = example.withRule
				}
				testutil.RequireEqual(t, "observation", example.observe(statetest.NewFixtureOfFormat(t, format)), expected)
			})
		}
	}
}
