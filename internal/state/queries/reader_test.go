package queries_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

func TestQueriesAreAuthorized(t *testing.T) {
	f := statetest.NewFixture(t)
	_, bob, _ := f.IssueChain()
	r := f.NewReader()
	for _, test := range []struct {
		name      string
		query     func(*wire.Caller) *apierror.Error
		permitted []string
	}{
		{"get", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.GetGrant(c, &pb.GetGrantRequest{GrantId: bob.GrantId}))
		}, []string{"alice", "bob"}},
		{"list by subject", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.ListGrants(c, &pb.ListGrantsRequest{Subject: "bob"}))
		}, []string{"bob"}},
		{"list by parent", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.ListGrants(c, &pb.ListGrantsRequest{ParentGrantId: bob.GrantId}))
		}, []string{"alice", "bob"}},
		{"explain", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.ExplainCheck(c, &pb.CheckRequest{Subject: "bob", Action: "read", Resource: "docs/a"}, f.GetInterval()))
		}, []string{"checker", "bob"}},
		{"all roles", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.ListRoles(c, &pb.ListRolesRequest{}))
		}, nil},
		{"roles of a subject", func(c *wire.Caller) *apierror.Error {
			return statetest.GetError(r.ListRoles(c, &pb.ListRolesRequest{Subject: "bob"}))
		}, []string{"bob"}},
		{"revoked certificates", func(c *wire.Caller) *apierror.Error { return statetest.GetError(r.ListRevokedCertificates(c, nil)) }, nil},
	} {
		for _, caller := range statetest.AllCallers {
			t.Run(test.name+" by "+caller, func(t *testing.T) {
				statetest.RequireReason(t, test.query(statetest.NewCaller(caller)),
					statetest.GetExpectedReason(caller, append(test.permitted, "admin", "auditor")))
			})
		}
	}
}

func TestUnauthorizedCallerCannotTellWhetherAGrantExists(t *testing.T) {
	f := statetest.NewFixture(t)
	target := f.IssueGrant("alice", time.Minute)
	collectRefusals := func() string {
		results := f.ApplyWrites("unprivileged", f.NewRevoke(target), f.NewDelegation(target, "x"))
		failure := statetest.GetError(f.NewReader().GetGrant(statetest.NewCaller("unprivileged"), &pb.GetGrantRequest{GrantId: target.GrantId}))
		return fmt.Sprint(results, failure)
	}
	whileExisting := collectRefusals()
	f.AdvanceTime(2 * time.Hour)
	testutil.RequireEqual(t, "refusals for a missing grant", collectRefusals(), whileExisting)
}

func TestReaderIsASnapshot(t *testing.T) {
	f := statetest.NewFixture(t)
	target := f.IssueGrant("alice", time.Hour)
	f.AdvanceTime(time.Second)
	before := f.NewReader()
	revokedIndex := f.ApplyWrites("admin", f.NewRevoke(target), f.NewGrant("alice", time.Hour))[0].Index
	f.AdvanceTime(time.Second)

	listed, err := before.ListGrants(statetest.NewCaller("alice"), &pb.ListGrantsRequest{})
	testutil.RequireNoError(t, err)
	statetest.RequireSameMessage(t, listed, &pb.ListGrantsResponse{Grants: []*pb.Grant{target}, Index: target.CreatedIndex})

	after, request := f.NewReader(), &pb.GetGrantRequest{GrantId: target.GrantId}
	statetest.RequireReason(t, statetest.GetError(after.GetGrant(statetest.NewCaller("alice"), request)), statetest.Succeeded)
	testutil.RequireEqual(t, "changed index of a get", after.GetChangedIndex(), revokedIndex)
	statetest.RequireReason(t, statetest.GetError(after.GetGrant(statetest.NewCaller("bob"), request)), apierror.PermissionDenied)
	testutil.RequireEqual(t, "changed index after a refusal", after.GetChangedIndex(), revokedIndex+1)
}

