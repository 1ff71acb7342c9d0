package state_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/metering"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/cluster"
)

// workBound is what the steps of a write may grow with, beyond constantStepCount.
type workBound int

const (
	constantWork workBound = 0
	// byReachedGroups is a search of the groups above one member.
	byReachedGroups workBound = 1 << iota
	// byAssignedGroups is one change for each group of a provisioned user.
	byAssignedGroups
	// byDecodedSets is one decoding, for a whole log entry, of the action sets that its writes name.
	byDecodedSets
	// byExpandedSets is a change of one action set, or a list of all actions of the sets that the request names.
	byExpandedSets
	// byPersonSubjects is the lookup of each subject of one person. No person in these rows has more than two.
	byPersonSubjects
	// byLargestPerson is one suspension or reinstatement for each subject of a person with the most subjects.
	byLargestPerson

	constantStepCount = 500
	// decodedSetsStepCount is the cost of decoding all action sets of one grant or entitlement.
	decodedSetsStepCount = validation.MaxActionSetCount * validation.MaxSetActionCount * model.MaxActionBytes / metering.BytesPerStep
)

func (s *expensiveState) computeMaxStepCount(bound workBound, writeCount int) int {
	stepCount := constantStepCount * writeCount
	for part, partStepCount := range map[workBound]int{
		byReachedGroups:  100 * s.reachedCount,
		byPersonSubjects: 2 * 200,
		byLargestPerson:  tables.MaxPersonSubjectCount * 900,
		byAssignedGroups: 300 * s.assignedCount,
		byDecodedSets:    decodedSetsStepCount,
		byExpandedSets:   validation.MaxActionSetCount * validation.MaxSetActionCount * metering.StepsPerAction,
	} {
		if bound&part != 0 {
			stepCount += partStepCount
		}
	}
	return stepCount
}

// boundedWrite is writeCount copies of a write in one log entry.
type boundedWrite struct {
	caller, text string
	writeCount   int
	bound        workBound
	reason       string
}

