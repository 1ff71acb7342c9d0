package queries_test

import (
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

// listSubjectsAcrossChange lists all grants on "docs", one to a page, and calls applyChange after the first page.
func listSubjectsAcrossChange(f *statetest.Fixture, applyChange func()) string {
	var subjects []string
	request := &pb.ListSubjectsRequest{Resource: "docs", AllGrants: true, PageSize: 1}
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		page, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
		testutil.RequireNoError(f, err)
		for _, access := range page.Subjects {
			subjects = append(subjects, access.Subject)
		}
		if request.PageToken = page.NextPageToken; isFirst {
			applyChange()
		}
	}
	slices.Sort(subjects)
	return strings.Join(subjects, " ")
}

func TestAllGrantsAreListedAfterTheirSetGainsAnAction(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "get"}`)
	for _, subject := range []string{"alice", "bob"} {
		f.RunWrite("admin", `grant {subject: %q resource: "docs" action_sets: "viewer" ttl {seconds: 3600}}`, subject)
	}
	subjects := listSubjectsAcrossChange(f, func() { f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["describe", "get"]}`) })
	testutil.RequireEqual(t, "subjects", subjects, "alice bob")
}

func TestAllGrantsListsEachSubjectOnceAfterARenewal(t *testing.T) {
	const additionFormat = `add_member {group: "sre" subject: %q ttl {seconds: %d}}`
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `grant {group: "sre" resource: "docs" actions: "get" ttl {seconds: 86400}}`)
	shorter := f.RunWrite("admin", additionFormat, "alice", 1000).Membership
	f.RunWrite("admin", additionFormat, "bob", 1000)
	f.RunWrite("admin", additionFormat, "alice", 2000)
	subjects := listSubjectsAcrossChange(f, func() {
		f.RunWrite("admin", `renew {membership_id: %q ttl {seconds: 3000}}`, shorter.MembershipId)
		f.ReopenMachine(state.Options{})
	})
	testutil.RequireEqual(t, "subjects", subjects, "alice bob")
}
