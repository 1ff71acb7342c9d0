package entity

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// CountPrincipals counts subjects, credential groups and stored groups.
func CountPrincipals(principals *pb.Principals) int {
	return len(principals.GetSubjects()) + len(principals.GetGroups()) + len(principals.GetStoredGroups())
}

// CanonicalizePrincipals returns a copy whose lists are sorted and have no duplicates.
func CanonicalizePrincipals(principals *pb.Principals) *pb.Principals {
	return &pb.Principals{
		Subjects: SortDistinct(principals.GetSubjects()), Groups: SortDistinct(principals.GetGroups()),
		StoredGroups: SortDistinct(principals.GetStoredGroups()),
	}
}

// CoversPrincipals reports whether outer, which is canonical, names everything that inner does.
func CoversPrincipals(outer, inner *pb.Principals) bool {
	containsAll := func(names, required []string) bool {
		return !slices.ContainsFunc(required, func(name string) bool { return !ContainsSorted(names, name) })
	}
	return containsAll(outer.GetSubjects(), inner.GetSubjects()) && containsAll(outer.GetGroups(), inner.GetGroups()) &&
		containsAll(outer.GetStoredGroups(), inner.GetStoredGroups())
}

// IncludesCaller ignores stored groups.
func IncludesCaller(principals *pb.Principals, caller *wire.Caller) bool {
	return slices.Contains(principals.GetSubjects(), caller.GetSubject()) ||
		slices.ContainsFunc(caller.GetGroups(), func(group string) bool {
			_, found := slices.BinarySearch(principals.GetGroups(), group)
			return found
		})
}
