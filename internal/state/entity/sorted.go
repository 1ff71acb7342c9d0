package entity

import (
	"slices"

	"polaris.example/grantd/internal/model"
)

// SortDistinct returns a sorted copy of values without duplicates.
func SortDistinct(values []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

// ContainsSorted reports whether the ascending list sorted has value.
func ContainsSorted(sorted []string, value string) bool {
	_, found := slices.BinarySearch(sorted, value)
	return found
}

// HasAction reports whether sortedActions cover action. Only "*" covers "*".
func HasAction(sortedActions []string, action string) bool {
	return ContainsSorted(sortedActions, action) || ContainsSorted(sortedActions, model.AllActions)
}
