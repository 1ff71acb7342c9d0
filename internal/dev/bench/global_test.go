package bench

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/client"
)

var globalSites = []Site{{"a", 4, 0}, {"b", 4, 0}, {"c", 3, 0}}

// fleetTarget is a fakeTarget with three sites, which counts the checks of each host.
type fleetTarget struct {
	*fakeTarget
	hostMutex   sync.Mutex
	hostsBySite map[string][]*countingHost
}

type countingHost struct {
	Checker
	checkCount atomic.Int64
}

func (h *countingHost) CheckAsync(query client.Query, done func(client.Decision, error)) {
	h.checkCount.Add(1)
	h.Checker.CheckAsync(query, done)
}

func (f *fleetTarget) GetSites() []Site { return globalSites }

func (f *fleetTarget) NewChecker(_ context.Context, site string, transport Interface) (Checker, error) {
	f.hostMutex.Lock()
	defer f.hostMutex.Unlock()
	host := &countingHost{Checker: f.fakeTarget}
	if transport != InterfaceSDK { // Only the read-back uses that interface here.
		f.hostsBySite[site] = append(f.hostsBySite[site], host)
	}
	return host, nil
}

func newGlobalWorkload(t *testing.T, scale float64) Workload {
	t.Helper()
	workload, _ := NewWorkload(Global)
	if err := workload.ScaleSize(scale); err != nil {
		t.Fatal(err)
	}
	return workload
}

// runSmallGlobal sends 5,000 checks/s and 500 writes/s from 300 hosts for 1.2 s.
func runSmallGlobal(t *testing.T, faultNames ...string) (*fleetTarget, *Result) {
	t.Helper()
	target, options := &fleetTarget{fakeTarget: newFakeTarget(), hostsBySite: map[string][]*countingHost{}}, newTestOptions(t, Global)
	w := &options.Workload
	w.GrantCount, w.WriteRate, w.HostCount, w.DescendantCount = 3000, 500, 300, 200
	w.Duration, w.FaultNames, w.Interface = 1200*time.Millisecond, faultNames, InterfaceGRPC
	result := requireRun(t, target, options)
	if result.ViolationCount != 0 {
		t.Fatal(strings.Join(result.Violations, "\n"))
	}
	return target, result
}

func expectNear[T int | int64 | uint64 | float64](t *testing.T, name string, actual T, expected, relativeTolerance float64) {
	t.Helper()
	if !(math.Abs(float64(actual)-expected) <= expected*relativeTolerance) {
		t.Errorf("%s = %v, expected %v ± %.0f%%", name, actual, expected, 100*relativeTolerance)
	}
}

// The arrivals depend only on the seed, so the counts in these tests hold on a machine of any speed.
func TestGlobalTrafficHasPeaksAndSkew(t *testing.T) {
	target, result := runSmallGlobal(t)
	var writeCount uint64
	for i, share := range []float64{0.6, 0.25, 0.15} {
		site := result.Sites[i]
		expectNear(t, "checks at "+site.Site, site.Checks.Count-site.AfterAck.Count, 5000*1.2*1.5*share, 0.1)
		writeCount += site.Grants.Count + site.Revokes.Count + site.Retries.Count
	}
	expectNear(t, "writes", writeCount, 500*(1.1+0.1*2.5), 0.1)
	hosts := target.hostsBySite["a"]
	busiest := slices.MaxFunc(hosts, func(a, b *countingHost) int { return int(a.checkCount.Load() - b.checkCount.Load()) })
	expectNear(t, "hosts at a", len(hosts), 100, 0)
	expectNear(t, "checks of the busiest host", busiest.checkCount.Load(), float64(result.Sites[0].Checks.Count)/2, 0.1)
}

func TestMostGlobalWritesAreShortDelegationsThatAreCheckedAtOnce(t *testing.T) {
	target, result := runSmallGlobal(t)
	var grantCount, firstCheckCount uint64
	for _, site := range result.Sites {
		grantCount, firstCheckCount = grantCount+site.Grants.Count, firstCheckCount+site.AfterAck.Count
	}
	expectNear(t, "checks after an acknowledgement", firstCheckCount, jobShare*float64(grantCount), 0.1)
	var delegationCount uint64
	for subject, grants := range target.bySubject {
		if !strings.HasPrefix(subject, "job:") {
			continue
		}
		if len(grants) != 1 || time.Until(grants[0].ExpiresAt.AsTime()) > maxJobMinutes*time.Minute {
			t.Fatalf("%s holds %v, expected one short grant", subject, grants)
		}
		if grants[0].ParentGrantId != "" {
			delegationCount++
		}
	}
	if delegationCount < firstCheckCount {
		t.Errorf("%d jobs are delegations, expected at least the %d of the measured time", delegationCount, firstCheckCount)
	}
}

