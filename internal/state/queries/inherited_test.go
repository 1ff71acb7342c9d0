package queries_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAllGrantsLookupsAgreeWithExplanations(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(3, 3))
	auditor, repeatedCount := statetest.NewCaller("auditor"), 0
	for range 600 {
		applyRandomWrite(f, random)
		reader := f.NewReader()
		path := randomPaths[random.IntN(len(randomPaths))]
		subject := fmt.Sprint("s", random.IntN(randomSubjectCount))
		explained, err := reader.ExplainCheck(auditor, &pb.CheckRequest{Subject: subject, Action: "read", Resource: path}, f.GetInterval())
		testutil.RequireNoError(t, err)
		var expected []string
		for _, c := range explained.Candidates {
			if c.Reason == pb.Reason_ALLOWED {
				expected = append(expected, fmt.Sprint(c.Chain[0].GrantId, c.ExpiresAt.AsTime()))
			}
		}
		repeatedCount += max(len(expected)-1, 0)
		requireGrants := func(name string, fetchPage func(token string) ([]*pb.Access, string, error)) {
			var actual []string
			for token, hasMore := "", true; hasMore; hasMore = token != "" {
				var accesses []*pb.Access
				accesses, token, err = fetchPage(token)
				testutil.RequireNoError(t, err)
				for _, a := range accesses {
					if a.Subject == subject && slices.Contains(a.Actions, "read") {
						actual = append(actual, fmt.Sprint(a.GrantId, a.ExpiresAt.AsTime()))
					}
				}
			}
			slices.Sort(actual)
			testutil.RequireEqual(t, name, fmt.Sprint(actual), fmt.Sprint(entity.SortDistinct(expected)))
		}
		action, pageSize := []string{"", "read"}[random.IntN(2)], random.Uint32N(3)
		requireGrants("grants by resource", func(token string) ([]*pb.Access, string, error) {
			page, err := reader.ListSubjects(auditor,
				&pb.ListSubjectsRequest{Resource: path, Action: action, AllGrants: true, PageSize: pageSize, PageToken: token}, f.GetInterval())
			return page.GetSubjects(), page.GetNextPageToken(), err
		})
		requireGrants("grants by subject", func(token string) ([]*pb.Access, string, error) {
			page, err := reader.ListResources(statetest.NewCaller(subject), &pb.ListResourcesRequest{
				Subject: subject, Within: path, Action: action, AllGrants: true, PageSize: pageSize, PageToken: token,
			}, f.GetInterval())
			return page.GetResources(), page.GetNextPageToken(), err
		})
	}
	testutil.RequireEqual(t, "some subjects had several grants", repeatedCount > 20, true)
}

func TestAllGrantsNamesEveryDirectGroupThatLeadsToAGrant(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_group {group: "unrelated"}`)
	for _, group := range []string{"engineers", "unrelated"} {
		f.RunWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: 60}}`, group)
	}
	page, err := f.NewReader().ListResources(statetest.NewCaller("alice"), &pb.ListResourcesRequest{Subject: "alice", AllGrants: true},
		f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "access count", len(page.Resources), 1)
	testutil.RequireEqual(t, "direct groups", fmt.Sprint(page.Resources[0].Path[0].Group, page.Resources[0].OtherGroups), "sre[engineers]")
}

