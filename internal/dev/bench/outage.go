package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/history"
)

// Service has to be back failoverAllowance after the fault, and recoveryAllowance after the burst.
const (
	failoverAllowance = 2 * time.Second
	recoveryAllowance = time.Second
)

// outageSchedule places the events of the workload StormOutage in the measured time. The fault lasts until end.
type outageSchedule struct{ fault, burstStart, burstEnd, end time.Duration }

// getOutageSchedule puts the fault shortly before the storm's expiries, and the burst in their middle.
func (w *Workload) getOutageSchedule() outageSchedule {
	unit := w.Duration / 48
	return outageSchedule{fault: 27 * unit, burstStart: 36 * unit, burstEnd: 37 * unit, end: w.Duration}
}

// OutagePhase covers the calls that all sites scheduled from StartSecond to before EndSecond.
type OutagePhase struct {
	Name             string       `json:"name"`
	StartSecond      int          `json:"start_second"`
	EndSecond        int          `json:"end_second"`
	CheckCount       uint64       `json:"check_count"`
	FailedCheckCount uint64       `json:"failed_check_count"`
	WorstSecondP99   Milliseconds `json:"worst_second_p99_ms"`
	RevokeMax        Milliseconds `json:"revoke_max_ms"`
}

// OutageResult is the report of the workload StormOutage.
type OutageResult struct {
	Phases []OutagePhase `json:"phases"`
	// These two cover the time after the failover, except for the burst and the recovery from it.
	FailedCheckCount uint64       `json:"failed_check_count"`
	RevokeMax        Milliseconds `json:"revoke_max_ms"`
}

// startOutageLoad adds to pacers those of site's reissued grants, revokes of delegable grants and burst of checks.
func (d *Driver) startOutageLoad(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad, stormWrites *writeQueue) {
	schedule, meter := d.workload.getOutageSchedule(), site.meter
	d.startReissue(ctx, pacers, site, stormWrites)
	burstStart, burstEnd := meter.getTime(schedule.burstStart), meter.getTime(schedule.burstEnd)
	d.startChecks(ctx, pacers, meter, site.checkers, burstStart, burstEnd, d.workload.BurstRate*site.share)
	random := d.newRandom()
	planRevoke := func(now history.Time) *plannedWrite {
		if parent := d.population.drawLiveGrant(random, familySize, now); parent != 0 {
			return d.population.planRevoke(parent)
		}
		return nil
	}
	pacers.Go(func() {
		d.sendWrites(ctx, site, meter.getTime(schedule.fault), meter.end, d.workload.CascadeRate*site.share, random, planRevoke)
	})
}

// runOutage holds fault as schedule says, whose times count from start.
func runOutage(ctx context.Context, fault Fault, start time.Time, schedule outageSchedule) ([]FaultRecord, error) {
	if err := wait.Sleep(ctx, time.Until(start.Add(schedule.fault))); err != nil {
		return nil, err
	}
	record, err := injectAndRepairFault(ctx, fault, start, schedule.end-schedule.fault)
	if err != nil {
		return nil, err
	}
	if delay := record.RepairSecond - schedule.end.Seconds(); delay > failoverAllowance.Seconds() {
		err = fmt.Errorf("fault %q took effect %.1f s late, so the phases are void; use more load cores or fewer connections", fault.Name, delay)
	}
	return []FaultRecord{record}, err
}

// summarizeOutage divides the series into phases. A second that the failover or the burst overlaps belongs to that phase.
func summarizeOutage(schedule outageSchedule, sites []SiteMeasurement) *OutageResult {
	result, startSecond := &OutageResult{}, 0
	for _, next := range []struct {
		name            string
		endSecond       float64
		requiresService bool
	}{
		// A fault also delays the calls that were in flight when it began.
		{"before the fault", math.Floor((schedule.fault - checkDeadline).Seconds()), false},
		{"failover", math.Ceil((schedule.fault + failoverAllowance).Seconds()), false},
		{"before the burst", math.Floor((schedule.burstStart - checkDeadline).Seconds()), true},
		{"burst", math.Ceil(schedule.burstEnd.Seconds()), false},
		{"recovery", math.Ceil((schedule.burstEnd + recoveryAllowance).Seconds()), false},
		{"after the burst", math.Ceil(schedule.end.Seconds()), true},
	} {
		phase := OutagePhase{Name: next.name, StartSecond: startSecond, EndSecond: max(startSecond, int(next.endSecond))}
		for _, site := range sites {
			phase.addSeries(site.Series)
		}
		if next.requiresService {
			result.FailedCheckCount += phase.FailedCheckCount
			result.RevokeMax = max(result.RevokeMax, phase.RevokeMax)
		}
		result.Phases, startSecond = append(result.Phases, phase), phase.EndSecond
	}
	return result
}

func (p *OutagePhase) addSeries(series []SecondMeasurement) {
	for _, second := range series {
		if p.StartSecond <= second.Second && second.Second < p.EndSecond {
			p.CheckCount += second.CheckCount
			p.FailedCheckCount += second.FailedCheckCount
			p.WorstSecondP99, p.RevokeMax = max(p.WorstSecondP99, second.CheckP99), max(p.RevokeMax, second.RevokeMax)
		}
	}
}

func (r *Result) writeOutage(w io.Writer) {
	if r.Outage == nil {
		return
	}
	fmt.Fprintln(w, "\nPHASE\tSECONDS\tCHECKS\tFAILED\tWORST 1 S P99 MS\tLONGEST REVOKE MS")
	for _, p := range r.Outage.Phases {
		fmt.Fprintf(w, "%s\t%d-%d\t%d\t%d\t%.1f\t%.0f\n",
			p.Name, p.StartSecond, p.EndSecond, p.CheckCount, p.FailedCheckCount, p.WorstSecondP99, p.RevokeMax)
	}
	fmt.Fprintf(w, "\nafter the failover, outside the burst and its recovery: %d failed checks; longest revoke %.0f ms\n",
		r.Outage.FailedCheckCount, r.Outage.RevokeMax)
}
