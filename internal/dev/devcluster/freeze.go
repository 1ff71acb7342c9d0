package devcluster

import (
	"context"
	"errors"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

// frozenNodeVerbs are the requests that a frozen node accepts. Any other would leave only a part of it frozen.
var frozenNodeVerbs = []verb{verbFreeze, verbThaw, verbUp, verbReboot, verbBackupDisk, verbRestoreDisk, verbWipeDisk}

// freezeNode writes no fault file, so a node that reboots while it is frozen starts with running clocks.
func (n *supervisedNode) freezeNode(ctx context.Context) error {
	if _, err := n.replica.getPID(); err != nil || n.isFrozen {
		return err
	}
	if n.replica.isPaused() {
		return errors.New("the node is paused, so its clocks cannot be stopped; resume it first")
	}
	hostFault, witnessFault, err := n.loadClockFaults()
	if err != nil {
		return err
	}
	hostFault.Rate, witnessFault.Mode, n.isFrozen = 0, witness.ModeFrozen, true
	err = errors.Join(n.sendClockFaults(ctx, hostFault, witnessFault), n.replica.pauseProcess())
	if n.witness.getRunning() != nil {
		err = errors.Join(err, n.witness.pauseProcess())
	}
	if err != nil {
		return errors.Join(err, n.thawNode(ctx))
	}
	return nil
}

// thawNode continues the processes, and restores the clock faults that were set before the freeze.
func (n *supervisedNode) thawNode(ctx context.Context) error {
	if !n.isFrozen {
		return nil
	}
	hostFault, witnessFault, err := n.loadClockFaults()
	if err != nil {
		return err
	}
	n.isFrozen = false
	for _, child := range []*process{&n.witness, &n.replica} {
		if child.isPaused() {
			err = errors.Join(err, child.resumeProcess())
		}
	}
	return errors.Join(err, n.sendClockFaults(ctx, hostFault, witnessFault))
}

func (n *supervisedNode) loadClockFaults() (hostFault hostclock.Fault, witnessFault witness.Fault, err error) {
	hostFault.Rate = 1
	for path, fault := range map[string]any{n.hostClockFaultPath: &hostFault, n.witnessFaultPath: &witnessFault} {
		if !isAbsent(path) {
			err = errors.Join(err, config.ReadJSON(path, fault))
		}
	}
	return hostFault, witnessFault, err
}

// sendClockFaults changes the witness last. It responds faster than a busy replica, so the two changes are then closest in time.
func (n *supervisedNode) sendClockFaults(ctx context.Context, hostFault hostclock.Fault, witnessFault witness.Fault) error {
	return errors.Join(n.sendHostClockFault(ctx, hostFault), n.sendWitnessFault(ctx, witnessFault))
}
