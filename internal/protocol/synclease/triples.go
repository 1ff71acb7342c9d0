package synclease

import (
	"iter"
	"math/bits"
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
)

// voterCount bounds a voter index, which is the position of a voter among the sorted names.
const voterCount = membership.EndorsingVoterCount

// Voters has one bit for each voter index.
type Voters uint8

const allVoters Voters = 1<<voterCount - 1

// Triples has one bit for each index of tripleMembers.
type Triples uint16

// tripleMembers lists the sets of three voters. Its order is part of the peer protocol.
var tripleMembers = [...]Voters{0b00111, 0b01011, 0b01101, 0b01110, 0b10011, 0b10101, 0b10110, 0b11001, 0b11010, 0b11100}

const (
	tripleCount         = len(tripleMembers)
	allTriples  Triples = 1<<tripleCount - 1
)

// listIndexes yields the positions of the bits in set.
func listIndexes[Set Voters | Triples](set Set) iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint(set); rest != 0 && yield(bits.TrailingZeros(rest)); {
			rest &= rest - 1
		}
	}
}

func (v Voters) getCount() int { return bits.OnesCount8(uint8(v)) }

// IsTriple reports whether v has exactly three voters.
func (v Voters) IsTriple() bool { return v.getCount() == 3 }

// getTriple returns 0 unless v has three voters.
func (v Voters) getTriple() Triples {
	if index := slices.Index(tripleMembers[:], v); index >= 0 {
		return 1 << index
	}
	return 0
}

// selectTriples returns the triples that include the voter voterIndex.
func selectTriples(voterIndex int) (triples Triples) {
	for index, members := range tripleMembers {
		if members&(1<<voterIndex) != 0 {
			triples |= 1 << index
		}
	}
	return triples
}

// getConflictingQuorum returns the triple that shares only the voter voterIndex with the triple tripleIndex.
func getConflictingQuorum(tripleIndex, voterIndex int) Triples {
	return (allVoters&^tripleMembers[tripleIndex] | 1<<voterIndex).getTriple()
}
