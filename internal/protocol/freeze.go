package protocol

// detectFreeze ends the trust in a declaration that the machine never freezes, until the replica runs under MayFreeze.
// The voters' run times alone also lead if the first messages of each link were delayed.
func (n *Node) detectFreeze() {
	if !n.config.MayFreeze && !n.hasFrozen && n.links.HasFrozen() && n.tracker.WasBehindAVoter(n.environment.ReadClocks()) {
		n.hasFrozen = true
		n.logger.Error(`the machine was frozen although host_clock is "continuous"; acting as under "may-freeze"`)
		n.startBaselineSave(n.environment.GetWitnessBoot())
	}
}
