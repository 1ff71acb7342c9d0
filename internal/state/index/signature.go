package index

import (
	"sync/atomic"
)

const (
	signatureWords = 8
	signatureBytes = signatureWords * wordBytes
)

// signature is a Bloom filter of groups, in which a group has one bit in each word.
// Two filters that share a group therefore intersect in every word.
type signature [signatureWords]atomic.Uint64

// groupMask is a signature that belongs to one goroutine.
type groupMask [signatureWords]uint64

func getSignatureBit(groupHash uint32, word int) uint64 {
	return 1 << (uint64(groupHash) * goldenRatio >> (58 - 6*word) & 63)
}

func (m *groupMask) addGroup(groupHash uint32) {
	for word := range m {
		m[word] |= getSignatureBit(groupHash, word)
	}
}

func (m *groupMask) addSignature(s *signature) {
	for word := range m {
		m[word] |= s[word].Load()
	}
}

func (s *signature) addGroup(groupHash uint32) {
	for word := range s {
		s[word].Or(getSignatureBit(groupHash, word))
	}
}

// setMask reports whether it changed s. A concurrent reader finds each group that is in both values.
func (s *signature) setMask(mask *groupMask) (isChanged bool) {
	for word := range s {
		if s[word].Load() != mask[word] {
			s[word].Store(mask[word])
			isChanged = true
		}
	}
	return isChanged
}

func (s *signature) mayIntersect(mask *groupMask) bool {
	// One branch for four words is rarely mispredicted, so the loads for successive groups overlap.
	return min(s[4].Load()&mask[4], s[5].Load()&mask[5], s[6].Load()&mask[6], s[7].Load()&mask[7]) != 0 &&
		min(s[0].Load()&mask[0], s[1].Load()&mask[1], s[2].Load()&mask[2], s[3].Load()&mask[3]) != 0
}
