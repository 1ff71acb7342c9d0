package protocol

// detectFreeze ends the trust in a declaration that the machine never freezes, until the witnesses refute the
// finding or the replica runs under MayFreeze. Nothing refutes the finding of an earlier process.
func (n *Node) detectFreeze() {
	if n.config.MayFreeze || n.tracker.HasSavedFreeze() {
		return
	}
	hasFrozen := n.tracker.DetectFreeze(n.links.HasFrozen(), n.environment.ReadClocks())
	if hasFrozen == n.hasFrozen {
		return
	}
	if n.hasFrozen = hasFrozen; hasFrozen {
		n.logger.Error(`the machine was frozen although host_clock is "continuous"; acting as under "may-freeze"`)
	} else {
		n.logger.Warn("the witnesses show that the machine was not frozen; the timebases of other voters are fast")
	}
	n.startBaselineSave(n.environment.GetWitnessBoot())
}
