package doctor

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// voterSet has one bit for each voter.
type voterSet uint

func (v voterSet) countVoters() int { return bits.OnesCount(uint(v)) }

// DescribeTolerance returns a sentence about ToleratedFailureCount.
func (d Diagnosis) DescribeTolerance() string {
	switch {
	case d.ToleratedFailureCount == nil:
		return "No voter is known to serve with a quorum."
	case *d.ToleratedFailureCount == 0:
		return "One more failure can stop the cluster."
	case *d.ToleratedFailureCount == 1:
		return "The cluster tolerates 1 more failure."
	default:
		return fmt.Sprintf("The cluster tolerates %d more failures.", *d.ToleratedFailureCount)
	}
}

// DescribeService returns lines about the quorum, the tolerated failures and the proofs, as far as they are known.
func (d Diagnosis) DescribeService() (lines []string) {
	if d.Membership != nil {
		lines = append(lines, d.Membership.String()+" "+d.DescribeTolerance())
	} else if d.ToleratedFailureCount != nil {
		lines = append(lines, d.DescribeTolerance())
	}
	for _, proof := range d.Proofs {
		lines = append(lines, proof.String())
	}
	return lines
}

// countToleratedFailures sets ToleratedFailureCount. The cluster serves while some voter that is ready has a quorum of votes
// and three witnesses. In a partial partition it matters which voters fail, so the count is that of the worst combination.
func (s *diagnosisState) countToleratedFailures() {
	readyIndex := slices.IndexFunc(s.statuses, (*pb.GetStatusResponse).GetReady)
	if readyIndex < 0 {
		return
	}
	voters := listVoters(s.statuses[readyIndex])
	if s.Membership != nil {
		voters = s.Membership.Voters
	}
	faults := model.FaultModel{VoterCount: len(voters)}
	votesByVoter, witnessesByVoter := make([]voterSet, len(voters)), make([]voterSet, len(voters))
	for index, voter := range voters {
		for peerIndex, peer := range voters {
			if s.canUseVote(s.findStatus(voter), peer) {
				votesByVoter[index] |= 1 << peerIndex
			}
			if s.canUseWitness(s.findStatus(voter), peer) {
				witnessesByVoter[index] |= 1 << peerIndex
			}
		}
	}
	toleratedCount := faults.GetMaxMissingCount()
	for failed := range voterSet(1) << len(voters) {
		isServing := false
		for index := range voters {
			votes, witnesses := votesByVoter[index]&^failed, witnessesByVoter[index]&^failed
			hasClock := witnesses.countVoters() >= model.MinAgreeingVoterCount
			isServing = isServing || votes&(1<<index) != 0 && faults.IsQuorum(votes.countVoters()) && hasClock
		}
		if !isServing {
			toleratedCount = min(toleratedCount, failed.countVoters()-1)
		}
	}
	if toleratedCount >= 0 {
		s.ToleratedFailureCount = &toleratedCount
	}
}

// isAnswering reports whether the author of status serves, and voter answers its lease rounds.
func isAnswering(status *pb.GetStatusResponse, voter string) bool {
	peer := findPeer(status, voter)
	return status.GetReady() && peer.GetReachable() && !peer.GetRepliesMissing()
}

// canUseVote reports whether voter can give the author of status votes and acknowledgements.
// A voter that lacks a clock or a quorum of its own still completes the quorum of a node that reaches it.
func (s *diagnosisState) canUseVote(status *pb.GetStatusResponse, voter string) bool {
	own := s.findStatus(voter)
	canVote := own == nil || own.GetReady() || s.hasCode(voter, "partition") || strings.HasPrefix(own.GetError().GetReason(), "CLOCK_")
	return canVote && isAnswering(status, voter) && !s.hasCode(voter, "disk_stalled", "log_stalled")
}

// canUseWitness reports whether voter can give the author of status clock evidence.
func (s *diagnosisState) canUseWitness(status *pb.GetStatusResponse, voter string) bool {
	peer := findPeer(status, voter)
	hasEvidence := peer.GetInterval() != nil && !isTooUncertain(status, peer) && !AreDisjoint(peer.GetInterval(), status.GetInterval())
	// During a step the decision interval covers two times, and only the witnesses that agree with the author's complete its quorum.
	isOutvoted := AreDisjoint(peer.GetInterval(), findPeer(status, status.GetNode()).GetInterval())
	return isAnswering(status, voter) && !isOutvoted && (s.findStatus(voter).GetReady() || hasEvidence)
}

func listVoters(status *pb.GetStatusResponse) (names []string) {
	for _, peer := range status.GetNodes() {
		if peer.GetNode().GetVoter() {
			names = append(names, peer.GetNode().GetName())
		}
	}
	return names
}
