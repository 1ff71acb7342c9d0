package groups_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestKnownIssueResumedImportFillsAGroupWhoseNameWasReusedInFormat5(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.ExpectWrite("admin", f.NewImport("first", time.Hour), statetest.Succeeded)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.RunWrite("admin", `create_group {group: "sre" reuse_name: true}`)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format6)})
	row := f.ParseWrite(`add_member {group: "sre" subject: "bob" expires_at {%s} import_options {}}`, f.Now.Add(time.Hour).ToProto())
	result := f.ApplyEntry(f.NewEntry(statetest.NewCaller("admin"), row)).Results[0].Writes[0]
	testutil.ExpectFailure(t, "the row of the former group", func() error {
		if result.Error == nil {
			return errors.New("the row of the former group has created a membership")
		}
		return nil
	})
}
