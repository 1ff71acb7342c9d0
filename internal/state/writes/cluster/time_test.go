package cluster_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAcceptTimeIsStoredAndMovesNoFloor(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ClockFailure = apierror.ClockDisagreement
	floor := f.Machine.GetSummary().Floor
	f.ExpectWrite("admin", f.NewAcceptTime(floor.Add(time.Hour)), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewAcceptTime(floor.Add(-time.Hour)), apierror.FailedPrecondition, "before the committed time floor")
	withoutTime := f.NewAcceptTime(0)
	withoutTime.GetAcceptTime().Time = nil
	f.ExpectWrite("admin", withoutTime, apierror.InvalidArgument, "time: is required")
	withoutComparison, outdated := f.NewAcceptTime(floor), f.NewAcceptTime(floor)
	withoutComparison.GetAcceptTime().ReferenceInterval = nil
	f.ExpectWrite("admin", withoutComparison, apierror.InvalidArgument, "reference_interval are required")
	outdated.GetAcceptTime().Time = floor.Add(2 * time.Minute).ToProto()
	f.ExpectWrite("admin", outdated, apierror.FailedPrecondition, "call GetStatus again")
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(t, "AcceptedTime", f.Machine.GetSummary().AcceptedTime, floor.Add(time.Hour))
	testutil.RequireEqual(t, "Floor", f.Machine.GetSummary().Floor, floor)
}

// A replica of version 0.1.0 does not know the operation, and records nothing for it.
func TestAcceptTimeChangesNothingInFormat1(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	before := f.Machine.GetSummary()
	f.ExpectWrite("admin", f.NewAcceptTime(f.Now), apierror.FailedPrecondition, "cluster format 2")
	testutil.RequireEqual(t, "AcceptedTime", f.Machine.GetSummary().AcceptedTime, 0)
	testutil.RequireEqual(t, "audit sequence", f.Machine.GetSummary().GetLastAuditSequence(), before.GetLastAuditSequence())
}

func TestAcceptTimeNeedsNoComparisonInFormat4(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	f.ExpectWrite("admin", f.NewAcceptTime(f.Now), statetest.Succeeded)
}
