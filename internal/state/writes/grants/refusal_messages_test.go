package grants_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestGroupAsSubjectAndActionSetAsActionAreRefusedOnlyWhileTheyExist(t *testing.T) {
	const (
		scope       = ` resource: "a" ttl {seconds: 60}}`
		entitlement = `create_entitlement {entitlement {name: "e" resource: "a" `
	)
	for format, expected := range map[string]string{
		`grant {subject: "group:eng" actions: "read"` + scope:                              "--group",
		`grant {subject: "team:eng#member" actions: "read"` + scope:                        "--group",
		`grant {subject: "bob" actions: ["read", "editor"]` + scope:                        "--action-set",
		`delegate {parent_grant_id: "PARENT" subject: "Group:eng" actions: "read"` + scope: "--group",
		`delegate {parent_grant_id: "PARENT" subject: "bob" actions: "editor"` + scope:     "--action-set",
		`add_member {group: "all" subject: "group:eng" ttl {seconds: 60}}`:                 "--member-group",
		`grant {subject: "group:eng#member" actions: "read" resource: "a" IMPORT}`:         "--group",
		`grant {subject: "bob" actions: "editor" resource: "a" IMPORT}`:                    "--action-set",
		entitlement + `actions: "editor" requesters {subjects: "bob"}}}`:                   "--action-set",
		entitlement + `actions: "read" requesters {subjects: "group:eng"}}}`:               "stored group",
	} {
		for _, condition := range []string{"existing", "deleted", "format 4"} {
			f := statetest.NewFixture(t)
			if condition == "format 4" {
				f = statetest.NewFixtureOfFormat(t, migration.Format4)
			}
			parent := f.RunWrite("admin", `grant {subject: "admin" actions: "*" resource: "**" ttl {seconds: 600} delegation_depth: 1}`).Grant
			write := strings.NewReplacer("PARENT", parent.GrantId,
				"IMPORT", fmt.Sprintf("expires_at {seconds: %d} import_options {}", f.Now.Add(time.Hour).ToProto().Seconds)).Replace(format)
			f.RunWrite("admin", `create_group {group: "all"}`)
			f.RunWrite("admin", `create_group {group: "eng"}`)
			f.RunWrite("admin", `put_action_set {name: "editor" actions: "write"}`)
			if condition == "deleted" {
				f.RunWrite("admin", `delete_group {group: "eng"}`)
				f.RunWrite("admin", `delete_action_set {name: "editor"}`)
			}
			if condition == "existing" {
				f.ExpectWrite("admin", f.ParseWrite("%s", write), apierror.FailedPrecondition, expected)
			} else {
				f.RunWrite("admin", "%s", write)
			}
		}
	}
}

func TestActionThatIsKnownToBeOneMayHaveTheNameOfASet(t *testing.T) {
	f := statetest.NewFixture(t)
	parent := f.IssueGrant("alice", time.Hour)
	f.RunWrite("admin", `put_action_set {name: "read" actions: "get"}`)
	f.DelegateGrant(parent, "job")
	f.RunWrite("admin", `put_action_set {name: "read" actions: ["get", "read"]}`)
	f.IssueGrant("bob", time.Hour)
}

func TestRefusalNamesTheLeastRoleThatMayGrant(t *testing.T) {
	for format, role := range map[migration.Format]string{migration.Format4: `"admin"`, migration.Format5: `"issuer"`} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.ExpectWrite("alice", f.NewGrant("bob", time.Hour), apierror.PermissionDenied, "needs the role "+role)
	}
}
