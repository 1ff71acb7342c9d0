package protocol

import (
	"fmt"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

// HasConfirmers reports whether the replica asks the other replicas of its site to confirm its calls.
func (c Config) HasConfirmers() bool { return c.ConfirmerCount > 0 && c.Zone != "" }

// listConfirmers returns the names of those replicas.
func (c Config) listConfirmers(nodes []*pb.Node) (names []string) {
	site := membership.FindNode(nodes, c.Node).GetSite()
	for _, node := range nodes {
		if c.HasConfirmers() && node.Site == site && node.Name != c.Node {
			names = append(names, node.Name)
		}
	}
	return names
}

// getProofStatus says which proof a check gets at now, and why.
func (n *Node) getProofStatus(view *View, now clock.Reading) *pb.ProofStatus {
	status := &pb.ProofStatus{Kind: pb.ProofStatus_QUORUM_ROUND, Zone: n.config.Zone, ConfirmerCount: uint32(n.config.ConfirmerCount)}
	if n.config.HasConfirmers() {
		for _, node := range n.config.listConfirmers(n.nodes) {
			status.Confirmers = append(status.Confirmers, &pb.ConfirmerStatus{Node: node, State: pb.ConfirmerStatus_UNREACHABLE})
		}
		n.environment.DescribeConfirmers(status)
	}
	cause := "host_clock is may-freeze"
	if !n.config.MayFreeze {
		cause = "the machine was frozen or its timebases disagree"
	}
	switch {
	case n.config.DisableLeases:
		status.Reason = "disable_leases is set"
	case view.GetLeaseRemaining(now) <= 0:
		status.Reason = "the replica holds no lease"
	case !view.MayFreeze:
		status.Kind = pb.ProofStatus_LEASE
	case n.config.ConfirmerCount == 0:
		status.Reason = cause + ", and confirmer_count is 0"
	case n.config.Zone == "":
		status.Reason = cause + ", and the node has no zone"
	case status.LiveConfirmerCount < status.ConfirmerCount:
		status.Reason = fmt.Sprintf("%s, and %d of the %d required confirmers are live", cause, status.LiveConfirmerCount, status.ConfirmerCount)
	default:
		status.Kind, status.Reason = pb.ProofStatus_CONFIRMATION, cause
	}
	if view.MayFreeze && view.HasIndependentCallers && view.GetLeaseRemaining(now) > 0 {
		status.Reason += "; under independent_callers, checks from the SDK use the lease"
	}
	return status
}