func TestListAndExplainDependOnlyOnTheirOwnGrants(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, _, carol := f.IssueChain()
	expectChangedIndex := func(expectedForList, expectedForExplain uint64) {
		t.Helper()
		f.IssueGrant("unrelated", time.Hour)
		lister, explainer := f.NewReader(), f.NewReader()
		listed, err := lister.ListGrants(statetest.NewCaller("admin"), &pb.ListGrantsRequest{Subject: "carol"})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "indexes of a list", [2]uint64{lister.GetChangedIndex(), listed.Index},
			[2]uint64{expectedForList, expectedForList})
		explained, err := explainer.ExplainCheck(statetest.NewCaller("admin"),
			&pb.CheckRequest{Subject: "carol", Action: "other", Resource: "docs/a"}, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "indexes of an explanation", [2]uint64{explainer.GetChangedIndex(), explained.Decision.Index},
			[2]uint64{expectedForExplain, expectedForExplain})
	}
	expectChangedIndex(carol.CreatedIndex, carol.CreatedIndex)
	// The list is now empty, but only because of this revocation.
	revokedIndex := f.ApplyWrites("admin", f.NewRevoke(carol))[0].Index
	expectChangedIndex(revokedIndex, revokedIndex)
	// Only the explanation shows the ancestors.
	expectChangedIndex(revokedIndex, f.ApplyWrites("admin", f.NewRevoke(alice))[0].Index)
}

func TestListGrantsFilters(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, _, carol := f.IssueChain()
	f.IssueGrant("expired", time.Second)
	f.ApplyWrites("admin", f.NewRevoke(carol))
	f.AdvanceTime(time.Second)
	for _, test := range []struct {
		caller   string
		request  *pb.ListGrantsRequest
		expected string
	}{
		{"auditor", &pb.ListGrantsRequest{}, "alice bob"},
		{"auditor", &pb.ListGrantsRequest{IncludeInactive: true}, "alice bob carol expired"},
		{"auditor", &pb.ListGrantsRequest{Resource: "docs/**", IncludeInactive: true}, "alice expired"},
		{"auditor", &pb.ListGrantsRequest{Subject: "alice", Resource: "docs/a"}, ""},
		{"alice", &pb.ListGrantsRequest{ParentGrantId: alice.GrantId}, "bob"},
		{"alice", &pb.ListGrantsRequest{ParentGrantId: alice.GrantId, Subject: "carol"}, ""},
		{"bob", &pb.ListGrantsRequest{IncludeInactive: true}, "bob"},
		{"unprivileged", &pb.ListGrantsRequest{Resource: "docs/a"}, ""},
	} {
		grants, _ := f.ListAllGrants(test.caller, test.request)
		testutil.RequireEqual(t, fmt.Sprint(test.caller, " lists ", test.request), statetest.JoinSubjects(grants), test.expected)
	}
	for field, request := range map[string]*pb.ListGrantsRequest{"page_token": {PageToken: "x"}, "resource": {Resource: "/"}} {
		statetest.RequireReason(t, statetest.GetError(f.NewReader().ListGrants(statetest.NewCaller("admin"), request)), apierror.InvalidArgument,
			field)
	}
	statetest.RequireReason(t,
		statetest.GetError(f.NewReader().ListGrants(statetest.NewCaller("admin"), &pb.ListGrantsRequest{PageSize: 1001})), apierror.LimitExceeded,
		"1000")
}

func TestListGrantsPagesInCreationOrderAcrossBuckets(t *testing.T) {
	f := statetest.NewFixture(t)
	var expected []*pb.Grant
	for range 900 {
		expected = append(expected, f.IssueGrant("alice", time.Minute<<f.Random.IntN(12)))
	}
	for _, request := range []*pb.ListGrantsRequest{{Subject: "alice", PageSize: 300}, {Resource: "docs/**", PageSize: 300}, {PageSize: 300}} {
		grants, pageCount := f.ListAllGrants("auditor", request)
		testutil.RequireEqual(t, "page count", pageCount, 3)
		testutil.RequireEqual(t, "grants are equal",
			slices.EqualFunc(grants, expected, func(a, b *pb.Grant) bool { return a.GrantId == b.GrantId }), true)
	}
}

func TestQueriesExamineABoundedNumberOfGrants(t *testing.T) {
	f := statetest.NewFixture(t)
	var writes []*pb.Write
	for range tables.MaxExaminedGrants + 1 {
		writes = append(writes, f.NewGrant("alice", time.Hour))
	}
	f.ApplyWrites("admin", append(writes, f.NewRevokeSubject("alice"))...)
	live := f.IssueGrant("alice", time.Hour)

	grants, pageCount := f.ListAllGrants("alice", &pb.ListGrantsRequest{})
	testutil.RequireEqual(t, "page count", pageCount, 2)
	testutil.RequireEqual(t, "grant count", len(grants), 1)
	explained := explainCheck(f, "alice", "alice")
	testutil.RequireEqual(t, "truncated", explained.Truncated, true)
	testutil.RequireEqual(t, "candidate count", len(explained.Candidates), queries.MaxCandidateCount)
	statetest.RequireSameMessage(t, explained.Candidates[0].Chain[0], live)
}

