package model

// FindNarrowestCover returns the index of an element whose pattern covers target, or -1.
// A later element replaces an earlier one only if its pattern is strictly narrower.
func FindNarrowestCover[T any](elements []T, target Pattern, getPattern func(T) Pattern) int {
	narrowestIndex, narrowest := -1, Pattern{}
	for index, element := range elements {
		pattern := getPattern(element)
		if pattern.Covers(target) && (narrowestIndex < 0 || narrowest.Covers(pattern) && !pattern.Covers(narrowest)) {
			narrowestIndex, narrowest = index, pattern
		}
	}
	return narrowestIndex
}
