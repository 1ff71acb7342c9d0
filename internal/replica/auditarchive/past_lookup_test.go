package auditarchive

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/wire"
)

var (
	pastSubjects  = []string{"alice", "bob", "carol", "dave"}
	pastPaths     = []string{"a/x", "a/y", "b/x"}
	pastPatterns  = append([]string{"a/**", "*/x", "**"}, pastPaths...)
	pastActions   = []string{"read", "write", "list"}
	pastLifetimes = []int{300, 900, 3000, 20_000, 400_000, 5_000_000}
)

// pastWriteTemplates have placeholders that pastHistory.applyRandomWrite replaces. Many of the writes are refused.
var pastWriteTemplates = []string{
	`grant {subject: SUBJECT resource: PATTERN actions: [ACTION, ACTION] ttl {seconds: TTL} delegation_depth: 2}`,
	`grant {subject: SUBJECT resource: PATTERN action_sets: SET ttl {seconds: TTL} delegation_depth: 2 condition: CONDITION}`,
	`grant {group: GROUP resource: PATTERN action_sets: SET actions: ACTION ttl {seconds: TTL} delegation_depth: 2}`,
	`grant {group: GROUP resource: PATTERN actions: "*" ttl {seconds: TTL} not_before {seconds: SOON} delegation_depth: 1}`,
	`grant {group: "*" resource: PATTERN actions: ACTION ttl {seconds: 900} condition: CONDITION}`,
	`delegate {parent_grant_id: GRANT subject: SUBJECT resource: WITHIN actions: ACTION delegation_depth: 1}`,
	`delegate {parent_grant_id: GRANT subject: SUBJECT resource: WITHIN actions: ACTION condition: CONDITION}`,
	`delegate {parent_grant_id: GRANT subject: SUBJECT resource: WITHIN action_sets: SET ttl {seconds: 900}}`,
	`delegate {parent_grant_id: GRANT group: GROUP resource: WITHIN action_sets: SET}`,
	`renew {grant_id: GRANT ttl {seconds: TTL}}`,
	`renew {grant_id: GRANT ttl {seconds: 4000}}`,
	`renew {membership_id: MEMBERSHIP ttl {seconds: TTL}}`,
	`revoke {grant_id: GRANT}`,
	`revoke_subject {subject: RARE}`,
	`suspend_subject {subject: RARE}`,
	`reinstate_subject {subject: SUBJECT}`,
	`create_group {group: GROUP reuse_name: true}`,
	`create_group {group: GROUP}`,
	`delete_group {group: RARE}`,
	`add_member {group: GROUP subject: SUBJECT ttl {seconds: TTL}}`,
	`add_member {group: GROUP subject: SUBJECT ttl {seconds: TTL}}`,
	`add_member {group: GROUP subject: SUBJECT ttl {seconds: TTL} not_before {seconds: SOON}}`,
	`add_member {group: GROUP member_group: GROUP ttl {seconds: TTL}}`,
	`remove_member {group: GROUP subject: SUBJECT}`,
	`remove_member {group: GROUP member_group: GROUP}`,
	`put_action_set {name: SET actions: [ACTION, ACTION]}`,
	`remove_actions {name: SET actions: ACTION}`,
	`put_condition {name: CONDITION expression: "context.mfa == true"}`,
	`put_condition {name: CONDITION expression: "context.mfa == false"}`,
	`put_condition {name: CONDITION required_groups: GROUP}`,
	`delete_condition {name: RARE}`,
	`put_deny_rule {name: SET resource: PATTERN actions: ACTION except_groups: GROUP ttl {seconds: TTL}}`,
	`put_deny_rule {name: SET resource: PATTERN action_sets: SET ttl {seconds: 3000} not_before {seconds: SOON}}`,
	`delete_deny_rule {name: SET}`,
	`create_entitlement {entitlement {name: SET requesters {stored_groups: [GROUP, GROUP]} resource: PATTERN action_sets: SET
		max_ttl {seconds: 20000} delegates: "bob"}}`,
	`create_entitlement {entitlement {name: CONDITION requesters {stored_groups: [GROUP, GROUP]} resource: "a/x" actions: ACTION
		additional_resources {resource: "b/**" actions: ACTION} max_ttl {seconds: 20000}}}`,
	`request_access {entitlement: SET justification: "x" ttl {seconds: 9000}}`,
	`request_access {entitlement: CONDITION justification: "x" ttl {seconds: 9000}}`,
	`request_access {earlier_request_id: REQUEST extend: true ttl {seconds: 20000}}`,
	`revoke_entitlement {entitlement: RARE}`,
}

