package protocol

// detectFreeze ends the trust in a declaration that the machine never freezes, until the replica runs under MayFreeze.
func (n *Node) detectFreeze() {
	if !n.config.MayFreeze && !n.hasFrozen && n.links.HasFrozen() {
		n.hasFrozen = true
		n.logger.Error(`the machine was frozen although host_clock is "continuous"; acting as under "may-freeze"`)
		n.startBaselineSave(n.environment.GetWitnessBoot())
	}
}
