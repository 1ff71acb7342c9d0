package index

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSortedListAgreesWithSlice(t *testing.T) {
	const keyCount = 4000 // Enough for three levels.
	x, random := New(), rand.New(rand.NewPCG(1, 1))
	var list sortedList[int]
	var expected []int
	listElements := func() (elements []int) {
		list.walkElements(&x.arena, func(element *int) bool {
			elements = append(elements, *element)
			return true
		})
		return elements
	}
	for _, insertPercent := range []int{90, 50, 0} {
		for _, key := range random.Perm(keyCount) {
			compare := func(element *int) int { return cmp.Compare(*element, key) }
			position, isPresent := slices.BinarySearch(expected, key)
			if first := list.findFirst(
				&x.arena,
				compare,
			); (first == nil) != (position == len(expected)) ||
				first != nil && *first != expected[position] {
				t.Fatalf("findFirst(%d) does not return element %d", key, position)
			}
			if isPresent {
				expected = slices.Delete(expected, position, position+1)
			}
			if random.IntN(100) < insertPercent {
				list.putElement(&x.arena, compare, key)
				expected = slices.Insert(expected, position, key)
			} else {
				list.deleteElement(&x.arena, compare)
			}
			x.Reclaim(startTime, 0)
		}
		if actual := listElements(); !slices.Equal(actual, expected) || list.isEmpty() != (len(expected) == 0) {
			t.Fatalf("the list has %v, expected %v", actual, expected)
		}
	}
}
