package protocol

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// SetResources sets whether this node is short of disk space or memory, and whether it is close to that. Every message tells the peers.
func (n *Node) SetResources(isLow, isScarce bool) { n.resourcesLow, n.capacityScarce = isLow, isScarce }

// surveyResources returns the other voters that are short of resources, and whether a reachable majority is not.
func surveyResources(n *Node) (lowPeers []string, hasHealthyMajority bool) {
	return surveyVoters(n, n.resourcesLow, func(peer *peers.Peer) bool { return peer.ResourcesLow })
}

// getCapacity follows the rule of checkResources, so that neither a minority nor a lost link ends the exemption from quotas.
func getCapacity(n *Node) wire.Capacity {
	if n.summary.GetClusterFormat() < migration.Format5 {
		return wire.Capacity_CAPACITY_UNSPECIFIED
	}
	scarcePeers, hasSpareMajority := surveyVoters(n, n.capacityScarce, func(peer *peers.Peer) bool { return peer.CapacityScarce })
	if hasSpareMajority || len(scarcePeers) == 0 && !n.capacityScarce {
		return wire.Capacity_CAPACITY_SPARE
	}
	return wire.Capacity_CAPACITY_SCARCE
}

// surveyVoters returns the other reachable voters that isPeerLow accepts, and whether a reachable majority is not low.
func surveyVoters(n *Node, isSelfLow bool, isPeerLow func(*peers.Peer) bool) (lowPeers []string, hasHealthyMajority bool) {
	isHealthy := map[string]bool{}
	for _, node := range n.nodes {
		if !node.Voter {
			continue
		}
		switch peer := n.peers.GetPeer(node.Name); {
		case node.Name == n.config.Node && isSelfLow:
		case peer.IsReachable(n.tick) && isPeerLow(peer):
			lowPeers = append(lowPeers, node.Name)
		case peer.IsReachable(n.tick) || node.Name == n.config.Node:
			isHealthy[node.Name] = true
		}
	}
	return lowPeers, membership.CountSpareVoters(n.summary.Membership, func(voter *wire.Member) bool { return isHealthy[voter.Node] }) >= 0
}

// checkResources refuses new grants if n is short of resources, or if every reachable majority has a voter that is.
// A minority does not stop the others: it is a fault that the cluster must serve through.
func checkResources(n *Node, writes []*pb.Write, retries map[*pb.Write]bool) *apierror.Error {
	lowNodes, hasHealthyMajority := surveyResources(n)
	if n.resourcesLow {
		lowNodes = []string{n.config.Node}
	} else if hasHealthyMajority {
		return nil
	}
	addsGrant := func(write *pb.Write) bool { return writekind.AddsGrant(write) && !retries[write] }
	if len(lowNodes) == 0 || !slices.ContainsFunc(writes, addsGrant) {
		return nil
	}
	return apierror.New(apierror.ResourcesLow,
		"disk space or memory is low on %s, so a call with a new grant, delegation or membership is refused, "+
			"as is one that puts an action set; revocations and checks are not",
		strings.Join(lowNodes, ", "))
}

// submitRevocations starts the revocations and the retries of a call that checkResources has refused.
// Its other writes get refusal, because they may depend on a refused one.
// A call that another replica can run in order fails as a whole, so that its client tries that one.
func submitRevocations(
	n *Node, caller *wire.Caller, writes []*pb.Write, retries map[*pb.Write]bool,
	refusal *apierror.Error, done func([]*pb.WriteResult, *apierror.Error),
) {
	isAdmitted := func(write *pb.Write) bool { return writekind.IsRevocation(write) || retries[write] }
	revocations := slices.DeleteFunc(slices.Clone(writes), func(write *pb.Write) bool { return !isAdmitted(write) })
	if _, hasHealthyMajority := surveyResources(n); hasHealthyMajority || len(revocations) == 0 {
		done(nil, refusal)
		return
	}
	n.forwarder.AddWrites(n.tick, caller, revocations, func(remaining []*pb.WriteResult, failure *apierror.Error) {
		if failure != nil {
			done(nil, failure)
			return
		}
		results := make([]*pb.WriteResult, len(writes))
		for index, write := range writes {
			if isAdmitted(write) {
				results[index], remaining = remaining[0], remaining[1:]
			} else {
				results[index] = &pb.WriteResult{Error: refusal.ToProto()}
			}
		}
		done(results, nil)
	})
}
