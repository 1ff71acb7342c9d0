package replay

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayRecordsTheImportedRowsThatAnyRemovalEnded(t *testing.T) {
	importRows := func(f *statetest.Fixture) (areImported [4]bool) {
		f.RunWrite("admin", `create_group {group: "sre"}`)
		for index, row := range []string{
			`grant {subject: "alice" resource: "docs" actions: "read"`, `grant {group: "sre" resource: "docs" actions: "read"`,
			`add_member {group: "sre" subject: "alice"`, `add_member {group: "sre" subject: "bob"`,
		} {
			write := f.ParseWrite(row+` expires_at {%v} import_options {include_revoked_subjects: true}}`, statetest.NewTimestamp(time.Hour))
			areImported[index] = f.ApplyWrites("admin", write)[0].GetError().GetReason() == apierror.AlreadyImported
		}
		return areImported
	}
	for removal, expected := range map[string][4]bool{
		`revoke_subject {subject: "alice"}`:             {true, false, true, false},
		`suspend_subject {subject: "bob"}`:              {false, false, false, true},
		`remove_member {group: "sre" subject: "alice"}`: {false, false, true, false},
		`delete_group {group: "sre"}`:                   {false, true, true, true},
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		importRows(lost)
		lost.RunWrite("admin", "%s", removal)
		recoverHistory(lost, own)
		own.ApplyWrites("admin", own.NewReinstatement("bob"))
		testutil.RequireEqual(t, "imported rows after "+removal, importRows(own), expected)
	}
}
