package backup

import (
	"bytes"
	"slices"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/tables"
)

func TestProviderCanOffboardAUserThatTheBackupLacks(t *testing.T) {
	lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	var exports [][]byte
	for revision, name := range []string{"erin", "dana"} {
		runAdminWrites(lost, formatNamedUserWrite("u", name, name, true, revision))
		exports = append(exports, exportHistory(lost).Bytes())
	}
	acceptDataLoss(own)
	for _, export := range slices.Backward(slices.Repeat(exports, 2)) {
		_, err := ReplayAudit(t.Context(), stateCluster{own}, bytes.NewReader(export))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "users", describeUsers(own), "dana active=true")
	}
	own.AcceptGrantsAsRecovery()
	isReused := func() bool { return own.Machine.GetSummary().Access.GetReuse("dana").Index != 0 }
	testutil.RequireEqual(t, "dana is reused before the new hire", isReused(), false)
	runAdminWrites(own, `deprovision {kind: USER entry_id: "u"}`, formatUserWrite("v", "2", true, 0))
	testutil.RequireEqual(t, "dana is reused", isReused(), true)
}

func TestReplayOfALongerExportOffboardsARecreatedUser(t *testing.T) {
	for offboarding, expectedUsers := range map[string]string{
		`deprovision {kind: USER entry_id: "u"}`: "", formatUserWrite("u", "1", false, 1): "dana active=false",
	} {
		lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
		runAdminWrites(lost, formatUserWrite("u", "1", true, 0))
		shorter := exportHistory(lost).Bytes()
		runAdminWrites(lost, offboarding)
		acceptDataLoss(own)
		for _, export := range [][]byte{shorter, exportHistory(lost).Bytes(), shorter} {
			_, err := ReplayAudit(t.Context(), stateCluster{own}, bytes.NewReader(export))
			testutil.RequireNoError(t, err)
		}
		testutil.RequireEqual(t, "users", describeUsers(own), expectedUsers)
	}
}
