package replay

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayRecreatesTheEntryOfAHandedOverGroup(t *testing.T) {
	creation, rename, reuse := formatGroupWrite("e", "sre", 0), formatGroupWrite("e", "dba", 1), formatGroupWrite("f", "sre", 0)
	const deletion = `deprovision {kind: GROUP entry_id: "e"}`
	for name, test := range map[string]struct {
		storedGroup   string
		lostWrites    []string
		expectedNames string
	}{
		"creation":           {"sre", []string{creation}, "sre"},
		"rename and reuse":   {"sre", []string{creation, rename, reuse}, "dba"},
		"deletion and reuse": {"sre", []string{creation, deletion, reuse}, ""},
		"admin's deletion":   {"sre", []string{creation, `delete_group {group: "sre"}`}, ""},
		"no handover":        {"other", []string{creation, rename}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				f.RunWrite("admin", `create_group {group: %q}`, test.storedGroup)
			})
			runAdminWrites(lost, test.lostWrites...)
			acceptDataLoss(own)
			for range 2 {
				testutil.RequireNoError(t, replayHistory(lost, own))
				testutil.RequireEqual(t, "groups", describeEntryNames(t, own, pb.DirectoryEntry_GROUP), test.expectedNames)
			}
		})
	}
}