var placeholderPattern = regexp.MustCompile(`[A-Z]{3,}`)

// pastHistory applies random writes, and records the answers of lookups at the time.
type pastHistory struct {
	*fixture
	grants                []*pb.Grant
	memberships, requests []string
	times                 []model.Time
	answers               []string
	successCounts         map[string]int
}

func chooseRecent[Element any](random *rand.Rand, elements []Element) (element Element) {
	if len(elements) > 0 {
		element = elements[len(elements)-1-random.IntN(min(len(elements), 8))]
	}
	return element
}

func (f *fixture) parseWrite(text string) *pb.Write {
	write := &pb.Write{}
	testutil.RequireNoError(f, prototext.Unmarshal([]byte(text), write))
	_, operationID := writekind.GetRequest(write)
	*operationID = f.newID()
	return write
}

func (h *pastHistory) applyRandomWrite() {
	template, parent := pastWriteTemplates[h.random.IntN(len(pastWriteTemplates))], chooseRecent(h.random, h.grants)
	choices := map[string][]string{
		"SUBJECT": pastSubjects, "PATTERN": pastPatterns, "ACTION": pastActions, "GROUP": {"g1", "g2", "g3"}, "SET": {"s1", "s2"},
		"CONDITION": {"c1", "c2"}, "RARE": {"bob", "carol", "g1", "g2", "s1", "c1", "absent"}, "GRANT": {parent.GetGrantId()},
		"WITHIN": {parent.GetResource(), parent.GetResource(), "a/x"}, "MEMBERSHIP": h.memberships, "REQUEST": h.requests,
	}
	write := h.parseWrite(placeholderPattern.ReplaceAllStringFunc(template, func(name string) string {
		switch name {
		case "TTL":
			return strconv.Itoa(chooseRecent(h.random, pastLifetimes))
		case "SOON":
			return strconv.FormatInt(h.now.ToTime().Unix()+h.random.Int64N(2000), 10)
		default:
			return strconv.Quote(chooseRecent(h.random, choices[name]))
		}
	}))
	caller := "admin"
	if write.GetDelegate() != nil || write.GetRequestAccess() != nil {
		caller = chooseRecent(h.random, pastSubjects)
	}
	if write.GetDelegate() != nil {
		caller = cmp.Or(parent.GetSubject(), caller)
	}
	result := h.applyWrites(caller, write)[0]
	if result.GetError() != nil {
		return
	}
	h.successCounts[template]++
	if result.Grant != nil {
		h.grants = append(h.grants, result.Grant)
	}
	if result.Membership != nil {
		h.memberships = append(h.memberships, result.Membership.MembershipId)
	}
	if result.Request != nil {
		h.requests = append(h.requests, result.Request.RequestId)
	}
}

// listAccesses returns all pages of the lookup of subject, or else of path. at is nil for the present.
func (v *voter) listAccesses(subject, path, action string, at *timestamppb.Timestamp, pageSize uint32) (accesses []*pb.Access, err error) {
	reader, caller := v.NewReader(), newCaller("admin")
	defer reader.Close()
	now, checkContext := model.Interval{Earliest: v.fixture.now, Latest: v.fixture.now}, &structpb.Struct{
		Fields: map[string]*structpb.Value{"mfa": structpb.NewBoolValue(true)},
	}
	for token, hasMore := "", true; hasMore && err == nil; hasMore = token != "" {
		if subject == "" {
			var page *pb.ListSubjectsResponse
			page, err = reader.ListSubjects(caller, &pb.ListSubjectsRequest{
				Resource: path, Action: action, AllGrants: action == "", At: at, Context: checkContext, PageSize: pageSize, PageToken: token,
			}, now)
			accesses, token = append(accesses, page.GetSubjects()...), page.GetNextPageToken()
		} else {
			var page *pb.ListResourcesResponse
			page, err = reader.ListResources(caller, &pb.ListResourcesRequest{
				Subject: subject, Action: action, AllGrants: action == "", At: at, Context: checkContext, PageSize: pageSize, PageToken: token,
			}, now)
			accesses, token = append(accesses, page.GetResources()...), page.GetNextPageToken()
		}
	}
	return accesses, err
}

