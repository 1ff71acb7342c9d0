package queries_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

// searchInherited describes the inherited events of all pages as "operation:resource or action set", oldest first.
func searchInherited(f *statetest.Fixture, caller string, request *pb.QueryAuditRequest) (events []string, gaps []*pb.AuditGap) {
	request.IncludeInherited, request.PageSize = true, 3
	for hasMore := true; hasMore; hasMore = request.PageToken != "" {
		page, err := f.NewReader().QueryAudit(statetest.NewCaller(caller), request)
		testutil.RequireNoError(f, err)
		for _, match := range page.Matches {
			if change := match.Event.Change; change.Kind == pb.Change_ACTION_SET_CHANGED {
				events = append(events, match.Operation+":"+change.ActionSets[0])
			} else if match.ThroughGroup != "" {
				events = append(events, match.Operation+":"+change.Resource)
			}
		}
		request.PageToken, gaps = page.NextPageToken, append(gaps, page.Gaps...)
	}
	slices.Reverse(events)
	return events, gaps
}

func requireInherited(f *statetest.Fixture, caller string, request *pb.QueryAuditRequest, expected string) {
	f.Helper()
	events, gaps := searchInherited(f, caller, request)
	testutil.RequireEqual(f, "events for "+caller, strings.Join(events, " "), expected)
	testutil.RequireEqual(f, "gap count", len(gaps), 0)
}

func grantToGroup(f *statetest.Fixture, group, resource string, ttlSeconds int) string {
	return f.RunWrite("admin", `grant {group: %q resource: %q actions: "read" ttl {seconds: %d}}`, group, resource, ttlSeconds).Grant.GrantId
}

func TestSearchCoversAMembershipHoweverItEnded(t *testing.T) {
	for _, ending := range []string{
		`remove_member {group: "sre" subject: "alice"}`, `remove_member {group: "engineers" member_group: "sre"}`,
		`suspend_subject {subject: "alice"}`, `revoke_subject {subject: "alice"}`, `delete_group {group: "sre"}`, "expiry",
	} {
		f, _, _ := statetest.NewGroupFixture(t)
		if ending == "expiry" {
			f.AdvanceTime(time.Hour + time.Second)
		} else {
			f.RunWrite("admin", "%s", ending)
		}
		grantToGroup(f, "engineers", "later", 60)
		// The second search runs after the state has dropped all of these records.
		for range 2 {
			events, _ := searchInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "alice", Resource: "**"})
			testutil.RequireEqual(t, "events after "+ending, strings.Join(events, " "), "grant:docs/**")
			f.SkipDays(3)
		}
	}
}

func TestSearchOmitsGrantsThatEndedBeforeTheSubjectJoined(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	expiredID := grantToGroup(f, "sre", "expired", 10)
	f.RunWrite("admin", `revoke {grant_id: %q}`, grantToGroup(f, "sre", "revoked", 600))
	f.RunWrite("admin", `renew {grant_id: %q ttl {seconds: 600}}`, grantToGroup(f, "sre", "renewed", 10))
	f.AdvanceTime(time.Minute)
	f.RunWrite("admin", `add_member {group: "sre" subject: "dana" ttl {seconds: 600}}`)
	f.ApplyWrites("admin", f.ParseWrite(`revoke {grant_id: %q}`, expiredID))
	grantToGroup(f, "sre", "new", 10)
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "dana"}, "add_member: grant:docs/** grant:renewed renew:renewed grant:new")
	requireInherited(f, "dana", &pb.QueryAuditRequest{}, "grant:new")
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Group: "sre"}, "grant:docs/**")
}

