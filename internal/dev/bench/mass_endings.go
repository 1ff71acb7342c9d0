package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"polaris.example/grantd/internal/dev/history"
)

const (
	// grantsPerMassExpiry gives 2M extra expiries at 30M grants.
	grantsPerMassExpiry = 15
	// descendantCheckCount descendants are checked straight after the acknowledgement of their parent's revoke.
	descendantCheckCount = 100
	// minEndingsLoadTime is added to the estimate of how long the extra grants take to load.
	minEndingsLoadTime = 2 * time.Second
)

func (w *Workload) getMassExpiryCount() int { return w.GrantCount / grantsPerMassExpiry }

// prepareMassEndings loads the extra grants of the fault mass-endings. Their expiries depend on when the load starts,
// so without options.StartAt it fixes that time, and allows for a third of the speed at which the other grants were loaded.
func prepareMassEndings(ctx context.Context, generator loadGenerator, options *Options, loadSeconds float64) error {
	w := &options.Workload
	extraCount := w.getMassExpiryCount() + w.DescendantCount
	if options.StartAt.IsZero() {
		estimate := 3 * loadSeconds * float64(extraCount) / float64(w.GrantCount)
		options.StartAt = time.Now().Add(minEndingsLoadTime + time.Duration(estimate*float64(time.Second)))
	}
	fmt.Fprintf(options.Progress, "loading %d grants that end during the run\n", extraCount)
	return generator.loadMassEndings(ctx, history.Time(options.StartAt.UnixNano()))
}

// loadMassEndings loads the grants that expire during a load that starts at warmUpStart, and the descendants of one parent.
func (d *Driver) loadMassEndings(ctx context.Context, warmUpStart history.Time) error {
	w, p, random := &d.workload, d.population, d.newRandom()
	window, expiries := newWindow(warmUpStart, w.WarmUp, w.Duration), w.getTrafficSchedule().expiries
	err := d.loadPlannedGrants(ctx, w.getMassExpiryCount(), nil, func(now history.Time) *plannedWrite {
		return d.planGrant(Lifetime{Duration: max(1, time.Duration(window.drawTime(expiries, random)-now)), IsJob: true}, now, random)
	})
	if err != nil || w.DescendantCount == 0 {
		return err
	}
	planLastingGrant := func(n, parent grantNumber, now history.Time) *plannedWrite {
		write := p.newWriteUnderParent(n, parent, time.Duration(max(0, window.end-now))+time.Hour, now)
		return newPlannedWrite(write, grantClass, n, &p.grants[n].writeCount)
	}
	for p.cascadeParent = p.allocateNumber(); !p.cascadeParent.isParent(); {
		p.cascadeParent = p.allocateNumber()
	}
	err = d.loadPlannedGrants(ctx, 1, nil, func(now history.Time) *plannedWrite { return planLastingGrant(p.cascadeParent, 0, now) })
	if err != nil {
		return err
	}
	return d.loadPlannedGrants(ctx, w.DescendantCount, nil, func(now history.Time) *plannedWrite {
		return planLastingGrant(p.allocateJobNumber(), p.cascadeParent, now)
	})
}

// startCascadeRevoke adds to pacers the goroutine that revokes the population's cascadeParent from site, and checks some descendants.
func (d *Driver) startCascadeRevoke(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad) {
	p, scheduled, random := d.population, site.meter.getTime(d.workload.getTrafficSchedule().cascadeRevoke), d.newRandom()
	pacers.Go(func() {
		if d.clock.sleepUntil(ctx, scheduled) != nil {
			return
		}
		d.measureWrite(ctx, site, scheduled, p.planRevoke(p.cascadeParent))
		now := d.clock.getTime()
		site.meter.cascadeRevokes.addCall(time.Duration(now-scheduled), !p.isRevoked(p.cascadeParent))
		for range descendantCheckCount {
			descendant := p.cascadeParent + 1 + grantNumber(random.Uint32N(uint32(d.lastPreloadedNumber-p.cascadeParent)))
			checkSite := d.drawActiveSite(site, now, random)
			pacers.Go(func() { d.checkAfterAcknowledgement(checkSite, p.newQuery(descendant, 0)) })
		}
	})
}
