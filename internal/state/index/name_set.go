package index

import (
	"strings"
)

// nameSet holds one use of each of its names, and is sorted by their texts. It is constant once its owner is published.
type nameSet struct{ sortedList[reference] }

func (a *arena) compareWithText(text string) comparison[reference] {
	return func(other *reference) int { return strings.Compare(a.getName(*other).getText(), text) }
}

// acquireNames adds each of texts, which are distinct, with prefix.
func (s *nameSet) acquireNames(x *Index, prefix string, texts []string) {
	for _, text := range texts {
		key := prefix + text
		s.putElement(&x.arena, x.arena.compareWithText(key), x.acquireName(key, x.hasher.hashText(key)))
	}
}

// releaseNames accompanies the freeing of the set's owner.
func (s *nameSet) releaseNames(x *Index) {
	s.walkElements(&x.arena, func(name *reference) bool {
		x.releaseName(*name)
		return true
	})
	s.retireList(&x.arena)
}

func (s *nameSet) containsText(a *arena, text string) bool {
	found := s.findFirst(a, a.compareWithText(text))
	return found != nil && a.getName(*found).getText() == text
}
