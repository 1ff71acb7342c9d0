package actionsets_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

const editorDelegationFormat = `delegate {parent_grant_id: %q subject: %q resource: "docs/a" action_sets: "editor"}`

// newFormat3Delegation returns a cluster of format 3, in which alice has delegated the action set "editor" to bob.
func newFormat3Delegation(t *testing.T) (f *statetest.Fixture, delegation *pb.Grant) {
	f = statetest.NewFixtureOfFormat(t, migration.Format3)
	f.RunWrite("admin", `put_action_set {name: "editor" actions: ["read", "write"]}`)
	return f, f.RunWrite("alice", editorDelegationFormat, f.IssueGrant("alice", statetest.LastingTTL).GrantId, "bob").Grant
}

// migrateDelegations does what the leader does after an upgrade.
func migrateDelegations(f *statetest.Fixture) (writeCount int, unverifiedIDs []string) {
	f.RaiseFormat(migration.Format5)
	for progress := (queries.DelegationMigration{}); !progress.IsFinished; {
		next, requests, err := queries.AdvanceDelegationMigration(f.NewReader(), progress)
		testutil.RequireNoError(f, err)
		for _, request := range requests {
			request.OperationId = f.NewID()
			f.ExpectWrite("admin", &pb.Write{Operation: &pb.Write_MigrateDelegations{MigrateDelegations: request}}, statetest.Succeeded)
			unverifiedIDs = append(unverifiedIDs, request.UnverifiedGrantIds...)
		}
		progress, writeCount = next, writeCount+len(requests)
	}
	return writeCount, unverifiedIDs
}

func TestDelegationOfFormat3LosesARemovedAction(t *testing.T) {
	f, _ := newFormat3Delegation(t)
	_, unverifiedIDs := migrateDelegations(f)
	testutil.RequireEqual(t, "unverified count", len(unverifiedIDs), 0)
	f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
	f.RunWrite("admin", `remove_actions {name: "editor" actions: "read"}`)
	f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
	writeCount, _ := migrateDelegations(f)
	testutil.RequireEqual(t, "write count of the next leader", writeCount, 0)
}

func TestMigrationAnnouncesAnActionThatWasRemovedEarlier(t *testing.T) {
	f, _ := newFormat3Delegation(t)
	f.RaiseFormat(migration.Format4)
	f.RunWrite("admin", `delete_action_set {name: "editor"}`)
	earlier, query := f.Machine.GetSummary().GetHorizon(), model.Query{Subject: "bob", Action: "read", Resource: "docs/a"}
	migrateDelegations(f)

	page, _ := f.ExportAudit(0)
	record := page.Records[len(page.Records)-2]
	testutil.RequireEqual(t, "the change can end the allow", model.CanEndAllow(record.Calls[0].Events[0].Change, query), true)
	denial := f.DecideCheck("bob", "docs/a")
	testutil.RequireEqual(t, "reason", denial.Reason, pb.Reason_NO_GRANT)
	testutil.RequireEqual(t, "the denial awaits the migration's release", denial.ChangedIndex >= record.Index, true)
	testutil.RequireEqual(
		t,
		"reason at an earlier index",
		f.Machine.GetIndex().Decide(query, earlier, f.GetInterval()).Reason,
		pb.Reason_ALLOWED,
	)
}

func TestMigrationListsTheDelegationsWhoseAuditRecordsExpired(t *testing.T) {
	f, old := newFormat3Delegation(t)
	revoked := f.RunWrite("alice", editorDelegationFormat, old.ParentGrantId, "revoked").Grant
	f.SkipDays(100)
	f.IssueGrant("other", time.Hour)
	f.RunWrite("alice", editorDelegationFormat, old.ParentGrantId, "recent")
	f.ExpectWrite("admin", f.NewRevoke(revoked), statetest.Succeeded)
	_, unverifiedIDs := migrateDelegations(f)
	testutil.RequireEqual(t, "unverified IDs", fmt.Sprint(unverifiedIDs), fmt.Sprint([]string{old.GrantId}))

	const manualFormat = `migrate_delegations {delegations {grant_id: %q action_sets: %q}}`
	f.RunWrite("admin", `remove_actions {name: "editor" actions: "read"}`)
	f.ExpectRefusal("admin", apierror.NotFound, manualFormat, old.GrantId, "editr")
	f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
	f.RunWrite("admin", manualFormat, old.GrantId, "editor")
	f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
	f.ExpectCheck("recent", "docs/a", pb.Reason_NO_GRANT)
}

// The two clusters get the same writes. One has had format 5 from its start, and the other migrates from format 3.
func TestMigratedDelegationsDecideAsNewOnesDo(t *testing.T) {
	const delegationCount, nameCount = 2000, 4
	listDecisions := func(f *statetest.Fixture) (reasons []pb.Reason) {
		for number := range delegationCount * nameCount {
			query := model.Query{Subject: fmt.Sprint("user", number/nameCount), Action: fmt.Sprint("a", number%nameCount), Resource: "docs"}
			reasons = append(reasons, f.Machine.GetIndex().Decide(query, f.Machine.GetSummary().GetHorizon(), f.GetInterval()).Reason)
		}
		return reasons
	}
	runHistory := func(format migration.Format) (reasons []pb.Reason, writeCount int) {
		f, random := statetest.NewFixtureOfFormat(t, format), rand.New(rand.NewPCG(1, 0))
		for set := range nameCount {
			f.RunWrite("admin", `put_action_set {name: "s%d" actions: ["a%[1]d", "a%d"]}`, set, (set+1)%nameCount)
		}
		grants := []*pb.Grant{
			f.RunWrite("admin", `grant {subject: "root" resource: "docs" actions: "*" ttl {seconds: 60} delegation_depth: 4}`).Grant,
		}
		for number := range delegationCount {
			parent := grants[random.IntN(len(grants))*random.IntN(2)]
			action, set := fmt.Sprintf(`actions: "a%d" `, random.IntN(nameCount)), fmt.Sprintf(`action_sets: "s%d"`, random.IntN(nameCount))
			write := f.ParseWrite(`delegate {parent_grant_id: %q subject: "user%d" resource: "docs" delegation_depth: %d %s}`,
				parent.GrantId, number, parent.DelegationDepth-1, []string{action, set, action + set}[random.IntN(3)])
			if created := f.ApplyWrites(parent.Subject, write)[0].Grant; created.GetDelegationDepth() > 0 {
				grants = append(grants, created)
			}
		}
		f.RunWrite("admin", `remove_actions {name: "s0" actions: "a0"}`)
		listDecisions(f) // This fills the caches of the check index.
		writeCount, _ = migrateDelegations(f)
		for _, change := range []string{`remove_actions {name: "s1" actions: "a2"}`, `put_action_set {name: "s0" actions: "a0"}`} {
			f.RunWrite("admin", "%s", change)
			reasons = append(reasons, listDecisions(f)...)
		}
		f.ReopenMachine(state.Options{})
		return append(reasons, listDecisions(f)...), writeCount
	}
	expected, _ := runHistory(migration.Format5)
	actual, writeCount := runHistory(migration.Format3)
	testutil.RequireEqual(t, "the migration took several writes", writeCount > 2, true)
	for position := range expected {
		testutil.RequireEqual(t, fmt.Sprint("decision ", position), actual[position], expected[position])
	}
}
