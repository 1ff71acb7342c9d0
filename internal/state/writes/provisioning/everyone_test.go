package provisioning_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestGrantToEveryoneExcludesSuspendedSubjects(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		f.RunWrite("admin", `grant {group: "*" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`)
		putActiveUser(f, "u", "", "ann", 0)
		agentCopy := f.CopyScope("docs/**")
		expectReasons := func(expected pb.Reason) {
			f.Helper()
			agentCopy.ApplyNewEntries()
			horizon := f.Machine.GetSummary().GetHorizon()
			for subject, reason := range map[string]pb.Reason{
				"ann": expected, "aNN": expected, "svc": expected, "SVC": pb.Reason_ALLOWED, "bob": pb.Reason_ALLOWED,
			} {
				query := model.Query{Subject: subject, Action: "read", Resource: "docs/a"}
				for _, copied := range []*statetest.ScopedCopy{agentCopy, f.CopyScope("docs/**")} {
					testutil.RequireEqual(f, "reason of "+subject+" in a copy", copied.Index.Decide(query, horizon, f.GetInterval()).Reason, reason)
				}
				f.ExpectCheck(subject, "docs/a", reason)
				request := &pb.ListResourcesRequest{Subject: subject, Action: "read"}
				listed, err := f.NewReader().ListResources(statetest.NewCaller("admin"), request, f.GetInterval())
				testutil.RequireNoError(f, err)
				testutil.RequireEqual(f, subject+" has a resource", len(listed.Resources) > 0, reason == pb.Reason_ALLOWED)
			}
		}
		for revision := 2; revision <= 6; revision += 2 {
			f.RunWrite("admin", statetest.Deactivation)
			f.ExpectWrite("admin", f.NewSuspension("svc"), statetest.Succeeded)
			if !hasRule && revision == 2 {
				expectReasons(pb.Reason_ALLOWED)
				f.RaiseFormat(migration.Format6)
			}
			expectReasons(pb.Reason_REVOKED)
			putActiveUser(f, "u", "", "ann", revision)
			f.ExpectWrite("admin", f.NewReinstatement("svc"), statetest.Succeeded)
			expectReasons(pb.Reason_ALLOWED)
		}
		index := f.ExpectWrite("admin", f.NewSuspension("svc"), statetest.Succeeded).Index
		for range 2 {
			decision := f.DecideCheck("svc", "docs/a")
			testutil.RequireEqual(f, "reason", decision.Reason, pb.Reason_REVOKED)
			testutil.RequireEqual(f, "changed index", decision.ChangedIndex, index)
			f.ReopenMachine(state.Options{})
		}
	})
}
