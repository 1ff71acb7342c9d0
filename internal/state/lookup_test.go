package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

func (f *fixture) listSubjectPage(request *pb.ListSubjectsRequest) (subjects []string) {
	f.Helper()
	page, err := f.newReader().ListSubjects(newCaller("auditor"), request, f.getInterval())
	requireNoError(f, err)
	for _, found := range page.Subjects {
		decision := f.decideCheck(found.Subject, request.Resource)
		requireEqual(f, "grant", found.GrantId, decision.GrantID.String())
		requireEqual(f, "end", model.TimeFromProto(found.ExpiresAt), decision.ExpiresAt)
		subjects = append(subjects, found.Subject)
	}
	request.PageToken = page.NextPageToken
	return subjects
}

// listReaders calls between before each page but the first.
func (f *fixture) listReaders(resource string, pageSize uint32, between func()) []string {
	request := &pb.ListSubjectsRequest{Resource: resource, Action: "read", PageSize: pageSize}
	subjects := f.listSubjectPage(request)
	for request.PageToken != "" {
		between()
		subjects = append(subjects, f.listSubjectPage(request)...)
	}
	slices.Sort(subjects)
	return subjects
}

func (f *fixture) listReadablePatterns(subject string, pageSize uint32) (patterns []string) {
	for request := (&pb.ListResourcesRequest{Subject: subject, Action: "read", PageSize: pageSize}); ; {
		page, err := f.newReader().ListResources(newCaller(subject), request, f.getInterval())
		requireNoError(f, err)
		for _, found := range page.Resources {
			requireEqual(f, "repeated "+found.Resource, slices.Contains(patterns, found.Resource), false)
			patterns = append(patterns, found.Resource)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return patterns
		}
	}
}

const randomGroupCount, randomSubjectCount = 8, 10

var randomPaths = []string{"a", "b", "a/a", "a/b", "b/a", "a/a/b", "b/b/b", "c/c/c/c"}

// applyRandomWrite ignores refusals, such as that of a cycle.
func (f *fixture) applyRandomWrite(random *rand.Rand) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	group, subject := fmt.Sprintf(
		`group: "g%d"`,
		random.IntN(randomGroupCount),
	), fmt.Sprintf(
		`subject: "s%d"`,
		random.IntN(randomSubjectCount),
	)
	member, ttl := pick(subject, fmt.Sprintf(`member_group: "g%d"`, random.IntN(randomGroupCount))), 1+random.IntN(200)
	pattern := strings.Replace(pick(randomPaths...), pick("a", "b", "none"), "*", 1) + pick("", "", "/**")
	grant := fmt.Sprintf(`grant {%s resource: %q %s ttl {seconds: %d}}`,
		pick(group, group, subject), pattern, pick(`actions: "read"`, `actions: "write"`, `action_sets: "viewer"`), ttl)
	addition := fmt.Sprintf(`add_member {%s %s ttl {seconds: %d}}`, group, member, ttl)
	f.advanceTime(time.Second)
	f.applyWrites(
		"admin",
		f.parseWrite("%s", pick(grant, grant, addition, addition, addition, fmt.Sprintf(`remove_member {%s %s}`, group, member),
			pick(fmt.Sprintf(`revoke_subject {%s}`, subject), fmt.Sprintf(`put_action_set {name: "viewer" actions: %q}`, pick("read", "list"))))),
	)
}

func (f *fixture) listAllowedSubjects(path string) (subjects []string) {
	for number := range randomSubjectCount {
		if subject := fmt.Sprint("s", number); f.decideCheck(subject, path).Reason == pb.Reason_ALLOWED {
			subjects = append(subjects, subject)
		}
	}
	return subjects
}

func newRandomGroupFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for number := range randomGroupCount {
		f.runWrite("admin", `create_group {group: "g%d"}`, number)
	}
	return f
}

func TestLookupsAndExplanationsAgreeWithChecks(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		f.applyRandomWrite(random)
		path, subject, pageSize := randomPaths[random.IntN(len(randomPaths))], fmt.Sprint("s", random.IntN(randomSubjectCount)), random.Uint32N(3)
		expected := f.listAllowedSubjects(path)
		requireEqual(t, "subjects", fmt.Sprint(f.listReaders(path, pageSize, func() {})), fmt.Sprint(expected))
		isCovered := slices.ContainsFunc(f.listReadablePatterns(subject, pageSize), func(text string) bool {
			return model.NewPattern(text).Covers(model.Pattern{Text: path})
		})
		requireEqual(t, "path among the resources", isCovered, slices.Contains(expected, subject))

		actions, err := f.newReader().ListActions(newCaller(subject), &pb.ListActionsRequest{Subject: subject, Resource: path}, f.getInterval())
		requireNoError(t, err)
		requireEqual(t, "read among the actions", slices.Contains(actions.Actions, "read"), isCovered)
		check := &pb.CheckRequest{Subject: subject, Action: "read", Resource: path}
		explained, err := f.newReader().ExplainCheck(newCaller("auditor"), check, f.getInterval())
		requireNoError(t, err)
		if reason := explained.Decision.Reason; reason != pb.Reason_NO_GRANT {
			requireEqual(t, "first candidate", explained.Candidates[0].Reason, reason)
			requireEqual(t, "has an ending", explained.Candidates[0].Ending != nil, hasEnded(reason))
		}
	}
}

