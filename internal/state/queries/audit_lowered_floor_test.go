package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestSearchByTimeFindsEventsAfterTheFloorWasLowered(t *testing.T) {
	f := statetest.NewFixture(t)
	f.AdvanceTime(2 * time.Hour)
	f.ExpectWrite("admin", f.NewAddRole("alice", "admin"), statetest.Succeeded)
	before := f.Now.Add(-10 * time.Minute).ToProto()
	f.RestoreState(f.Now.Add(-time.Hour))
	f.AcceptGrantsAsRecovery()
	for expected, request := range map[string]*pb.QueryAuditRequest{"add_role:alice": {StartTime: before}, "": {EndTime: before}} {
		request.Subject, request.SecurityOnly = "alice", true
		testutil.RequireEqual(t, "events", f.QueryAudit("auditor", request), expected)
	}
}
