package bench

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestStormOutageReissuesRevokesAndBursts(t *testing.T) {
	target, options := newFakeTarget(), newTestOptions(t, StormOutage)
	options.Workload.WriteRate = 0
	options.Faults = []Fault{{Name: "none", Inject: func(context.Context) ([]string, func(context.Context) error, error) {
		return nil, func(context.Context) error { return nil }, nil
	}}}
	result := requireRun(t, target, options)
	testutil.RequireEqual(t, "violations", strings.Join(result.Violations, "\n"), "")
	testutil.RequireEqual(t, "the fault lasts until the end", result.Faults[0].RepairSecond >= options.Workload.Duration.Seconds(), true)

	isGranted, revokedCount := map[[2]string]bool{}, 0
	for _, g := range target.byID {
		isGranted[[2]string{g.Subject, g.Resource}] = true
		if g.RevokedIndex != 0 {
			testutil.RequireEqual(t, "a revoked grant is delegable", g.DelegationDepth > 0, true)
			revokedCount++
		}
	}
	reissuedCount := len(target.byID) - len(isGranted)
	if reissuedCount < 380 || reissuedCount > 560 || revokedCount < 30 || result.CheckCount < 3300 {
		t.Errorf("%d reissued grants, %d revokes and %d checks, expected about 500, 70, and 3,000 plus a burst of 500",
			reissuedCount, revokedCount, result.CheckCount)
	}
}

func TestOutageExcusesOnlyTheFailoverAndTheBurst(t *testing.T) {
	workload, err := NewWorkload(StormOutage)
	testutil.RequireNoError(t, err)
	var site SiteMeasurement
	for second := range 240 {
		site.Series = append(site.Series, SecondMeasurement{Second: second, FailedCheckCount: 1, RevokeMax: Milliseconds(1000 - second)})
	}
	result := summarizeOutage(workload.getOutageSchedule(), []SiteMeasurement{site, site})
	var endSeconds []int
	for _, phase := range result.Phases {
		endSeconds = append(endSeconds, phase.EndSecond)
	}
	testutil.RequireEqual(t, "ends of the phases", fmt.Sprint(endSeconds), "[134 137 179 185 186 240]")
	testutil.RequireEqual(t, "failed check count", result.FailedCheckCount, 2*(42+54))
	testutil.RequireEqual(t, "longest revoke", result.RevokeMax, 1000-137)
}