func TestSearchHasTheChangesOfActionSetsWhileTheyApplied(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `put_action_set {name: "editor" actions: ["read", "list"]}`)
	f.RunWrite("admin", `put_action_set {name: "other" actions: "read"}`)
	granted := f.RunWrite("admin", `grant {group: "engineers" resource: "wiki" action_sets: "editor" ttl {seconds: 600} delegation_depth: 1}`)
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "job" resource: "wiki" actions: "read"}`, granted.Grant.GrantId)
	f.RunWrite("admin", `put_action_set {name: "editor" actions: ["read", "write"] reason: %q}`, privateReason)
	f.RunWrite("admin", `delete_action_set {name: "other"}`)
	f.RunWrite("admin", `remove_actions {name: "editor" actions: "read"}`)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	f.RunWrite("admin", `delete_action_set {name: "editor"}`)

	const changes = "grant:wiki put_action_set:editor remove_actions:editor"
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "alice", Resource: "wiki"}, changes)
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "alice", Resource: "docs/a"}, "grant:docs/**")
	requireInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "job"}, "remove_actions:editor")
	requireInherited(f, "alice", &pb.QueryAuditRequest{Resource: "wiki"}, changes)
	own, err := f.NewReader().QueryAudit(statetest.NewCaller("alice"), &pb.QueryAuditRequest{IncludeInherited: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the member reads the reason", disclosesReason(own), false)
}

func TestSearchListsExactlyTheGroupGrantsThatEverAllowed(t *testing.T) {
	for seed := range uint64(40) {
		f, random := statetest.NewFixture(t), rand.New(rand.NewPCG(seed, 0))
		for index := range 4 {
			f.RunWrite("admin", `create_group {group: "g%d"}`, index)
		}
		grants, hasAllowed := []*pb.Grant{f.IssueGrant("other", time.Hour)}, map[string]bool{}
		for step := range 120 {
			// No end coincides with a step, at which a check would be uncertain.
			group, otherGroup, ttl := random.IntN(4), random.IntN(4), fmt.Sprintf("ttl {seconds: %d}", 600+1200*random.IntN(6))
			grantID := grants[random.IntN(len(grants))].GrantId
			writes := append(slices.Repeat([]string{
				fmt.Sprintf(`grant {group: "g%d" resource: "r%d" actions: "read" %s}`, group, step, ttl),
				fmt.Sprintf(`add_member {group: "g%d" member_group: "g%d" %s}`, group, otherGroup, ttl),
			}, 3), fmt.Sprintf(`add_member {group: "g%d" subject: "dana" %s}`, group, ttl),
				fmt.Sprintf(`remove_member {group: "g%d" subject: "dana"}`, group),
				fmt.Sprintf(`remove_member {group: "g%d" member_group: "g%d"}`, group, otherGroup),
				fmt.Sprintf(`revoke {grant_id: %q}`, grantID), fmt.Sprintf(`renew {grant_id: %q %s}`, grantID, ttl))
			write := writes[random.IntN(len(writes))]
			if step%50 == 49 {
				write = []string{`revoke_subject {subject: "dana"}`, fmt.Sprintf(`delete_group {group: "g%d"}`, group)}[random.IntN(2)]
			}
			if created := f.ApplyWrites("admin", f.ParseWrite("%s", write))[0].Grant; created != nil {
				grants = append(grants, created)
			}
			for _, g := range grants[1:] {
				if f.DecideCheck("dana", g.Resource).Reason == pb.Reason_ALLOWED {
					hasAllowed["grant:"+g.Resource] = true
				}
			}
			if random.IntN(6) == 0 {
				f.AdvanceTime(20 * time.Minute)
			}
		}
		events, _ := searchInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "dana"})
		events = slices.DeleteFunc(events, func(event string) bool { return !strings.HasPrefix(event, "grant:") })
		slices.Sort(events)
		testutil.RequireEqual(t, fmt.Sprint("grants of seed ", seed), fmt.Sprint(events), fmt.Sprint(slices.Sorted(maps.Keys(hasAllowed))))
	}
}

func TestSearchReadsALongHistoryOverSeveralPagesAndSurvivesARestart(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	f.RepeatWrite("admin", 4000, func() *pb.Write {
		return f.ParseWrite(`grant {group: "sre" resource: %q actions: "read" ttl {seconds: 60}}`, strings.Repeat("r", 900))
	})
	request := &pb.QueryAuditRequest{Subject: "alice", Resource: "**", IncludeInherited: true}
	for range 2 {
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "is preparing", page.IsPreparing && len(page.Matches) == 0, true)
		request.PageToken = page.NextPageToken
	}
	f.ReopenMachine(state.Options{})
	requireInherited(f, "auditor", request, "grant:docs/**")
}

func TestSearchUsesAMembershipFromBeforeTheRetentionAndReportsTheGap(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "dana" ttl {seconds: 31536000}}`)
	f.SkipDays(100)
	grantToGroup(f, "sre", "during", 60)
	startTime := f.Now.Add(-time.Minute).ToProto()
	for range 2 {
		events, gaps := searchInherited(f, "auditor", &pb.QueryAuditRequest{Subject: "dana", StartTime: startTime})
		testutil.RequireEqual(t, "events", fmt.Sprint(events), "[grant:during]")
		testutil.RequireEqual(t, "first gap", gaps[0].Cause, pb.AuditGap_MEMBERSHIPS_UNKNOWN)
		f.RunWrite("admin", `remove_member {group: "sre" subject: "dana"}`)
		grantToGroup(f, "sre", "later", 60)
		f.SkipDays(3)
	}
}
