package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

const causeOfNoReply = "messages arrive in one direction only, or they are recovering."

// NodeDiagnosis is the diagnosis from the statuses that one node has collected.
type NodeDiagnosis struct {
	Diagnosis
	// IsInMinority means that no quorum answers the node, so it may not know the state of the other voters.
	IsInMinority bool
}

// DiagnoseFromNode applies the rules of [Diagnose] to status and its peer_statuses. It differs only for the
// nodes that gave no status, because the link that failed is a peer's. now is the wall clock of the node's host.
func DiagnoseFromNode(status *pb.GetStatusResponse, now time.Time) (result NodeDiagnosis) {
	input := Input{Now: now}
	for _, answer := range append([]*pb.GetStatusResponse{status}, status.GetPeerStatuses()...) {
		input.Observations = append(input.Observations, Observation{Node: answer.GetNode(), Status: answer})
	}
	s := newDiagnosisState(input)
	s.NodeCount = len(status.GetNodes())
	var lostVoters, oneWayVoters []string
	voters := listMembers(status)
	for _, voter := range voters {
		if peer := findPeer(status, voter); !peer.GetReachable() {
			lostVoters = append(lostVoters, voter)
		} else if peer.GetRepliesMissing() && s.findStatus(voter) == nil {
			oneWayVoters = append(oneWayVoters, voter)
		}
	}
	result.IsInMinority = len(lostVoters)+len(oneWayVoters) > max(0, model.FaultModel{VoterCount: len(voters)}.GetMaxMissingCount())
	if result.IsInMinority {
		s.AddFinding(Critical, "in_minority", status.GetNode(), describeMinority(lostVoters, oneWayVoters),
			"Open the console of one of them, or run `grantd doctor`, which asks every node. If they serve, check the network and the "+
				"firewall of this site on the peer port, in both directions. If they are stopped, start them."+formatRunbookReference("Quorum loss"))
	} else {
		for _, peer := range status.GetNodes() {
			s.examineSilentPeer(status, peer)
		}
	}
	result.Diagnosis = s.finishDiagnosis()
	return result
}

func describeMinority(lostVoters, oneWayVoters []string) string {
	cause := "No quorum answers this node."
	if len(lostVoters) > 0 {
		cause += fmt.Sprintf(" Either it is cut off from %s, which may be serving, or they are down.", strings.Join(lostVoters, ", "))
	}
	if len(oneWayVoters) > 0 {
		cause += fmt.Sprintf(" It hears from %s, which may be serving, but gets no replies: %s", strings.Join(oneWayVoters, ", "), causeOfNoReply)
	}
	return cause
}

// examineSilentPeer explains why the author of status did not get the status of peer.
func (s *diagnosisState) examineSilentPeer(status *pb.GetStatusResponse, peer *pb.NodeStatus) {
	node := peer.GetNode().GetName()
	getsReplies := func(other *pb.GetStatusResponse) bool {
		return findPeer(other, node).GetReachable() && !findPeer(other, node).GetRepliesMissing()
	}
	switch {
	case s.findStatus(node) != nil:
	case getsReplies(status):
		s.AddFinding(Warning, "status_unknown", node,
			"These nodes exchange messages with this node, but did not send their status. They are slow, or run a version before 0.5.0.",
			"Run `grantd doctor`, which asks their API.")
	case peer.GetRepliesMissing():
		s.AddFinding(s.faultSeverity, "partition", node, "This node hears from these nodes, but gets no replies: "+causeOfNoReply,
			"Leave them running. "+nextStepForLinks)
	case !slices.ContainsFunc(s.statuses, getsReplies):
		s.AddFinding(Warning, "node_down", node,
			"No node that answers hears from these nodes. They are stopped, paused, or healthy beyond a partition.",
			nextStepForSilentNode+" `grantd doctor` asks every node, and so can find a partition.")
	case !s.isCheckReplica(node) || !s.isCheckReplica(status.GetNode()): // Check replicas have no links to each other.
		s.AddFinding(s.faultSeverity, "partition", node, "Other nodes hear from these nodes, but this node does not.", nextStepForLinks)
	}
}

// isTooUncertain assumes that peer has the max_clock_uncertainty of the author of status.
func isTooUncertain(status *pb.GetStatusResponse, peer *pb.NodeStatus) bool {
	interval, limit := peer.GetInterval(), status.GetMaxClockUncertainty()
	return limit != nil && interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime()) > limit.AsDuration()
}

// AreDisjoint reports whether both intervals are set and have no time in common.
func AreDisjoint(a, b *pb.Interval) bool {
	return a != nil && b != nil &&
		(a.GetLatest().AsTime().Before(b.GetEarliest().AsTime()) || b.GetLatest().AsTime().Before(a.GetEarliest().AsTime()))
}
