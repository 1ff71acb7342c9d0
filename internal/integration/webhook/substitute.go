package webhook

import (
	"context"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// substitutionCheckInterval is the time between two tests of whether this node must send for the leader.
const substitutionCheckInterval = 5 * time.Second

func (s *Sender) isSender() bool {
	leader := s.replica.GetStatus().GetLeader()
	return leader != "" && (leader == s.options.Node || leader == s.substitutedLeader)
}

// updateSubstitution asks the peers only if a message waits, or this node is the substitute already.
func (s *Sender) updateSubstitution(ctx context.Context) {
	if time.Now().Before(s.nextSubstitutionCheck) {
		return
	}
	s.nextSubstitutionCheck = time.Now().Add(substitutionCheckInterval)
	own := s.replica.GetStatus()
	if !own.GetReady() || own.GetLeader() == s.options.Node || !isVoter(own, s.options.Node) {
		s.substitutedLeader = ""
		return
	}
	if s.substitutedLeader == "" {
		if due, _, err := s.readDueRequests(ctx); err != nil || len(due) == 0 {
			return
		}
	}
	if s.substitutedLeader = ""; isSubstitute(own, s.replica.CollectPeerStatuses()) {
		s.substitutedLeader = own.GetLeader()
	}
}

// isSubstitute reports whether the leader lacks the webhook, and own is the first by name of the ready voters that have it.
func isSubstitute(own *pb.GetStatusResponse, peers []*pb.GetStatusResponse) bool {
	return slices.ContainsFunc(peers, func(peer *pb.GetStatusResponse) bool {
		return peer.Node == own.Leader && peer.HasWebhook != nil && !peer.GetHasWebhook()
	}) && !slices.ContainsFunc(peers, func(peer *pb.GetStatusResponse) bool {
		return peer.Node < own.Node && peer.Ready && peer.GetHasWebhook() && isVoter(own, peer.Node)
	})
}

func isVoter(status *pb.GetStatusResponse, name string) bool {
	return slices.ContainsFunc(status.GetNodes(), func(node *pb.NodeStatus) bool {
		return node.GetNode().GetName() == name && node.GetNode().GetVoter()
	})
}
