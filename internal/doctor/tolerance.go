package doctor

import (
	"fmt"
	"math/bits"
	"slices"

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

// countToleratedFailures sets ToleratedFailureCount. The cluster serves while some voter that is ready has a quorum of
// usable voters. In a partial partition it matters which voters fail, so the count is that of the worst combination.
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
	usableByVoter := make([]voterSet, len(voters))
	for index, voter := range voters {
		for peerIndex, peer := range voters {
			if s.canUseVoter(s.findStatus(voter), peer) {
				usableByVoter[index] |= 1 << peerIndex
			}
		}
	}
	toleratedCount := faults.GetMaxMissingCount()
	for failed := range voterSet(1) << len(voters) {
		isServing := false
		for index, usable := range usableByVoter {
			remaining := usable &^ failed
			isServing = isServing || remaining&(1<<index) != 0 && faults.IsQuorum(remaining.countVoters())
		}
		if !isServing {
			toleratedCount = min(toleratedCount, failed.countVoters()-1)
		}
	}
	if toleratedCount >= 0 {
		s.ToleratedFailureCount = &toleratedCount
	}
}

// canUseVoter reports whether the author of status serves, and voter can give it votes, acknowledgements and clock evidence.
func (s *diagnosisState) canUseVoter(status *pb.GetStatusResponse, voter string) bool {
	peer, own := findPeer(status, voter), s.findStatus(voter)
	switch {
	case !status.GetReady() || !peer.GetReachable() || peer.GetRepliesMissing() || s.hasCode(voter, "disk_stalled", "log_stalled"):
		return false
	case own.GetReady():
		return true
	case own != nil && !s.hasCode(voter, "partition"):
		return false
	default:
		// A voter that lacks a quorum of its own still completes that of a node that reaches it.
		return peer.GetInterval() != nil && !isTooUncertain(status, peer) && !AreDisjoint(peer.GetInterval(), status.GetInterval())
	}
}

func listVoters(status *pb.GetStatusResponse) (names []string) {
	for _, peer := range status.GetNodes() {
		if peer.GetNode().GetVoter() {
			names = append(names, peer.GetNode().GetName())
		}
	}
	return names
}