func TestListsAboutOthersNeedARole(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `add_role {subject: "issuer" role: "issuer" scopes: "other/**" max_ttl {seconds: 60}}`)
	reader := f.NewReader()
	for caller, expected := range map[string]string{
		"auditor": "access subject-grants group-grants children subject-groups group-parents additions administered entitlements requests audit",
		"alice":   "access subject-grants group-grants children subject-groups group-parents entitlements requests audit",
		"lead":    "group-grants group-parents administered",
		"carol":   "", "issuer": "",
	} {
		var permitted []string
		addResult := func(name string) func(any, error) {
			return func(_ any, err error) {
				if err == nil {
					permitted = append(permitted, name)
				} else {
					statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
				}
			}
		}
		c := statetest.NewCaller(caller)
		addResult("access")(reader.ListResources(c, &pb.ListResourcesRequest{Subject: "alice", AllGrants: true}, f.GetInterval()))
		addResult("subject-grants")(reader.ListGrants(c, &pb.ListGrantsRequest{Subject: "alice", IncludeInherited: true}))
		addResult("group-grants")(reader.ListGrants(c, &pb.ListGrantsRequest{Group: "sre", IncludeInherited: true}))
		addResult("children")(reader.ListGrants(c, &pb.ListGrantsRequest{ParentGrantId: granted.GrantId}))
		addResult("subject-groups")(reader.ListMemberships(c, &pb.ListMembershipsRequest{Subject: "alice", IncludeInherited: true}))
		addResult("group-parents")(reader.ListMemberships(c, &pb.ListMembershipsRequest{MemberGroup: "sre", IncludeInherited: true}))
		addResult("additions")(reader.ListMemberships(c, &pb.ListMembershipsRequest{Issuer: "lead"}))
		addResult("administered")(reader.ListGroups(c, &pb.ListGroupsRequest{Administrator: "lead"}))
		addResult("entitlements")(
			reader.ListEntitlements(c, &pb.ListEntitlementsRequest{Subject: "alice", Scope: pb.ListEntitlementsRequest_APPROVABLE}))
		addResult("requests")(reader.ListRequests(c, &pb.ListRequestsRequest{Subject: "alice"}))
		addResult("audit")(reader.QueryAudit(c, &pb.QueryAuditRequest{Subject: "alice", IncludeInherited: true}))
		testutil.RequireEqual(t, "reads of "+caller, strings.Join(permitted, " "), expected)
	}
}

