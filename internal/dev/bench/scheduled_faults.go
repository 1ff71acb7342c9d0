package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/devcluster"
)

// These faults have a schedule for the whole run, so each must be a workload's only one.
const (
	rollingFreezesFault    = "rolling-freezes"
	loseSiteAndRebootFault = "lose-site-and-reboot"
	loseSiteFault          = "lose-site"
	massEndingsFault       = "mass-endings"
)

var scheduledFaultNames = []string{rollingFreezesFault, loseSiteAndRebootFault, loseSiteFault, massEndingsFault}

const (
	// rebootDelay passes between the loss of a site and the reboot of a further voter.
	rebootDelay        = 5 * time.Second
	longFreezeDuration = 30 * time.Second
)

var shortFreezeDurations = []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, time.Second, 2 * time.Second, 5 * time.Second}

func (w *Workload) hasFault(name string) bool { return slices.Contains(w.FaultNames, name) }

func (w *Workload) hasFreezeFault() bool {
	return slices.ContainsFunc(w.FaultNames, func(name string) bool { return strings.Contains(name, "freeze") })
}

func (w *Workload) validateFaultNames() error {
	for _, name := range w.FaultNames {
		switch {
		case !slices.Contains(ListFaultNames(), name):
			return fmt.Errorf("fault %q is unknown: expected one of %q", name, ListFaultNames())
		case slices.Contains(scheduledFaultNames, name) && (len(w.FaultNames) > 1 || w.Name == StormOutage):
			return fmt.Errorf("fault %q has its own schedule: expected no other fault, and a workload other than %s", name, StormOutage)
		case (name == loseSiteFault || name == massEndingsFault) && w.Name != Global:
			return fmt.Errorf("fault %q does not fit the workload %s: expected %s", name, w.Name, Global)
		}
	}
	return nil
}

func newClusterFaults(cluster *devCluster, w *Workload) (faults []Fault) {
	switch {
	case w.hasFault(rollingFreezesFault):
		return newRollingFreezes(cluster, w.Duration)
	case w.hasFault(loseSiteAndRebootFault):
		return []Fault{newSiteLossWithReboot(cluster, w.FaultSite)}
	case w.hasFault(loseSiteFault):
		schedule := w.getTrafficSchedule()
		fault := faultKinds["power-off-site"].newFault(cluster, loseSiteFault, schedule.lostSite)
		fault.span = schedule.powerLoss
		return []Fault{fault}
	case w.hasFault(massEndingsFault):
		return nil // It consists of traffic alone.
	}
	for _, name := range w.FaultNames {
		faults = append(faults, faultKinds[name].newFault(cluster, name, w.FaultSite))
	}
	return faults
}

// newRollingFreezes freezes the next node in turn, the leader, and two nodes of different sites for each of
// shortFreezeDurations, and at last the leader for longFreezeDuration. In a run of 240 s they start 10 s apart.
func newRollingFreezes(cluster *devCluster, runDuration time.Duration) (faults []Fault) {
	addFreeze := func(selectNodes nodeSelector, duration time.Duration) {
		fault := faultKind{selectNodes, freezeNodes, thawNodes}.newFault(cluster, "freeze for "+duration.String(), "")
		start := runDuration / 24 * time.Duration(len(faults)+1)
		fault.span = timeSpan{start, start + duration}
		faults = append(faults, fault)
	}
	var nextIndex int
	takeNode := func() devcluster.Node {
		nextIndex++
		return cluster.Nodes[nextIndex%len(cluster.Nodes)]
	}
	selectNext := func(*devCluster, string, string) []string { return []string{takeNode().Name} }
	selectTwoSites := func(*devCluster, string, string) []string {
		first, second := takeNode(), takeNode()
		for second.Site == first.Site {
			second = takeNode()
		}
		return []string{first.Name, second.Name}
	}
	for _, duration := range shortFreezeDurations {
		for _, selectNodes := range []nodeSelector{selectNext, selectLeader, selectTwoSites} {
			addFreeze(selectNodes, duration)
		}
	}
	addFreeze(selectLeader, longFreezeDuration)
	return faults
}

// newSiteLossWithReboot cuts a site's power, and reboots a voter of another site after rebootDelay. That voter is the last of the
// fault's nodes. Five voters can then wait for an operator to confirm the disks, which the repair does.
func newSiteLossWithReboot(cluster *devCluster, site string) Fault {
	neededOperator := new(bool)
	fault := faultKind{
		selectNodes: func(cluster *devCluster, leader, site string) []string {
			nodes := selectSite(cluster, leader, site)
			index := slices.IndexFunc(devcluster.Voters, func(voter string) bool { return !slices.Contains(nodes, voter) })
			return append(nodes, devcluster.Voters[index])
		},
		inject: func(ctx context.Context, cluster *devCluster, nodes []string) error {
			// After an interruption it returns nil, so that the repair runs.
			if err := powerOffNodes(ctx, cluster, nodes[:len(nodes)-1]); err != nil || wait.Sleep(ctx, rebootDelay) != nil {
				return err
			}
			return cluster.Reboot(ctx, nodes[len(nodes)-1])
		},
		repair: func(ctx context.Context, cluster *devCluster, nodes []string) (err error) {
			if err = powerOnNodes(ctx, cluster, nodes[:len(nodes)-1]); err == nil {
				*neededOperator, err = cluster.RecoverAsOperator(ctx)
			}
			return err
		},
	}.newFault(cluster, loseSiteAndRebootFault, site)
	fault.neededOperator = neededOperator
	return fault
}
