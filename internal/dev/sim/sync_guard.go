package sim

import (
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// deferredGuard has no sync leases until its replica has applied Options.FirstSyncLeaseIndex.
type deferredGuard struct {
	synclease.Guard
	config    synclease.GuardConfig
	options   *Options
	isStarted bool
}

func (c *cluster) newSyncGuard(config synclease.GuardConfig, current *wire.Membership) synclease.Guard {
	if c.options.FirstSyncLeaseIndex == 0 {
		return synclease.NewGuard(config, current)
	}
	return &deferredGuard{Guard: synclease.NewInactiveGuard(config, current), config: config, options: &c.options}
}

func (g *deferredGuard) CheckMembership(current *wire.Membership) error {
	if !g.isStarted && g.config.ReadLocal().Applied.Index >= g.options.FirstSyncLeaseIndex {
		g.Guard, g.isStarted = synclease.NewGuard(g.config, current), true
	}
	return g.Guard.CheckMembership(current)
}
