package queries_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func listSubjectPage(f *statetest.Fixture, request *pb.ListSubjectsRequest) (subjects []string) {
	f.Helper()
	page, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(f, err)
	for _, found := range page.Subjects {
		decision := f.DecideCheck(found.Subject, request.Resource)
		testutil.RequireEqual(f, "grant", found.GrantId, decision.GrantID.String())
		testutil.RequireEqual(f, "end", model.TimeFromProto(found.ExpiresAt), decision.ExpiresAt)
		subjects = append(subjects, found.Subject)
	}
	request.PageToken = page.NextPageToken
	return subjects
}

// listReaders calls between before each page but the first.
func listReaders(f *statetest.Fixture, resource string, pageSize uint32, between func()) []string {
	request := &pb.ListSubjectsRequest{Resource: resource, Action: "read", PageSize: pageSize}
	subjects := listSubjectPage(f, request)
	for request.PageToken != "" {
		between()
		subjects = append(subjects, listSubjectPage(f, request)...)
	}
	slices.Sort(subjects)
	return subjects
}

func listReadablePatterns(f *statetest.Fixture, subject string, pageSize uint32) (patterns []string) {
	for request := (&pb.ListResourcesRequest{Subject: subject, Action: "read", PageSize: pageSize}); ; {
		page, err := f.NewReader().ListResources(statetest.NewCaller(subject), request, f.GetInterval())
		testutil.RequireNoError(f, err)
		for _, found := range page.Resources {
			testutil.RequireEqual(f, "repeated "+found.Resource, slices.Contains(patterns, found.Resource), false)
			patterns = append(patterns, found.Resource)
		}
		request.PageToken = page.NextPageToken
		if request.PageToken == "" {
			return patterns
		}
	}
}

const randomGroupCount, randomSubjectCount = 8, 10

var randomPaths = []string{"a", "b", "a/a", "a/b", "b/a", "a/a/b", "b/b/b", "c/c/c/c"}

// applyRandomWrite ignores refusals, such as that of a cycle.
func applyRandomWrite(f *statetest.Fixture, random *rand.Rand) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	group := fmt.Sprintf(`group: "g%d"`, random.IntN(randomGroupCount))
	subject := fmt.Sprintf(`subject: "s%d"`, random.IntN(randomSubjectCount))
	member := pick(subject, fmt.Sprintf(`member_group: "g%d"`, random.IntN(randomGroupCount)))
	ttl := 1 + random.IntN(200)
	pattern := strings.Replace(pick(randomPaths...), pick("a", "b", "none"), "*", 1) + pick("", "", "/**")
	grant := fmt.Sprintf(`grant {%s resource: %q %s ttl {seconds: %d}}`,
		pick(group, group, subject), pattern, pick(`actions: "read"`, `actions: "write"`, `action_sets: "viewer"`), ttl)
	addition := fmt.Sprintf(`add_member {%s %s ttl {seconds: %d}}`, group, member, ttl)
	f.AdvanceTime(time.Second)
	f.ApplyWrites(
		"admin",
		f.ParseWrite("%s", pick(grant, grant, addition, addition, addition, fmt.Sprintf(`remove_member {%s %s}`, group, member),
			pick(fmt.Sprintf(`revoke_subject {%s}`, subject), fmt.Sprintf(`put_action_set {name: "viewer" actions: %q}`, pick("read", "list"))))),
	)
}

