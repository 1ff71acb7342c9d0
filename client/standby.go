package client

import (
	"cmp"
	"slices"
	"time"

	"polaris.example/grantd/internal/base/wait"
)

// Every client of a fleet keeps a standby connection to each other site. While a client's own site
// works it needs none of them, so it spends few heartbeats and handshakes on them. See journal/decisions/fleet.md.

const (
	// spareInterval is the time between two heartbeats or redials of a spare standby.
	spareInterval = 10 * time.Second
	// maxSpareCount limits the replicas of one other site that are dialed as spare standbys. After the loss
	// of that site, each client would otherwise dial all of its replicas, and keep them all after its return.
	maxSpareCount = 2
)

// isWorking reports whether the replica has answered, decides checks and has not failed since.
func (r *replica) isWorking(now time.Duration) bool {
	return r.isMeasured() && !r.isRefusing() && r.getStall(now) < failedStallDuration
}

// hasWorkingLocalReplica reports whether the client's own site can answer its checks.
func (r *router) hasWorkingLocalReplica(now time.Duration) bool {
	return slices.ContainsFunc(*r.replicas.Load(), func(member *replica) bool { return member.isLocal.Load() && member.isWorking(now) })
}

// isSpare reports whether the replica is in another site, while the client's own site works.
func (r *replica) isSpare(now time.Duration) bool {
	return !r.isLocal.Load() && r.client.router.hasWorkingLocalReplica(now)
}

// waitWhileSpare waits up to about spareInterval.
func (r *replica) waitWhileSpare() {
	for end := readClock() + addJitter(spareInterval); readClock() < end && r.isSpare(readClock()); {
		if wait.Sleep(r.lifetime, addJitter(probeInterval)) != nil {
			return
		}
	}
}

// runStandbyCleanup calls closeSurplusStandbys about every spareInterval, until the client closes.
func (r *router) runStandbyCleanup() {
	for wait.Sleep(r.client.lifetime, addJitter(spareInterval)) == nil {
		r.closeSurplusStandbys()
	}
}

// closeSurplusStandbys disconnects the replicas of other sites that were dialed during a failure and are no longer needed.
func (r *router) closeSurplusStandbys() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, replicas := readClock(), slices.Clone(*r.replicas.Load())
	// A client whose own site has no replicas spreads its checks over those that it has dialed.
	if !slices.ContainsFunc(replicas, func(member *replica) bool { return member.isLocal.Load() }) {
		return
	}
	// The oldest standby was drawn at random, so keeping it spreads the standbys of a fleet evenly over a site.
	compareAges := func(a, b *replica) int { return cmp.Compare(b.dialedAt, a.dialedAt) }
	for _, member := range slices.SortedFunc(slices.Values(replicas), compareAges) {
		if !member.isSurplus(now, replicas) {
			continue
		}
		undialed := newReplica(r.client, member.address)
		undialed.site, replicas[slices.Index(replicas, member)] = member.site, undialed
		var drainTimeout time.Duration
		if refusal := member.refusal.Load(); refusal == nil || refusal.Reason != ReasonUnreachable {
			drainTimeout = max(r.client.config.CheckTimeout, r.client.config.CallTimeout)
		}
		time.AfterFunc(drainTimeout, member.cancel)
	}
	r.replicas.Store(&replicas)
}

// isSurplus reports whether r is an unused standby of a site in which another of replicas works. One that does not work
// is kept within maxSpareCount, so that it is the standby again after its restart. The caller holds router.mutex.
func (r *replica) isSurplus(now time.Duration, replicas []*replica) bool {
	connection := r.connection.Load()
	if r.isLocal.Load() || r.site == "" || connection == nil || connection.watchCount.Load() > 0 || connection.callCount.Load() > 0 {
		return false
	}
	dialedCount, hasSubstitute := 0, false
	for _, member := range replicas {
		if member.site == r.site && member.isDialed() {
			dialedCount++
			hasSubstitute = hasSubstitute || member != r && member.isWorking(now)
		}
	}
	if r.isWorking(now) {
		return hasSubstitute && r.isSpare(now)
	}
	return hasSubstitute && dialedCount > maxSpareCount
}