// describeAnswers returns one line for each result of each lookup. Only all_grants determines the grant of a result.
func (v *voter) describeAnswers(at *timestamppb.Timestamp) (string, error) {
	var lines []string
	for _, name := range slices.Concat(pastSubjects, pastPaths) {
		subject, path := name, ""
		if strings.Contains(name, "/") {
			subject, path = "", name
		}
		for _, action := range []string{"", "read"} {
			accesses, err := v.listAccesses(subject, path, action, at, 3)
			if err != nil {
				return "", err
			}
			for _, a := range accesses {
				line := fmt.Sprint(name, " ", action, ": ", a.Subject)
				if action == "" {
					line += fmt.Sprint(
						" ",
						a.Resource,
						" ",
						a.GrantId,
						a.Actions,
						a.Conditions,
						a.Exclusions,
						a.ParentGrantId,
						a.RequestId,
						a.ExpiresAt.AsTime(),
					)
				} else if subject != "" {
					line += " " + a.Resource
				}
				lines = append(lines, line)
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n"), nil
}

func newPastHistory(t *testing.T, seed uint64) *pastHistory {
	h := &pastHistory{fixture: newFixture(t), successCounts: map[string]int{}}
	h.random, h.b.isDown = rand.New(rand.NewPCG(seed, 1)), true
	return h
}

func (h *pastHistory) recordAnswers() {
	answer, err := h.a.describeAnswers(nil)
	testutil.RequireNoError(h, err)
	h.times, h.answers = append(h.times, h.now), append(h.answers, answer)
}

// recordHistory has about 6 minutes between its steps, and three times a pause of hours.
func recordHistory(t *testing.T, seed uint64, stepCount int, setUp ...string) *pastHistory {
	h := newPastHistory(t, seed)
	for _, write := range setUp {
		h.applyWrites("admin", h.parseWrite(write))
	}
	for step := range stepCount {
		for range 12 {
			h.applyRandomWrite()
		}
		h.advanceTime(time.Duration(1+h.random.IntN(12)) * time.Minute)
		for hour := 0; step%(stepCount/3) == stepCount/4 && hour < 20; hour++ {
			h.advanceTime(20 * time.Minute)
		}
		h.recordAnswers()
	}
	h.advanceTime(time.Second)
	return h
}

// compareAnswers returns the number of times that v refuses to answer, all of which must precede those that it answers.
func (h *pastHistory) compareAnswers(v *voter) (refusalCount int) {
	for step, at := range h.times {
		answer, err := v.describeAnswers(at.ToProto())
		if err != nil && refusalCount == step && apierror.From(err).Reason == apierror.FailedPrecondition {
			refusalCount++
			continue
		}
		testutil.RequireNoError(h, err)
		if actual, expected := strings.Split(answer, "\n"), strings.Split(h.answers[step], "\n"); answer != h.answers[step] {
			h.Fatalf("at step %d, the past lookups add %q and omit %q", step, omitLines(actual, expected), omitLines(expected, actual))
		}
	}
	return refusalCount
}

func omitLines(lines, omitted []string) []string {
	return slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return slices.Contains(omitted, line) })
}

var pastSeedCount = flag.Uint64("past-seed-count", 2, "the number of histories in each test of past lookups")

func runSeeds(t *testing.T, test func(t *testing.T, seed uint64)) {
	t.Parallel()
	for seed := range *pastSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestPastLookupsEqualTheAnswersAtTheTime(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := recordHistory(t, seed, 36)
		testutil.RequireEqual(t, "refusal count", h.compareAnswers(h.a), 0)
		if kindCount, lineCount := len(h.successCounts), strings.Count(strings.Join(h.answers, ""), "\n"); kindCount < 20 || lineCount < 100 {
			t.Errorf("the history has %d kinds of successful writes and %d results, expected at least 20 and 100", kindCount, lineCount)
		}
	})
}

