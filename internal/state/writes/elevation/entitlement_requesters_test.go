package elevation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func newCallerInGroups(subject string, groups ...string) *wire.Caller {
	caller := statetest.NewCaller(subject)
	caller.Groups = groups
	return caller
}

// createEntitlementForEveryKind has the requesters alice, bob, two credential groups, and the stored group of bob and carol.
func createEntitlementForEveryKind(f *statetest.Fixture) *pb.Entitlement {
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: 9000}}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "carol" ttl {seconds: 9000}}`)
	creation := f.NewEntitlement("docs", 0)
	requesters := creation.GetCreateEntitlement().Entitlement.Requesters
	requesters.Groups, requesters.StoredGroups = []string{"east", "west"}, []string{"sre"}
	return f.ExpectWrite("admin", creation, statetest.Succeeded).Entitlement
}

func TestUpdateEndsTheAccessOfThoseWhoAreNoLongerRequesters(t *testing.T) {
	callers := []*wire.Caller{
		newCallerInGroups("alice"), newCallerInGroups("bob"), newCallerInGroups("carol"),
		newCallerInGroups("dana", "east"), newCallerInGroups("erin", "east", "west"),
	}
	for name, test := range map[string]struct {
		requestFormat  migration.Format
		editRequesters func(*pb.Principals)
		endedSubjects  []string
	}{
		"subjects":         {migration.Format4, func(p *pb.Principals) { p.Subjects = nil }, []string{"alice"}},
		"stored group":     {migration.Format4, func(p *pb.Principals) { p.StoredGroups = nil }, []string{"carol"}},
		"credential group": {migration.Format4, func(p *pb.Principals) { p.Groups = []string{"west"} }, []string{"dana"}},
		"unknown groups":   {migration.Format3, func(p *pb.Principals) { p.Groups = []string{"west"} }, nil},
		"no group left":    {migration.Format3, func(p *pb.Principals) { p.Subjects, p.Groups = nil, nil }, []string{"alice", "dana", "erin"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, test.requestFormat)
			present := createEntitlementForEveryKind(f)
			for _, caller := range callers {
				f.ExpectWriteBy(caller, f.NewRequest("docs"), statetest.Succeeded)
			}
			f.RaiseFormat(migration.Format4)
			f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { test.editRequesters(e.Requesters) }), statetest.Succeeded)
			for _, caller := range callers {
				expected := pb.Reason_ALLOWED
				if slices.Contains(test.endedSubjects, caller.Subject) {
					expected = pb.Reason_REVOKED
				}
				f.ExpectStoredCheck(caller.Subject, "docs/a", expected)
			}
		})
	}
}

func TestRemovalOfARequesterEndsNothingUnderAnotherEntitlementOrInFormat3(t *testing.T) {
	for format, expected := range map[migration.Format]pb.AccessRequest_State{
		migration.Format3: pb.AccessRequest_ACTIVE, migration.Format4: pb.AccessRequest_REVOKED,
	} {
		f := statetest.NewFixtureOfFormat(t, format)
		present := f.ExpectWrite("admin", f.NewEntitlement("updated", 0), statetest.Succeeded).Entitlement
		other, request := f.RequestAccess(0), f.ExpectWrite("alice", f.NewRequest("updated"), statetest.Succeeded).Request
		f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"bob"} }), statetest.Succeeded)
		f.ExpectState(request, expected)
		f.ExpectState(other, pb.AccessRequest_ACTIVE)
	}
}

func TestRemovalOfARequesterSeesTheRequestsOfItsTransaction(t *testing.T) {
	for subject, editEntitlement := range map[string]func(*pb.Entitlement){
		"alice": func(e *pb.Entitlement) { e.Requesters.Subjects = nil },
		"carol": func(e *pb.Entitlement) { e.Requesters.StoredGroups = nil },
	} {
		f := statetest.NewFixture(t)
		update, index := f.NewUpdate(createEntitlementForEveryKind(f), editEntitlement), f.Machine.GetSummary().Index
		_, err := f.Machine.Apply([]state.Entry{
			{Index: index + 1, Term: 1, Data: f.NewEntry(statetest.NewCaller(subject), f.NewRequest("docs"))},
			{Index: index + 2, Term: 1, Data: f.NewEntry(statetest.NewCaller("admin"), update)},
		})
		testutil.RequireNoError(t, err)
		f.ExpectCheck(subject, "docs/a", pb.Reason_REVOKED)
	}
}

func TestUpdateThatWouldEndTooMuchChangesNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	present := createEntitlementForEveryKind(f)
	for index := range 2000 {
		request := f.NewRequest("docs")
		request.GetRequestAccess().Justification = strings.Repeat("x", 1000)
		f.ExpectWriteBy(newCallerInGroups(fmt.Sprint("user-", index), "east"), request, statetest.Succeeded)
	}
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Groups = nil }), apierror.LimitExceeded, "revoke")
	f.ExpectCheck("user-0", "docs/a", pb.Reason_ALLOWED)
}

func TestRemovalOfARequesterEndsItsWholeBundle(t *testing.T) {
	f, present := newBundleFixture(t)
	active, pending := approveAsBob(f, f.RunWrite("alice", requestBundle)), f.RunWrite("alice", requestBundle).Request
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.StoredGroups = []string{"dba"} }), statetest.Succeeded)
	expectBundleCheck(f, pb.Reason_REVOKED)
	expectRequestState(f, active, pb.AccessRequest_REVOKED)
	expectRequestState(f, pending, pb.AccessRequest_REVOKED)
}

func TestKeptAccessEndsWithTheGroupThatReplacedItsRequester(t *testing.T) {
	for removal, endedSubjects := range map[string][]string{
		`remove_member {group: "sre" subject: "bob"}`:       {"bob"},
		`remove_member {group: "team" subject: "alice"}`:    {"alice"},
		`remove_member {group: "sre" member_group: "team"}`: {"alice"},
		`delete_group {group: "team"}`:                      {"alice"},
		`delete_group {group: "sre"}`:                       {"alice", "bob"},
		`remove_member {group: "sre" subject: "carol"}`:     nil,
		`remove_member {group: "sre" subject: "alice"}`:     nil,
	} {
		t.Run(removal, func(t *testing.T) {
			f := statetest.NewFixture(t)
			present := createEntitlementForEveryKind(f)
			f.RunWrite("admin", `create_group {group: "team"}`)
			f.RunWrite("admin", `add_member {group: "sre" member_group: "team" ttl {seconds: 9000}}`)
			f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 9000}}`)
			f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
			f.ExpectWrite("bob", f.NewRequest("docs"), statetest.Succeeded)
			f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = nil }), statetest.Succeeded)
			f.ExpectStoredCheck("alice", "docs/a", pb.Reason_ALLOWED)
			f.RunWrite("admin", "%s", removal)
			for _, subject := range []string{"alice", "bob"} {
				expected := pb.Reason_ALLOWED
				if slices.Contains(endedSubjects, subject) {
					expected = pb.Reason_REVOKED
				}
				f.ExpectStoredCheck(subject, "docs/a", expected)
			}
		})
	}
}

func TestUpdateKeepsNoAccessBeyondTheEndOfTheRemainingMembership(t *testing.T) {
	f := statetest.NewFixture(t)
	present := createEntitlementForEveryKind(f)
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" ttl {seconds: 10}}`)
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = nil }), statetest.Succeeded)
	f.AdvanceTime(11 * time.Second)
	f.ExpectCheck("alice", "docs/a", pb.Reason_EXPIRED)
}
