package bench

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func newTestOptions(t *testing.T, name string) Options {
	t.Helper()
	workload, err := NewWorkload(name)
	if err != nil {
		t.Fatal(err)
	}
	workload.GrantCount, workload.CheckRate, workload.ConnectionCount = 1000, 5000, 3
	workload.WarmUp, workload.Duration, workload.ContendedShare = 100*time.Millisecond, 600*time.Millisecond, 0.02
	return Options{Workload: workload, ClockError: 50 * time.Millisecond, Progress: io.Discard}
}

func requireRun(t *testing.T, target Target, options Options) *Result {
	t.Helper()
	result, err := Run(t.Context(), target, options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestCorrectTargetPassesWithLostResponses(t *testing.T) {
	target, options := newFakeTarget(), newTestOptions(t, Polaris)
	target.dropsResponses = true
	options.HistoryFile = filepath.Join(t.TempDir(), "history")
	result := requireRun(t, target, options)
	if result.ViolationCount != 0 || result.UnknownWriteCount != 0 || result.FailedWriteCount == 0 {
		t.Errorf("%d violations, %d unresolved and %d failed writes, expected only failed writes\n%s",
			result.ViolationCount, result.UnknownWriteCount, result.FailedWriteCount, strings.Join(result.Violations, "\n"))
	}
	// The arrivals depend only on the seed, so these hold on a machine of any speed.
	if count := result.CheckCount; count < 2800 || count > 3200 || result.Sites[0].Checks.Count < result.Sites[1].Checks.Count*3/2 {
		t.Errorf("%d checks with %d at site a, expected about 3000 with two thirds at site a", count, result.Sites[0].Checks.Count)
	}
	if result.DeniedShare < 0.15 || result.DeniedShare > 0.4 || result.ContendedShare == 0 {
		t.Errorf("denied share %v and contended share %v, expected about 0.2 and more than 0", result.DeniedShare, result.ContendedShare)
	}
	verification, err := VerifyHistoryFiles(t.Context(), []string{options.HistoryFile})
	if err != nil {
		t.Fatal(err)
	}
	if verification.VerifiedCheckCount != result.VerifiedCheckCount ||
		verification.VerifiedReadCount < 1000 {
		t.Errorf(
			"the saved history has %d checks and %d reads, expected %d and every grant",
			verification.VerifiedCheckCount,
			verification.VerifiedReadCount,
			result.VerifiedCheckCount,
		)
	}
}

func TestWritesAreResolvedAfterAnOverload(t *testing.T) {
	target := newFakeTarget()
	target.overloadsWrites = true
	result := requireRun(t, target, newTestOptions(t, Polaris))
	if result.ViolationCount != 0 || result.UnknownWriteCount != 0 || result.FailedWriteCount < 100 {
		t.Errorf("%d violations, %d unresolved and %d failed writes, expected only 100 or more failed writes",
			result.ViolationCount, result.UnknownWriteCount, result.FailedWriteCount)
	}
}

func TestIgnoredRevokesAreViolations(t *testing.T) {
	target := newFakeTarget()
	target.ignoresRevokes = true
	result := requireRun(t, target, newTestOptions(t, Polaris))
	var text strings.Builder
	if err := result.WriteText(&text); err != nil || result.ViolationCount == 0 || !strings.Contains(text.String(), "wrong allow") {
		t.Errorf("error %v and %d violations, expected a wrong allow in:\n%s", err, result.ViolationCount, text.String())
	}
}

func TestHotWorkloadRacesWritesAndChecksAfterAcknowledgements(t *testing.T) {
	target, options := newFakeTarget(), newTestOptions(t, Hot)
	options.Workload.BusyKeyCount = 10
	result := requireRun(t, target, options)
	if result.ViolationCount != 0 {
		t.Error(strings.Join(result.Violations, "\n"))
	}
	for _, site := range result.Sites {
		contendedCount, afterAckCount := site.Contended.Count, site.AfterAck.Count
		if contendedCount == 0 || afterAckCount == 0 || site.Uncontended.Count+contendedCount+afterAckCount != site.Checks.Count {
			t.Errorf("site %s has %d checks: %d uncontended, %d contended and %d after an acknowledgement; expected a partition into all three",
				site.Site, site.Checks.Count, site.Uncontended.Count, contendedCount, afterAckCount)
		}
	}
	for subject, grants := range target.bySubject {
		for _, g := range grants[:len(grants)-1] {
			if strings.HasPrefix(subject, "user:busy-") && g.RevokedIndex == 0 {
				t.Errorf("busy key %s was granted again before grant %s was revoked", subject, g.GrantId)
			}
		}
	}
}

func TestEachSecondCountsForOneFault(t *testing.T) {
	site := SiteMeasurement{}
	for second := range 10 {
		site.Series = append(site.Series, SecondMeasurement{Second: second, FailedCheckCount: 1, RevokeMax: Milliseconds(second)})
	}
	faults := []FaultRecord{{StartSecond: 2.1, RecoveredSecond: 5.2}, {StartSecond: 5.5, RecoveredSecond: 7.9}}
	attributeToFaults(faults, []SiteMeasurement{site, site})
	if faults[0].FailedCheckCount != 8 || faults[0].RevokeMax != 4 || faults[1].FailedCheckCount != 6 || faults[1].RevokeMax != 7 {
		t.Errorf("faults = %+v, expected seconds 1 to 4 and 5 to 7 of both sites", faults)
	}
}

func TestStormGrantsExpireDuringTheRun(t *testing.T) {
	target, options := newFakeTarget(), newTestOptions(t, Storm)
	options.Workload.WriteRate = 0
	if result := requireRun(t, target, options); result.ViolationCount != 0 {
		t.Error(strings.Join(result.Violations, "\n"))
	}
	stormCount := len(target.byID) - options.Workload.GrantCount
	if stormCount < 440 || stormCount > 560 {
		t.Errorf("%d storm grants, expected about 500 (3,333/s for 150 ms)", stormCount)
	}
	for _, g := range target.byID {
		lifetime := g.ExpiresAt.AsTime().Sub(g.NotBefore.AsTime())
		if int(g.CreatedIndex) > options.Workload.GrantCount && g.ParentGrantId == "" && lifetime != options.Workload.Duration/2 {
			t.Fatalf("storm grant %s lasts %s, expected half of the run", g.GrantId, lifetime)
		}
	}
}

func TestRefusedChecksHaveInfiniteLatencyInJSON(t *testing.T) {
	target, options := newFakeTarget(), newTestOptions(t, Polaris)
	target.refusesChecks, options.SkipVerification = true, true
	data, err := json.Marshal(requireRun(t, target, options))
	if err != nil {
		t.Fatal(err)
	}
	var fields map[string]any
	if err := json.Unmarshal(data, &fields); err != nil {
		t.Fatal(err)
	}
	for name, expected := range map[string]any{
		"check_p99_ms": 1e9, "checks_per_second": 0.0, "violation_count": 0.0, "failed_check_count": fields["check_count"],
	} {
		if fields[name] != expected {
			t.Errorf("%s = %v, expected %v", name, fields[name], expected)
		}
	}
	if _, found := fields["revoke_p99_ms"]; !found {
		t.Error("revoke_p99_ms is missing")
	}
}

func TestInterruptedFaultIsRepaired(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	isRepaired := false
	fault := Fault{Name: "kill", Inject: func(context.Context) ([]string, func(context.Context) error, error) {
		cancel()
		return nil, func(ctx context.Context) error { isRepaired = ctx.Err() == nil; return nil }, nil
	}}
	start := time.Now().Add(-12 * time.Minute) // the first fault is due, and would be held for 24 minutes
	if _, _, err := runFaults(ctx, []Fault{fault, fault}, start, 2*time.Hour); !errors.Is(err, context.Canceled) || !isRepaired {
		t.Errorf("error %v and repaired %t, expected cancellation after the repair", err, isRepaired)
	}
}

func TestSaturationSearchToleratesOneStall(t *testing.T) {
	const capacity = 123_000
	stepCount := 0
	found := searchSaturation(t.Context(), InterfaceSDK, 10_000, saturationP99, func(rate float64) *Measurement {
		if stepCount++; rate > capacity || stepCount == 2 {
			return &Measurement{CheckP99: Milliseconds(math.Inf(1))}
		}
		return &Measurement{CheckP99: 1, ChecksPerSecond: rate}
	})
	if found.ChecksPerSecond > capacity || found.ChecksPerSecond < capacity/saturationPrecision {
		t.Errorf("found %v checks/s, expected just under %d", found.ChecksPerSecond, capacity)
	}
}

func TestCurveDoublesTheRateUntilMostChecksFail(t *testing.T) {
	for refusesChecks, expectedStepCount := range map[bool]int{false: curveStepCount, true: 1} {
		target, options := newFakeTarget(), newTestOptions(t, Curve)
		target.refusesChecks, options.SkipVerification = refusesChecks, true
		options.Workload.Duration, options.Workload.WarmUp, options.Workload.CheckRate = 100*time.Millisecond, 0, 100
		curve := requireRun(t, target, options).Curve
		if len(curve) != expectedStepCount || curve[len(curve)-1].OfferedRate != float64(int(100)<<(len(curve)-1)) {
			t.Errorf("curve = %+v, expected %d steps that double from 100", curve, expectedStepCount)
		}
	}
}
