// Package operationtime is for the parts of a replica that mint operation IDs for their own writes.
package operationtime

import (
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
)

// FindAdmittedTime returns the timestamp that a new operation ID needs, if failure refuses the timestamp of one.
// failure may be nil.
func FindAdmittedTime(failure *apierror.Error) (admitted time.Time, isFound bool) {
	if failure == nil || failure.Reason != apierror.OperationIDSkewed && failure.Reason != apierror.RetryWindowClosed {
		return time.Time{}, false
	}
	if minTime, err := time.Parse(time.RFC3339Nano, failure.Metadata[state.MetadataMinOperationTime]); err == nil {
		return minTime.Add(time.Millisecond - 1), true // An ID holds whole milliseconds.
	}
	clusterTime, err := time.Parse(time.RFC3339Nano, failure.Metadata[state.MetadataClusterTime])
	return clusterTime, err == nil
}