func TestInheritedListsEndWithTheNestingAndHideItsReason(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_group {group: "staff"}`)
	f.RunWrite("admin", `add_member {group: "staff" member_group: "engineers" ttl {seconds: 600} reason: "merger"}`)
	f.RunWrite("admin", `add_member {group: "engineers" subject: "bob" ttl {seconds: 600}}`)
	listMemberships := func(caller string, request *pb.ListMembershipsRequest) (text string) {
		page, err := f.NewReader().ListMemberships(statetest.NewCaller(caller), request)
		testutil.RequireNoError(t, err)
		for _, m := range page.Memberships {
			text += fmt.Sprintf("%s>%s(%s%s)", m.Subject+m.MemberGroup, m.Group, m.Issuer, m.Reason)
		}
		return text
	}
	inherited := &pb.ListMembershipsRequest{Subject: "alice", IncludeInherited: true}
	testutil.RequireEqual(t, "own", listMemberships("alice", inherited), "sre>engineers()alice>sre(lead)engineers>staff()")
	testutil.RequireEqual(t, "audited", listMemberships("auditor", inherited),
		"sre>engineers(admin)alice>sre(lead)engineers>staff(adminmerger)")
	testutil.RequireEqual(t, "by issuer", listMemberships("auditor", &pb.ListMembershipsRequest{Issuer: "lead"}), "alice>sre(lead)")
	testutil.RequireEqual(t, "by text",
		listMemberships("auditor", &pb.ListMembershipsRequest{Group: "engineers", MemberContains: "SR"}), "sre>engineers(admin)")
	grants, _ := f.ListAllGrants("lead", &pb.ListGrantsRequest{Group: "sre", IncludeInherited: true})
	testutil.RequireEqual(t, "inherited grant", len(grants) == 1 && grants[0].GrantId == granted.GrantId, true)

	f.RunWrite("lead", `remove_member {group: "engineers" member_group: "sre"}`)
	testutil.RequireEqual(t, "after the removal", listMemberships("alice", inherited), "alice>sre(lead)")
	grants, _ = f.ListAllGrants("lead", &pb.ListGrantsRequest{Group: "sre", IncludeInherited: true})
	testutil.RequireEqual(t, "grants after the removal", len(grants), 0)
}

func TestInheritedListsAreBounded(t *testing.T) {
	f := statetest.NewFixture(t)
	for number := range queries.MaxAncestorCount + 1 {
		f.ApplyWrites("admin", f.ParseWrite(`create_group {group: "g%d"}`, number),
			f.ParseWrite(`add_member {group: "g%d" subject: "alice" ttl {seconds: 600}}`, number))
	}
	_, err := f.NewReader().ListMemberships(statetest.NewCaller("alice"), &pb.ListMembershipsRequest{IncludeInherited: true})
	statetest.RequireReason(t, apierror.From(err), apierror.LimitExceeded, "1025 groups")
}

func TestPageTokensNameNoGroupOrGrantOfOthers(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_group {group: "takeover"}`)
	f.RunWrite("admin", `create_group {group: "web" admins {groups: "leads"}}`)
	lead := statetest.NewCaller("lead")
	request := &pb.ListGroupsRequest{Administrator: "lead", PageSize: 1}
	lead.Groups = []string{"leads"}
	for _, expected := range []string{"sre sre", "web "} {
		page, err := f.NewReader().ListGroups(lead, request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "group and token", page.Groups[0].Name+" "+page.NextPageToken, expected)
		request.PageToken = page.NextPageToken
	}

	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`)
	var ids []string
	for _, delegator := range []string{"alice", "bob", "alice"} {
		ids = append(ids, f.ExpectWrite(delegator, f.NewDelegation(granted, "job"), statetest.Succeeded).Grant.GrantId)
	}
	children := &pb.ListGrantsRequest{ParentGrantId: granted.GrantId, PageSize: 1}
	for _, expected := range []string{ids[0], ids[2]} {
		page, err := f.NewReader().ListGrants(statetest.NewCaller("alice"), children)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "child", page.Grants[0].GrantId, expected)
		testutil.RequireEqual(t, "token is the ID of bob's delegation", page.NextPageToken == ids[1], false)
		children.PageToken = page.NextPageToken
	}
}

func TestAuditTrailHasTheChangesOfTheSubjectsGroups(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`)
	f.ExpectRefusal("carol", apierror.PermissionDenied, `grant {group: "sre" resource: "x" actions: "read" ttl {seconds: 60}}`)
	f.RunWrite("admin", `create_group {group: "other"}`)
	f.RunWrite("admin", `add_member {group: "engineers" member_group: "other" ttl {seconds: 60}}`)
	f.RunWrite("admin", `grant {group: "other" resource: "x" actions: "read" ttl {seconds: 60}}`)
	f.RunWrite("admin", `revoke {grant_id: %q reason: "investigation"}`, granted.GrantId)
	for caller, expected := range map[string]string{
		"auditor": "revoke: grant: add_member:alice add_member:", "alice": "revoke: grant: add_member:alice",
	} {
		request := &pb.QueryAuditRequest{Subject: "alice", IncludeInherited: true, PageSize: 1}
		testutil.RequireEqual(t, "events of "+caller, f.QueryAudit(caller, request), expected)
		page, err := f.NewReader().QueryAudit(statetest.NewCaller(caller), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "group", page.Matches[0].ThroughGroup, "engineers")
		testutil.RequireEqual(t, "has the reason", strings.Contains(page.String(), "investigation"), caller == "auditor")
	}
	testutil.RequireEqual(t, "direct events", f.QueryAudit("alice", &pb.QueryAuditRequest{}), "add_member:alice")
}

func TestMembershipListWithoutAFilterHasAllForAnAuditor(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	for caller, expectedCount := range map[string]int{"admin": 2, "auditor": 2, "alice": 1} {
		page, err := f.NewReader().ListMemberships(statetest.NewCaller(caller), &pb.ListMembershipsRequest{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "membership count for "+caller, len(page.Memberships), expectedCount)
	}
}
