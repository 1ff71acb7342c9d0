package provisioning_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/quota"
)

func TestRenameIsAuditedAsOrdinaryWritesOfOneEntry(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(1)
	index := f.RunWrite("scim", statetest.PutUserFormat, "u", "erin", 1).Index
	page, err := f.NewReader().QueryAudit(statetest.NewCaller("auditor"), &pb.QueryAuditRequest{})
	testutil.RequireNoError(t, err)
	var events []string
	for _, match := range slices.Backward(page.Matches) {
		if event := match.Event; match.Index == index {
			events = append(events, fmt.Sprint(writekind.GetKind(event.Write).Name, " ", event.Change.Kind, " ", event.Change.Subject))
		}
	}
	testutil.RequireEqual(t, "events", strings.Join(events, ", "),
		"suspend_subject SUBJECT_SUSPENDED dana, add_member MEMBER_ADDED erin, put_directory_entry KIND_UNSPECIFIED erin")
}

func TestReusedSubjectLosesItsHistoryQuotaAndIssuedEntitlements(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(0)
	f.RunWrite("admin", `set_quota {subject: "dana" limit {grant_count: 9}}`)
	f.RunWrite("admin", `create_group {group: "dba" admins {subjects: "dana"}}`)
	f.RunWrite("admin", `add_role {subject: "dana" role: "issuer" scopes: "db/**" max_ttl {seconds: 60}}`)
	f.RunWrite("dana", `create_entitlement {entitlement {name: "db" resource: "db/a" actions: "read" break_glass: true
		max_ttl {seconds: 60} requesters {subjects: "x"}}}`)
	f.RunWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	f.RunWrite("scim", statetest.PutUserFormat, "other", "dana", 0)
	view := f.OpenTables()
	history, err := f.NewReader().QueryAudit(statetest.NewCaller("dana"), &pb.QueryAuditRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "visible event count", len(history.Matches), 0)
	groups, err := f.NewReader().ListGroups(statetest.NewCaller("auditor"), &pb.ListGroupsRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "administrator count", len(groups.Groups[0].Admins.Subjects), 0)
	testutil.RequireEqual(t, "has its own quota", view.Quotas.GetQuota("dana").Limit != nil, false)
	testutil.RequireEqual(t, "entitlement count", view.Summary.GetEntitlementCount(), 0)
}

func TestEntryBoundsItsRestoredMembershipsAndStillRevokes(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(execution.MaxExpansionStepCount)
	deferred := f.ParseWrite(statetest.PutUserFormat, "other", "frank", 0)
	results := f.ApplyWrites("scim", f.ParseWrite(statetest.PutUserFormat, "u", "erin", 1), deferred, f.ParseWrite(statetest.Deactivation))
	for index, expected := range []string{statetest.Succeeded, apierror.Overloaded, statetest.Succeeded} {
		statetest.RequireReason(t, apierror.FromProto(results[index].Error), expected)
	}
	f.ExpectWrite("scim", deferred, statetest.Succeeded)
}

func TestDefaultQuotaOfAProvisionerFitsAnOrganizationThatRenamesEveryone(t *testing.T) {
	const membershipCount = 2 * 8000 * 31
	f := statetest.NewFixture(t).ProvisionUser(1)
	f.RunWrite("scim", statetest.PutUserFormat, "u", strings.Repeat("n", 200), 1)
	view := f.OpenTables()
	quota := view.Quotas.GetQuota("scim").ToProto(view.Summary)
	testutil.RequireEqual(t, "charged membership count", quota.Usage.GrantCount, 2)
	quota.Usage = &pb.QuotaAmount{GrantCount: membershipCount, SizeBytes: membershipCount * quota.Usage.SizeBytes}
	statetest.RequireReason(t, f.Machine.GetSummary().CheckQuota(quota, false), statetest.Succeeded)
}

