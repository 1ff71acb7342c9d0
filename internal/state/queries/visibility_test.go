package queries_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func TestOnlyAuditorsSeeWhyARequestersGroupWasDeleted(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {stored_groups: "sre"}}}`)
	f.ExpectWrite("alice", f.NewRequest("db"), statetest.Succeeded)
	f.RunWrite("admin", `delete_group {group: "sre" reason: "confidential"}`)
	for caller, expected := range map[string]bool{"alice": false, "checker": false, "auditor": true} {
		request := &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "db"}
		response, err := f.NewReader().ExplainCheck(statetest.NewCaller(caller), request, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, caller+" sees the reason", strings.Contains(response.String(), "confidential"), expected)
	}
}

func getListIndex(f *statetest.Fixture, caller, subject string) uint64 {
	page, err := f.NewReader().ListGrants(statetest.NewCaller(caller), &pb.ListGrantsRequest{Subject: subject})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "grant count", len(page.Grants), 0)
	return page.Index
}

func TestListIndexIgnoresGrantsOutsideTheIssuersScopes(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	f.IssueGrant("alice", time.Hour)
	testutil.RequireEqual(t, "index", getListIndex(f, "issuer", "alice"), getListIndex(f, "issuer", "bob"))
}

func TestListThatOmitsAnExpiredGrantWaitsForItsFloor(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second, 20 * time.Second} {
		f := statetest.NewFixture(t)
		f.IssueGrant("alice", time.Second)
		f.AdvanceTime(time.Second + delay)
		testutil.RequireEqual(t, "index", getListIndex(f, "auditor", "alice"), f.Machine.GetSummary().Index)
	}
}

func TestExpiryOfAMembershipCascades(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.AdvanceTime(59 * time.Minute)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	f.AdvanceTime(2 * time.Minute)
	changes, _ := f.ReadChanges(&cursor)
	if len(changes) != 1 || changes[0].Kind != pb.Change_MEMBERSHIP_EXPIRED || !changes[0].Cascades {
		t.Errorf("changes = %v, expected one MEMBERSHIP_EXPIRED with cascades", changes)
	}
}
