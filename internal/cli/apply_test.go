package cli_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/cli"
	"polaris.example/grantd/internal/dev/testserver"
	"polaris.example/grantd/internal/ops/importer"
)

const exampleFilePath = "../../docs/examples/payments.yaml"

// applyFixture runs commands against a test server.
type applyFixture struct {
	*testing.T
	server  *testserver.Server
	address string
	example string
}

func newApplyFixture(t *testing.T) *applyFixture {
	t.Parallel()
	server, err := testserver.New(slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	return startApplyFixture(t, server)
}

func startApplyFixture(t *testing.T, server *testserver.Server) *applyFixture {
	var err error
	var listeners [2]net.Listener
	for index := range listeners {
		listeners[index], err = new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	isStopped := make(chan struct{})
	go func() { _ = server.Serve(ctx, listeners[0], listeners[1]); close(isStopped) }()
	t.Cleanup(func() { cancel(); <-isStopped })
	example, err := os.ReadFile(exampleFilePath)
	testutil.RequireNoError(t, err)
	return &applyFixture{t, server, listeners[0].Addr().String(), string(example)}
}

// expectCommand returns both outputs of a command, which must contain each of fragments.
func (f *applyFixture) expectCommand(exitCode int, input, commandLine string, fragments ...string) string {
	f.Helper()
	arguments := strings.Fields(commandLine)
	if arguments[0] != "test" {
		// The default timeout would assert a speed of the server, which shares its process with all parallel tests.
		arguments = append(arguments, "--plaintext", "--endpoint", f.address, "--timeout", "2m")
	}
	var output strings.Builder
	if actual := cli.Run(arguments, strings.NewReader(input), &output, &output); actual != exitCode {
		f.Fatalf("%s: the exit code is %d, expected %d:\n%s", commandLine, actual, exitCode, &output)
	}
	for _, fragment := range fragments {
		if !strings.Contains(output.String(), fragment) {
			f.Fatalf("%s: the output lacks %q:\n%s", commandLine, fragment, &output)
		}
	}
	return output.String()
}

func (f *applyFixture) runCommands(commandLines ...string) {
	f.Helper()
	for _, commandLine := range commandLines {
		f.expectCommand(0, "", commandLine)
	}
}

func (f *applyFixture) expectDenied(queries ...string) {
	f.Helper()
	for _, query := range queries {
		f.expectCommand(1, "", "check "+query)
	}
}

// expectNoWrite compares the audit log before and after run.
func (f *applyFixture) expectNoWrite(run func()) {
	f.Helper()
	events := f.expectCommand(0, "", "audit list")
	run()
	testutil.RequireEqual(f, "audit events", f.expectCommand(0, "", "audit list"), events)
}

// applyFile also requires that a second run writes nothing.
func (f *applyFixture) applyFile(content, flags string, fragments ...string) {
	f.Helper()
	f.expectCommand(0, content, "apply - "+flags, fragments...)
	f.expectNoWrite(func() { f.expectCommand(0, content, "apply - --exit-code "+flags, "No changes") })
}

func (f *applyFixture) editExample(replacements ...string) string {
	f.Helper()
	for index := 0; index < len(replacements); index += 2 {
		if !strings.Contains(f.example, replacements[index]) {
			f.Fatalf("the example lacks %q", replacements[index])
		}
	}
	return strings.NewReplacer(replacements...).Replace(f.example)
}

func TestApplyCreatesAndChangesEveryKindOfItem(t *testing.T) {
	f := newApplyFixture(t)
	f.expectNoWrite(func() {
		f.expectCommand(1, f.example, "apply - --dry-run --exit-code", "+ group payments", "13 to create", "nothing was written")
	})
	f.applyFile(f.example, "")
	f.runCommands("check user:bob deploy services/payments/prod")
	f.expectDenied("user:alice deploy services/payments/prod")

	f.applyFile(f.editExample(
		"The payments team", "Payments", "user:lead", "user:chief", "[read, deploy]", "[deploy, list]", "== true", "== false",
		"actions: write", "actions: audit", "ttl: 7d", "ttl: 1d", "actions: deploy", "action_sets: deployer",
		"required_approvals: 1", "required_approvals: 2", "max_ttl: 12h", "max_ttl: 1h",
	), "", "~ action_set deployer\n    actions: read -> list", "-/+ grant group=payments resource=ledger/**\n    actions: write -> audit",
		"admins.subjects: user:lead -> user:chief", "-/+ membership group=on-call", "6 to update, 2 to replace")
	f.runCommands(`check user:alice audit ledger/a --context {"mfa":false}`)
	f.expectDenied(`user:alice write ledger/a --context {"mfa":false}`, "user:alice list services/payments/prod")
	f.applyFile(f.editExample("actions: admin", "action_sets: deployer"), "", "-/+ entitlement payments-db (ends its pending requests")
}

func TestPruneDeletesOnlyWhatTheFileOwns(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("group create shared", "grant --group shared read wiki --ttl 1d", "group add-member shared user:alice --ttl 1d",
		"grant user:carol read a --ttl 1d", "role add svc:other checker")
	const grants = "default_ttl: 1d\ngrants: [{subject: 'user:carol', actions: read, resource: b}]\n"
	f.applyFile("owner: other\nconditions: [{name: other, expression: 'true'}]\n"+grants, "")
	f.applyFile(f.editExample("memberships:", "memberships:\n  - {group: shared, subject: ['user:alice', 'user:dave']}",
		"grants:", "grants:\n  - {subject: 'user:carol', actions: read, resource: a}"), "")

	f.expectNoWrite(func() { f.expectCommand(0, "owner: payments", "apply -", "still in force: 16") })
	f.applyFile("owner: payments", "--prune", "16 to delete")
	f.runCommands("check user:alice read wiki", "check user:carol read a", "check user:carol read b", "condition get other")
	f.expectCommand(0, "", "role list", "svc:other")
	f.expectDenied("user:dave read wiki", "user:bob read services/payments/prod")
	f.applyFile(f.example, "--prune", "13 to create")
}

func TestFileDoesNotTakeTheItemsOfAnotherUnlessTold(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("group create a")
	f.applyFile("owner: first\ngroups: [{name: a}]", "", "= group a")
	f.expectCommand(2, "owner: second\ngroups: [{name: a}]", "apply -", `line 2: group a belongs to the file with the owner "first"`)
	f.applyFile("owner: second\ngroups: [{name: a}]", "--take-ownership", "owner: first -> second")
	f.applyFile("owner: first", "--prune", "No changes")
	f.applyFile("owner: second\nroles: [{role: admin, subject: 'test-server:admin'}]", "")
	f.expectCommand(2, "owner: second", "apply - --prune", "another admin must remove it")
}

func TestRecreatedGroupHasNoneOfItsFormerAccess(t *testing.T) {
	f := newApplyFixture(t)
	content := f.editExample("context.mfa == true", "context.mfa == true\n    required_groups: payments")
	f.applyFile(content, "")
	f.runCommands("group add-member payments user:mallory --ttl 1d", "grant --group payments read secrets --ttl 1d", "group delete payments")
	f.expectCommand(2, "owner: other\ngroups: [{name: payments}]", "apply - --take-ownership", "entitlement payments-db still names it")
	f.applyFile(content, "", "reuses the name of a deleted group", "-/+ entitlement payments-db", "payments (deleted) -> payments")
	f.runCommands(`check user:alice write ledger/a --context {"mfa":true}`)
	f.expectDenied("user:mallory read services/payments/test", "user:alice read secrets")
}

func TestInvalidFileChangesNothingAndNamesTheLine(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(f.example, "")
	f.runCommands("action-set put retired read", "action-set delete retired")
	f.expectNoWrite(func() {
		for addition, expected := range map[string]string{
			"{group: paymnets, actions: read, resource: a}":                  `line 24: grant group=paymnets resource=a: NOT_FOUND`,
			"{group: payments, actions: read, resource: a//b}":               "line 24: grant group=payments resource=a//b",
			"{group: payments, action: read, resource: a}":                   `line 24: unknown key "action"`,
			"{group: payments, actions: read, resource: a, condition: }":     "line 24: condition has no value",
			"{group: payments, actions: read, resource: a, ttl: 30}":         "line 24: ttl:",
			"{group: payments, actions: read, resource: a, resource: b}":     `line 24: mapping key "resource" already defined`,
			"{group: payments, actions: read, resource: **}":                 "line 24:",
			"{group: payments, actions: a, resource: a, expires_at: 1/2/40}": "line 24: expires_at:",
		} {
			f.expectCommand(2, f.editExample("grants:", "grants:\n  - "+addition, "user:alice", "user:eve"), "apply - --prune", expected)
		}
		f.expectCommand(2, f.editExample("  - name: on-call\n", "\n"), "apply - --prune", `there is no group "on-call"`)
		f.expectCommand(2, f.editExample("name: on-call", "name: payments"), "apply -", "line 8: group payments is already declared on line 5")
		f.expectCommand(2, f.editExample("== true", "=="), "apply -", "line 15: condition mfa")
		f.expectCommand(2, f.editExample("deployer", "retired"), "apply -", "line 11: action_set retired was deleted")
		f.expectCommand(2, "", "apply - --prune", "the file is empty")
	})
}

func TestRefusalThatDependsOnTheClusterLeavesASmallChangeUnapplied(t *testing.T) {
	f := newApplyFixture(t)
	f.runCommands("group create a", "group create b", "group add-member a --member-group b --ttl 1d")
	const content = "owner: x\ndefault_ttl: 1d\ngrants: [{subject: u, actions: read, resource: a}]\nmemberships: [{group: b, member_group: a}]"
	f.expectCommand(2, content, "apply -", "line 4: membership group=b member_group=a", "0 of 2 writes")
	f.expectDenied("u read a")
}

func TestApplyRenewsAtHalfOfTheTTLAndOmitsWhatHasEnded(t *testing.T) {
	f := newApplyFixture(t)
	end := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	content := f.editExample("grants:", "grants:\n  - {subject: guest, actions: read, resource: a, expires_at: "+end+"}")
	f.applyFile(content, "")
	testutil.RequireNoError(t, f.server.AdvanceTime(24*time.Hour))
	f.applyFile(content, "", "No changes", "line 24: grant subject=guest resource=a is omitted, because its end has passed")
	f.runCommands("suspend-subject user:bob")
	testutil.RequireNoError(t, f.server.AdvanceTime(15*24*time.Hour))
	f.applyFile(content, "", "1 to create, 3 to update", "its subject is suspended")
	testutil.RequireNoError(t, f.server.AdvanceTime(29*24*time.Hour))
	f.runCommands("check user:alice read services/payments/test")
}

func TestApplyOmitsAnotherSpellingOnlyIfItsSuspensionIgnoresCase(t *testing.T) {
	f := newApplyFixture(t)
	const content = "owner: x\ndefault_ttl: 1d\ngrants:\n  - {subject: user:bob, actions: read, resource: a}\n"
	f.applyFile(content, "")
	f.expectCommand(1, "", "suspend-subject user:Bob")
	f.expectCommand(1, "", "suspend-subject user:Eve@example.com")
	f.applyFile(content+"  - {subject: user:eve@example.com, actions: read, resource: a}", "", "No changes",
		"subject=user:eve@example.com resource=a is omitted, because its subject is suspended")
	f.runCommands("check user:bob read a")
}

func TestExpiredDenyRuleDoesNotDeleteALaterOneOfItsName(t *testing.T) {
	f := newApplyFixture(t)
	content := f.editExample("ttl: 3d", "expires_at: "+time.Now().Add(time.Hour).UTC().Format(time.RFC3339))
	f.applyFile(content, "--prune")
	testutil.RequireNoError(t, f.server.AdvanceTime(2*time.Hour))
	f.applyFile(content, "--prune", "No changes")
	f.runCommands("deny-rule put freeze read ** --ttl 1h")
	f.applyFile(content, "--prune", "No changes")
	f.expectDenied("user:bob read services/payments/a")
}

func TestApplyChangesTheScopesOfATenantAndTheDelegatesOfAnEntitlement(t *testing.T) {
	f := newApplyFixture(t)
	f.applyFile(f.example, "")
	content := f.editExample(`"svc:gateway"}`, `"svc:gateway", scopes: "services/**"}`, "max_ttl: 12h", "max_ttl: 12h, name_prefix: pay.",
		"required_approvals: 1", "required_approvals: 1\n    delegates: bot:*")
	f.applyFile(content, "", "delegates: + bot:*", "name_prefix: pay.", "scopes: + {resource: services/**}")
	f.applyFile(strings.Replace(content, "groups:\n", "groups:\n  - name: pay.bots\n", 1), "", "1 to create")
	f.applyFile(strings.Replace(content, "pay.", "payments.", 1), "", "1 to update")
	f.applyFile(f.example, "", "3 to update")
}

func TestSeedCanBeAConfigurationFile(t *testing.T) {
	f := newApplyFixture(t)
	testutil.RequireNoError(t, f.server.LoadSeed(t.Context(), exampleFilePath, importer.Format{}))
	f.runCommands("check user:bob read services/payments/a")
}

func TestApplyHandlesMoreItemsThanOneBatchOrPage(t *testing.T) {
	f := newApplyFixture(t)
	formatFile := func(action string) string {
		var content strings.Builder
		for index := range 2100 {
			fmt.Fprintf(&content, "  - {subject: u%d, actions: %s, resource: r}\n", index, action)
		}
		return "owner: x\ndefault_ttl: 1d\ngrants:\n" + content.String()
	}
	f.expectCommand(0, formatFile("read"), "apply -", "2100 to create")
	f.expectCommand(0, formatFile("write"), "apply -", "2100 to replace")
	f.expectCommand(0, formatFile("write"), "apply -", "No changes; 2100 unchanged")
	f.expectDenied("u2099 read r")
}

func TestApplyNeedsTheAdminRoleAndADryRunTheAuditorRole(t *testing.T) {
	f := newApplyFixture(t)
	tokenPath := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(tokenPath, []byte("subject=ci"), 0o600))
	f.expectCommand(2, f.example, "apply - --dry-run --token-file "+tokenPath, "auditor")
	f.runCommands("role add ci auditor")
	f.expectCommand(0, f.example, "apply - --dry-run --json --token-file "+tokenPath, `"action":"create","item":"group payments","line":5`)
	f.expectCommand(2, f.example, "apply - --token-file "+tokenPath, `needs the role "admin"`)
}

func TestAssertionsRunWithoutACluster(t *testing.T) {
	f := newApplyFixture(t)
	f.expectCommand(0, "", "test "+exampleFilePath, "5 passed, 0 failed")
	f.expectCommand(1, f.editExample("ttl: 3d", "ttl: 5d"), "test -",
		"line 51: user:alice deploy services/payments/prod is DENIED_BY_RULE, expected allow", "4 passed, 1 failed")
	f.expectCommand(2, "owner: x", "test -", `no list "tests"`)
	external := f.editExample("  - name: on-call\n", "")
	f.expectCommand(2, external, "test -", `there is no group "on-call"`)
	f.expectCommand(0, external+"fixtures:\n  groups: [{name: on-call}]", "test -", "5 passed")
}
