package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

// trafficSegment is a part of a load in which the rates of a site are constant. Each factor multiplies one of its usual rates.
type trafficSegment struct {
	start, end               history.Time
	checkFactor, writeFactor float64
	// movedCheckFactor is for the checks that the site sends in place of a lost one.
	movedCheckFactor float64
}

func (w *Workload) listTrafficSegments(window window, site string) (segments []trafficSegment) {
	schedule, bounds := w.getTrafficSchedule(), []history.Time{window.warmUpStart, window.end}
	for _, span := range []timeSpan{schedule.checkPeak, schedule.writePeak, schedule.relocation} {
		if span != (timeSpan{}) {
			bounds = append(bounds, window.getTime(span.start), window.getTime(span.end))
		}
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for i, start := range bounds[:len(bounds)-1] {
		segment, offset := trafficSegment{start: start, end: bounds[i+1], checkFactor: 1, writeFactor: 1}, time.Duration(start-window.start)
		if schedule.checkPeak.containsOffset(offset) {
			segment.checkFactor = w.PeakCheckFactor
		}
		if schedule.writePeak.containsOffset(offset) {
			segment.writeFactor = w.PeakWriteFactor
		}
		if schedule.relocation.containsOffset(offset) {
			if site == schedule.lostSite {
				continue
			}
			// The remaining sites take equal parts of the lost one's traffic.
			movedFactor := w.SiteShares[schedule.lostSite] / float64(len(w.SiteShares)-1) / w.SiteShares[site]
			segment.movedCheckFactor, segment.writeFactor = segment.checkFactor*movedFactor, segment.writeFactor*(1+movedFactor)
		}
		segments = append(segments, segment)
	}
	return segments
}

// startTraffic adds to pacers those of site's checks and of its usual mix of writes.
func (d *Driver) startTraffic(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad, checkRate float64) {
	if schedule := d.workload.getTrafficSchedule(); schedule.lostSite == site.Name {
		site.meter.markTrafficPause(site.meter.getTime((schedule.relocation.start + schedule.relocation.end) / 2))
	}
	movedHosts := d.startMovedHosts(ctx, pacers, site)
	for _, segment := range d.workload.listTrafficSegments(site.meter.window, site.Name) {
		d.startChecks(ctx, pacers, site.meter, site.checkers, segment.start, segment.end, checkRate*site.share*segment.checkFactor)
		d.startChecks(ctx, pacers, site.meter, movedHosts, segment.start, segment.end, checkRate*site.share*segment.movedCheckFactor)
		random := d.newRandom()
		pacers.Go(func() {
			d.sendMixedWrites(ctx, site, segment.start, segment.end, d.workload.WriteRate*site.share*segment.writeFactor, random)
		})
	}
}

// drawActiveSite returns site or any other one that is not lost at now.
func (d *Driver) drawActiveSite(site *siteLoad, now history.Time, random *rand.Rand) *siteLoad {
	index := random.IntN(len(site.others) + 1)
	if index == len(site.others) || d.isSiteLost(site.others[index], now) {
		return site
	}
	return site.others[index]
}

func (d *Driver) isSiteLost(site *siteLoad, now history.Time) bool {
	schedule := d.workload.getTrafficSchedule()
	return site.Name == schedule.lostSite && schedule.relocation.containsOffset(time.Duration(now-site.meter.start))
}

// movedHost replaces a host of a lost site. The traffic moves at once, so an established host sends its checks until it has connected.
type movedHost struct {
	established Checker
	connected   atomic.Pointer[Checker]
}

func (h *movedHost) CheckAsync(query client.Query, done func(client.Decision, error)) {
	if connected := h.connected.Load(); connected != nil {
		(*connected).CheckAsync(query, done)
	} else {
		h.established.CheckAsync(query, done)
	}
}

func (h *movedHost) Close() error {
	if connected := h.connected.Load(); connected != nil {
		return (*connected).Close()
	}
	return nil
}

// startMovedHosts returns site's part of the hosts that replace those of a lost site, and adds to pacers the goroutines that connect them.
func (d *Driver) startMovedHosts(ctx context.Context, pacers *sync.WaitGroup, site *siteLoad) []Checker {
	schedule := d.workload.getTrafficSchedule()
	if schedule.lostSite == "" || schedule.lostSite == site.Name {
		return nil
	}
	hosts := make([]Checker, int(math.Ceil(float64(len(site.checkers))/float64(len(d.workload.SiteShares)-1))))
	random := d.newRandom()
	for index := range hosts {
		host, scheduled := &movedHost{established: site.checkers[index]}, site.meter.drawTime(schedule.hostStarts, random)
		hosts[index] = host
		pacers.Go(func() {
			if d.clock.sleepUntil(ctx, scheduled) != nil {
				return
			}
			checker, err := d.target.NewChecker(ctx, site.Name, d.workload.Interface)
			site.meter.hostStarts.addCall(time.Duration(d.clock.getTime()-scheduled), err != nil)
			if err != nil {
				site.meter.addFailures(failureKey{"connect", apierror.From(err).Reason}, 1)
				return
			}
			host.connected.Store(&checker)
		})
	}
	site.movedHosts = append(site.movedHosts, hosts...)
	return hosts
}
