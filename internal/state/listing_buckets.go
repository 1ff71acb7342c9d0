package state

import "slices"

// bucketSet has, in ascending order, every bucket with a listing entry, and possibly some that have become empty.
// It spares a query one seek for each. Replicas differ in the empty ones, so Apply scans instead. It is replaced, never modified.
type bucketSet []bucket

func (s *bucketSet) addBucket(added bucket) {
	if index, exists := slices.BinarySearch(*s, added); !exists {
		*s = slices.Insert(slices.Clip(*s), index, added)
	}
}

func (s *bucketSet) listBucketsAbove(ended bucket) bucketSet {
	index, _ := slices.BinarySearch(*s, ended+1)
	return slices.Clip((*s)[index:])
}
