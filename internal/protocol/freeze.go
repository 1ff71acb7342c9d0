package protocol

// detectFreeze ends the trust in a declaration that the machine never freezes, until the witnesses refute the
// finding or the replica runs under MayFreeze. Nothing refutes a finding from before a reboot.
func (k *timekeeper) detectFreeze() {
	if k.config.MayFreeze {
		return
	}
	hasFrozen := k.tracker.DetectFreeze(k.links.HasFrozen(), k.environment.ReadClocks())
	if hasFrozen == k.hasFrozen {
		return
	}
	if k.hasFrozen = hasFrozen; hasFrozen {
		k.config.Logger.Error(`the machine was frozen although host_clock is "continuous"; acting as under "may-freeze"`)
	} else {
		k.config.Logger.Warn("the witnesses show that the machine was not frozen; the timebases of other voters are fast")
	}
	k.startBaselineSave(k.environment.GetWitnessBoot())
}
