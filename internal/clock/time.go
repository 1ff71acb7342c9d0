package clock

import (
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
)

// Time is an instant in nanoseconds since the Unix epoch. Its arithmetic saturates,
// so that no value from a witness or a caller can wrap around.
type Time int64

// The range of Time: the years 1677 to 2262.
const (
	MinTime Time = math.MinInt64
	MaxTime Time = math.MaxInt64
)

// FromTime converts instant, clamped to [MinTime, MaxTime].
func FromTime(instant time.Time) Time { return Time(instant.Sub(time.Unix(0, 0))) }

// FromProto converts timestamp, clamped to [MinTime, MaxTime]. It returns 0 for nil.
func FromProto(timestamp *timestamppb.Timestamp) Time { return FromTime(timestamp.AsTime()) }

// Add returns t + duration, clamped to [MinTime, MaxTime].
func (t Time) Add(duration time.Duration) Time {
	return Time(addSaturating(time.Duration(t), duration))
}

// Sub returns t - other, clamped to the range of time.Duration.
func (t Time) Sub(other Time) time.Duration {
	return subtractSaturating(time.Duration(t), time.Duration(other))
}

// ToTime returns t in UTC.
func (t Time) ToTime() time.Time { return time.Unix(0, int64(t)).UTC() }

// ToProto returns the API form of t.
func (t Time) ToProto() *timestamppb.Timestamp { return timestamppb.New(t.ToTime()) }

// String formats t as RFC 3339.
func (t Time) String() string { return t.ToTime().Format(time.RFC3339Nano) }

// Interval is a closed range of instants that is claimed to contain true time.
type Interval struct{ Earliest, Latest Time }

// ToProto returns the API form of i.
func (i Interval) ToProto() *pb.Interval {
	return &pb.Interval{Earliest: i.Earliest.ToProto(), Latest: i.Latest.ToProto()}
}

// GetWidth returns Latest - Earliest.
func (i Interval) GetWidth() time.Duration { return i.Latest.Sub(i.Earliest) }

// Contains reports whether instant lies in i.
func (i Interval) Contains(instant Time) bool { return i.Earliest <= instant && instant <= i.Latest }

func (i Interval) overlaps(other Interval) bool {
	return i.Earliest <= other.Latest && other.Earliest <= i.Latest
}

// advance returns the interval after between minElapsed and maxElapsed have passed.
func (i Interval) advance(minElapsed, maxElapsed time.Duration) Interval {
	return Interval{Earliest: i.Earliest.Add(minElapsed), Latest: i.Latest.Add(maxElapsed)}
}

func addSaturating(a, b time.Duration) time.Duration {
	sum := a + b
	switch {
	case (sum < a) == (b < 0):
		return sum
	case b < 0:
		return math.MinInt64
	default:
		return math.MaxInt64
	}
}

func subtractSaturating(a, b time.Duration) time.Duration {
	difference := a - b
	switch {
	case (difference > a) == (b < 0):
		return difference
	case b < 0:
		return math.MaxInt64
	default:
		return math.MinInt64
	}
}