// listBoundedWrites returns the most expensive uses of each kind of write, in an order in which they can run.
func (s *expensiveState) listBoundedWrites() []boundedWrite {
	const delegation = `delegate {subject: "job" resource: "docs/a" `
	return []boundedWrite{
		{"admin", `grant {subject: "job" resource: "docs/a" actions: "read" DAY}`, 1, constantWork, statetest.Succeeded},
		{"admin", `grant {group: "top" resource: "docs/*/b" ALL_SETS DAY}`, 100, byDecodedSets, statetest.Succeeded},
		{"grantee", delegation + `parent_grant_id: "TREE_GRANT" actions: "read"}`, 1, constantWork, statetest.Succeeded},
		{"wide", delegation + `parent_grant_id: "GROUP_GRANT" actions: "read"}`, 100, byReachedGroups, statetest.Succeeded},
		{"churned", delegation + `parent_grant_id: "GROUP_GRANT" actions: "read"}`, 1, constantWork, apierror.PermissionDenied},
		{"grantee", delegation + `parent_grant_id: "SETS_GRANT" actions: "read"}`, 100, byDecodedSets, statetest.Succeeded},
		{"grantee", delegation + `parent_grant_id: "SETS_GRANT" actions: "other"}`, 100, byDecodedSets, apierror.DelegationWidens},
		{"grantee", delegation + `parent_grant_id: "SETS_GRANT" ALL_SETS}`, 1, byDecodedSets | byExpandedSets, apierror.LimitExceeded},
		{"admin", `renew {grant_id: "TREE_GRANT" ttl {seconds: 90000}}`, 1, constantWork, statetest.Succeeded},
		{"admin", `create_group {group: "new"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `add_group_admin {group: "top" subject: "deputy"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `remove_group_admin {group: "top" subject: "deputy"}`, 1, constantWork, statetest.Succeeded},
		{"lead", `add_member {group: "top" subject: "churned" DAY}`, 1, constantWork, statetest.Succeeded},
		{"churned", `remove_member {group: "top" subject: "churned"}`, 2, constantWork, statetest.Succeeded},
		{"wide", `remove_member {group: "top" subject: "wide"}`, 100, byReachedGroups, statetest.Succeeded},
		{"lead", `add_member {group: "other" member_group: "top" DAY}`, 1, constantWork, statetest.Succeeded},
		{"admin", `add_member {group: "team1000" member_group: "top" DAY}`, 1, constantWork, apierror.FailedPrecondition},
		{"lead", `remove_member {group: "other" member_group: "top"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `create_entitlement {entitlement {name: "new" ` + expensiveDefinition + `}}`, 1, byDecodedSets, statetest.Succeeded},
		{"admin", `update_entitlement {entitlement {LAST_ENTITLEMENT ` + expensiveDefinition + `}}`, 1, byDecodedSets, statetest.Succeeded},
		{
			"wide",
			`request_access {entitlement: "new" actions: "read" justification: "x"}`,
			1,
			byReachedGroups | byDecodedSets,
			statetest.Succeeded,
		},
		{"user1", `request_access {entitlement: "new" justification: "x"}`, 1, byDecodedSets | byExpandedSets, apierror.LimitExceeded},
		{"wide", `approve_request {request_id: "REQUEST0"}`, 1, byReachedGroups, statetest.Succeeded},
		{"wide", `deny_request {request_id: "REQUEST1"}`, 1, byReachedGroups, statetest.Succeeded},
		{"admin", `record_import {last_expires_at {seconds: 1}}`, 1, constantWork, statetest.Succeeded},
		{"admin", `record_notification {request_id: "REQUEST2"}`, 1, constantWork, statetest.Succeeded},
		{"user0", `cancel_request {request_id: "REQUEST2"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `revoke_entitlement {entitlement: "access0"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `remove_actions {name: "set0" actions: "read"}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `put_action_set {name: "set1" actions: "read"}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `delete_action_set {name: "set2"}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `put_deny_rule {name: "x" resource: "x" action_sets: "set3" ttl {seconds: 9}}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `delete_deny_rule {name: "x"}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `put_condition {name: "x" expression: "true"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `create_group {group: "described"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `update_group {group: "described" description: "x"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `set_owner {items: "group x" owner: "x"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `delete_condition {name: "x"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `atomic_write {writes {put_action_set {name: "set3" actions: "read"}}}`, 1, byExpandedSets, statetest.Succeeded},
		{"admin", `migrate_delegations {delegations {grant_id: "TREE_GRANT" ALL_SETS}}`, 1, byDecodedSets, statetest.Succeeded},
		{"scim", fmt.Sprintf("remove_directory_member "+statetest.MemberIDsFormat, 0, "u"), 1, constantWork, statetest.Succeeded},
		{"scim", fmt.Sprintf("add_directory_member "+statetest.MemberIDsFormat, 0, "u"), 1, constantWork, statetest.Succeeded},
		{"admin", `suspend_subject {subject: "dana"}`, 1, byPersonSubjects, statetest.Succeeded},
		{"admin", `reinstate_subject {subject: "dana"}`, 1, byAssignedGroups, statetest.Succeeded},
		{"scim", fmt.Sprintf(statetest.PutUserFormat, "u", "erin", 1), 1, byAssignedGroups, statetest.Succeeded},
		{"scim", `deprovision {kind: USER entry_id: "u" keep_entry: true}`, 1, byPersonSubjects, statetest.Succeeded},
		{"scim", fmt.Sprintf(statetest.PutUserFormat, "u", "erin", 3), 1, byAssignedGroups, statetest.Succeeded},
		{"admin", `confirm_person {subject: "erin" identity: RETURNING}`, 1, byAssignedGroups, statetest.Succeeded},
		{"admin", `link_subject {subject: "first" other_subject: "second"}`, 1, byPersonSubjects, statetest.Succeeded},
		{"admin", `unlink_subject {subject: "second"}`, 1, byPersonSubjects, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P1@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P2@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P3@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P4@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P5@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P6@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `link_subject {subject: "P0@x" other_subject: "P7@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `suspend_subject {subject: "P0@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `reinstate_subject {subject: "P0@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"admin", `unlink_subject {subject: "P0@x"}`, 1, byLargestPerson, statetest.Succeeded},
		{"scim", `delete_directory_entry {kind: USER entry_id: "u"}`, 1, byAssignedGroups, statetest.Succeeded},
		{"admin", `add_role {subject: "job" role: "checker"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `remove_role {subject: "job" role: "checker"}`, 1, constantWork, statetest.Succeeded},
		{"admin", fmt.Sprintf(`revoke_token {token_id: "7%047d"}`, 0), 1, constantWork, statetest.Succeeded},
		{"admin", `record_authority_scopes {node: "a1"}`, 1, constantWork, statetest.Succeeded},
		{"admin", fmt.Sprintf(`report_node_keys {node: "a1" server_key: "%032d"}`, 0), 1, constantWork, statetest.Succeeded},
		{"admin", `revoke_certificate {serial_number: "ff"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `set_quota {subject: "grantee" limit {grant_count: 1}}`, 1, constantWork, statetest.Succeeded},
		{"admin", prototext.Format(s.NewRetireAuthority("old")), 1, constantWork, statetest.Succeeded},
		{"admin", prototext.Format(s.NewAcceptTime(s.Now)), 1, constantWork, statetest.Succeeded},
		{"admin", prototext.Format(s.NewAuditRetention(time.Hour, cluster.MinAuditBytes)), 1, constantWork, statetest.Succeeded},
		{"admin", prototext.Format(s.NewPutNode(statetest.NewNode("c8", false, 8))), 1, constantWork, statetest.Succeeded},
		{"admin", `remove_node {name: "c8"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `accept_grants {}`, 1, constantWork, statetest.Succeeded},
		{"admin", `revoke {grant_id: "TREE_GRANT"}`, 1, constantWork, statetest.Succeeded},
		{"job", `revoke_subject {subject: "job"}`, 1, constantWork, statetest.Succeeded},
		{"admin", `suspend_subject {subject: "wide"}`, 1, byPersonSubjects | byReachedGroups, statetest.Succeeded},
		{"admin", `delete_group {group: "top"}`, 1, constantWork, statetest.Succeeded},
	}
}

func TestEveryKindOfWriteStaysWithinItsBound(t *testing.T) {
	runOnExpensiveStates(t, func(s *expensiveState) {
		isBounded := map[*writekind.Kind]bool{}
		for _, row := range s.listBoundedWrites() {
			var writes []*pb.Write
			for range row.writeCount {
				writes = append(writes, s.ParseWrite("%s", s.expandPlaceholders(row.text)))
			}
			applied := s.ApplyEntry(s.NewEntry(statetest.NewCaller(row.caller), writes...))
			cost, failure := applied.Costs[0], applied.Results[0].Writes[0].GetError()
			for _, repeats := range applied.Costs[1:] {
				cost.WriteCount += repeats.WriteCount
				cost.StepCount += repeats.StepCount
				testutil.RequireEqual(s, "repeats take constant work", repeats.IsRepeat && repeats.StepCount <= constantStepCount*repeats.WriteCount,
					true)
			}
			testutil.RequireEqual(s, "cost", cost,
				state.WriteCost{state.CostKey{row.caller, writekind.GetKind(writes[0]), false}, row.writeCount, cost.StepCount})
			maxStepCount := s.computeMaxStepCount(row.bound, row.writeCount)
			if cost.StepCount > maxStepCount || failure.GetReason() != row.reason {
				s.Errorf("%s took %d steps with the error {%v}, expected at most %d and %q",
					row.text, cost.StepCount, failure, maxStepCount, row.reason)
			}
			isBounded[cost.Kind] = true
		}
		for _, kind := range writekind.ListKinds() {
			if !isBounded[kind] {
				s.Errorf("%s has no row in listBoundedWrites", kind.Name)
			}
		}
	})
}

func TestEstimateTellsAnExpensiveSearchFromACheapOne(t *testing.T) {
	const delegation = `delegate {subject: "job" resource: "docs/a" `
	runOnExpensiveStates(t, func(s *expensiveState) {
		s.applyAll("admin", 1500, func(index int) string {
			return fmt.Sprintf(`add_member {group: "team%d" member_group: "other" %s}`, index, dayTTL)
		})
		s.applyAll("admin", 1500, func(index int) string {
			return fmt.Sprintf(`add_member {group: "team%d" subject: "wide" ttl {seconds: %d}}`, index, 80_000+index)
		})
		for _, row := range []struct {
			caller, text string
			isExpensive  bool
		}{
			{"wide", delegation + `parent_grant_id: "GROUP_GRANT" actions: "read"}`, true},
			{"user0", delegation + `parent_grant_id: "GROUP_GRANT" actions: "read"}`, false},
			{"wide", delegation + `parent_grant_id: "TREE_GRANT" actions: "read"}`, false},
			{"wide", delegation + `parent_grant_id: "malformed" actions: "read"}`, false},
			{"grantee", delegation + `parent_grant_id: "SETS_GRANT" ALL_SETS}`, true},
			{"lead", `remove_member {group: "top" subject: "wide"}`, true},
			{"lead", `remove_member {group: "top" subject: "churned"}`, false},
			{"lead", `remove_member {group: "missing" subject: "missing"}`, false},
			{"lead", `add_member {group: "other" member_group: "new" DAY}`, true},
			{"lead", `add_member {group: "top" member_group: "new" DAY}`, false},
		} {
			stepCount := s.Machine.EstimateSteps(state.CostKey{Subject: row.caller}, s.ParseWrite("%s", s.expandPlaceholders(row.text)))
			if (stepCount > constantStepCount) != row.isExpensive {
				s.Errorf("the estimate of %+v is %d steps", row, stepCount)
			}
		}
	})
}

func TestPurgeAndReclamationStayWithinTheBoundOfAnEntry(t *testing.T) {
	const maxStepCount = 200*tables.BasePurgeStepCount + 20*state.DefaultReclaimBudget
	runOnExpensiveStates(t, func(s *expensiveState) {
		s.RunWrite("admin", `revoke_subject {subject: "grantee"}`)
		s.RunWrite("admin", `delete_group {group: "top"}`)
		for _, skipped := range []time.Duration{tables.PurgeDelay, 72 * time.Hour} {
			s.AdvanceTime(skipped)
			recordCount := s.CountKeys(keyspace.PrefixGrant)
			for range 100 {
				s.Now = s.Now.Add(tables.PurgePause)
				if stepCount := s.ApplyEntry(s.NewEntry(nil)).StepCount; stepCount > maxStepCount {
					s.Fatalf("an entry without writes took %d steps, expected at most %d", stepCount, maxStepCount)
				}
			}
			knownBuckets := s.OpenTables().Listings.ListBuckets(0)
			testutil.RequireNoError(s, s.Store.Scan([]byte{keyspace.PrefixListing}, []byte{keyspace.PrefixListing + 1}, func(key, _ []byte) bool {
				stored := keyspace.Bucket(binary.BigEndian.Uint64(key[1:]))
				testutil.RequireEqual(s, "a query knows the stored bucket", slices.Contains(knownBuckets, stored), true)
				return true
			}))
			testutil.RequireEqual(s, "records were deleted after "+skipped.String(), s.CountKeys(keyspace.PrefixGrant) < recordCount, true)
		}
	})
}

// The stored outcomes of earlier releases came from ExpandActions, so the shortcuts must give the same.
func TestShortcutsAgreeWithExpandedActionSets(t *testing.T) {
	f, random := statetest.NewFixture(t), rand.New(rand.NewPCG(1, 0))
	drawActions := func(maxCount int) (actions []string) {
		for range 1 + random.IntN(maxCount) {
			actions = append(actions, strings.Repeat([]string{"a", "b", "é"}[random.IntN(3)], 1+random.IntN(1+random.IntN(64))))
		}
		return entity.SortDistinct(actions)
	}
	for range 300 {
		sets := []string{"x", "y", "z"}[:random.IntN(4)]
		for _, name := range sets {
			f.RunWrite("admin", `put_action_set {name: %q actions: ["%s"]}`, name, strings.Join(drawActions(40), `", "`))
		}
		actions, required := drawActions(3), drawActions(3)
		if random.IntN(10) == 0 {
			actions = entity.SortDistinct(append(actions, model.AllActions))
		}
		table := f.OpenTables().ActionSets
		expanded := table.ExpandActions(actions, sets)
		testutil.RequireEqual(t, "quoted actions", table.QuoteActions(actions, sets), model.Quote(strings.Join(expanded, ", ")))
		testutil.RequireEqual(t, "index of the missing action", table.FindMissingAction(actions, sets, required),
			slices.IndexFunc(required, func(action string) bool { return !model.CoversActions(expanded, []string{action}) }))
	}
}

func TestDelegationSeesAChangeOfItsActionSetInTheSameEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "list"]}`)
	parent := f.RunWrite("admin", `grant {subject: "admin" resource: "docs/**" action_sets: "viewer" delegation_depth: 1 %s}`, dayTTL).Grant
	results := f.ApplyWrites("admin",
		f.NewDelegation(parent, "bob"), f.ParseWrite(`remove_actions {name: "viewer" actions: "read"}`), f.NewDelegation(parent, "bob"))
	statetest.RequireReason(t, apierror.FromProto(results[0].Error), statetest.Succeeded)
	statetest.RequireReason(t, apierror.FromProto(results[2].Error), apierror.DelegationWidens)
}
