// Package history records what clients sent and received, and verifies the record
// against the promises P1 to P6.
//
// The checker shares no decision code with the server. It does not search for a
// linearization, which is infeasible for tens of millions of calls. It verifies
// the one that the responses propose: a write takes effect at its log index, and
// a check at the larger of its own index and the frontier, the highest index that
// any response had proved released before the check started. That order respects real
// time by construction, so a history passes only if it is linearizable, whatever
// indexes the server reports.
//
// A write with an unknown outcome has a range of indexes instead of one. Checks
// and reads that observe its effect narrow the range, and later calls are held to
// what they observed. Retry unknown writes before verifying to make the ranges exact.
//
// The package reads no clock: the caller supplies all times.
package history

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// Time is a Unix time in nanoseconds. Within one History it must come from one monotonic clock.
type Time int64

func (t Time) String() string {
	return time.Unix(0, int64(t)).UTC().Format("2006-01-02T15:04:05.000000000Z")
}

// Call is the real-time extent of one request.
type Call struct {
	// Start is read before the request is sent, and End after the response or timeout.
	Start, End Time
	// Node names the replica or the client's site. It appears only in violation reports.
	Node string
}

// Check is one permission check and its response.
type Check struct {
	Call
	Subject, Action, Resource string
	// Level is the value of LevelKey in the context, or 0 if that is absent.
	Level int64
	// Failure is the error reason of an undecided check, whose other response fields are ignored.
	Failure          string
	Reason           pb.Reason
	GrantID          string
	ExpiresAt        Time
	Index            uint64
	Earliest, Latest Time
}

// Write is one attempt of a write. Record every attempt, including one that never returns.
type Write struct {
	Call
	// Caller is the authenticated subject, which scopes the operation ID.
	Caller  string
	Request *pb.Write
	// A failure is given in Err or Result.Error. With neither Result nor Err the outcome is unknown.
	Result *pb.WriteResult
	Err    error
}

// Read is one grant returned by GetGrant or ListGrants, or a GRANT_NOT_FOUND response.
type Read struct {
	Call
	GrantID string
	// Grant is nil for GRANT_NOT_FOUND.
	Grant *pb.Grant
}

// Floor is the time floor of a committed log index, observed outside a write result.
type Floor struct {
	ObservedAt Time
	Index      uint64
	Floor      Time
}

// Options states what the checker may assume. The zero value suits a simulator.
type Options struct {
	// ClockError bounds the difference between the recorded times and true time.
	ClockError time.Duration
	// MaxUncertainty is the cluster's max_clock_uncertainty. The default is 500 ms.
	MaxUncertainty time.Duration
	// LacksRemovalReports is true if the history begins on version 0.1.0, whose results have no WriteResult.removal.
	// A later version adds that field to the result of a retry, so it is compared from the first result that has it.
	LacksRemovalReports bool
}

// History is an append-only record. The Record methods are safe for concurrent
// use and retain no argument. The other methods must not run concurrently with them.
type History struct {
	options                       Options
	checks, writes, reads, floors recordLog
	// baselineLagByCall holds the arguments of AllowBaselineLag.
	baselineLagByCall map[Call]time.Duration
}

// New returns an empty history.
func New(options Options) *History {
	if options.MaxUncertainty == 0 {
		options.MaxUncertainty = 500 * time.Millisecond
	}
	return &History{options: options, baselineLagByCall: map[Call]time.Duration{}}
}

// RecordCheck appends a check.
func (h *History) RecordCheck(check *Check) {
	h.checks.appendRecord(func(buffer []byte) []byte { return appendCheck(buffer, check) })
}

// maxBaselineLag is the longest freeze of all machines that the guarantees cover with a wider interval.
const maxBaselineLag = 5 * time.Second

// AllowBaselineLag lets the lower bound of the check with the extent call be lag lower than Options.MaxUncertainty permits.
// lag is how far injected freezes have left the deciding replica's baseline behind true time. No file stores it.
// The allowance ends at maxBaselineLag, beyond which the replica must refuse.
func (h *History) AllowBaselineLag(call Call, lag time.Duration) {
	if lag > 0 {
		h.baselineLagByCall[call] = min(lag, maxBaselineLag)
	}
}

// RecordWrite appends one attempt of a write.
func (h *History) RecordWrite(write Write) {
	switch {
	case write.Err != nil:
		write.Result = &pb.WriteResult{Error: apierror.From(write.Err).ToProto()}
	case write.Result == nil:
		write.Result = &pb.WriteResult{Error: apierror.New(apierror.OutcomeUnknown, "no response").ToProto()}
	}
	if write.Request.GetAtomicWrite() != nil {
		h.recordAtomicSteps(write)
		return
	}
	h.writes.appendRecord(func(buffer []byte) []byte { return appendWrite(buffer, &write) })
}

// RecordRead appends a read. Reading every grant back at the end of a run exposes lost writes.
func (h *History) RecordRead(read Read) {
	h.reads.appendRecord(func(buffer []byte) []byte { return appendRead(buffer, &read) })
}

// RecordFloor appends a floor observation.
func (h *History) RecordFloor(floor Floor) {
	h.floors.appendRecord(func(buffer []byte) []byte { return appendFloor(buffer, floor) })
}

func (h *History) getLogs() [logCount]*recordLog {
	return [logCount]*recordLog{&h.checks, &h.writes, &h.reads, &h.floors}
}