func TestWritesBetweenPagesOmitNoContinuousAccess(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(2, 2))
	for range 300 {
		f.applyRandomWrite(random)
		continuous := f.listAllowedSubjects("a/a")
		listed := f.listReaders("a/a", 1, func() {
			for range 3 {
				f.applyRandomWrite(random)
			}
			allowed := f.listAllowedSubjects("a/a")
			continuous = slices.DeleteFunc(continuous, func(subject string) bool { return !slices.Contains(allowed, subject) })
		})
		requireEqual(t, "subjects", fmt.Sprint(listed), fmt.Sprint(sortDistinct(slices.Concat(listed, continuous))))
	}
}

func TestLookupContinuesAfterAPageWithoutResults(t *testing.T) {
	f, _, _ := newGroupFixture(t)
	var writes []*pb.Write
	for number := range maxLookupSteps + 10 {
		writes = append(writes, f.parseWrite(`add_member {group: "engineers" subject: "robot:%d" ttl {seconds: 60}}`, number))
	}
	f.applyWrites("admin", writes...)
	request := &pb.ListSubjectsRequest{Resource: "docs/a", Action: "read", SubjectPrefix: "al"}
	requireEqual(t, "first page", len(f.listSubjectPage(request)), 0)
	requireEqual(t, "second page", fmt.Sprint(f.listSubjectPage(request), request.PageToken), "[alice]")
}

func TestLookupRefusesForeignAndOutdatedTokens(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	for _, subject := range []string{"alice", "bob"} {
		f.runWrite("admin", `grant {subject: %q resource: "docs/*" action_sets: "viewer" ttl {seconds: 86400}}`, subject)
	}
	first := &pb.ListSubjectsRequest{Resource: "docs/a", Action: "read", PageSize: 1}
	laggingReader := f.newReader()
	f.issueGrant("carol", time.Hour)
	f.listSubjectPage(first)
	expectRefusal := func(r *Reader, resource, token, reason, fragment string) {
		t.Helper()
		_, err := r.ListSubjects(
			newCaller("auditor"),
			&pb.ListSubjectsRequest{Resource: resource, Action: "read", PageToken: token},
			f.getInterval(),
		)
		requireReason(t, apierror.From(err), reason, fragment)
	}
	expectRefusal(f.newReader(), "docs/**", "", apierror.InvalidArgument, "one exact path")
	expectRefusal(f.newReader(), "docs/a", "x", apierror.InvalidArgument, "page_token")
	expectRefusal(f.newReader(), "docs/b", first.PageToken, apierror.InvalidArgument, "of this request")
	expectRefusal(laggingReader, "docs/a", first.PageToken, apierror.Lagging, "has applied")
	f.runWrite("admin", `put_action_set {name: "viewer" actions: "list"}`)
	for range 3 {
		f.advanceTime(2 * time.Minute)
		f.runWrite("admin", `put_action_set {name: "viewer" actions: ["read", "a%d"]}`, f.now)
	}
	expectRefusal(f.newReader(), "docs/a", first.PageToken, apierror.FailedPrecondition, "action set")
	f.advanceTime(lookupTokenLifetime)
	expectRefusal(f.newReader(), "docs/a", first.PageToken, apierror.FailedPrecondition, "old")
}

func TestLookupWaitsOnlyForItsOwnWrites(t *testing.T) {
	f, _, _ := newGroupFixture(t)
	removedIndex := f.runWrite("lead", `remove_member {group: "sre" subject: "alice"}`).Index
	f.runWrite("admin", `grant {subject: "bob" resource: "other" actions: "read" ttl {seconds: 60}}`)
	subjects, err := f.newReader().ListSubjects(
		newCaller("auditor"),
		&pb.ListSubjectsRequest{Resource: "docs/a", Action: "read"},
		f.getInterval(),
	)
	requireNoError(t, err)
	resources, err := f.newReader().ListResources(
		newCaller("alice"),
		&pb.ListResourcesRequest{Subject: "alice", Action: "read"},
		f.getInterval(),
	)
	requireNoError(t, err)
	actions, err := f.newReader().ListActions(
		newCaller("alice"),
		&pb.ListActionsRequest{Subject: "alice", Resource: "docs/a"},
		f.getInterval(),
	)
	requireNoError(t, err)
	requireEqual(t, "indexes", [3]uint64{subjects.Index, resources.Index, actions.Index}, [3]uint64{removedIndex, removedIndex, removedIndex})
}