func TestPastLookupsContinueFromBaselinesAfterTheRetentionHasRemovedRecords(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	runSeeds(t, func(t *testing.T, seed uint64) {
		h := recordHistory(t, 1000+seed, 48, `set_audit_retention {retention {max_age {seconds: 86400}}}`)
		for range 12 {
			h.advanceTime(20 * time.Minute)
		}
		refusalCount := h.compareAnswers(h.a)
		if refusalCount == 0 || refusalCount > len(h.times)*3/4 {
			t.Errorf("%d of %d times are refused, expected only the oldest", refusalCount, len(h.times))
		}
		restarted := h.newVoter("a1", h.a.options.Directory)
		restarted.runUntilIdle()
		testutil.RequireEqual(t, "refusal count after a restart", h.compareAnswers(restarted), refusalCount)
	})
}

func TestPastLookupThatTimesOutContinuesWithItsRetry(t *testing.T) {
	t.Parallel()
	h := recordHistory(t, 7, 12, `grant {subject: "alice" resource: "c" actions: "read" ttl {seconds: 5000000}}`)
	request := &pb.ListResourcesRequest{Subject: "alice", AllGrants: true, At: h.times[11].ToProto()}
	listResources := func(maxSliceCount int) (*pb.ListResourcesResponse, error) {
		reader := h.a.NewReader()
		defer reader.Close()
		reader.SetYield(func(bool) error {
			if maxSliceCount--; maxSliceCount < 0 {
				return context.DeadlineExceeded
			}
			return nil
		})
		return reader.ListResources(newCaller("admin"), request, model.Interval{Earliest: h.now, Latest: h.now})
	}
	expected, err := listResources(math.MaxInt)
	testutil.RequireNoError(t, err)
	for attemptCount := range 100 {
		if actual, err := listResources(4); err == nil {
			if attemptCount == 0 || len(actual.Resources) == 0 || !proto.Equal(actual, expected) {
				t.Errorf("after %d timeouts the result is %v, expected %v, which must not be empty", attemptCount, actual, expected)
			}
			return
		}
	}
	t.Error("100 attempts have not finished the lookup")
}

func TestPastLookupIsRefusedRatherThanIncomplete(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.applyWrites("admin", f.newGrant("alice", "a/x"))
	at := f.now.ToProto()
	f.sendGrants("admin")
	expectReason := func(v *voter, at *timestamppb.Timestamp, expected string) {
		t.Helper()
		_, err := v.listAccesses("alice", "", "read", at, 0)
		testutil.RequireEqual(t, fmt.Sprint("reason of ", err), cmp.Or(apierror.From(err), &apierror.Error{}).Reason, expected)
	}
	expectReason(f.a, at, "")
	expectReason(f.a, f.now.Add(time.Hour).ToProto(), apierror.InvalidArgument)
	expectReason(f.newVoter("b1", t.TempDir()), at, apierror.Recovering)

	lostAt := f.a.machine.GetSummary().Floor.ToProto()
	f.applyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
	f.advanceTime(time.Second)
	expectReason(f.a, lostAt, apierror.FailedPrecondition)
	expectReason(f.a, at, "")
}

func TestPastLookupRequiresTheGroupsOfAMemberWhoDelegatedARenewedGrant(t *testing.T) {
	t.Parallel()
	h := &pastHistory{fixture: newFixture(t)}
	run := func(caller, format string, arguments ...any) *pb.Grant {
		result := h.applyWrites(caller, h.parseWrite(fmt.Sprintf(format, arguments...)))[0]
		testutil.RequireEqual(t, "error", result.GetError().GetMessage(), "")
		return result.Grant
	}
	for _, write := range []string{
		`create_group {group: "g1"}`, `create_group {group: "g2"}`, `put_condition {name: "c1" required_groups: "g2"}`,
		`add_member {group: "g1" subject: "alice" ttl {seconds: 90000}}`, `add_member {group: "g2" subject: "alice" ttl {seconds: 5000}}`,
		`add_member {group: "g2" subject: "bob" ttl {seconds: 90000}}`,
	} {
		run("admin", "%s", write)
	}
	parent := run("admin", `grant {group: "g1" resource: "a/x" actions: "read" condition: "c1" ttl {seconds: 90000} delegation_depth: 1}`)
	child := run("alice", `delegate {parent_grant_id: %q subject: "bob" resource: "a/x" actions: "read" ttl {seconds: 800}}`, parent.GrantId)
	h.advanceTime(11 * time.Minute)
	run("admin", `renew {grant_id: %q ttl {seconds: 9000}}`, child.GrantId)
	for _, isAllowed := range []bool{true, false} {
		h.advanceTime(50 * time.Minute)
		answer, _ := h.a.describeAnswers(nil)
		testutil.RequireEqual(t, "access of bob", strings.Contains(answer, "bob"), isAllowed)
		h.times, h.answers = append(h.times, h.now), append(h.answers, answer)
	}
	h.advanceTime(time.Hour)
	testutil.RequireEqual(t, "refusal count", h.compareAnswers(h.a), 0)
}

