package queries

import (
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/wire"
)

// A renewal is judged by the time in its log entry, and a fault can delay that entry past the old expiry. While writes
// stall, an expiry that true time has passed may therefore still be extended. No answer may rest on such an expiry.

// getMaxFinalExpiry returns the latest expiry that no entry after the snapshot can extend.
func getMaxFinalExpiry(r *Reader) model.Time { return r.summary.Floor.Add(entity.MinRenewalMargin) }

// AwaitsFinalExpiry reports whether an answer rests on an expiry that is not final. It must then
// be discarded, and its query be repeated on a later snapshot.
func (r *Reader) AwaitsFinalExpiry() bool { return r.awaitsFinalExpiry }

// runLookup returns the result of lookUp in interval. If some expiries before interval are not
// final, it repeats lookUp at the time before those, and sets awaitsFinalExpiry unless the results are equal.
// That repetition includes the records that have started since, because one path can have records of both kinds.
// The tokens of two first pages always differ, which covers the results of the later pages too.
func runLookup[Request any, Response proto.Message](
	r *Reader, caller *wire.Caller, request Request, interval model.Interval,
	lookUp func(*Reader, *wire.Caller, Request, model.Interval) (Response, error),
) (Response, error) {
	response, err := lookUp(r, caller, request, interval)
	past, canBePast := any(request).(lookupRequest)
	if canBePast && past.GetAt() != nil {
		return response, err
	}
	if finalTime := getMaxFinalExpiry(r); err == nil && interval.Earliest > finalTime {
		r.startedThrough = interval.Earliest
		defer func() { r.startedThrough = 0 }()
		earlier, err := lookUp(r, caller, request, model.Interval{Earliest: finalTime, Latest: finalTime})
		r.awaitsFinalExpiry = r.awaitsFinalExpiry || err != nil || !proto.Equal(response, earlier)
	}
	return response, err
}
