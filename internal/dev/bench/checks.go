package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	// checkDeadline is the latency above which a check counts as failed. Its answer is still verified.
	checkDeadline = 200 * time.Millisecond
	checkTimeout  = 3 * time.Second
	// maxChecksInFlight bounds the memory of one pacer. Further arrivals count as failed.
	// Each client has an equal part, but at least minClientChecksInFlight, so that a stalled one takes no load from the others.
	maxChecksInFlight       = 50_000
	minClientChecksInFlight = 64
	// generatorLimit is the failure reason of a call that was never sent.
	generatorLimit = "GENERATOR_LIMIT"

	zipfExponent = 1.01
	// hotSpotPeriod is how long a ranking of the grants lasts.
	hotSpotPeriod = history.Time(5 * time.Second)
	// expiryOverrun keeps a grant in the traffic past its expiry, so that checks cross the boundary.
	expiryOverrun = history.Time(100 * time.Millisecond)
)

// The cumulative shares of the kinds of denial, a fifth of all checks together.
const (
	otherSubjectLimit = 0.10
	otherActionLimit  = 0.14
	revokedLimit      = 0.17
	expiredLimit      = 0.20
)

// checkGenerator draws the checks of one pacer.
type checkGenerator struct {
	*population
	workload *Workload
	random   *rand.Rand
	// The ranking in force: all pacers derive the same one from period.
	period     uint64
	zipf       *rand.Zipf
	grantCount uint64
}

// plannedCheck is a query and the grant or busy key, if any, whose writes change its answer.
type plannedCheck struct {
	query   client.Query
	number  grantNumber
	busyKey *busyKey
}

func (c plannedCheck) isContended(p *population) bool {
	return c.number != 0 && p.isContended(c.number) || c.busyKey != nil && c.busyKey.writeCount.Load() > 0
}

func (g *checkGenerator) planCheck(now history.Time) plannedCheck {
	kind, variation := g.random.Float64(), g.random.Uint32()
	var key *busyKey
	if kind >= 1-g.workload.ContendedShare {
		key = g.busyKeys.drawKey(g.random, 1)
	} else if kind >= 1-g.workload.ContendedShare-idleBusyCheckShare {
		key = g.busyKeys.drawKey(g.random, 0)
	}
	if key != nil {
		return plannedCheck{query: key.query, busyKey: key}
	}
	query, n := g.drawQuery(kind, variation, now)
	return plannedCheck{query: query, number: n}
}

// drawQuery returns a query and the grant whose writes change its answer, if any. kind is uniform in [0, 1).
func (g *checkGenerator) drawQuery(kind float64, variation uint32, now history.Time) (client.Query, grantNumber) {
	var n grantNumber
	switch {
	case kind >= 1-g.workload.ContendedShare:
		n = g.drawContendedGrant()
	case kind >= expiredLimit || kind < otherActionLimit:
	case kind >= revokedLimit:
		n = g.recentlyExpired.drawGrant(g.random, 256)
	default:
		n = g.recentlyRevoked.drawGrant(g.random, 256)
	}
	if n != 0 {
		return g.newQuery(n, variation), n
	}
	n = g.drawPopularGrant(now)
	query := g.newQuery(n, variation)
	switch {
	case kind >= expiredLimit:
		return query, n
	case kind >= otherSubjectLimit && !n.isParent():
		query.Action = "delete"
	default:
		query.Subject = g.formatSubject(g.getSubjectNumber(grantNumber(variation | 1)))
	}
	return query, 0
}

func (g *checkGenerator) drawContendedGrant() grantNumber {
	for range maxProbeCount {
		if n := g.recentlyWritten.drawGrant(g.random, 32); n != 0 && g.isContended(n) {
			return n
		}
	}
	return 0
}

// drawPopularGrant maps a Zipf rank to a live grant by hashing, and rehashes past grants that have ended.
func (g *checkGenerator) drawPopularGrant(now history.Time) grantNumber {
	if period := uint64(now / hotSpotPeriod); period != g.period || g.zipf == nil {
		g.period, g.grantCount = period, uint64(g.getLastNumber())
		if g.grantCount > 1<<14 {
			g.grantCount &^= 1<<10 - 1 // pacers that read the count at different times agree
		}
		g.zipf = rand.NewZipf(g.random, zipfExponent, 1, g.grantCount-1)
	}
	rank := g.zipf.Uint64()
	var n grantNumber
	for probe := range uint64(maxProbeCount) {
		n = grantNumber(1 + g.hashValue(rank, g.period*maxProbeCount+probe)%g.grantCount)
		if g.isLive(n, now-expiryOverrun) {
			break
		}
		if g.isIssued(n) && !g.isRevoked(n) {
			g.recentlyExpired.addGrant(n)
		}
	}
	return n
}

