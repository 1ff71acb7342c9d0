package model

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

// NewTime converts instant, clamped to [MinTime, MaxTime].
func NewTime(instant time.Time) Time { return Time(instant.Sub(time.Unix(0, 0))) }

// TimeFromProto converts timestamp, clamped to [MinTime, MaxTime]. It returns 0 for nil.
func TimeFromProto(timestamp *timestamppb.Timestamp) Time { return NewTime(timestamp.AsTime()) }

// Add returns t + duration, clamped to [MinTime, MaxTime].
func (t Time) Add(duration time.Duration) Time {
	return Time(AddSaturating(time.Duration(t), duration))
}

// Sub returns t - other, clamped to the range of time.Duration.
func (t Time) Sub(other Time) time.Duration {
	return SubtractSaturating(time.Duration(t), time.Duration(other))
}

// ToTime returns t in UTC.
func (t Time) ToTime() time.Time { return time.Unix(0, int64(t)).UTC() }

// ToProto returns the API form of t.
func (t Time) ToProto() *timestamppb.Timestamp { return timestamppb.New(t.ToTime()) }

// String formats t as RFC 3339.
func (t Time) String() string { return t.ToTime().Format(time.RFC3339Nano) }

// Interval is a closed range of instants that is claimed to contain true time.
type Interval struct{ Earliest, Latest Time }

// TimeBounds is what a replica knows of the time without a decision interval. Latest is MaxTime if nothing bounds it.
type TimeBounds struct {
	Interval
	// IsConfirmed is true if the bounds hold in spite of faulty voters. Otherwise they can rest on one machine's clocks.
	IsConfirmed bool
}

// ToProto returns the API form of i.
func (i Interval) ToProto() *pb.Interval {
	return &pb.Interval{Earliest: i.Earliest.ToProto(), Latest: i.Latest.ToProto()}
}

// IntervalFromProto is the inverse of Interval.ToProto. A missing bound is 0.
func IntervalFromProto(interval *pb.Interval) Interval {
	return Interval{Earliest: TimeFromProto(interval.GetEarliest()), Latest: TimeFromProto(interval.GetLatest())}
}

// GetWidth returns Latest - Earliest.
func (i Interval) GetWidth() time.Duration { return i.Latest.Sub(i.Earliest) }

// Contains reports whether instant lies in i.
func (i Interval) Contains(instant Time) bool { return i.Earliest <= instant && instant <= i.Latest }

// Overlaps reports whether i and other share an instant.
func (i Interval) Overlaps(other Interval) bool {
	return i.Earliest <= other.Latest && other.Earliest <= i.Latest
}

// Advance returns the interval after between minElapsed and maxElapsed have passed.
func (i Interval) Advance(minElapsed, maxElapsed time.Duration) Interval {
	return Interval{Earliest: i.Earliest.Add(minElapsed), Latest: i.Latest.Add(maxElapsed)}
}

// AddSaturating returns a + b, clamped to the range of time.Duration.
func AddSaturating(a, b time.Duration) time.Duration {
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

// SubtractSaturating returns a - b, clamped to the range of time.Duration.
func SubtractSaturating(a, b time.Duration) time.Duration {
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
