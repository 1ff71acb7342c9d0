package backup

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueReplayedSuspensionOfALostUserIsExact(t *testing.T) {
	lost, own := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	runAdminWrites(lost, formatNamedUserWrite("u", "Dana", "Dana", true, 0), `suspend_subject {subject: "Dana"}`)
	testutil.RequireEqual(t, "dana is refused before the loss", lost.Machine.GetSummary().Access.IsSuspendedInAnyCase("dana"), true)
	recoverHistory(lost, own)
	testutil.ExpectFailure(t, "is accepted", func() error {
		if !own.Machine.GetSummary().Access.IsSuspendedInAnyCase("dana") {
			return errors.New("the lowercase subject of the suspended user is accepted")
		}
		return nil
	})
}