func TestPastLookupsResumeFromALargeBaselineAfterADataLoss(t *testing.T) {
	t.Parallel()
	const grantCount, batchSize = 2*eventsPerRecord*recordsPerPart + 100, 100
	f := newFixture(t)
	f.b.isDown = true
	for first := 0; first < grantCount; first += batchSize {
		var writes []*pb.Write
		for number := first; number < min(first+batchSize, grantCount); number++ {
			writes = append(writes, f.newGrant(fmt.Sprint("user:", number), "a/x"))
		}
		f.applyWrites("admin", writes...)
	}
	f.recoverFromDataLoss()
	beforeBaseline := f.now.ToProto()
	f.advanceTime(baselineDelay + time.Minute)
	f.applyWrites("admin", f.parseWrite(`revoke_subject {subject: "user:7"}`))
	at := f.now.ToProto()
	f.advanceTime(time.Minute)
	_, err := f.a.listAccesses("", "a/x", "read", beforeBaseline, 1000)
	testutil.RequireEqual(t, "reason before the baseline", apierror.From(err).Reason, apierror.FailedPrecondition)
	accesses, err := f.a.listAccesses("", "a/x", "read", at, 1000)
	testutil.RequireEqual(t, "result count and error", fmt.Sprint(len(accesses), err), fmt.Sprint(grantCount-1, nil))
	testutil.RequireEqual(t, "part count", len(f.a.getBaselines()[0].Parts), 3)
}

// recoverFromDataLoss makes a baseline due after baselineDelay.
func (f *fixture) recoverFromDataLoss() {
	f.applyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
	f.advanceTime(time.Second)
	f.advanceTime(5 * time.Minute)
	acceptance := f.applyWrites("admin", f.parseWrite(`accept_grants {revocations_repeated: true}`))[0]
	testutil.RequireEqual(f, "error of the acceptance", acceptance.GetError().GetMessage(), "")
}

func TestBaselineKeepsWhenEachActionJoinedItsSet(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	runWrite := func(caller, format string, arguments ...any) *pb.WriteResult {
		result := f.applyWrites(caller, f.parseWrite(fmt.Sprintf(format, arguments...)))[0]
		testutil.RequireEqual(t, "error of "+format, result.GetError().GetMessage(), "")
		return result
	}
	putSet := func(name, actions string) {
		runWrite("admin", `put_action_set {name: %q actions: [%s]}`, name, actions)
	}
	const both, access = `"list", "read"`, `resource: "a/x" action_sets: ["first", "second"]`
	putSet("first", both)
	putSet("second", both)
	parent := runWrite("admin", `grant {subject: "holder" %s ttl {seconds: 86400} delegation_depth: 1}`, access).Grant
	runWrite("holder", `delegate {parent_grant_id: %q subject: "bot" %s ttl {seconds: 80000}}`, parent.GrantId, access)
	putSet("second", `"list"`)
	putSet("second", both)
	f.recoverFromDataLoss()
	f.advanceTime(baselineDelay + time.Minute)
	// The second set regained "read" after the delegation, so only the first one gives it to the delegate.
	for _, step := range []struct {
		actions       string
		expectedCount int
	}{{both, 1}, {`"list"`, 0}} {
		putSet("first", step.actions)
		at := f.now.ToProto()
		f.advanceTime(time.Minute)
		accesses, err := f.a.listAccesses("", "a/x", "read", at, 10)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "accesses besides the holder's", len(accesses)-1, step.expectedCount)
	}
}
