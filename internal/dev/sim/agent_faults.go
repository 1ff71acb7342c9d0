package sim

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

const (
	// FirstAgentSeed is the lowest seed whose cluster has agents.
	FirstAgentSeed = 1_000_000_000
	// subleaseTimeout covers the longest time for which a replica that stalled gets no lease.
	subleaseTimeout = 40 * time.Second
)

// agentFaults affect the agents in the site of their target. None makes a node faulty.
var agentFaults = []fault{
	{"agent kill", withAgent(func(a *agent) func() { a.killProcess(); return a.startProcess })},
	{"agent pause", withAgent(pauseAgent)},
	{"agent cut off", withAgent(func(a *agent) func() { a.isCutOff = true; return func() { a.isCutOff = false } })},
	{"agent on a slow network", withAgent(func(a *agent) func() {
		a.extraDelay = drawElement(a.cluster, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond})
		return func() { a.extraDelay = 0 }
	})},
	{"agent clock step", withAgent(func(a *agent) func() {
		a.getUnreliableTimebase().BaseValue += drawOffset(a.cluster)
		return func() {}
	})},
	{"agent clock rate", withAgent(changeAgentClockRate)},
	{"agent clock rate during a pause", withAgent(func(a *agent) func() {
		repairClocks, resume := changeAgentClockRate(a), pauseAgent(a)
		return func() { resume(); repairClocks() }
	})},
}

func withAgent(inject func(*agent) func()) func(*machine) func() {
	return func(m *machine) func() {
		inSite := slices.DeleteFunc(slices.Clone(m.cluster.agents), func(a *agent) bool { return a.name[0] != m.name[0] })
		return inject(drawElement(m.cluster, inSite))
	}
}

// getUnreliableTimebase always returns the same one for an agent, because the fault model needs the other to be correct.
func (a *agent) getUnreliableTimebase() *clock.LinearClock {
	if slices.Index(a.cluster.agents, a)%2 == 0 {
		return &a.hostClock
	}
	return &a.counter
}

func changeAgentClockRate(a *agent) func() {
	a.setRate(a.getUnreliableTimebase(), drawRate(a.cluster))
	return a.startTimebases
}

// pauseAgent returns a repair after which checks reach the agent before any timer or update does.
func pauseAgent(a *agent) func() {
	a.isPaused = true
	return func() {
		a.isPaused = false
		for _, subject := range subjects {
			for _, resource := range resources {
				a.checkLocally(model.Query{Subject: subject, Action: action, Resource: resource})
			}
		}
	}
}

// addRandomAgents gives each site two agents.
func (c *cluster) addRandomAgents() {
	for _, site := range []string{"a", "a", "b", "b", "c", "c"} {
		c.addAgent(site, drawElement(c, []string{"**", "**", "db/**", "*/mail"}))
	}
}

// checkAtRandomAgent does nothing in a cluster without agents.
func (c *cluster) checkAtRandomAgent(query model.Query) {
	if len(c.agents) == 0 {
		return
	}
	c.scheduleEvent(0, func() {
		a := drawElement(c, c.agents)
		if !c.clients.pausing && c.drawChance(c.clients.pauseRate) {
			a.clockPause = c.drawDuration(0, drawElement(c, []time.Duration{30 * time.Millisecond, time.Second}))
		}
		a.checkLocally(query)
	})
}

// waitForSubleases fails the run unless every agent answers locally within subleaseTimeout, so that forwarding
// everything fails. An agent whose site has only resumable machines must have no sublease instead.
// An agent whose site is too distant for a lease is exempt.
func (c *cluster) waitForSubleases() {
	for _, a := range c.agents {
		hasParent := slices.ContainsFunc(a.listParents(), func(m *machine) bool { return !m.isResumable() })
		if !hasParent && a.hasSublease() {
			c.recordFailure("%s answers locally, although each of its parents can resume from a memory image", a.name)
		}
		if hasParent && !c.options.DisableLeases && c.canHoldLease(a.name[:1]) && !c.runUntil(subleaseTimeout, a.hasSublease) {
			c.recordFailure("%s does not answer locally: %s", a.name, a.mirror.GetStatus().Cause)
		}
	}
}

// canHoldLease reports whether the replicas of site are within the documented distance for leases.
// With five voters, that is a round trip of 250 ms to a majority, which the nearest other site completes.
func (c *cluster) canHoldLease(site string) bool {
	isNear := func(other string) bool { return other != site && 2*c.getDelay(site, other) <= 250*time.Millisecond }
	return c.options.VoterCount == model.MaxVoterCount || slices.ContainsFunc([]string{"a", "b", "c"}, isNear)
}
