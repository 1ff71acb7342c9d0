package earlycommit

import (
	"slices"

	"polaris.example/grantd/internal/wire"
)

// partnerPosition is an acknowledgement by the voter with raftID.
type partnerPosition struct{ raftID, term, index, hash uint64 }

// pair is what a follower knows of its partner.
type pair struct {
	// commits wait for the partner's acknowledgement.
	commits []*wire.PairCommit
	// unverified has the acknowledgements of entries that this log has yet to receive.
	unverified []partnerPosition
	// verified is the latest acknowledgement whose hash is that of this log.
	verified partnerPosition
}

// appendBounded drops the oldest element once there are maxPendingCount, because a silent partner lets none be decided.
func appendBounded[T any](elements []T, element T) []T {
	return append(slices.Delete(elements, 0, max(0, len(elements)+1-maxPendingCount)), element)
}

// AddPairCommit records a leader's pair commit.
func (f *Follower) AddPairCommit(commit *wire.PairCommit) {
	if commit.GetCommit() != nil {
		f.pair.commits = appendBounded(f.pair.commits, commit)
	}
}

// ObservePartner records the acknowledgement that the voter with raftID has copied to this one.
func (f *Follower) ObservePartner(raftID uint64, message *wire.PartnerAcknowledgement) {
	f.pair.unverified = appendBounded(f.pair.unverified, partnerPosition{raftID, message.GetTerm(), message.GetIndex(), message.GetHash()})
}

// ResolvePairCommits turns each pair commit whose partner has acknowledged it into a conditional commit.
// getEntryHash returns the hash of this log at index, or 0 unless it has that entry with term.
func (f *Follower) ResolvePairCommits(getEntryHash func(index, term uint64) uint64) {
	p := &f.pair
	p.unverified = slices.DeleteFunc(p.unverified, func(position partnerPosition) bool {
		// The image of a leader can have sent the partner another entry with the same index and term.
		hash := getEntryHash(position.index, position.term)
		if hash != 0 && hash == position.hash {
			p.verified = position
		}
		return hash != 0 || position.term < f.syncedTerm || position.term == f.syncedTerm && position.index <= f.syncedIndex
	})
	p.commits = slices.DeleteFunc(p.commits, func(message *wire.PairCommit) bool {
		commit := message.Commit
		isAcknowledged := message.PartnerRaftId == p.verified.raftID && commit.Term == p.verified.term && commit.Index <= p.verified.index
		if isAcknowledged {
			f.AddCommit(commit)
		}
		return isAcknowledged || commit.Term < f.syncedTerm
	})
}
