package cli_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

func formatTeamFile(owner, subjects string, resources ...string) string {
	content := "owner: " + owner + "\ndefault_ttl: 1d\ngroups: [{name: g}]\nmemberships: [{group: g, subject: [" + subjects + "]}]\ngrants:\n"
	for _, resource := range resources {
		content += "- {group: g, actions: read, resource: " + resource + "}\n"
	}
	return content
}

func TestConcurrentAppliesEndInOneOfTheirFiles(t *testing.T) {
	f := newApplyFixture(t)
	for range 5 {
		f.expectCommand(0, formatTeamFile("x", "u0", "a"), "apply - --prune")
		var runs sync.WaitGroup
		for _, content := range []string{formatTeamFile("x", "u0, u1", "a"), formatTeamFile("x", "u0", "a", "b")} {
			runs.Go(func() { f.expectCommand(0, content, "apply - --prune") })
		}
		runs.Wait()
		if allowed := f.listAllowedQueries(); allowed != 0b10001 && allowed != 0b00011 {
			t.Fatalf("the allowed checks are %012b, expected those of one file", allowed)
		}
	}
}

func TestLockOfAnInterruptedRunIsTakenOverAndThenRefusesItsWrites(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f := newApplyFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	lock := manifest.NewLock(f.connectAs(""), "x", func() {})
	plan, err := lock.AcquireWithPlan(ctx, func() (*manifest.Plan, error) { return f.planFile(formatTeamFile("x", "u1", "a")), nil })
	cancel() // This ends the heartbeat.
	testutil.RequireNoError(t, err)
	f.applyFile(formatTeamFile("x", "u0", "a"), "--prune", "waiting for another run")
	if _, err := plan.Apply(t.Context(), lock); err == nil || !strings.Contains(err.Error(), "has taken over") {
		t.Errorf("the error is %v, expected the loss of the lock", err)
	}
	testutil.RequireEqual(t, "allowed checks", f.listAllowedQueries(), 1)
}

func TestTakeOwnershipMovesMembershipsAndGrants(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(formatTeamFile("first", "u0, u1, u2", "a", "b"), "")
	f.runCommands("group add-member g u2 --ttl 1h")
	before := f.listAllowedQueries()
	f.applyFile(formatTeamFile("second", "u0, u1, u2", "a", "b"), "--take-ownership", `the owner "first" keeps`)
	testutil.RequireEqual(t, "allowed checks", f.listAllowedQueries(), before)
	f.applyFile(formatTeamFile("second", "u0", "a"), "--prune", "subject=u2 is deleted, but another owner's record keeps the member")
	f.expectDenied("u1 read a", "u0 read b")
}

func TestPrunedDefinitionKeepsItsOwner(t *testing.T) {
	f := newApplyFixture(t)
	const definitions = "\naction_sets: [{name: s, actions: read}]\nconditions: [{name: c, expression: 'true'}]"
	f.applyFile("owner: first"+definitions, "")
	f.runCommands("grant u0 --action-set s a --ttl 1h", "grant u0 read b --condition c --ttl 1h")
	f.applyFile("owner: first", "--prune")
	f.expectCommand(2, "owner: second"+definitions, "apply -", "line 2: action_set s belonged to", "line 3: condition c belonged to")
	f.expectDenied("u0 read a", "u0 read b")
	f.applyFile("owner: first"+definitions, "", "gives its actions to the earlier grants", "restores the earlier grants")
}

func TestOtherOwnersObjectsDoNotBlockARemoval(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile("owner: other\nconditions: [{name: c, expression: 'true'}]", "")
	const format = fileHeader + "grants:\n- {subject: [%s], actions: read, resource: a}\n" +
		"- {subject: u2, actions: b, resource: b, condition: c}"
	f.applyFile(fmt.Sprintf(format, "u0, u1"), "")
	f.applyFile("owner: other\naction_sets: [{name: read, actions: write}]", "--prune")
	testutil.RequireNoError(t, f.server.AdvanceTime(13*time.Hour))
	f.applyFile(fmt.Sprintf(format, "u0"), "--prune", "2 to update, 1 to delete")
	f.expectCommand(2, fmt.Sprintf(format, "u0, u1"), "apply -", "line 4: grant subject=u1")
}

