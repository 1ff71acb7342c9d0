package doctor

import (
	"fmt"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/recovery"
)

const causeOfNoReply = "messages arrive in one direction only, or they are recovering."

// LocalDiagnosis is what the status of one node shows about the cluster. ReadyCount counts only that node.
type LocalDiagnosis struct {
	Diagnosis
	VoterCount, QuorumSize int
	// HealthyVoterCount counts the voters that are reachable and have usable clock evidence.
	HealthyVoterCount int
	// IsInMinority means that no quorum answers the node, so it cannot know the state of the other voters.
	IsInMinority bool
}

// GetMargin returns how many more voters may fail.
func (d LocalDiagnosis) GetMargin() int { return d.HealthyVoterCount - d.QuorumSize }

// DiagnoseLocally is [Diagnose] for a caller that cannot ask the other nodes. now is the wall clock of the node's host.
func DiagnoseLocally(status *pb.GetStatusResponse, now time.Time) (result LocalDiagnosis) {
	s := &diagnosisState{Input: Input{Now: now}, statuses: []*pb.GetStatusResponse{status}, faultSeverity: Critical}
	s.NodeCount = len(status.GetNodes())
	if status.GetReady() {
		s.ReadyCount, s.faultSeverity = 1, Warning
	}
	var lostVoters, oneWayVoters []string
	for _, peer := range status.GetNodes() {
		if !peer.GetNode().GetVoter() {
			continue
		}
		result.VoterCount++
		switch {
		case !peer.GetReachable():
			lostVoters = append(lostVoters, peer.GetNode().GetName())
		case peer.GetRepliesMissing():
			oneWayVoters = append(oneWayVoters, peer.GetNode().GetName())
		case peer.GetInterval() != nil && !isTooUncertain(status, peer) && !AreDisjoint(peer.GetInterval(), getReferenceInterval(status)):
			result.HealthyVoterCount++
		}
	}
	result.QuorumSize = model.FaultModel{VoterCount: result.VoterCount}.GetQuorumSize()
	result.IsInMinority = len(lostVoters)+len(oneWayVoters) > max(0, result.VoterCount-result.QuorumSize)
	if result.IsInMinority {
		s.AddFinding(Critical, "in_minority", status.GetNode(), describeMinority(lostVoters, oneWayVoters),
			"Open the console of one of them, or run `grantd doctor`, which asks every node. If they serve, check the network and the "+
				"firewall of this site on the peer port, in both directions. If they are stopped, start them."+formatRunbookReference("Quorum loss"))
	} else {
		s.examineWitnesses()
		for _, peer := range status.GetNodes() {
			s.examinePeer(status, peer)
		}
	}
	s.examineStagedNodes()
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

// examinePeer derives from status what the peer's own status would show.
func (s *diagnosisState) examinePeer(status *pb.GetStatusResponse, peer *pb.NodeStatus) {
	node := peer.GetNode().GetName()
	own := findPeer(status, status.GetNode())
	runbook := formatRunbookReference("Clock loss")
	switch {
	case s.hasFinding(node):
	case !peer.GetReachable() && (peer.GetNode().GetVoter() || own.GetNode().GetVoter()):
		s.AddFinding(
			Warning,
			"node_down",
			node,
			"This node does not hear from these nodes. It cannot tell whether they are stopped, paused, or healthy beyond a partition.",
			nextStepForSilentNode+" `grantd doctor` asks every node, and so can find a partition.",
		)
	case !peer.GetNode().GetVoter():
	// Clock evidence travels in replies, so without them its absence says nothing about a witness.
	case peer.GetRepliesMissing():
		s.AddFinding(s.faultSeverity, "partition", node, "This node hears from these nodes, but gets no replies: "+causeOfNoReply,
			"Leave them running, and run `grantd doctor`, which shows a recovery. "+nextStepForLinks)
	case AreDisjoint(peer.GetInterval(), getReferenceInterval(status)):
		s.AddFinding(Warning, "clock_wrong", node, "The witness's time contradicts the cluster's.", nextStepForTimeSource+runbook)
	case isTooUncertain(status, peer):
		s.AddFinding(s.faultSeverity, "clock_uncertain", node,
			"The witness's error bound exceeds max_clock_uncertainty, so the node refuses checks.", nextStepForTimeSource+runbook)
	// Without its own witness, a node may be unable to date the evidence of healthy peers. While it recovers, it asks for none.
	case peer.GetInterval() != nil || own.GetInterval() == nil || status.GetPhase() != recovery.PhaseServing:
	case countVotersWithoutEvidence(status) >= stepQuorum:
		s.AddFinding(s.faultSeverity, "clock_quorum_lost", node,
			"These nodes run, but send no clock evidence. This node cannot tell whether their witnesses are stopped, or stepped together.",
			"Run `grantd doctor`, which asks every node."+runbook)
	default:
		s.AddFinding(s.faultSeverity, "witness_silent", node,
			"The node runs, but sends no clock evidence: its witness is stopped, or has a time that the node rejects.",
			"Run `systemctl status grantd-witness`. "+nextStepForTimeSource+runbook)
	}
}

// isTooUncertain assumes that peer has the max_clock_uncertainty of the author of status.
func isTooUncertain(status *pb.GetStatusResponse, peer *pb.NodeStatus) bool {
	interval, limit := peer.GetInterval(), status.GetMaxClockUncertainty()
	return limit != nil && interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime()) > limit.AsDuration()
}

func countVotersWithoutEvidence(status *pb.GetStatusResponse) (voterCount int) {
	for _, peer := range status.GetNodes() {
		if peer.GetNode().GetVoter() && peer.GetReachable() && !peer.GetRepliesMissing() && peer.GetInterval() == nil {
			voterCount++
		}
	}
	return voterCount
}

// AreDisjoint reports whether both intervals are set and have no time in common.
func AreDisjoint(a, b *pb.Interval) bool {
	return a != nil && b != nil &&
		(a.GetLatest().AsTime().Before(b.GetEarliest().AsTime()) || b.GetLatest().AsTime().Before(a.GetEarliest().AsTime()))
}