func TestGlobalWritesKeepItsGrantsLive(t *testing.T) {
	w, meanSeconds := newGlobalWorkload(t, 1), 0.0
	for _, lifetime := range w.Lifetimes {
		meanSeconds += lifetime.Share * lifetime.Duration.Seconds()
	}
	expectNear(t, "unexpired grants in the steady state", (1-retryLimit)*w.WriteRate*meanSeconds, float64(w.GrantCount), 0.02)
}

func TestTrafficOfALostSiteMovesToNewHosts(t *testing.T) {
	target, result := runSmallGlobal(t, loseSiteFault)
	const movedCheckCount = 2 * 5000 * 0.6 * 0.4
	for i, expected := range []float64{5400 - movedCheckCount, 2250 + movedCheckCount/2, 1350 + movedCheckCount/2} {
		site := result.Sites[i]
		expectNear(t, "checks at "+site.Site, site.Checks.Count-site.AfterAck.Count, expected, 0.1)
		expectNear(t, "hosts started at "+site.Site, site.HostStarts.Count, float64(50*min(i, 1)), 0)
	}
	if !slices.ContainsFunc(target.hostsBySite["b"][100:], func(host *countingHost) bool { return host.checkCount.Load() > 0 }) {
		t.Error("no new host sent a check")
	}
}

func TestTimeWithoutTrafficIsNoOutage(t *testing.T) {
	target, options := &fleetTarget{fakeTarget: newFakeTarget()}, newTestOptions(t, Global)
	target.refusesChecks, options.SkipVerification = true, true
	options.Workload.HostCount, options.Workload.FaultNames = 3, []string{loseSiteFault}
	sites := requireRun(t, target, options).Sites
	expectNear(t, "longest outage of the lost site", float64(sites[0].LongestOutage), 200, 0.05)
	expectNear(t, "longest outage of another site", float64(sites[1].LongestOutage), 600, 0.05)
}

func TestMassEndingsExpireAndRevokeDuringTheRun(t *testing.T) {
	target, result := runSmallGlobal(t, massEndingsFault)
	childCounts, expiryCount := map[string]int{}, 0
	for _, g := range target.byID {
		if parent := target.byID[g.ParentGrantId]; parent != nil && parent.RevokedIndex != 0 {
			childCounts[g.ParentGrantId]++
		}
		// A delegation lasts at least parentMargin, which is longer than this run.
		if g.ExpiresAt.AsTime().Before(result.StartTime.Add(time.Duration(parentMargin))) {
			expiryCount++
		}
	}
	expectNear(t, "descendants of the revoked parent", slices.Max(slices.Collect(maps.Values(childCounts))), 200, 0)
	expectNear(t, "grants that expire soon", expiryCount, 3000/grantsPerMassExpiry, 0.1)
	expectNear(t, "measured cascade revokes", result.Sites[0].CascadeRevokes.Count, 1, 0)
}

func TestPartsAndShardsAddUpToTheWorkload(t *testing.T) {
	whole, sum, seeds := newGlobalWorkload(t, 0.1), Workload{}, map[uint64]bool{}
	whole.BurstRate, whole.CascadeRate = 4000, 30
	for _, site := range globalSites {
		for number := 1; number <= 2; number++ {
			part, err := whole.getPart(Part{number, 2}, site.Name, globalSites)
			if err != nil {
				t.Fatal(err)
			}
			for index := range 3 {
				shard := part.getShard(index, 3)
				sum.GrantCount, sum.HostCount = sum.GrantCount+shard.GrantCount, sum.HostCount+shard.HostCount
				sum.CheckRate, sum.WriteRate = sum.CheckRate+shard.CheckRate+shard.BurstRate, sum.WriteRate+shard.WriteRate+shard.CascadeRate
				sum.DescendantCount, seeds[shard.Seed] = sum.DescendantCount+shard.DescendantCount, true
			}
		}
	}
	expectNear(t, "grants", sum.GrantCount, 3_000_000, 0)
	expectNear(t, "hosts", sum.HostCount, 5000, 0.001)
	expectNear(t, "checks/s", sum.CheckRate, 54_000, 0.001)
	expectNear(t, "writes/s", sum.WriteRate, 1030, 0.001)
	expectNear(t, "descendants", sum.DescendantCount, 10_000, 0)
	expectNear(t, "distinct seeds", len(seeds), 18, 0)
}
