package keyspace

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
)

// Bucket groups grants by expiry. Its value is a Unix time in seconds at which
// all of them have expired.
type Bucket uint64

// ChooseBucket rounds ExpiresAt up to a power of two of at most a quarter of the
// time for which the grant will be retained. Space is thus held at most 25%
// longer than needed, and at most nine buckets of each width exist at a time.
func ChooseBucket(floor, expiresAt model.Time) Bucket {
	retainedSeconds := uint64((expiresAt.Sub(floor) + model.RetryWindow) / time.Second)
	width := Bucket(1) << (bits.Len64(retainedSeconds) - 3)
	return (GetLastEndedBucket(expiresAt)/width + 1) * width
}

// ListPossibleBuckets returns what ChooseBucket can return for ExpiresAt at any floor.
func ListPossibleBuckets(expiresAt model.Time) (buckets []Bucket) {
	for retained := model.RetryWindow; retained < math.MaxInt64; retained = model.AddSaturating(retained, retained) {
		buckets = append(buckets, ChooseBucket(max(0, expiresAt.Add(model.RetryWindow-retained)), expiresAt))
	}
	return slices.Compact(append(buckets, ChooseBucket(0, expiresAt)))
}

// GetLastEndedBucket returns the highest bucket whose grants have all expired at instant.
func GetLastEndedBucket(instant model.Time) Bucket {
	return Bucket(max(instant, 0) / model.Time(time.Second))
}