func listAllowedSubjects(f *statetest.Fixture, path string) (subjects []string) {
	for number := range randomSubjectCount {
		if subject := fmt.Sprint("s", number); f.DecideCheck(subject, path).Reason == pb.Reason_ALLOWED {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

func newRandomGroupFixture(t *testing.T) *statetest.Fixture {
	f := statetest.NewFixture(t)
	for number := range randomGroupCount {
		f.RunWrite("admin", `create_group {group: "g%d"}`, number)
	}
	return f
}

func TestLookupsAndExplanationsAgreeWithChecks(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		applyRandomWrite(f, random)
		path := randomPaths[random.IntN(len(randomPaths))]
		subject := fmt.Sprint("s", random.IntN(randomSubjectCount))
		pageSize := random.Uint32N(3)
		expected := listAllowedSubjects(f, path)
		testutil.RequireEqual(t, "subjects", fmt.Sprint(listReaders(f, path, pageSize, func() {})), fmt.Sprint(expected))
		isCovered := slices.ContainsFunc(listReadablePatterns(f, subject, pageSize), func(text string) bool {
			return model.NewPattern(text).Covers(model.Pattern{Text: path})
		})
		testutil.RequireEqual(t, "path among the resources", isCovered, slices.Contains(expected, subject))

		actions, err := f.NewReader().ListActions(statetest.NewCaller(subject), &pb.ListActionsRequest{Subject: subject, Resource: path},
			f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "read among the actions", slices.Contains(actions.Actions, "read"), isCovered)
		check := &pb.CheckRequest{Subject: subject, Action: "read", Resource: path}
		explained, err := f.NewReader().ExplainCheck(statetest.NewCaller("auditor"), check, f.GetInterval())
		testutil.RequireNoError(t, err)
		if reason := explained.Decision.Reason; reason != pb.Reason_NO_GRANT {
			testutil.RequireEqual(t, "first candidate", explained.Candidates[0].Reason, reason)
			testutil.RequireEqual(t, "has an ending", explained.Candidates[0].Ending != nil,
				reason == pb.Reason_EXPIRED || reason == pb.Reason_REVOKED)
		}
	}
}

func TestWritesBetweenPagesOmitNoContinuousAccess(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(2, 2))
	for range 300 {
		applyRandomWrite(f, random)
		continuous := listAllowedSubjects(f, "a/a")
		listed := listReaders(f, "a/a", 1, func() {
			for range 3 {
				applyRandomWrite(f, random)
			}
			allowed := listAllowedSubjects(f, "a/a")
			continuous = slices.DeleteFunc(continuous, func(subject string) bool { return !slices.Contains(allowed, subject) })
		})
		testutil.RequireEqual(t, "subjects", fmt.Sprint(listed), fmt.Sprint(entity.SortDistinct(slices.Concat(listed, continuous))))
	}
}

func TestLookupContinuesAfterAPageWithoutResults(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	var writes []*pb.Write
	for number := range queries.MaxLookupSteps + 10 {
		writes = append(writes, f.ParseWrite(`add_member {group: "engineers" subject: "robot:%d" ttl {seconds: 60}}`, number))
	}
	f.ApplyWrites("admin", writes...)
	request := &pb.ListSubjectsRequest{Resource: "docs/a", Action: "read", SubjectPrefix: "al"}
	testutil.RequireEqual(t, "first page", len(listSubjectPage(f, request)), 0)
	testutil.RequireEqual(t, "second page", fmt.Sprint(listSubjectPage(f, request), request.PageToken), "[alice]")
}

func TestLookupRefusesForeignAndOutdatedTokens(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	for _, subject := range []string{"alice", "bob"} {
		f.RunWrite("admin", `grant {subject: %q resource: "docs/*" action_sets: "viewer" ttl {seconds: 86400}}`, subject)
	}
	first := &pb.ListSubjectsRequest{Resource: "docs/a", Action: "read", PageSize: 1}
	laggingReader := f.NewReader()
	f.IssueGrant("carol", time.Hour)
	listSubjectPage(f, first)
	expectRefusal := func(r *queries.Reader, resource, token, reason, fragment string) {
		t.Helper()
		_, err := r.ListSubjects(statetest.NewCaller("auditor"), &pb.ListSubjectsRequest{Resource: resource, Action: "read", PageToken: token},
			f.GetInterval())
		statetest.RequireReason(t, apierror.From(err), reason, fragment)
	}
	expectRefusal(f.NewReader(), "docs/**", "", apierror.InvalidArgument, "one exact path")
	expectRefusal(f.NewReader(), "docs/a", "x", apierror.InvalidArgument, "page_token")
	expectRefusal(f.NewReader(), "docs/b", first.PageToken, apierror.InvalidArgument, "of this request")
	expectRefusal(laggingReader, "docs/a", first.PageToken, apierror.Lagging, "has applied")
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "list"}`)
	for range 3 {
		f.AdvanceTime(2 * time.Minute)
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "a%d"]}`, f.Now)
	}
	expectRefusal(f.NewReader(), "docs/a", first.PageToken, apierror.FailedPrecondition, "action set")
	f.AdvanceTime(queries.LookupTokenLifetime)
	expectRefusal(f.NewReader(), "docs/a", first.PageToken, apierror.FailedPrecondition, "old")
}

func TestLookupWaitsOnlyForItsOwnWrites(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	removedIndex := f.RunWrite("lead", `remove_member {group: "sre" subject: "alice"}`).Index
	f.RunWrite("admin", `grant {subject: "bob" resource: "other" actions: "read" ttl {seconds: 60}}`)
	subjects, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), &pb.ListSubjectsRequest{Resource: "docs/a", Action: "read"},
		f.GetInterval())
	testutil.RequireNoError(t, err)
	resources, err := f.NewReader().ListResources(statetest.NewCaller("alice"), &pb.ListResourcesRequest{Subject: "alice", Action: "read"},
		f.GetInterval())
	testutil.RequireNoError(t, err)
	actions, err := f.NewReader().ListActions(statetest.NewCaller("alice"), &pb.ListActionsRequest{Subject: "alice", Resource: "docs/a"},
		f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "indexes", [3]uint64{subjects.Index, resources.Index, actions.Index},
		[3]uint64{removedIndex, removedIndex, removedIndex})
}

