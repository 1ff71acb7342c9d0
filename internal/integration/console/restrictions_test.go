package console

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

const (
	refusedBadge = "refused ends at"
	unknownNote  = "Deny rules that you may not read can apply"
	totalFreeze  = `put_deny_rule {name: "freeze" resource: "prod/**" actions: "read" ttl {seconds: 3600}}`
)

func listNumberedGrants(grantee string, count int) (writes []string) {
	for index := range count {
		writes = append(writes, fmt.Sprintf(`grant {%s resource: "prod/%d" actions: "read" ttl {seconds: 3600}}`, grantee, index))
	}
	return writes
}

func TestRowsClaimOnlyWhatTheCallerCanKnow(t *testing.T) {
	const (
		staffPage    = "group?group=staff"
		ledStaff     = `create_group {group: "staff" admins {subjects: "lead"}}`
		stageAuditor = `add_role {subject: "alice" role: "auditor" scopes: "stage/**"}`
		prodTenant   = `add_role {subject: "carol" role: "auditor" scopes: "prod/**" name_prefix: "prod."}`
		opsTenant    = `add_role {subject: "olga" role: "issuer" scopes: "ops/**" name_prefix: "ops." max_ttl {seconds: 60}}`
		opsSet       = `put_action_set {name: "ops.writer" actions: "write"}`
		opsSetGrant  = `grant {subject: "alice" resource: "prod/db" %s action_sets: "ops.writer" ttl {seconds: 3600}}`
	)
	for name, test := range map[string]struct {
		writes        []string
		subject, path string
		fragments     []string
	}{
		"former member of an excepted group": {
			[]string{ledStaff, staffGrant, `add_member {group: "staff" subject: "lead" ttl {seconds: 60}}`,
				strings.Replace(freezeRule, "oncall", "staff", 1), `remove_member {group: "staff" subject: "lead"}`},
			"lead", staffPage, []string{"!" + refusedBadge}},
		"member without a required group": {
			[]string{staffGroup, aliceInStaff, oncallGroup, oncallCondition, strings.Replace(staffGrant, "ttl", `condition: "on-duty" ttl`, 1)},
			"alice", staffPage, []string{"(for you)", "!" + refusedBadge}},
		"denied action beside an unreadable set": {
			[]string{prodTenant, opsTenant, opsSet, fmt.Sprintf(opsSetGrant, `actions: "read"`), totalFreeze},
			"carol", "grants?subject=alice", []string{freezeCause, "!" + refusedBadge}},
		"only an unreadable set": {[]string{prodTenant, opsTenant, opsSet, fmt.Sprintf(opsSetGrant, ""), totalFreeze},
			"carol", "grants?subject=alice", []string{"Deny rule freeze may deny", "!" + refusedBadge}},
		"administrator that is no member": {[]string{ledStaff, staffGrant, totalFreeze}, "lead", staffPage, []string{unknownNote}},
		"member with other scopes": {[]string{staffGroup, staffGrant, aliceInStaff, stageAuditor, totalFreeze}, "alice", staffPage,
			[]string{freezeCause}},
		"more rows than explanations": {
			append([]string{staffGroup, aliceInStaff, totalFreeze}, listNumberedGrants(`group: "staff"`, maxRestrictionExplanationCount+1)...),
			"alice", staffPage, []string{freezeCause, unknownNote}},
		"member with a working grant": {[]string{staffGroup, staffGrant, aliceInStaff}, "alice", staffPage, []string{"!" + unknownNote}},
		"auditor whose scopes cover the grant": {[]string{prodAuditor, aliceGrant, totalFreeze}, "carol", "grants?subject=alice",
			[]string{freezeCause, refusedBadge, "!" + unknownNote}},
		"grant to everyone on My access": {[]string{everyoneGrant, totalFreeze}, "alice", "", []string{freezeCause, refusedBadge}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startPageFixture(t, test.writes...)
			f.requireText(f.getText(test.subject, test.path), test.fragments...)
		})
	}
}

// countingConnection counts the grants and accesses that its responses list.
type countingConnection struct {
	callerConnection
	itemCount *int
}

func (c countingConnection) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	err := c.callerConnection.Invoke(ctx, method, request, response, options...)
	switch response := response.(type) {
	case *pb.ListGrantsResponse:
		*c.itemCount += len(response.GetGrants())
	case *pb.ListResourcesResponse:
		*c.itemCount += len(response.GetResources())
	}
	return err
}

func TestMyAccessReadsFewOfTheGrantsToEveryone(t *testing.T) {
	const everyoneGrantCount = 5 * pageSize
	f := startPageFixture(t, append(listNumberedGrants(`group: "*"`, everyoneGrantCount), aliceGrant)...)
	for _, expectedCount := range []int{0, 1} {
		itemCount, response := 0, httptest.NewRecorder()
		connect := func(*wire.Caller) grpc.ClientConnInterface {
			return countingConnection{callerConnection{f.connection, "alice"}, &itemCount}
		}
		New(connect, fixedSignIn{subject: "alice"}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, Path, nil))
		page := extractText(response.Body.String())
		f.requireText(page, "prod/49", "!prod/50", "!unknown")
		if refusedCount := strings.Count(page, refusedBadge); itemCount >= everyoneGrantCount || refusedCount != expectedCount {
			t.Errorf("the page read %d items and has %d refused rows, expected fewer than %d and %d",
				itemCount, refusedCount, everyoneGrantCount, expectedCount)
		}
		f.runWrite(testAdmin, strings.Replace(totalFreeze, "prod/**", "prod/db", 1))
	}
}

func TestMyAccessMarksRefusedGrantsAmongManyAccesses(t *testing.T) {
	f := startPageFixture(t, listNumberedGrants(`subject: "alice"`, 3*pageSize)...)
	const ruleFormat = `put_deny_rule {name: "rule%d" resource: "prod/%d" actions: "read" ttl {seconds: 3600}}`
	for index := range 5 {
		f.runWrite(testAdmin, fmt.Sprintf(ruleFormat, index, 30*index))
	}
	if count := strings.Count(f.getText("alice", ""), refusedBadge); count != 5 {
		t.Errorf("the page has %d refused rows, expected 5", count)
	}
}
