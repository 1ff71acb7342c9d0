package apierror

import "time"

// Keys of Error.Metadata. Their values are RFC 3339 timestamps.
const (
	// MetadataClusterTime accompanies OPERATION_ID_SKEWED, and a
	// RETRY_WINDOW_CLOSED that is due to the ID's age.
	MetadataClusterTime = "cluster_time"
	// MetadataMinOperationTime accompanies a RETRY_WINDOW_CLOSED that is due to a
	// data loss or a lowered floor. It is the lowest timestamp that a new operation ID may have.
	MetadataMinOperationTime = "min_operation_time"
)

// FindClusterTime returns the cluster's time, if failure refuses the timestamp of an operation ID. failure may be nil.
func FindClusterTime(failure *Error) (clusterTime time.Time, isFound bool) {
	return findRefusalTime(failure, MetadataClusterTime)
}

// FindMinOperationTime is FindClusterTime for the lowest timestamp that a new operation ID may have.
func FindMinOperationTime(failure *Error) (minTime time.Time, isFound bool) {
	minTime, isFound = findRefusalTime(failure, MetadataMinOperationTime)
	// An ID truncates its timestamp to milliseconds, so round up.
	return minTime.Add(time.Millisecond - 1), isFound
}

// FindAdmittedTime returns the timestamp that a new operation ID needs, if failure refuses the timestamp of one.
// failure may be nil.
func FindAdmittedTime(failure *Error) (admitted time.Time, isFound bool) {
	if minTime, isFound := FindMinOperationTime(failure); isFound {
		return minTime, true
	}
	return FindClusterTime(failure)
}

func findRefusalTime(failure *Error, key string) (time.Time, bool) {
	if failure == nil || failure.Reason != OperationIDSkewed && failure.Reason != RetryWindowClosed {
		return time.Time{}, false
	}
	var timestamp time.Time
	err := timestamp.UnmarshalText([]byte(failure.Metadata[key]))
	return timestamp, err == nil
}
