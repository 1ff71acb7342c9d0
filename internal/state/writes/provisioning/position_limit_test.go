package provisioning_test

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
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestOffboardingOfManySpellingsDoesNotExceedThePositionsOfItsEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	formatSpelling := func(bits int) string {
		return strings.NewReplacer("0", "a", "1", "A").Replace(fmt.Sprintf("%05b", bits))
	}
	for index := range 8 {
		f.IssueGrant(formatSpelling(1+index), time.Hour)
		f.ExpectWrite("admin", f.NewAddRole(formatSpelling(9+index), "auditor"), statetest.Succeeded)
	}
	f.RunWrite("admin", namedUserFormat, "AAAAA")
	offboarding := f.ParseWrite(`deprovision {kind: USER entry_id: "AAAAA"}`)
	writes := append(slices.Repeat([]*pb.Write{{}}, model.MaxPosition-entity.MaxBundleSize-1), offboarding)
	statetest.RequireReason(t, apierror.FromProto(f.ApplyWrites("admin", writes...)[len(writes)-1].Error), apierror.Overloaded)
	f.ExpectWrite("admin", offboarding, statetest.Succeeded)
}

// newLargestPersonFixture returns a suspended person with the most users, each of which is assigned to the most groups.
func newLargestPersonFixture(t *testing.T, format migration.Format) *statetest.Fixture {
	const userFormat = `put_directory_entry {entry {kind: USER entry_id: "u%d" name: %q target: %[2]q active: true
		external_id: "00u1234567890abcdefg"}}`
	f := statetest.NewFixtureOfFormat(t, format)
	f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	for user := range tables.MaxPersonSubjectCount {
		f.RunWrite("scim", userFormat, user, fmt.Sprint("alice", user, "@polaris.example"))
	}
	f.RunWrite("admin", `suspend_subject {subject: "alice0@polaris.example"}`)
	var writes []*pb.Write
	for group := range model.MaxDirectGroups {
		writes = append(writes, f.ParseWrite(statetest.PutGroupFormat, group))
	}
	f.ApplyWrites("scim", writes...)
	for user := range tables.MaxPersonSubjectCount {
		for group := range writes {
			writes[group] = f.ParseWrite("add_directory_member "+statetest.MemberIDsFormat, group, fmt.Sprint("u", user))
		}
		statetest.RequireReason(t, apierror.FromProto(f.ApplyWrites("scim", writes...)[len(writes)-1].Error), statetest.Succeeded)
	}
	return f
}

func TestReinstatementOfTheLargestPersonDoesNotExceedThePositionsOfItsEntry(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	applyAtPosition := func(f *statetest.Fixture, position int, write *pb.Write) *apierror.Error {
		return apierror.FromProto(f.ApplyWrites("admin", append(slices.Repeat([]*pb.Write{{}}, position-1), write)...)[position-1].Error)
	}
	countMemberships := func(f *statetest.Fixture) int {
		f.ReopenMachine(state.Options{})
		return f.Machine.GetGrantCount()
	}
	const assignmentCount = tables.MaxPersonSubjectCount * model.MaxDirectGroups
	t.Run("format 5 stops at the last position", func(t *testing.T) {
		t.Parallel()
		f := newLargestPersonFixture(t, migration.Format5)
		statetest.RequireReason(t, applyAtPosition(f, model.MaxPosition/2-1, f.NewReinstatement("alice0@polaris.example")), statetest.Succeeded)
		if count := countMemberships(f); count >= assignmentCount || count < assignmentCount-2*tables.MaxPersonSubjectCount {
			t.Fatalf("restored %d memberships, expected slightly fewer than %d", count, assignmentCount)
		}
	})
	t.Run("format 6 reserves the positions", func(t *testing.T) {
		t.Parallel()
		f := newLargestPersonFixture(t, migration.Format6)
		reinstatement := f.NewReinstatement("alice0@polaris.example")
		statetest.RequireReason(t, applyAtPosition(f, model.MaxPosition/4, reinstatement), apierror.Overloaded)
		statetest.RequireReason(t, applyAtPosition(f, model.MaxPosition/4-1, reinstatement), statetest.Succeeded)
		testutil.RequireEqual(t, "membership count", countMemberships(f), assignmentCount)
	})
}
