package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssuePastLookupRefusesATimeBetweenTwoDataLosses(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `subject: "alice"`)
	restoreState := func() {
		f.RestoreState(0)
		f.AcceptGrantsAsRecovery()
		f.AdvanceTime(time.Minute)
	}
	restoreState()
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", At: advancePastLookupTime(f)}
	f.AdvanceTime(time.Minute) // The second backup has every write until long after that time.
	restoreState()
	testutil.ExpectFailure(t, "data loss", func() error {
		_, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
		return err
	})
}
