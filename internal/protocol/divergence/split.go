package divergence

import (
	"slices"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// agreementTimeout is how long a member continues to serve after a mismatch with a voter, unless a quorum agrees with the member.
// It exceeds the time in which connected voters report a common index.
const agreementTimeout = 1000 / clock.MillisecondsPerTick

// comparisons has the results of all comparisons of the member's outcome hash. The hash is a chain,
// so an equal one also covers every earlier index, and an unequal one every later index.
type comparisons struct {
	// equalIndexes has the highest index with an equal hash, by Raft ID. It includes the member itself.
	equalIndexes membership.Values
	// mismatchIndexes has the first index with an unequal hash, by Raft ID.
	mismatchIndexes membership.Values
	// disputedAt is when a mismatch was first found that no quorum has overruled, or 0.
	disputedAt clock.Ticks
	// splitIndex is the index through which a quorum must agree with the member to end its split, or 0 without a split.
	splitIndex uint64
}

// compareReport records whether other has the outcome hash of local, which describes the same index.
func (c *comparisons) compareReport(local Digest, other report) {
	if c.equalIndexes == nil {
		c.equalIndexes, c.mismatchIndexes = membership.Values{}, membership.Values{}
	}
	switch {
	case other.LogHash != local.LogHash || other.Index < max(c.equalIndexes[other.raftID], c.mismatchIndexes[other.raftID]):
	case other.OutcomeHash == local.OutcomeHash:
		// A transfer of an image can have ended a mismatch.
		c.equalIndexes[other.raftID] = other.Index
		delete(c.mismatchIndexes, other.raftID)
	case c.mismatchIndexes[other.raftID] == 0:
		c.mismatchIndexes[other.raftID] = other.Index
	}
}

// GetMismatchIndex returns the first compared index at which raftID had another outcome hash, or 0 if its latest one was equal.
func (c *comparisons) GetMismatchIndex(raftID uint64) uint64 { return c.mismatchIndexes[raftID] }

// HasMismatch reports whether GetMismatchIndex is nonzero for some Raft ID.
func (c *comparisons) HasMismatch() bool { return len(c.mismatchIndexes) > 0 }

// IsSplit reports whether a voter has other outcomes than the member, and no quorum shows which of them is right.
func (c *comparisons) IsSplit() bool { return c.splitIndex != 0 }

// UpdateSplit recomputes IsSplit for the applied membership current, whose quorum is quorum. A split begins at once if too many
// voters differ for a quorum to agree with the member, or if none has agreed since the member started, which may have been split
// before. Otherwise it begins after agreementTimeout. It ends only by such an agreement.
func (c *comparisons) UpdateSplit(now clock.Ticks, current *wire.Membership, quorum membership.Quorum) {
	if !c.HasMismatch() && !c.IsSplit() {
		c.disputedAt = 0
		return
	}
	agreedIndex := quorum.GetMajorityValue(c.equalIndexes)
	if agreedIndex >= c.splitIndex {
		c.splitIndex = 0
	}
	position := slices.IndexFunc(current.Members, func(member *wire.Member) bool {
		return membership.IsGrantor(member) && c.mismatchIndexes[member.RaftId] > agreedIndex
	})
	if position < 0 {
		c.disputedAt = 0
		return
	}
	if c.disputedAt == 0 {
		c.disputedAt = now
	}
	mayAgree := func(voter *wire.Member) bool { return c.mismatchIndexes[voter.RaftId] == 0 }
	if membership.CountSpareVoters(current, mayAgree) < 0 || agreedIndex == 0 || now-c.disputedAt >= agreementTimeout {
		c.splitIndex = max(c.splitIndex, c.mismatchIndexes[current.Members[position].RaftId])
	}
}
