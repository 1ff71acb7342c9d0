package divergence

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

func TestOnlyAnAgreeingMajorityShowsADivergence(t *testing.T) {
	members := &wire.Membership{Members: []*wire.Member{{RaftId: 6, Role: wire.Member_LEARNER}}}
	for raftID := range uint64(5) {
		members.Members = append(members.Members, &wire.Member{RaftId: raftID + 1, Role: wire.Member_VOTER})
	}
	local, other, forked, later := Digest{9, 1, 1}, Digest{9, 1, 2}, Digest{9, 2, 2}, Digest{9 + windowSize, 1, 2}
	for name, c := range map[string]struct {
		// digests has those of the Raft IDs from 1, which is the member itself.
		digests       []Digest
		expectedCount int
	}{
		"all agree":            {[]Digest{local, local, local, local, local}, 0},
		"three others agree":   {[]Digest{local, other, other, other, local}, 1},
		"four others agree":    {[]Digest{local, other, other, other, other}, 1},
		"two and a learner":    {[]Digest{local, other, other, {}, {}, other}, 0},
		"all differ":           {[]Digest{local, other, {9, 1, 3}, {9, 1, 4}, {9, 1, 5}}, 0},
		"another log":          {[]Digest{local, forked, forked, forked, forked}, 0},
		"another index":        {[]Digest{local, later, later, later, later}, 0},
		"no hash from others":  {[]Digest{local, {9, 1, 0}, {9, 1, 0}, {9, 1, 0}}, 0},
		"no hash of the local": {[]Digest{{9, 1, 0}, other, other, other}, 0},
	} {
		for first := range c.digests {
			detector, detectionCount := Detector{RaftID: 1}, 0
			for step := range 2 * len(c.digests) {
				position := (first + step) % len(c.digests)
				if detector.ObserveDigest(uint64(position+1), c.digests[position], membership.NewQuorum(members)) {
					detectionCount++
				}
			}
			testutil.RequireEqual(t, name+": detection count", detectionCount, c.expectedCount)
		}
	}
}
