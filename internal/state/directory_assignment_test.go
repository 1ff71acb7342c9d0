package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

const (
	putGroupFormat  = `put_directory_entry {entry {kind: GROUP entry_id: "g%d" name: "g%[1]d" target: "g%[1]d"}}`
	memberIDsFormat = `{group_id: "g%d" member_kind: USER member_id: %q}`
	memberIDs       = `{group_id: "g0" member_kind: USER member_id: "u"}`
	deactivation    = `deprovision {kind: USER entry_id: "u" keep_entry: true}`
)

// provisionUser makes "scim" a provisioner, which assigns the user "u" with the subject "dana" to groupCount groups.
func (f *fixture) provisionUser(groupCount int) *fixture {
	f.runWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	f.runWrite("scim", putUserFormat, "u", "dana", 0)
	for index := range groupCount {
		f.runWrite("scim", putGroupFormat, index)
		f.runWrite("scim", "add_directory_member "+memberIDsFormat, index, "u")
	}
	return f
}

// newDirectoryWriter returns a row's newWrite for operationTests.
func newDirectoryWriter(text string) func(*fixture, *pb.Grant) *pb.Write {
	return func(f *fixture, _ *pb.Grant) *pb.Write { return f.provisionUser(1).parseWrite("%s", text) }
}

func TestRenameIsAuditedAsOrdinaryWritesOfOneEntry(t *testing.T) {
	f := newFixture(t).provisionUser(1)
	index := f.runWrite("scim", putUserFormat, "u", "erin", 1).Index
	page, err := f.newReader().QueryAudit(newCaller("auditor"), &pb.QueryAuditRequest{})
	requireNoError(t, err)
	var events []string
	for _, match := range slices.Backward(page.Matches) {
		if event := match.Event; match.Index == index {
			events = append(events, fmt.Sprint(writekind.GetKind(event.Write).Name, " ", event.Change.Kind, " ", event.Change.Subject))
		}
	}
	requireEqual(t, "events", strings.Join(events, ", "),
		"suspend_subject SUBJECT_SUSPENDED dana, add_member MEMBER_ADDED erin, put_directory_entry KIND_UNSPECIFIED erin")
}

func TestReusedSubjectLosesItsHistoryQuotaAndIssuedEntitlements(t *testing.T) {
	f := newFixture(t).provisionUser(0)
	f.runWrite("admin", `set_quota {subject: "dana" limit {grant_count: 9}}`)
	f.runWrite("admin", `create_group {group: "dba" admins {subjects: "dana"}}`)
	f.runWrite("admin", `add_role {subject: "dana" role: "issuer" scopes: "db/**" max_ttl {seconds: 60}}`)
	f.runWrite("dana", `create_entitlement {entitlement {name: "db" resource: "db/a" actions: "read" break_glass: true
		max_ttl {seconds: 60} requesters {subjects: "x"}}}`)
	f.runWrite("scim", `deprovision {kind: USER entry_id: "u"}`)
	f.runWrite("scim", putUserFormat, "other", "dana", 0)
	reader := f.newReader()
	history, err := reader.QueryAudit(newCaller("dana"), &pb.QueryAuditRequest{})
	requireNoError(t, err)
	requireEqual(t, "visible event count", len(history.Matches), 0)
	groups, err := reader.ListGroups(newCaller("auditor"), &pb.ListGroupsRequest{})
	requireNoError(t, err)
	requireEqual(t, "administrator count", len(groups.Groups[0].Admins.Subjects), 0)
	requireEqual(t, "has its own quota", reader.quotas.getQuota("dana").Limit != nil, false)
	requireEqual(t, "entitlement count", len(reader.summary.entitlements.byID), 0)
}

func TestEntryBoundsItsRestoredMembershipsAndStillRevokes(t *testing.T) {
	f := newFixture(t).provisionUser(maxExpansionStepCount)
	deferred := f.parseWrite(putUserFormat, "other", "frank", 0)
	results := f.applyWrites("scim", f.parseWrite(putUserFormat, "u", "erin", 1), deferred, f.parseWrite(deactivation))
	for index, expected := range []string{succeeded, apierror.Overloaded, succeeded} {
		requireReason(t, apierror.FromProto(results[index].Error), expected)
	}
	f.expectWrite("scim", deferred, succeeded)
}

