package deployment

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueUpdateIsAdmittedDuringASlowRestartOfACheckReplica(t *testing.T) {
	voters := []string{"east-0", "east-1", "north-0", "north-1", "west-0"}
	var isAdmitted bool
	synctest.Test(t, func(t *testing.T) {
		restartEnd := time.Now().Add(4 * time.Minute)
		isAdmitted = waitForSpareVoter(t.Context(), "north", voters, []string{"east-2"}, func(node string) error {
			isRestarting := node == "east-2" && time.Now().Before(restartEnd) || node == "east-1" && time.Now().After(restartEnd)
			return map[bool]error{true: errVoterStopped}[node == "west-0" || isRestarting]
		}) == nil
	})
	testutil.ExpectFailure(t, "two releases", func() error {
		return map[bool]error{true: errors.New("two releases can restart a voter beside a stopped one")}[isAdmitted]
	})
}
