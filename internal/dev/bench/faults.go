package bench

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
)

type (
	devCluster = devcluster.Cluster
	// nodeSelector picks the nodes of a fault, given the current leader and the site for a fault of a whole site.
	nodeSelector func(cluster *devCluster, leader, site string) []string
	faultAction  func(ctx context.Context, cluster *devCluster, nodes []string) error
)

var (
	killNodes, startNodes   = applyToEachNode((*devCluster).Kill), applyToEachNode((*devCluster).Start)
	pauseNodes, resumeNodes = applyToEachNode((*devCluster).Pause), applyToEachNode((*devCluster).Resume)
	stopNodes, killWitness  = applyToEachNode((*devCluster).Stop), applyToEachNode((*devCluster).KillWitness)
	freezeNodes, thawNodes  = applyToEachNode((*devCluster).Freeze), applyToEachNode((*devCluster).Thaw)
	// A machine without power closes no connection, so its replica is paused until the repair kills it.
	powerOffNodes = chainActions(pauseNodes, isolateNodes, killWitness)
	powerOnNodes  = chainActions(killNodes, healPartitions, startNodes)
)

type faultKind struct {
	selectNodes    nodeSelector
	inject, repair faultAction
}

var faultKinds = map[string]faultKind{
	"kill-leader":        {selectLeader, killNodes, startNodes},
	"stop-leader":        {selectLeader, stopNodes, startNodes},
	"pause-leader":       {selectLeader, pauseNodes, resumeNodes},
	"cut-off-leader":     {selectLeader, isolateNodes, healPartitions},
	"power-off-leader":   {selectLeader, powerOffNodes, powerOnNodes},
	"kill-follower":      {selectFollower, killNodes, startNodes},
	"stop-follower":      {selectFollower, stopNodes, startNodes},
	"pause-follower":     {selectFollower, pauseNodes, resumeNodes},
	"cut-off-follower":   {selectFollower, isolateNodes, healPartitions},
	"power-off-follower": {selectFollower, powerOffNodes, powerOnNodes},
	"kill-site":          {selectSite, killNodes, startNodes},
	"pause-site":         {selectSite, pauseNodes, resumeNodes},
	"cut-off-site":       {selectSite, isolateNodes, healPartitions},
	"power-off-site":     {selectSite, powerOffNodes, powerOnNodes},
	"freeze-leader":      {selectLeader, freezeNodes, thawNodes},
	"freeze-follower":    {selectFollower, freezeNodes, thawNodes},
	"freeze-two-of-site": {selectTwoOfSite, freezeNodes, thawNodes},
	"kill-witness":       {selectLeader, killWitness, startNodes},
	"pause-witness":      {selectFollower, setWitnessMode(witness.ModeFrozen), setWitnessMode(witness.ModeOK)},
	"cut-off-witness":    {selectLeader, setWitnessMode(witness.ModeSilent), setWitnessMode(witness.ModeOK)},
	// The backup ages while the fault is held, and the repair restores it.
	"restore-old-disk": {selectFollower, applyToEachNode((*devCluster).BackupDisk), applyToEachNode((*devCluster).RestoreDisk)},
}

// FailoverFaultNames is the schedule of the workload Failover.
var FailoverFaultNames = []string{
	"kill-leader", "pause-leader", "cut-off-leader", "kill-follower", "pause-follower", "cut-off-follower",
	"kill-witness", "pause-witness", "cut-off-witness", "kill-site", "pause-site", "cut-off-site", "restore-old-disk",
}

// ListFaultNames returns the valid elements of Workload.FaultNames.
func ListFaultNames() []string {
	return append(slices.Sorted(maps.Keys(faultKinds)), scheduledFaultNames...)
}

// newFault returns a fault of this kind. site, if set, replaces that of the leader.
func (k faultKind) newFault(cluster *devCluster, name, site string) Fault {
	inject := func(ctx context.Context) ([]string, func(context.Context) error, error) {
		leader, err := cluster.GetLeader(ctx)
		if err != nil {
			return nil, nil, err
		}
		nodes := k.selectNodes(cluster, leader, cmp.Or(site, leader[:1]))
		return nodes, func(ctx context.Context) error {
			if err := k.repair(ctx, cluster, nodes); err != nil {
				return err
			}
			return cluster.WaitUntilReady(ctx)
		}, k.inject(ctx, cluster, nodes)
	}
	return Fault{Name: strings.ReplaceAll(name, "-", " "), Inject: inject}
}

func selectLeader(_ *devCluster, leader, _ string) []string { return []string{leader} }

func selectFollower(cluster *devCluster, leader, _ string) []string {
	return []string{cluster.Voters[(slices.Index(cluster.Voters, leader)+2)%len(cluster.Voters)]}
}

func selectSite(cluster *devCluster, _, site string) (nodes []string) {
	for _, node := range cluster.Nodes {
		if node.Site == site {
			nodes = append(nodes, node.Name)
		}
	}
	return nodes
}

// selectTwoOfSite returns the first node of site, which is a voter, and the last, which is a check replica if site has one.
func selectTwoOfSite(cluster *devCluster, leader, site string) []string {
	nodes := selectSite(cluster, leader, site)
	return slices.Compact([]string{nodes[0], nodes[len(nodes)-1]})
}

func isolateNodes(ctx context.Context, cluster *devCluster, nodes []string) error {
	others := slices.DeleteFunc(cluster.ListNodeNames(), func(node string) bool { return slices.Contains(nodes, node) })
	return cluster.Partition(ctx, nodes, others, false)
}

func healPartitions(ctx context.Context, cluster *devCluster, _ []string) error {
	return cluster.Heal(ctx)
}

func setWitnessMode(mode witness.Mode) faultAction {
	return applyToEachNode(func(cluster *devCluster, ctx context.Context, node string) error {
		return cluster.SetWitnessFault(ctx, node, witness.Fault{Mode: mode})
	})
}

func applyToEachNode(method func(*devCluster, context.Context, string) error) faultAction {
	return func(ctx context.Context, cluster *devCluster, nodes []string) (err error) {
		for _, node := range nodes {
			err = errors.Join(err, method(cluster, ctx, node))
		}
		return err
	}
}

func chainActions(actions ...faultAction) faultAction {
	return func(ctx context.Context, cluster *devCluster, nodes []string) (err error) {
		for _, action := range actions {
			err = errors.Join(err, action(ctx, cluster, nodes))
		}
		return err
	}
}