func TestExplainNamesTheLinkThatEnded(t *testing.T) {
	for write, expected := range map[string]string{
		`remove_member {group: "sre" subject: "alice" reason: "why"}`:          `the membership of "alice" in group "sre" was revoked at index`,
		`remove_member {group: "engineers" member_group: "sre" reason: "why"}`: `the membership of group "sre" in group "engineers"`,
		`revoke_subject {subject: "alice" reason: "why"}`:                      `with all grants and memberships of "alice", by "admin" at`,
		`revoke {grant_id: "ID" reason: "why"}`:                                `by "admin" at`,
	} {
		f, granted, _ := statetest.NewGroupFixture(t)
		f.ExpectWrite("alice", f.NewDelegation(granted, "bob"), statetest.Succeeded)
		f.RunWrite("admin", "%s", strings.Replace(write, "ID", granted.GrantId, 1))
		f.ReopenMachine(state.Options{})
		for _, subject := range []string{"alice", "bob"} {
			c := explainCheck(f, "auditor", subject).Candidates[0]
			if !strings.Contains(c.Explanation, expected) || c.Ending.Reason != "why" || model.TimeFromProto(c.Ending.EndedAt) != f.Now {
				t.Errorf("after %s, %s has {%v}, expected %q", write, subject, c, expected)
			}
		}
		own := explainCheck(f, "alice", "alice").Candidates[0]
		testutil.RequireEqual(t, "path", own.Path[0].Group+" "+own.Path[1].Group, "sre engineers")
		testutil.RequireEqual(t, "reason hidden from its subject", own.Ending.Reason, "")
		hidden := explainCheck(f, "bob", "bob").Candidates[0]
		onlyTime := &pb.Ending{Cause: pb.Ending_REVOCATION, Index: own.Ending.Index, EndedAt: f.Now.ToProto()}
		if !proto.Equal(hidden.Ending, onlyTime) || strings.Contains(hidden.Explanation, `"`) {
			t.Errorf("after %s, bob has {%v}, expected only the time of the revocation", write, hidden)
		}
	}
}

func TestShapesOfOneGranteeAreLimitedAndReclaimed(t *testing.T) {
	f := statetest.NewFixture(t)
	const root = `grant {subject: %q resource: "**" actions: "read" ttl {seconds: 60} delegation_depth: 1}`
	parent := f.RunWrite("admin", root, "alice").Grant
	const delegation = `delegate {parent_grant_id: %q subject: "bob" resource: %q actions: "read"}`
	getPattern := func(number int, literal string) string {
		return strings.NewReplacer("0", literal+"/", "1", "*/").Replace(fmt.Sprintf("%08b", number)) + "*"
	}
	for number := range tables.MaxDelegatedShapeCount {
		delegator := fmt.Sprint("delegator", number/tables.MaxShapeCountPerIssuer)
		f.RunWrite(delegator, delegation, f.RunWrite("admin", root, delegator).Grant.GrantId, getPattern(number, "a"))
	}
	f.ExpectRefusal("alice", apierror.LimitExceeded, delegation, parent.GrantId, getPattern(255, "a"))
	f.RunWrite("alice", delegation, parent.GrantId, getPattern(1, "b"))
	f.RunWrite("admin", `grant {subject: "bob" resource: %q actions: "read" ttl {seconds: 60}}`, getPattern(255, "a"))
	f.RunWrite("admin", `revoke_subject {subject: "bob"}`)
	for range 20 {
		f.AdvanceTime(10 * time.Minute)
	}
	testutil.RequireEqual(t, "key count", f.CountKeys(keyspace.PrefixShapes, keyspace.PrefixRevoker), 0)
}

func TestOneCallerCannotUseUpTheShapesOfAGrantee(t *testing.T) {
	f := statetest.NewIssuerFixture(t)
	parent := f.RunWrite("admin", `grant {subject: "alice" resource: "**" actions: "read" ttl {seconds: 600} delegation_depth: 1}`).Grant
	const fields = ` subject: "bob" resource: %q actions: "read" ttl {seconds: 60}}`
	resource := "docs/a"
	for _, test := range []struct{ caller, format, reason string }{
		{"issuer", "grant {" + fields, apierror.LimitExceeded},
		{"alice", fmt.Sprintf("delegate {parent_grant_id: %q", parent.GrantId) + fields, apierror.LimitExceeded},
		{"admin", "grant {" + fields, statetest.Succeeded},
	} {
		for range tables.MaxShapeCountPerIssuer {
			resource += "/*"
			f.RunWrite(test.caller, test.format, resource)
		}
		f.ExpectWrite(test.caller, f.ParseWrite(test.format, resource+"/**"), test.reason)
		f.RunWrite(test.caller, test.format, "docs/a/*")
	}
}
