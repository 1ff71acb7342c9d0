package sim

import (
	"slices"
	"time"
)

// firstBootIndex is a commit index at which a disk has a durable floor, unless the witnesses have failed.
const firstBootIndex = 10

// confirmFirstBoot is the operator of a new cluster. It repeats the confirmation if a fault interrupts the first boot.
func (c *cluster) confirmFirstBoot() {
	voters := c.machines[:c.options.VoterCount]
	hasFloor := func(m *machine) bool { return m.process != nil && m.process.node.GetView().GetSummary().Floor != 0 }
	isBooting := func(m *machine) bool { return !hasFloor(m) || m.process.disk.GetMetadata().Commit < firstBootIndex }
	if !slices.ContainsFunc(voters, isBooting) {
		return
	}
	c.scheduleEvent(time.Millisecond, c.confirmFirstBoot)
	if slices.ContainsFunc(voters, hasFloor) {
		return
	}
	if p, status := voters[0].process, voters[0].getStatus(); status.GetDisksUnverified() && !p.paused {
		_ = p.node.ConfirmDisks(newCaller(status.RecoverySubject)) // The next round repeats it.
	}
}
