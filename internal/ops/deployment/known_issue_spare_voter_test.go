package deployment

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueUpdateIsAdmittedWhileAnotherRestartsItsCheckReplica(t *testing.T) {
	// The check replica east-2 restarts first, and the hook is not given its name.
	const checkReplicaRestartTime = 32 * time.Second
	voters := []string{"east-0", "east-1", "north-0", "north-1", "west-0"}
	var isAdmitted bool
	synctest.Test(t, func(t *testing.T) {
		restartTime := time.Now().Add(time.Hour)
		checkReadiness := func(voter string) error {
			return map[bool]error{true: errVoterStopped}[voter == "west-0" || voter == "east-1" && time.Now().After(restartTime)]
		}
		testutil.RequireNoError(t, waitForSpareVoter(t.Context(), "east", voters, checkReadiness))
		restartTime = time.Now().Add(checkReplicaRestartTime)
		isAdmitted = waitForSpareVoter(t.Context(), "north", voters, checkReadiness) == nil
	})
	testutil.ExpectFailure(t, "two releases", func() error {
		return map[bool]error{true: errors.New("two releases restart a voter beside a stopped one")}[isAdmitted]
	})
}
