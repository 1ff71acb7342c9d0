package bench

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	writeTimeout = 10 * time.Second
	// batchTimeout lets the concurrent batches of a load wait in the leader's queue. A batch that is sent again is applied again.
	batchTimeout = time.Minute
	// maxWritesInFlight bounds the goroutines of one pacer. Further arrivals count as failed.
	maxWritesInFlight = 20_000
)

// The cumulative shares of the kinds of write. The other 83% are grants, which at 400 writes/s keep 3M live.
const (
	revokeLimit        = 0.12
	revokeSubjectLimit = 0.121
	retryLimit         = 0.17
)

type writeClass int

const (
	grantClass writeClass = iota
	revokeClass
	retryClass
	writeClassCount
)

// plannedWrite is a request and its consequences for the population.
type plannedWrite struct {
	request *pb.Write
	class   writeClass
	// One of number and busyKey is set, except for a retry and a reissued grant.
	number  grantNumber
	busyKey *busyKey
	// membership is set if the write adds or removes it. number is then zero, or a grant that depends on it.
	membership *membershipState
	// isShed is true if the latest attempt was refused with OVERLOADED.
	isShed bool
	// writeCount marks the affected checks as contended from planning until finishWrite. It may be nil.
	writeCount *atomic.Int32
}

func newPlannedWrite(request *pb.Write, class writeClass, n grantNumber, writeCount *atomic.Int32) *plannedWrite {
	writeCount.Add(1)
	return &plannedWrite{request: request, class: class, number: n, writeCount: writeCount}
}

func (w *plannedWrite) finishWrite() {
	if w.writeCount != nil {
		w.writeCount.Add(-1)
	}
}

// hasExpired reports whether the write is a delegation whose requested end is not after now.
func (w *plannedWrite) hasExpired(now history.Time) bool {
	end := w.request.GetDelegate().GetExpiresAt()
	return end != nil && end.AsTime().UnixNano() <= int64(now)
}

func (d *Driver) planGrant(lifetime Lifetime, now history.Time, random *rand.Rand) *plannedWrite {
	p := d.population
	var n grantNumber
	if lifetime.IsJob {
		n = p.allocateJobNumber()
	} else {
		n = p.allocateNumber()
	}
	if n == 0 {
		return nil
	}
	return newPlannedWrite(p.newGrantWrite(n, lifetime.Duration, now, random), grantClass, n, &p.grants[n].writeCount)
}

func (p *population) planRevoke(n grantNumber) *plannedWrite {
	request := &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: p.getID(n)}
	return newPlannedWrite(&pb.Write{Operation: &pb.Write_Revoke{Revoke: request}}, revokeClass, n, &p.grants[n].writeCount)
}

// planWrite draws the next write of the mix. It returns nil only if the population is full.
func (d *Driver) planWrite(now history.Time, random *rand.Rand) *plannedWrite {
	p := d.population
	if len(p.busyKeys) > 0 && random.Float64() < busyWriteShare {
		if write := p.busyKeys.planWrite(random); write != nil {
			return write
		}
	}
	if p.teams.groupCount > 0 && random.Float64() < membershipWriteShare {
		if write := p.planMembershipWrite(now, random); write != nil {
			return write
		}
	}
	switch kind := random.Float64(); {
	case kind < revokeSubjectLimit:
		n := p.drawLiveGrant(random, 1, now)
		if n == 0 {
			break
		}
		if kind < revokeLimit || n.isParent() || p.isJob(n) {
			return p.planRevoke(n)
		}
		request := &pb.RevokeSubjectRequest{OperationId: client.NewOperationID(), Subject: p.getSubject(n)}
		write := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}
		return newPlannedWrite(write, revokeClass, n, &p.subjects[p.getSubjectNumber(n)].writeCount)
	case kind < retryLimit:
		// The original may be in flight, acknowledged or of unknown outcome, and was sent from any site.
		if original := d.recentWrites[random.IntN(len(d.recentWrites))].Load(); original != nil {
			return &plannedWrite{request: proto.CloneOf(original), class: retryClass}
		}
	}
	return d.planGrant(d.workload.drawLifetime(random), now, random)
}

// sendMixedWrites is sendWrites for the workload's usual mix.
func (d *Driver) sendMixedWrites(ctx context.Context, site *siteLoad, start, end history.Time, rate float64, random *rand.Rand) {
	d.sendWrites(ctx, site, start, end, rate, random, func(now history.Time) *plannedWrite { return d.planWrite(now, random) })
}

// sendWrites runs one pacer in [start, end), and returns when all of its writes have completed.
func (d *Driver) sendWrites(
	ctx context.Context,
	site *siteLoad,
	start, end history.Time,
	rate float64,
	random *rand.Rand,
	plan func(now history.Time) *plannedWrite,
) {
	var writers sync.WaitGroup
	var inFlightCount atomic.Int64
	// How many numbers plan draws depends on timing, so the arrivals need their own source to depend only on the seed.
	arrivalRandom := rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
	d.clock.paceArrivals(ctx, start, end, rate, arrivalRandom, func(scheduled, now history.Time) {
		write := plan(now)
		if write == nil {
			return
		}
		if inFlightCount.Load() >= maxWritesInFlight {
			write.finishWrite()
			site.meter.addWrite(scheduled, 0, write.class, generatorLimit)
			return
		}
		if write.class != retryClass {
			d.recentWrites[random.IntN(len(d.recentWrites))].Store(proto.CloneOf(write.request))
		}
		if write.number != 0 {
			d.population.recentlyWritten.addGrant(write.number)
		}
		checkSite := d.drawFirstCheckSite(site, write, now, random)
		inFlightCount.Add(1)
		writers.Go(func() {
			defer inFlightCount.Add(-1)
			query, isGranted := d.measureWrite(ctx, site, scheduled, write)
			if isGranted && checkSite != nil && !d.isSiteLost(checkSite, d.clock.getTime()) {
				d.checkAfterAcknowledgement(checkSite, query)
			}
		})
	})
	writers.Wait()
}

