package tables

import (
	"slices"

	"polaris.example/grantd/internal/state/keyspace"
)

// bucketSet has, in ascending order, every bucket with a listing entry, and possibly some that have become empty.
// It spares a query one seek for each. Replicas differ in the empty ones, so no result of Apply may depend on those.
// It is replaced, never modified.
type bucketSet []keyspace.Bucket

func (s *bucketSet) addBucket(added keyspace.Bucket) {
	if index, exists := slices.BinarySearch(*s, added); !exists {
		*s = slices.Insert(slices.Clip(*s), index, added)
	}
}

func (s *bucketSet) listBucketsAbove(ended keyspace.Bucket) bucketSet {
	index, _ := slices.BinarySearch(*s, ended+1)
	return slices.Clip((*s)[index:])
}