func TestQueriesOfALargeSubjectUseTheResourceListing(t *testing.T) {
	f := statetest.NewFixture(t)
	newGrantOn := func(subject, resource string) *pb.Write {
		write := f.NewGrant(subject, time.Hour)
		write.GetGrant().Resource = resource
		return write
	}
	var writes []*pb.Write
	for range tables.MaxExaminedGrants + 1 {
		writes = append(writes, newGrantOn("alice", "other/**"))
	}
	for _, resource := range []string{"**", "docs/**", "docs/a", "docs/a/**", "docs", "docs/a/b"} {
		writes = append(writes, newGrantOn("alice", resource), newGrantOn("bob", resource))
	}
	f.ApplyWrites("admin", writes...)

	explained := explainCheck(f, "alice", "alice")
	testutil.RequireEqual(t, "truncated", explained.Truncated, false)
	var covering []string
	for _, c := range explained.Candidates {
		covering = append(covering, c.Chain[0].Subject+" "+c.Chain[0].Resource)
	}
	testutil.RequireEqual(t, "candidates", strings.Join(slices.Sorted(slices.Values(covering)), ","),
		"alice **,alice docs/**,alice docs/a,alice docs/a/**")
	grants, pageCount := f.ListAllGrants("alice", &pb.ListGrantsRequest{Resource: "docs/a"})
	testutil.RequireEqual(t, "page count", pageCount, 1)
	testutil.RequireEqual(t, "listed subjects", statetest.JoinSubjects(grants), "alice")
}

func explainCheck(f *statetest.Fixture, caller, subject string) *pb.ExplainResponse {
	f.Helper()
	response, err := f.NewReader().ExplainCheck(statetest.NewCaller(caller),
		&pb.CheckRequest{Subject: subject, Action: "read", Resource: "docs/a"}, f.GetInterval())
	testutil.RequireNoError(f, err)
	return response
}

func TestExplainShowsOnlyVisibleAncestors(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueChain()
	for caller, expected := range map[string]string{"auditor": "carol bob alice", "checker": "carol", "carol": "carol"} {
		testutil.RequireEqual(t, "chain shown to "+caller, statetest.JoinSubjects(explainCheck(f, caller, "carol").Candidates[0].Chain), expected)
	}
}

func TestExplainAgreesWithTheCheckAtEveryBoundary(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Second)
	otherAction := f.NewGrant("alice", time.Hour)
	write.GetGrant().NotBefore = statetest.NewTimestamp(time.Second)
	otherAction.GetGrant().Actions = []string{"write"}
	target := f.ApplyWrites("admin", otherAction, write)[1].Grant
	expectReason := func(expected pb.Reason) {
		t.Helper()
		explained := explainCheck(f, "alice", "alice")
		testutil.RequireEqual(t, "decision", explained.Decision.Reason, expected)
		testutil.RequireEqual(t, "deciding candidate", explained.Candidates[0].Reason, expected)
		testutil.RequireEqual(t, "candidate with another action", explained.Candidates[1].Reason, pb.Reason_NO_GRANT)
	}
	for _, step := range []struct {
		sinceStart time.Duration
		expected   pb.Reason
	}{
		{time.Second - statetest.IntervalWidth - 1, pb.Reason_NOT_YET_VALID},
		{time.Second - statetest.IntervalWidth, pb.Reason_VALIDITY_UNCERTAIN},
		{time.Second, pb.Reason_ALLOWED},
		{2*time.Second - statetest.IntervalWidth - 1, pb.Reason_ALLOWED},
		{2*time.Second - statetest.IntervalWidth, pb.Reason_VALIDITY_UNCERTAIN},
		{2 * time.Second, pb.Reason_EXPIRED},
	} {
		f.AdvanceTime(statetest.StartTime.Add(step.sinceStart).Sub(f.Now))
		expectReason(step.expected)
	}
	f.ApplyWrites("admin", f.NewRevoke(target))
	expectReason(pb.Reason_REVOKED)
}