// drawFirstCheckSite returns the site that checks the grant of write straight after its acknowledgement, or nil if none does.
func (d *Driver) drawFirstCheckSite(site *siteLoad, write *plannedWrite, now history.Time, random *rand.Rand) *siteLoad {
	switch {
	case write.class != grantClass || site.omitsFirstChecks:
	case d.population.isJob(write.number):
		return d.drawActiveSite(site, now, random)
	case d.workload.BusyKeyCount > 0 && len(site.others) > 0:
		return site.others[random.IntN(len(site.others))]
	}
	return nil
}

// measureWrite executes write. If that created a grant, it returns a query that the grant allows.
func (d *Driver) measureWrite(ctx context.Context, site *siteLoad, scheduled history.Time, write *plannedWrite) (client.Query, bool) {
	defer write.finishWrite()
	var failure string
	if unresolved, cause := d.executeWrites(ctx, site.siteClients, []*plannedWrite{write}); cause != nil {
		failure = cause.Reason
		d.addUnresolved(unresolved)
	}
	site.meter.addWrite(scheduled, time.Duration(d.clock.getTime()-scheduled), write.class, failure)
	switch {
	case write.class != grantClass || failure != "":
		return client.Query{}, false
	case write.busyKey != nil:
		return write.busyKey.query, true
	}
	return d.population.newQuery(write.number, 0), d.population.isIssued(write.number)
}

// executeWrites sends one call and records it. It returns the writes whose outcome is unknown, and one unexpected failure.
func (d *Driver) executeWrites(
	ctx context.Context,
	site *siteClients,
	writes []*plannedWrite,
) (unresolved []*plannedWrite, cause *apierror.Error) {
	timeout := writeTimeout
	if len(writes) > 1 {
		timeout = batchTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	requests := make([]*pb.Write, len(writes))
	for i, write := range writes {
		requests[i] = write.request
	}
	call := history.Call{Start: d.clock.getTime(), Node: site.Name}
	results, err := site.writer.Write(ctx, requests)
	call.End = d.clock.getTime()
	if err == nil && len(results) != len(writes) {
		err = apierror.New(apierror.Internal, "batch of %d writes has %d results", len(writes), len(results))
	}
	for i, write := range writes {
		record := history.Write{Call: call, Caller: d.population.caller, Request: write.request, Err: err}
		failure := apierror.From(err)
		if err == nil {
			record.Result, failure = results[i], apierror.FromProto(results[i].GetError())
		}
		d.history.RecordWrite(record)
		write.isShed = failure != nil && failure.Reason == apierror.Overloaded && !history.IsOutcomeUnknown(failure)
		switch {
		case failure == nil:
			d.applyResult(write, record.Result)
		case failure.Reason == apierror.ParentInactive:
			// A delegation can lose a race with its parent's revocation. The checker verifies the refusal.
		case failure.Reason == apierror.InvalidArgument && write.hasExpired(call.End):
			// A delegation with a short lifetime can wait in a full queue, or through a fault, until after its end.
		case history.IsOutcomeUnknown(failure):
			unresolved, cause = append(unresolved, write), cmp.Or(cause, failure)
		case write.isShed:
			cause = cmp.Or(cause, failure)
		default:
			cause = failure
		}
	}
	return unresolved, cause
}

func (d *Driver) applyResult(write *plannedWrite, result *pb.WriteResult) {
	p, n := d.population, write.number
	switch {
	case write.membership != nil && write.class == grantClass:
		write.membership.isRemoved.Store(false)
	case write.membership != nil:
		p.teams.setRemoved(write.membership)
		p.recentlyRevoked.addGrant(n)
	case write.busyKey != nil && write.class == grantClass:
		write.busyKey.grantID = result.GetGrant().GetGrantId()
	case write.busyKey != nil:
		write.busyKey.grantID = ""
	case n == 0:
		// A retry or a reissued grant concerns only the history.
	case write.class == grantClass:
		p.setIssued(n, result.GetGrant())
	case write.request.GetRevoke() != nil:
		p.grants[n].isRevoked.Store(true)
		p.recentlyRevoked.addGrant(n)
	default:
		p.subjects[p.getSubjectNumber(n)].revokedThrough.Store(uint32(p.getLastNumber()))
		memberships := p.teams.getMemberships(p.getSubjectNumber(n))
		for i := range memberships {
			p.teams.setRemoved(&memberships[i])
		}
		p.recentlyRevoked.addGrant(n)
	}
}

func (d *Driver) addUnresolved(writes []*plannedWrite) {
	d.unresolvedMutex.Lock()
	defer d.unresolvedMutex.Unlock()
	d.unresolved = append(d.unresolved, writes...)
}

// executeUntilResolved retries writes with unknown outcomes under their operation IDs, up to maxAttemptCount times.
// It also retries those that were refused because of an overload.
func (d *Driver) executeUntilResolved(ctx context.Context, site *siteClients, writes []*plannedWrite) error {
	for attempt := 1; ; attempt++ {
		unresolved, cause := d.executeWrites(ctx, site, writes)
		if cause == nil {
			return nil
		}
		if !history.IsOutcomeUnknown(cause) && cause.Reason != apierror.Overloaded {
			return cause
		}
		writes = slices.DeleteFunc(slices.Clone(writes), func(write *plannedWrite) bool {
			return !write.isShed && !slices.Contains(unresolved, write)
		})
		if attempt == maxAttemptCount || wait.Sleep(ctx, retryDelay) != nil {
			return cause
		}
	}
}