// startChecks adds to pacers as many as hosts need to send rate checks per second in [start, end).
func (d *Driver) startChecks(
	ctx context.Context, pacers *sync.WaitGroup, meter *siteMeter, hosts []Checker, start, end history.Time, rate float64,
) {
	hostGroups := [][]Checker{hosts}
	if busyCount := scaleCount(len(hosts), d.workload.BusyHostShare); d.workload.BusyHostShare > 0 && busyCount < len(hosts) {
		hostGroups = [][]Checker{hosts[:busyCount], hosts[busyCount:]}
	}
	for _, group := range hostGroups {
		d.startEvenChecks(ctx, pacers, meter, group, start, end, rate/float64(len(hostGroups)))
	}
}

// startEvenChecks is startChecks for hosts that have equal rates.
func (d *Driver) startEvenChecks(
	ctx context.Context, pacers *sync.WaitGroup, meter *siteMeter, hosts []Checker, start, end history.Time, rate float64,
) {
	pacerCount := int(countPacers(rate, len(hosts)))
	for index := range pacerCount {
		random, checkers, share := d.newRandom(), hosts, 1/float64(pacerCount)
		if count := len(checkers); pacerCount <= count {
			// Pacers that share a client contend for its lock.
			checkers = checkers[index*count/pacerCount : (index+1)*count/pacerCount]
			share = float64(len(checkers)) / float64(count)
		}
		pacers.Go(func() { d.sendChecks(ctx, meter, checkers, start, end, rate*share, random) })
	}
}

// sendChecks runs one pacer, and returns when all of its checks have completed.
func (d *Driver) sendChecks(
	ctx context.Context, meter *siteMeter, checkers []Checker, start, end history.Time, rate float64, random *rand.Rand,
) {
	if shared := meter; shared.phase != nil {
		// The pacers of a flood would contend for the counters.
		meter = newSiteMeter(shared.name, shared.window)
		meter.phase = shared.phase
		defer func() { shared.addSnapshot(meter.takeSnapshot()) }()
	}
	generator := checkGenerator{population: d.population, workload: &d.workload, random: random}
	inFlightCounts := make([]atomic.Int64, len(checkers))
	inFlightLimit := int64(max(maxChecksInFlight/len(checkers), minClientChecksInFlight))
	d.clock.paceArrivals(ctx, start, end, rate, random, func(scheduled, now history.Time) {
		meter.addLateness(scheduled, now)
		checkerIndex := random.IntN(len(checkers))
		inFlightCount := &inFlightCounts[checkerIndex]
		if inFlightCount.Load() >= inFlightLimit {
			meter.addCheck(scheduled, 0, generatorLimit, false, uncontendedClass)
			return
		}
		check := generator.planCheck(now)
		query := check.query
		query.Quorum = random.Float64() < d.workload.QuorumShare
		wasContended := check.isContended(d.population)
		inFlightCount.Add(1)
		checkers[checkerIndex].CheckAsync(query, func(decision client.Decision, err error) {
			end := d.clock.getTime()
			failure := d.recordCheck(history.Call{Start: now, End: end, Node: meter.name}, check.query, &decision, err)
			class := uncontendedClass
			if wasContended || check.isContended(d.population) {
				class = contendedClass
			}
			meter.addCheck(scheduled, time.Duration(end-scheduled), failure, decision.Allowed, class)
			inFlightCount.Add(-1)
		})
	})
	for index := range inFlightCounts {
		for inFlightCounts[index].Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
}

// checkAfterAcknowledgement sends query at once and waits for the answer.
func (d *Driver) checkAfterAcknowledgement(site *siteLoad, query client.Query) {
	start, done := d.clock.getTime(), make(chan struct{})
	site.checkers[rand.IntN(len(site.checkers))].CheckAsync(query, func(decision client.Decision, err error) {
		defer close(done)
		end := d.clock.getTime()
		failure := d.recordCheck(history.Call{Start: start, End: end, Node: site.Name}, query, &decision, err)
		site.meter.addCheck(start, time.Duration(end-start), failure, decision.Allowed, afterAcknowledgementClass)
	})
	<-done
}

// recordCheck returns the reason of the failure, if any.
func (d *Driver) recordCheck(call history.Call, query client.Query, decision *client.Decision, err error) string {
	check := history.Check{Call: call, Subject: query.Subject, Action: query.Action, Resource: query.Resource}
	if err != nil {
		check.Failure = apierror.From(err).Reason
	} else {
		check.Reason, check.GrantID, check.Index = decision.Reason, decision.GrantID, decision.Index
		check.Earliest, check.Latest = history.Time(decision.Earliest.UnixNano()), history.Time(decision.Latest.UnixNano())
		if decision.GrantID != "" {
			check.ExpiresAt = history.Time(decision.ExpiresAt.UnixNano())
		}
		if decision.Allowed {
			check.Reason = pb.Reason_ALLOWED // callers act on the flag, so the flag is what is verified
		} else if decision.Reason == pb.Reason_ALLOWED {
			check.Reason = pb.Reason_REASON_UNSPECIFIED
		}
	}
	// The refusals of a flood have nothing to verify, and recording them would delay its other checks.
	if check.Failure != apierror.Overloaded || d.workload.Name != Overload {
		d.history.RecordCheck(&check)
	}
	return check.Failure
}
