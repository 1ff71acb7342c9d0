package divergence

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// The test enumerates how many other voters agree with the member, differ from it, or are silent. A check replica always agrees.
func TestMemberServesAfterAMismatchOnlyWithAnAgreeingQuorum(t *testing.T) {
	const checkReplicaID, firstIndex = 99, 10
	for voterCount := 4; voterCount <= 6; voterCount++ {
		current := &wire.Membership{Members: []*wire.Member{{RaftId: checkReplicaID, Role: wire.Member_LEARNER}}}
		for position := range uint64(voterCount) {
			current.Members = append(current.Members, &wire.Member{RaftId: position + 1, Role: wire.Member_VOTER})
		}
		quorum, quorumSize := membership.NewQuorum(current), voterCount/2+1
		for equalCount := 1; equalCount <= voterCount; equalCount++ {
			for differentCount := range voterCount - equalCount + 1 {
				name, detector := fmt.Sprintf("%d equal and %d different of %d", equalCount, differentCount, voterCount), Detector{RaftID: 1}
				for position := range uint64(voterCount) {
					detector.ObserveDigest(position+1, Digest{1, 1, 1}, quorum)
				}
				// Each voter reports another index, as under load. The member reports all of them.
				for position := range equalCount + differentCount {
					raftID, local := uint64(equalCount+differentCount-position), Digest{uint64(firstIndex + position), 1, 1}
					reported := local
					if raftID > uint64(equalCount) {
						reported.OutcomeHash = 2
					}
					detector.ObserveDigest(raftID, reported, quorum)
					detector.ObserveDigest(checkReplicaID, local, quorum)
					detector.ObserveDigest(1, local, quorum)
					testutil.RequireEqual(t, name+": mismatch", detector.GetMismatchIndex(raftID) == local.Index, reported != local)
				}
				detector.UpdateSplit(1, current, quorum)
				testutil.RequireEqual(t, name+": immediate split", detector.IsSplit(), voterCount-differentCount < quorumSize)
				detector.UpdateSplit(1+agreementTimeout, current, quorum)
				testutil.RequireEqual(t, name+": later split", detector.IsSplit(), differentCount > 0 && equalCount < quorumSize)
				for position := range uint64(quorumSize) {
					detector.ObserveDigest(position+1, Digest{2 * firstIndex, 1, 1}, quorum)
				}
				detector.UpdateSplit(2+agreementTimeout, current, quorum)
				testutil.RequireEqual(t, name+": split after an agreement", detector.IsSplit(), false)
			}
		}
	}
}
