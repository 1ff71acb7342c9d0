package queries_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownMismatch marks a test in which the value called name is knownValue instead of expected.
func expectKnownMismatch[Value comparable](t *testing.T, name string, actual, expected, knownValue Value) {
	t.Helper()
	testutil.ExpectFailure(t, fmt.Sprintf("%s = %#v,", name, knownValue), func() error {
		if actual != expected {
			return fmt.Errorf("%s = %#v, expected %#v", name, actual, expected)
		}
		return nil
	})
}

// After a restore, a past lookup of an earlier time is refused, although the audit log has every record up to that time.
func TestKnownIssuePastLookupIsRefusedAfterARestore(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", grantFormat, `subject: "alice"`)
	request := &pb.ListSubjectsRequest{Action: "read", Resource: "docs/a", At: advancePastLookupTime(f)}
	f.RestoreState(0)
	f.AcceptGrantsAsRecovery()
	testutil.ExpectFailure(t, "the cluster has had a data loss", func() error {
		_, err := f.NewReader().ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
		return err
	})
}