func TestExplainNamesTheLinkThatEnded(t *testing.T) {
	for write, expected := range map[string]string{
		`remove_member {group: "sre" subject: "alice" reason: "why"}`:          `the membership of "alice" in group "sre" was revoked at index`,
		`remove_member {group: "engineers" member_group: "sre" reason: "why"}`: `the membership of group "sre" in group "engineers"`,
		`revoke_subject {subject: "alice" reason: "why"}`:                      `with all grants and memberships of "alice", by "admin" at`,
		`revoke {grant_id: "ID" reason: "why"}`:                                `by "admin" at`,
	} {
		f, granted, _ := newGroupFixture(t)
		f.expectWrite("alice", f.newDelegation(granted, "bob"), succeeded)
		f.runWrite("admin", "%s", strings.Replace(write, "ID", granted.GrantId, 1))
		f.reopen(Options{})
		for _, subject := range []string{"alice", "bob"} {
			c := f.explainCheck("auditor", subject).Candidates[0]
			if !strings.Contains(c.Explanation, expected) || c.Ending.Reason != "why" || model.TimeFromProto(c.Ending.EndedAt) != f.now {
				t.Errorf("after %s, %s has {%v}, expected %q", write, subject, c, expected)
			}
		}
		own := f.explainCheck("alice", "alice").Candidates[0]
		requireEqual(t, "path", own.Path[0].Group+" "+own.Path[1].Group, "sre engineers")
		requireEqual(t, "reason hidden from its subject", own.Ending.Reason == "", own.Ending.Cause == pb.Ending_HOLDER_REVOCATION)
		hidden := f.explainCheck("bob", "bob").Candidates[0]
		onlyTime := &pb.Ending{Cause: pb.Ending_REVOCATION, Index: own.Ending.Index, EndedAt: f.now.ToProto()}
		if !proto.Equal(hidden.Ending, onlyTime) || strings.Contains(hidden.Explanation, `"`) {
			t.Errorf("after %s, bob has {%v}, expected only the time of the revocation", write, hidden)
		}
	}
}

func TestShapesOfOneHolderAreLimitedAndReclaimed(t *testing.T) {
	f := newFixture(t)
	const root = `grant {subject: %q resource: "**" actions: "read" ttl {seconds: 60} delegation_depth: 1}`
	parent := f.runWrite("admin", root, "alice").Grant
	const delegation = `delegate {parent_grant_id: %q subject: "bob" resource: %q actions: "read"}`
	getPattern := func(number int, literal string) string {
		return strings.NewReplacer("0", literal+"/", "1", "*/").Replace(fmt.Sprintf("%08b", number)) + "*"
	}
	for number := range maxDelegatedShapeCount {
		delegator := fmt.Sprint("delegator", number/maxShapeCountPerIssuer)
		f.runWrite(delegator, delegation, f.runWrite("admin", root, delegator).Grant.GrantId, getPattern(number, "a"))
	}
	f.runWrite("admin", `revoke_subject {subject: "bob"}`)
	f.expectRefusal("alice", apierror.LimitExceeded, delegation, parent.GrantId, getPattern(255, "a"))
	f.runWrite("alice", delegation, parent.GrantId, getPattern(1, "b"))
	f.runWrite("admin", `grant {subject: "bob" resource: %q actions: "read" ttl {seconds: 60}}`, getPattern(255, "a"))
	for range 20 {
		f.advanceTime(10 * time.Minute)
	}
	requireEqual(t, "key count", f.countKeys(prefixShapes, prefixRevoker), 0)
}

func TestOneCallerCannotUseUpTheShapesOfAHolder(t *testing.T) {
	f := newIssuerFixture(t)
	parent := f.runWrite("admin", `grant {subject: "alice" resource: "**" actions: "read" ttl {seconds: 600} delegation_depth: 1}`).Grant
	const fields = ` subject: "bob" resource: %q actions: "read" ttl {seconds: 60}}`
	resource := "docs/a"
	for _, test := range []struct{ caller, format, reason string }{
		{"issuer", "grant {" + fields, apierror.LimitExceeded},
		{"alice", fmt.Sprintf("delegate {parent_grant_id: %q", parent.GrantId) + fields, apierror.LimitExceeded},
		{"admin", "grant {" + fields, succeeded},
	} {
		for range maxShapeCountPerIssuer {
			resource += "/*"
			f.runWrite(test.caller, test.format, resource)
		}
		f.expectWrite(test.caller, f.parseWrite(test.format, resource+"/**"), test.reason)
		f.runWrite(test.caller, test.format, "docs/a/*")
	}
}
