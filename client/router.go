package client

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxReadyStall is the stall after which a replica is neither ready nor awaited by WaitUntilReady.
const maxReadyStall = time.Second

var (
	errConnecting = newError(ReasonUnreachable, "the initial connections are not established yet")
	errSilent     = newError(ReasonUnreachable, "no replica has answered for %v", maxReadyStall)
)

// router holds the known replicas, decides which are connected, and ranks them.
type router struct {
	client *Client
	// replicas is never empty. The slice is replaced, never modified.
	replicas atomic.Pointer[[]*replica]
	// nodeCountsByAddress is nil until discovery has listed the nodes.
	nodeCountsByAddress atomic.Pointer[map[string]int]
	// needsStandbys is true if one replica of every other site is kept connected.
	needsStandbys atomic.Bool
	// needsCallConnections is true if each dialed replica's gRPC connection is kept open
	// beside its direct stream, so that a unary call fails over without a handshake.
	needsCallConnections atomic.Bool
	hedgeBudget          hedgeBudget
	retryBudget          retryBudget
	// mutex serializes changes to replicas, their sites and their connections.
	mutex sync.Mutex
}

// selectReplica returns the replica with the lowest cost that is not in excluded,
// or nil. Ties are broken at random, which spreads the load over a site, unless one
// replica is much slower. Replicas that have never been dialed are taken in the configured order.
func (r *router) selectReplica(now time.Duration, excluded []*replica) *replica {
	return r.selectEligibleReplica(now, func(candidate *replica) bool { return !slices.Contains(excluded, candidate) })
}

func (r *router) selectEligibleReplica(now time.Duration, isEligible func(*replica) bool) *replica {
	var best *replica
	var bestCost time.Duration
	tieCount, margin := 0, r.client.config.HedgeDelay/3
	for _, candidate := range *r.replicas.Load() {
		if !isEligible(candidate) {
			continue
		}
		switch cost := candidate.getCost(now); {
		case best == nil || cost < bestCost:
			best, bestCost, tieCount = candidate, cost, 1
		case cost > bestCost || !candidate.isDialed() || candidate.isSlowerThan(&best.health, margin):
		case best.isSlowerThan(&candidate.health, margin):
			best, tieCount = candidate, 1
		default:
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = candidate
			}
		}
	}
	return best
}

// selectCheckReplica returns the replica for the first attempt at a check.
func (r *router) selectCheckReplica(now time.Duration) *replica {
	best := r.selectReplica(now, nil)
	if best.getLoadShare(now) < 1 {
		// One draw serves all replicas, so a site that returns as a whole gets the share of one of them.
		minShare := rand.Float64()
		best = cmp.Or(r.selectEligibleReplica(now, func(candidate *replica) bool {
			return candidate.getLoadShare(now) > minShare && candidate.isMeasured() && candidate.isResponsive(now)
		}), best)
	}
	if best.getCongestionDelay(now) == 0 {
		return best
	}
	return cmp.Or(r.selectUncongestedReplica(now, best), best)
}

// selectUncongestedReplica returns a replica with spare capacity that would answer before congested does, or nil.
// One of another site must also answer before every replica of the own site.
func (r *router) selectUncongestedReplica(now time.Duration, congested *replica) *replica {
	maxCost := congested.getCost(now) + congested.getCongestionDelay(now)
	maxOffSiteCost := maxCost
	for _, member := range *r.replicas.Load() {
		if member.isLocal.Load() && !member.hasStoppedDeciding(now) {
			maxOffSiteCost = min(maxOffSiteCost, member.getCost(now)+member.getCongestionDelay(now))
		}
	}
	return r.selectEligibleReplica(now, func(candidate *replica) bool {
		cost := candidate.getCost(now)
		isFaster := cost < maxOffSiteCost || candidate.isLocal.Load() && cost < maxCost
		return isFaster && candidate.hasSpareCapacity(now) && candidate.getCongestionDelay(now) == 0
	})
}

// mayRetryShedCheck reports whether another replica could get a check that its first one has refused with OVERLOADED.
func (r *router) mayRetryShedCheck(now time.Duration) bool {
	return len(*r.replicas.Load()) > 1 && (r.selectSpareReplica(now, nil) != nil || r.hedgeBudget.hasAttempt(now))
}

