package membership

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/quorum"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// EndorsingVoterCount is the only number of voters that endorsements support. Their ten triples are part of the peer protocol.
const EndorsingVoterCount = 5

// Endorsement says in which quorums of three voters a message counts. Package synclease has the rules.
// Messages with the zero value count in every majority of their own kind.
type Endorsement struct {
	// IsRequired is true if the sender can resume from a memory image.
	IsRequired bool
	// Sender has the bit of the sender's voter index. ResumableVoters has those of the voters for which IsRequired is implied.
	Sender, ResumableVoters uint8
	// Triples has a bit for each endorsed set of three voters. All of them include the sender.
	Triples uint16
	PinID   uint64
}

// Endorsements maps Raft IDs to the endorsement of the message that had their entry of Values.
type Endorsements map[uint64]Endorsement

// RaiseValue stores value and its endorsement, unless values has a higher one for raftID.
func (e Endorsements) RaiseValue(values Values, raftID, value uint64, endorsement Endorsement) {
	if value >= values[raftID] {
		values[raftID], e[raftID] = value, endorsement
	}
}

// GetEndorsedValue is GetMajorityValue among the majorities of four voters, and those of three that have the endorsements they require.
func (q Quorum) GetEndorsedValue(values Values, endorsements Endorsements) uint64 {
	result := q.GetMajorityValue(values)
	for _, half := range q.halves {
		if result != 0 && hasSingleOverlap(half) && requiresEndorsement(half, endorsements) {
			result = min(result, getEndorsedValue(half, values, endorsements))
		}
	}
	return result
}

// RequiresEndorsement reports whether GetEndorsedValue can be lower than GetMajorityValue, given endorsements.
func (q Quorum) RequiresEndorsement(endorsements Endorsements) bool {
	return slices.ContainsFunc(q.halves[:], func(half quorum.MajorityConfig) bool {
		return hasSingleOverlap(half) && requiresEndorsement(half, endorsements)
	})
}

// hasSingleOverlap reports whether two quorums of half can share only one voter.
func hasSingleOverlap(half quorum.MajorityConfig) bool {
	return model.FaultModel{VoterCount: len(half)}.GetQuorumOverlap() == 1
}

// ListEndorsingNodes returns the sorted names of the voters whose quorums need endorsements if one of them may resume from a memory image.
func ListEndorsingNodes(current *wire.Membership) (names []string) {
	for _, half := range NewQuorum(current).halves {
		for _, member := range current.GetMembers() {
			if _, isVoter := half[member.RaftId]; isVoter && hasSingleOverlap(half) {
				names = append(names, member.Node)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func requiresEndorsement(half quorum.MajorityConfig, endorsements Endorsements) bool {
	for raftID := range half {
		if endorsement := endorsements[raftID]; endorsement.IsRequired || endorsement.ResumableVoters != 0 {
			return true
		}
	}
	return false
}

type endorsedValue struct {
	Endorsement
	value uint64
}

func getEndorsedValue(half quorum.MajorityConfig, values Values, endorsements Endorsements) uint64 {
	var buffer [EndorsingVoterCount]endorsedValue
	sorted := buffer[:0]
	for raftID := range half {
		sorted = append(sorted, endorsedValue{endorsements[raftID], values[raftID]})
	}
	slices.SortFunc(sorted, func(left, right endorsedValue) int { return cmp.Compare(right.value, left.value) })
	// Any other three have reached no more than the first four.
	first, second, third, fourth := buffer[0], buffer[1], buffer[2], buffer[3]
	resumable := (first.ResumableVoters | second.ResumableVoters | third.ResumableVoters) & (first.Sender | second.Sender | third.Sender)
	isRequired := first.IsRequired || second.IsRequired || third.IsRequired || resumable != 0
	isEndorsed := first.Triples&second.Triples&third.Triples != 0 && first.PinID == second.PinID && second.PinID == third.PinID
	if isRequired && !isEndorsed {
		return fourth.value
	}
	return third.value
}