func TestDefaultQuotaOfAProvisionerFitsAnOrganizationThatRenamesEveryone(t *testing.T) {
	const membershipCount = 2 * 8000 * 31
	f := newFixture(t).provisionUser(1)
	f.runWrite("scim", putUserFormat, "u", strings.Repeat("n", 200), 1)
	reader := f.newReader()
	quota := reader.quotas.getQuota("scim").toProto(reader.summary)
	requireEqual(t, "charged membership count", quota.Usage.GrantCount, 2)
	quota.Usage = &pb.QuotaAmount{GrantCount: membershipCount, SizeBytes: membershipCount * quota.Usage.SizeBytes}
	requireReason(t, checkQuota(quota, false), succeeded)
}

// newRandomDirectoryWrite returns a write on three users, subjects and groups.
func (f *fixture) newRandomDirectoryWrite(random *rand.Rand) (caller string, _ *pb.Write) {
	id, subject, group := fmt.Sprint("u", random.IntN(3)), fmt.Sprint("s", random.IntN(3)), random.IntN(3)
	switch choice := random.IntN(20); {
	case choice < 5:
		return "scim", f.parseWrite(putUserFormat, id, subject, f.newReader().getUserTable().getEntry(pb.DirectoryEntry_ENTRY_ID, id).Revision)
	case choice < 10:
		return "scim", f.parseWrite("add_directory_member "+memberIDsFormat, group, id)
	case choice < 12:
		return "scim", f.parseWrite(putGroupFormat, group)
	case choice < 14:
		return "scim", f.parseWrite(`deprovision {kind: USER entry_id: %q keep_entry: %t}`, id, choice == 12)
	case choice == 14:
		return "scim", f.parseWrite("remove_directory_member "+memberIDsFormat, group, id)
	case choice == 15:
		return "scim", f.parseWrite(`deprovision {kind: GROUP entry_id: "g%d"}`, group)
	case choice == 16:
		return "admin", f.parseWrite(`suspend_subject {subject: %q}`, subject)
	default:
		return "admin", f.parseWrite(`reinstate_subject {subject: %q}`, subject)
	}
}

func (f *fixture) expectMembershipsMatchAssignments(subject string) {
	reader := f.newReader()
	user := reader.getUserTable().getEntry(pb.DirectoryEntry_TARGET, subject)
	expected := slices.DeleteFunc(reader.getAssignments(user.EntryId).Groups, func(string) bool {
		return !user.Active || reader.summary.Access.IsSuspended(subject)
	})
	actual := reader.index.ListGroupsByExpiry(subject, maxGrantTime, reader.summary.getHorizon())
	isDeleted := func(group string) bool { return reader.groups.getGroup(group).DeletedIndex != 0 }
	requireEqual(f, fmt.Sprint("groups of ", subject, " at index ", reader.summary.Index),
		fmt.Sprint(slices.DeleteFunc(actual, isDeleted)), fmt.Sprint(sortDistinct(slices.DeleteFunc(expected, isDeleted))))
}

func (f *fixture) describeDirectory() string {
	var description strings.Builder
	f.newReader().scanPrefix([]byte{prefixDirectory}, func(key, value []byte) bool {
		fmt.Fprintf(&description, "%q %q\n", key, value)
		return true
	})
	return description.String()
}

func TestMembershipsFollowAssignmentsWhateverTheBatching(t *testing.T) {
	for seed := range uint64(4) {
		random, single, batched := rand.New(rand.NewPCG(seed, 1)), newFixture(t).provisionUser(0), newFixture(t).provisionUser(0)
		for range 30 {
			var entries []Entry
			for range 12 {
				single.now = single.now.Add(2 * time.Minute)
				caller, write := single.newRandomDirectoryWrite(random)
				data := single.newEntry(newCaller(caller), write)
				summary := single.apply(data).Summary
				entries = append(entries, Entry{summary.Index, summary.Term, summary.Hash, data})
				for index := range 3 {
					single.expectMembershipsMatchAssignments(fmt.Sprint("s", index))
				}
			}
			batched.reopen(Options{})
			_, err := batched.machine.Apply(entries)
			requireNoError(t, err)
			requireEqual(t, "directory", batched.describeDirectory(), single.describeDirectory())
			requireEqual(t, "state", batched.describeStateAtFloor(), single.describeStateAtFloor())
		}
	}
}

// BenchmarkRenameUser measures the largest write of the directory.
func BenchmarkRenameUser(b *testing.B) {
	for _, groupCount := range []int{31, model.MaxDirectGroups} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			f := newPebbleFixture(b).provisionUser(groupCount)
			f.runWrite("admin", `set_quota {subject: "scim" limit {grant_count: %d size_bytes: %[1]d}}`, maxQuotaLimit)
			for revision := 1; b.Loop(); revision++ {
				f.expectWrite("scim", f.parseWrite(putUserFormat, "u", fmt.Sprint("name", revision), revision), succeeded)
			}
		})
	}
}
