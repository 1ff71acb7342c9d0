package index

import (
	"slices"
	"strings"
)

// nameSet holds one use of each of its names, and is sorted by their texts. It is constant once its owner is published.
type nameSet struct{ sortedList[reference] }

func (a *arena) compareWithText(text string) comparison[reference] {
	return func(other *reference) int { return strings.Compare(a.getName(*other).getText(), text) }
}

// acquireNames fills an empty set with each of texts, which are distinct, with prefix. earlier, unless nil,
// is a set with mostly the same names. If it has exactly those, both sets share its nodes and its uses of the names.
func (s *nameSet) acquireNames(x *Index, prefix string, texts []string, earlier *nameSet) {
	if len(texts) == 0 {
		return
	}
	if !slices.IsSorted(texts) {
		texts = slices.Sorted(slices.Values(texts))
	}
	names := make([]reference, len(texts))
	if earlier != nil && earlier.findNames(&x.arena, prefix, texts, names) {
		s.root.Store(uint32(earlier.getRoot()))
		x.nameSetShareCounts[s.getRoot()]++
		return
	}
	for position, text := range texts {
		if names[position] != 0 {
			x.arena.editName(names[position]).useCount++
		} else {
			names[position] = x.acquireName(prefix+text, x.hasher.hashText(prefix+text))
		}
	}
	s.fillList(&x.arena, names)
}

// findNames sets names[i] if s has sortedTexts[i] with prefix, and reports whether s has exactly those names.
func (s *nameSet) findNames(a *arena, prefix string, sortedTexts []string, names []reference) (isEqual bool) {
	position, foundCount := 0, 0
	s.walkElements(a, func(name *reference) bool {
		text := a.getName(*name).getText()[len(prefix):]
		for ; position < len(sortedTexts); position++ {
			if order := strings.Compare(sortedTexts[position], text); order > 0 {
				break
			} else if order == 0 {
				names[position] = *name
				position, foundCount = position+1, foundCount+1
				break
			}
		}
		return position < len(sortedTexts)
	})
	return foundCount == len(sortedTexts) && foundCount == s.getLength(a)
}

// releaseNames accompanies the freeing of the set's owner.
func (s *nameSet) releaseNames(x *Index) {
	if shareCount := x.nameSetShareCounts[s.getRoot()]; shareCount > 0 {
		if x.nameSetShareCounts[s.getRoot()]--; shareCount == 1 {
			delete(x.nameSetShareCounts, s.getRoot())
		}
		return
	}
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