func TestDeclaredGroupBelongsToTheTenantOfTheSameFile(t *testing.T) {
	f := newApplyFixture(t)
	const format = fileHeader + "roles: [{role: issuer, subject: t, scopes: [{resource: 'acme/**', max_ttl: %s, name_prefix: acme.}]}]\n"
	f.applyFile(fmt.Sprintf(format, "1h")+"groups: [{name: acme.a}]", "")
	f.applyFile(fmt.Sprintf(format, "2h")+"groups: [{name: acme.a}, {name: acme.b}]", "")
	groups := strings.ToLower(strings.ReplaceAll(f.expectCommand(0, "", "group list --json"), "_", ""))
	testutil.RequireEqual(t, "groups of the tenant", strings.Count(groups, `"belongstotenant":true`), 2)
}

func TestApplyReportsAnEntitlementWhoseAuthorHasLeft(t *testing.T) {
	for _, commandLine := range []string{"role remove author issuer", "role remove author issuer --scope a", "suspend-subject author"} {
		t.Run(commandLine, func(t *testing.T) {
			f, content := newApplyFixture(t), fmt.Sprintf(authorityFormat, "read")
			f.runCommands("role add author issuer --scope a --scope b --max-ttl 1d")
			definition := &pb.Entitlement{Name: "e", Resource: "a", Actions: []string{"read"}, Requesters: &pb.Principals{Subjects: []string{"u0"}}}
			_, err := f.connectAs("author").CreateEntitlement(t.Context(), &pb.CreateEntitlementRequest{Entitlement: definition, GrantsAtOnce: true})
			testutil.RequireNoError(t, err)
			f.applyFile(content, "", "= entitlement e")
			f.runCommands(commandLine)
			f.expectCommand(2, content, "apply -", `entitlement e refuses all requests, because its author "author"`)
			f.applyFile(content, "--restore-revoked", "-/+ entitlement e")
			f.requestAccess("u0")
			f.runCommands("check u0 read a")
		})
	}
}

func TestApplyJudgesAnAuthorByTheRolesAfterTheRun(t *testing.T) {
	const entitlementFormat = fileHeader +
		"entitlements: [{name: e, resource: a, actions: read, required_approvals: 0, requesters: {subjects: u0}, max_ttl: %[1]s}]\n"
	const format = entitlementFormat + "roles: [{role: issuer, subject: author, scopes: [{resource: a, max_ttl: %[1]s}]}]"
	f := newApplyFixture(t)
	f.runCommands("role add author issuer --scope a --max-ttl 1d")
	definition := &pb.Entitlement{Name: "e", Resource: "a", Actions: []string{"read"}, Requesters: &pb.Principals{Subjects: []string{"u0"}}}
	_, err := f.connectAs("author").CreateEntitlement(t.Context(), &pb.CreateEntitlementRequest{Entitlement: definition, GrantsAtOnce: true})
	testutil.RequireNoError(t, err)
	f.applyFile(fmt.Sprintf(entitlementFormat, "2h"), "")
	f.runCommands("role remove author issuer")
	f.applyFile(fmt.Sprintf(format, "2h"), "", "+ role")
	f.applyFile(fmt.Sprintf(format, "1h"), "")
	f.requestAccess("u0")
	f.runCommands("check u0 read a")

	f.runCommands("role remove author issuer")
	f.expectCommand(2, fmt.Sprintf(format, "1h"), "apply -", "role issuer subject=author is omitted")
	f.applyFile(fmt.Sprintf(format, "1h"), "--restore-revoked", "+ role")
	f.expectCommand(2, fmt.Sprintf(entitlementFormat, "1h"), "apply - --prune", "entitlement e refuses all requests")
}
