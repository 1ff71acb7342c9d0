package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

func TestAllGrantsLookupsAgreeWithExplanations(t *testing.T) {
	f, random := newRandomGroupFixture(t), rand.New(rand.NewPCG(3, 3))
	auditor, repeatedCount := newCaller("auditor"), 0
	for range 600 {
		f.applyRandomWrite(random)
		reader, path, subject := f.newReader(), randomPaths[random.IntN(len(randomPaths))], fmt.Sprint("s", random.IntN(randomSubjectCount))
		explained, err := reader.ExplainCheck(auditor, &pb.CheckRequest{Subject: subject, Action: "read", Resource: path}, f.getInterval())
		requireNoError(t, err)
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
				requireNoError(t, err)
				for _, a := range accesses {
					if a.Subject == subject && slices.Contains(a.Actions, "read") {
						actual = append(actual, fmt.Sprint(a.GrantId, a.ExpiresAt.AsTime()))
					}
				}
			}
			slices.Sort(actual)
			requireEqual(t, name, fmt.Sprint(actual), fmt.Sprint(sortDistinct(expected)))
		}
		action, pageSize := []string{"", "read"}[random.IntN(2)], random.Uint32N(3)
		requireGrants("grants by resource", func(token string) ([]*pb.Access, string, error) {
			page, err := reader.ListSubjects(auditor,
				&pb.ListSubjectsRequest{Resource: path, Action: action, AllGrants: true, PageSize: pageSize, PageToken: token}, f.getInterval())
			return page.GetSubjects(), page.GetNextPageToken(), err
		})
		requireGrants("grants by subject", func(token string) ([]*pb.Access, string, error) {
			page, err := reader.ListResources(newCaller(subject), &pb.ListResourcesRequest{
				Subject: subject, Within: path, Action: action, AllGrants: true, PageSize: pageSize, PageToken: token,
			}, f.getInterval())
			return page.GetResources(), page.GetNextPageToken(), err
		})
	}
	requireEqual(t, "some subjects had several grants", repeatedCount > 20, true)
}