// newRandomProvisioningWrite returns a write on three users, subjects and groups.
func newRandomProvisioningWrite(f *statetest.Fixture, random *rand.Rand) (caller string, _ *pb.Write) {
	id := fmt.Sprint("u", random.IntN(3))
	subject := fmt.Sprint("s", random.IntN(3))
	group := random.IntN(3)
	switch choice := random.IntN(20); {
	case choice < 5:
		return "scim", f.ParseWrite(statetest.PutUserFormat, id, subject,
			f.OpenTables().GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, id).Revision)
	case choice < 10:
		return "scim", f.ParseWrite("add_directory_member "+statetest.MemberIDsFormat, group, id)
	case choice < 12:
		return "scim", f.ParseWrite(statetest.PutGroupFormat, group)
	case choice < 14:
		return "scim", f.ParseWrite(`deprovision {kind: USER entry_id: %q keep_entry: %t}`, id, choice == 12)
	case choice == 14:
		return "scim", f.ParseWrite("remove_directory_member "+statetest.MemberIDsFormat, group, id)
	case choice == 15:
		return "scim", f.ParseWrite(`deprovision {kind: GROUP entry_id: "g%d"}`, group)
	case choice == 16:
		return "admin", f.ParseWrite(`suspend_subject {subject: %q}`, subject)
	default:
		return "admin", f.ParseWrite(`reinstate_subject {subject: %q}`, subject)
	}
}

func expectMembershipsMatchAssignments(f *statetest.Fixture, subject string) {
	view := f.OpenTables()
	user := view.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
	expected := slices.DeleteFunc(view.GetAssignments(user.EntryId).Groups, func(string) bool {
		return !user.Active || view.Summary.Access.IsSuspended(subject)
	})
	actual := f.Machine.GetIndex().ListGroupsByExpiry(subject, entity.MaxGrantTime, view.Summary.GetHorizon())
	isDeleted := func(group string) bool { return view.Groups.GetGroup(group).DeletedIndex != 0 }
	testutil.RequireEqual(f, fmt.Sprint("groups of ", subject, " at index ", view.Summary.Index),
		fmt.Sprint(slices.DeleteFunc(actual, isDeleted)), fmt.Sprint(entity.SortDistinct(slices.DeleteFunc(expected, isDeleted))))
}

func describeProvisioning(f *statetest.Fixture) string {
	var description strings.Builder
	testutil.RequireNoError(
		f,
		f.Store.Scan([]byte{keyspace.PrefixProvisioning}, []byte{keyspace.PrefixProvisioning + 1}, func(key, value []byte) bool {
			fmt.Fprintf(&description, "%q %q\n", key, value)
			return true
		}),
	)
	return description.String()
}

func TestMembershipsFollowAssignmentsWhateverTheBatching(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 1))
		single := statetest.NewFixture(t).ProvisionUser(0)
		batched := statetest.NewFixture(t).ProvisionUser(0)
		for range 30 {
			var entries []state.Entry
			for range 12 {
				single.Now = single.Now.Add(2 * time.Minute)
				caller, write := newRandomProvisioningWrite(single, random)
				data := single.NewEntry(statetest.NewCaller(caller), write)
				summary := single.ApplyEntry(data).Summary
				entries = append(entries, state.Entry{Index: summary.Index, Term: summary.Term, Hash: summary.Hash, Data: data})
				for index := range 3 {
					expectMembershipsMatchAssignments(single, fmt.Sprint("s", index))
				}
			}
			batched.ReopenMachine(state.Options{})
			_, err := batched.Machine.Apply(entries)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "provisioned entries", describeProvisioning(batched), describeProvisioning(single))
			testutil.RequireEqual(t, "state", batched.DescribeStateAtFloor(), single.DescribeStateAtFloor())
		}
	}
}

// BenchmarkRenameUser measures the largest provisioning write.
func BenchmarkRenameUser(b *testing.B) {
	for _, groupCount := range []int{31, model.MaxDirectGroups} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			f := statetest.NewPebbleFixture(b).ProvisionUser(groupCount)
			f.RunWrite("admin", `set_quota {subject: "scim" limit {grant_count: %d size_bytes: %[1]d}}`, quota.MaxQuotaLimit)
			for revision := 1; b.Loop(); revision++ {
				f.ExpectWrite("scim", f.ParseWrite(statetest.PutUserFormat, "u", fmt.Sprint("name", revision), revision), statetest.Succeeded)
			}
		})
	}
}
