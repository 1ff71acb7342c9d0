package client

import (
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