func TestAllGrantsNamesEveryDirectGroupThatLeadsToAGrant(t *testing.T) {
	f, _, _ := newGroupFixture(t)
	f.runWrite("admin", `create_group {group: "unrelated"}`)
	for _, group := range []string{"engineers", "unrelated"} {
		f.runWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: 60}}`, group)
	}
	page, err := f.newReader().ListResources(newCaller("alice"), &pb.ListResourcesRequest{Subject: "alice", AllGrants: true}, f.getInterval())
	requireNoError(t, err)
	requireEqual(t, "access count", len(page.Resources), 1)
	requireEqual(t, "direct groups", fmt.Sprint(page.Resources[0].Path[0].Group, page.Resources[0].OtherGroups), "sre[engineers]")
}

func TestListsAboutOthersNeedARole(t *testing.T) {
	f, granted, _ := newGroupFixture(t)
	f.runWrite("admin", `add_role {subject: "issuer" role: "issuer" scopes: "other/**" max_ttl {seconds: 60}}`)
	reader := f.newReader()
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
					requireReason(t, apierror.From(err), apierror.PermissionDenied)
				}
			}
		}
		c := newCaller(caller)
		addResult("access")(reader.ListResources(c, &pb.ListResourcesRequest{Subject: "alice", AllGrants: true}, f.getInterval()))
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
		requireEqual(t, "reads of "+caller, strings.Join(permitted, " "), expected)
	}
}

func TestInheritedListsEndWithTheNestingAndHideItsReason(t *testing.T) {
	f, granted, _ := newGroupFixture(t)
	f.runWrite("admin", `create_group {group: "staff"}`)
	f.runWrite("admin", `add_member {group: "staff" member_group: "engineers" ttl {seconds: 600} reason: "merger"}`)
	f.runWrite("admin", `add_member {group: "engineers" subject: "bob" ttl {seconds: 600}}`)
	listMemberships := func(caller string, request *pb.ListMembershipsRequest) (text string) {
		page, err := f.newReader().ListMemberships(newCaller(caller), request)
		requireNoError(t, err)
		for _, m := range page.Memberships {
			text += fmt.Sprintf("%s>%s(%s%s)", m.Subject+m.MemberGroup, m.Group, m.Issuer, m.Reason)
		}
		return text
	}
	inherited := &pb.ListMembershipsRequest{Subject: "alice", IncludeInherited: true}
	requireEqual(t, "own", listMemberships("alice", inherited), "sre>engineers()alice>sre(lead)engineers>staff()")
	requireEqual(t, "audited", listMemberships("auditor", inherited), "sre>engineers(admin)alice>sre(lead)engineers>staff(adminmerger)")
	requireEqual(t, "by issuer", listMemberships("auditor", &pb.ListMembershipsRequest{Issuer: "lead"}), "alice>sre(lead)")
	requireEqual(t, "by text",
		listMemberships("auditor", &pb.ListMembershipsRequest{Group: "engineers", MemberContains: "SR"}), "sre>engineers(admin)")
	grants, _ := f.listAllGrants("lead", &pb.ListGrantsRequest{Group: "sre", IncludeInherited: true})
	requireEqual(t, "inherited grant", len(grants) == 1 && grants[0].GrantId == granted.GrantId, true)

	f.runWrite("lead", `remove_member {group: "engineers" member_group: "sre"}`)
	requireEqual(t, "after the removal", listMemberships("alice", inherited), "alice>sre(lead)")
	grants, _ = f.listAllGrants("lead", &pb.ListGrantsRequest{Group: "sre", IncludeInherited: true})
	requireEqual(t, "grants after the removal", len(grants), 0)
}

func TestInheritedListsAreBounded(t *testing.T) {
	f := newFixture(t)
	for number := range maxAncestorCount + 1 {
		f.applyWrites("admin", f.parseWrite(`create_group {group: "g%d"}`, number),
			f.parseWrite(`add_member {group: "g%d" subject: "alice" ttl {seconds: 600}}`, number))
	}
	_, err := f.newReader().ListMemberships(newCaller("alice"), &pb.ListMembershipsRequest{IncludeInherited: true})
	requireReason(t, apierror.From(err), apierror.LimitExceeded, "1025 groups")
}

func TestPageTokensNameNoGroupOrGrantOfOthers(t *testing.T) {
	f, granted, _ := newGroupFixture(t)
	f.runWrite("admin", `create_group {group: "takeover"}`)
	f.runWrite("admin", `create_group {group: "web" admins {groups: "leads"}}`)
	lead, request := newCaller("lead"), &pb.ListGroupsRequest{Administrator: "lead", PageSize: 1}
	lead.Groups = []string{"leads"}
	for _, expected := range []string{"sre sre", "web "} {
		page, err := f.newReader().ListGroups(lead, request)
		requireNoError(t, err)
		requireEqual(t, "group and token", page.Groups[0].Name+" "+page.NextPageToken, expected)
		request.PageToken = page.NextPageToken
	}

	f.runWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`)
	var ids []string
	for _, delegator := range []string{"alice", "bob", "alice"} {
		ids = append(ids, f.expectWrite(delegator, f.newDelegation(granted, "job"), succeeded).Grant.GrantId)
	}
	children := &pb.ListGrantsRequest{ParentGrantId: granted.GrantId, PageSize: 1}
	for _, expected := range []string{ids[0], ids[2]} {
		page, err := f.newReader().ListGrants(newCaller("alice"), children)
		requireNoError(t, err)
		requireEqual(t, "child", page.Grants[0].GrantId, expected)
		requireEqual(t, "token is the ID of bob's delegation", page.NextPageToken == ids[1], false)
		children.PageToken = page.NextPageToken
	}
}

func TestAuditTrailHasTheChangesOfTheSubjectsGroups(t *testing.T) {
	f, granted, _ := newGroupFixture(t)
	f.runWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`)
	f.expectRefusal("carol", apierror.PermissionDenied, `grant {group: "sre" resource: "x" actions: "read" ttl {seconds: 60}}`)
	f.runWrite("admin", `create_group {group: "other"}`)
	f.runWrite("admin", `add_member {group: "engineers" member_group: "other" ttl {seconds: 60}}`)
	f.runWrite("admin", `grant {group: "other" resource: "x" actions: "read" ttl {seconds: 60}}`)
	f.runWrite("admin", `revoke {grant_id: %q reason: "investigation"}`, granted.GrantId)
	for caller, expected := range map[string]string{
		"auditor": "revoke: grant: add_member:alice add_member:", "alice": "revoke: grant: add_member:alice",
	} {
		request := &pb.QueryAuditRequest{Subject: "alice", IncludeInherited: true, PageSize: 1}
		requireEqual(t, "events of "+caller, f.queryAudit(caller, request), expected)
		page, err := f.newReader().QueryAudit(newCaller(caller), request)
		requireNoError(t, err)
		requireEqual(t, "group", page.Matches[0].ThroughGroup, "engineers")
		requireEqual(t, "has the reason", strings.Contains(page.String(), "investigation"), caller == "auditor")
	}
	requireEqual(t, "direct events", f.queryAudit("alice", &pb.QueryAuditRequest{}), "add_member:alice")
}
