package model_test

import (
	"math/bits"
	"testing"

	"polaris.example/grantd/internal/model"
)

// findMinOverlap enumerates all pairs of sets with leftSize and rightSize of voterCount voters.
func findMinOverlap(voterCount, leftSize, rightSize int) int {
	minOverlap := voterCount
	for left := range uint(1) << voterCount {
		for right := range uint(1) << voterCount {
			if bits.OnesCount(left) == leftSize && bits.OnesCount(right) == rightSize {
				minOverlap = min(minOverlap, bits.OnesCount(left&right))
			}
		}
	}
	return minOverlap
}

func TestThresholdsFollowFromTheIntersectionOfQuorums(t *testing.T) {
	for voterCount, quorumSize := range map[int]int{4: 3, 5: 3, 6: 4} {
		faults := model.FaultModel{VoterCount: voterCount}
		if !faults.IsQuorum(quorumSize) || faults.IsQuorum(quorumSize-1) {
			t.Errorf("%d voters: the quorum size is %d, expected %d", voterCount, faults.GetQuorumSize(), quorumSize)
		}
		if expected := findMinOverlap(voterCount, quorumSize, quorumSize); faults.GetQuorumOverlap() != expected {
			t.Errorf("%d voters: the quorum overlap is %d, expected %d", voterCount, faults.GetQuorumOverlap(), expected)
		}
		diskCount := faults.GetMinVerifiedDiskCount()
		if overlap := findMinOverlap(voterCount, quorumSize, diskCount); overlap != 1 {
			t.Errorf("%d voters: %d remaining disks share %d with a quorum, expected exactly 1", voterCount, diskCount, overlap)
		}
	}
}
