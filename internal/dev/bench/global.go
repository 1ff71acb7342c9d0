package bench

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/dev/devcluster"
)

const (
	busiestSite = "a"
	// jobShare is the fraction of the new grants of the workload Global that are jobs. They last 1 to maxJobMinutes minutes.
	jobShare      = 0.9
	maxJobMinutes = 15
)

// setGlobalParameters selects lifetimes with which WriteRate keeps about GrantCount grants live.
func (w *Workload) setGlobalParameters() {
	w.GrantCount, w.GrantsPerSubject, w.DescendantCount = 30_000_000, 30, 100_000
	w.Lifetimes = []Lifetime{{Share: 0.03, Duration: time.Hour}, {Share: 0.07, Duration: 12 * time.Hour}}
	for duration := time.Minute; duration <= maxJobMinutes*time.Minute; duration += time.Minute {
		w.Lifetimes = append(w.Lifetimes, Lifetime{Share: jobShare / maxJobMinutes, Duration: duration, IsJob: true})
	}
	w.Duration, w.WriteCostDuration = 4*time.Minute, 10*time.Second
	w.LoadBatchCount = 40 // A batch takes about half a second between continents.
	w.CheckRate, w.PeakCheckFactor = 500_000, 2
	w.WriteRate, w.PeakWriteFactor = 10_000, 2.5
	w.SiteShares, w.FaultSite = map[string]float64{busiestSite: 0.6, "b": 0.25, "c": 0.15}, busiestSite
	w.HostCount, w.BusyHostShare = 50_000, 0.01
}

// GetDeployment returns the cluster on which a workload is defined.
func GetDeployment(workloadName string) devcluster.Options {
	options := devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips, CoresPerReplica: 2}
	switch workloadName {
	case Polaris10x:
		options.CoresPerReplica = 8
	case PolarisVM:
		options.VoterCount, options.ConfirmerCount, options.MayFreeze = 6, 1, true
	case Global:
		options.VoterCount, options.ConfirmerCount, options.MayFreeze = 6, 2, true
		options.CheckReplicas, options.CoresPerReplica, options.ZoneRoundTrip = 6, 8, time.Millisecond
		options.RoundTrips = [3]time.Duration{85 * time.Millisecond, 170 * time.Millisecond, 230 * time.Millisecond}
	}
	return options
}

// timeSpan is [start, end) in the measured time. The zero value is empty.
type timeSpan struct{ start, end time.Duration }

func (s timeSpan) containsOffset(offset time.Duration) bool {
	return s.start <= offset && offset < s.end
}

// trafficSchedule places the changes of the traffic in the measured time. The spans that a workload lacks are empty.
type trafficSchedule struct {
	checkPeak, writePeak timeSpan
	// In the fault lose-site, lostSite has no power during powerLoss, and the other sites send its traffic during relocation.
	// The hosts that replace its own connect during hostStarts.
	lostSite                          string
	powerLoss, relocation, hostStarts timeSpan
	// In the fault mass-endings, the extra grants expire during expiries, and the parent of the descendants is revoked at cascadeRevoke.
	expiries      timeSpan
	cascadeRevoke time.Duration
}

// getTrafficSchedule makes the middle half of the run the peak of the checks. All other events start at a third of the run.
func (w *Workload) getTrafficSchedule() (schedule trafficSchedule) {
	unit := w.Duration / 12
	newEventSpan := func(length time.Duration) timeSpan { return timeSpan{4 * unit, 4*unit + length} }
	if w.PeakCheckFactor > 0 {
		schedule.checkPeak = timeSpan{3 * unit, 9 * unit}
	}
	if w.PeakWriteFactor > 0 {
		schedule.writePeak = newEventSpan(min(unit, 20*time.Second))
	}
	if w.hasFault(loseSiteFault) {
		schedule.lostSite, schedule.powerLoss = cmp.Or(w.FaultSite, busiestSite), newEventSpan(2*unit)
		schedule.relocation, schedule.hostStarts = newEventSpan(4*unit), newEventSpan(min(unit/2, 10*time.Second))
	}
	if w.hasFault(massEndingsFault) {
		schedule.expiries = newEventSpan(min(3*unit, time.Minute))
		schedule.cascadeRevoke = (schedule.expiries.start + schedule.expiries.end) / 2
	}
	return schedule
}