// selectSpareReplica is selectReplica among the replicas that have spare capacity.
func (r *router) selectSpareReplica(now time.Duration, excluded []*replica) *replica {
	return r.selectEligibleReplica(now, func(candidate *replica) bool {
		return candidate.hasSpareCapacity(now) && !slices.Contains(excluded, candidate)
	})
}

// getStream returns the current stream of target, which is dialed if necessary.
func (r *router) getStream(target *replica) *checkStream {
	if !target.isDialed() {
		r.mutex.Lock()
		target.dialConnection()
		r.mutex.Unlock()
		// The own site did not suffice, so measure which other site is nearest.
		if r.client.config.Site != "" {
			r.requireStandbys()
		}
	}
	return target.stream.Load()
}

// requireStandbys sets needsStandbys.
func (r *router) requireStandbys() {
	if !r.needsStandbys.Load() && !r.needsStandbys.Swap(true) {
		r.connectReplicas()
	}
}

// requireCallConnections sets needsCallConnections.
func (r *router) requireCallConnections() {
	if !r.needsCallConnections.Load() && !r.needsCallConnections.Swap(true) {
		for _, member := range *r.replicas.Load() {
			member.connectForCalls()
		}
	}
}

// connectReplicas dials every replica of the own site and, if standbys are needed,
// one in each site that has no working connection.
func (r *router) connectReplicas() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	replicas := *r.replicas.Load()
	// A replica of an unknown site counts as a site of its own.
	getGroup := func(member *replica) string { return cmp.Or(member.site, member.address) }
	isConnected, dialedCounts, areSpare := make(map[string]bool), make(map[string]int), r.hasWorkingLocalReplica(readClock())
	for _, member := range replicas {
		if group := getGroup(member); member.isDialed() {
			dialedCounts[group]++
			isConnected[group] = isConnected[group] || !member.isRefusing() || areSpare && dialedCounts[group] >= maxSpareCount
		}
	}
	for _, i := range rand.Perm(len(replicas)) {
		member := replicas[i]
		if !member.isDialed() && (member.isLocal.Load() || r.needsStandbys.Load() && !isConnected[getGroup(member)]) {
			member.dialConnection()
			isConnected[getGroup(member)] = true
		}
	}
}

// setEndpoints replaces the set of replicas and keeps the connections of those that
// remain. An address that is listed twice takes the last site given for it.
func (r *router) setEndpoints(endpoints []Endpoint) {
	r.mutex.Lock()
	var previous, next []*replica
	if current := r.replicas.Load(); current != nil {
		previous = *current
	}
	byAddress := make(map[string]*replica)
	for _, member := range previous {
		byAddress[member.address] = member
	}
	for _, endpoint := range endpoints {
		member := byAddress[endpoint.Address]
		if member == nil {
			member = newReplica(r.client, endpoint.Address)
			byAddress[endpoint.Address] = member
		}
		member.site = cmp.Or(endpoint.Site, member.site)
		member.isLocal.Store(member.site != "" && member.site == r.client.config.Site)
		if !slices.Contains(next, member) {
			next = append(next, member)
		}
	}
	r.replicas.Store(&next)
	for _, member := range previous {
		if !slices.Contains(next, member) {
			member.cancel()
		}
	}
	r.mutex.Unlock()
	r.connectReplicas()
}

// getReadiness returns nil if a replica is ready and not silent.
func (r *router) getReadiness(now time.Duration) *Error {
	best := r.selectReplica(now, nil)
	r.getStream(best)
	switch refusal := best.refusal.Load(); {
	case refusal != nil:
		return refusal
	case !best.isMeasured():
		return errConnecting
	case best.getStall(now) >= maxReadyStall:
		return errSilent
	default:
		return nil
	}
}

// hasResultAfter reports whether any replica has answered a check after start.
func (r *router) hasResultAfter(start time.Duration) bool {
	return slices.ContainsFunc(*r.replicas.Load(), func(member *replica) bool { return member.resultAt.Load() > max(int64(start), 0) })
}

// isConnecting reports whether a replica is in its first handshake.
func (r *router) isConnecting(now time.Duration) bool {
	return slices.ContainsFunc(*r.replicas.Load(), func(member *replica) bool {
		return member.isDialed() && !member.isMeasured() && !member.isRefusing() && member.getStall(now) < maxReadyStall
	})
}
