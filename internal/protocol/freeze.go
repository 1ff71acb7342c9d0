package protocol

// detectFreeze ends the trust in a declaration that the machine never freezes, for the life of the process.
func (n *Node) detectFreeze() {
	if !n.config.MayFreeze && !n.hasFrozen && n.links.HasFrozen() {
		n.hasFrozen = true
		n.logger.Error(`the machine was frozen although host_clock is "continuous"; acting as under "may-freeze"`)
	}
}
