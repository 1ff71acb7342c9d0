package lease

import (
	"slices"
	"time"
)

// timedIndex is a log index and a time on the replica's lease clock.
type timedIndex struct {
	index uint64
	at    time.Duration
}

// Reporter decides when a holder reports an applied index. Until then its checks give the old answer
// at once, so it should report no earlier than the last holder does. Its timing affects only latency.
// The zero value is ready for use.
type Reporter struct {
	reportedIndex uint64
	// scheduled holds the indexes above reportedIndex with their due times, and unreleased
	// the reported ones with the times of their reports. Both are ascending.
	scheduled, unreleased []timedIndex
}

// ScheduleReport asks to report index, which is applied, at dueAt.
func (r *Reporter) ScheduleReport(index uint64, dueAt time.Duration) {
	r.scheduled = append(r.scheduled, timedIndex{index, dueAt})
}

// AdvanceReported returns the index to report at now. It raises it to maxIndex at most.
func (r *Reporter) AdvanceReported(now time.Duration, maxIndex uint64) uint64 {
	previous := r.reportedIndex
	for ; len(r.scheduled) > 0 && r.scheduled[0].at <= now && r.scheduled[0].index <= maxIndex; r.scheduled = r.scheduled[1:] {
		r.reportedIndex = r.scheduled[0].index
	}
	if r.reportedIndex != previous {
		r.unreleased = append(r.unreleased, timedIndex{r.reportedIndex, now})
	}
	return r.reportedIndex
}

// CancelDelays makes every scheduled report due.
func (r *Reporter) CancelDelays() {
	for position := range r.scheduled {
		r.scheduled[position].at = 0
	}
}

// GetNextDueTime returns when the next report is due, or false if none is scheduled.
func (r *Reporter) GetNextDueTime() (time.Duration, bool) {
	if len(r.scheduled) == 0 {
		return 0, false
	}
	return r.scheduled[0].at, true
}

// FindOverdueIndex returns the lowest index above releasedIndex if it was reported before limit, and otherwise 0.
func (r *Reporter) FindOverdueIndex(releasedIndex uint64, limit time.Duration) uint64 {
	for len(r.unreleased) > 0 && r.unreleased[0].index <= releasedIndex {
		r.unreleased = r.unreleased[1:]
	}
	if len(r.unreleased) == 0 || r.unreleased[0].at >= limit {
		return 0
	}
	return r.unreleased[0].index
}

// Propagation predicts when every replica knows of a release, so that a write is acknowledged only
// then, and the check that follows it waits nowhere. It affects only latency. The zero value is ready for use.
type Propagation struct {
	// inFlight holds the first index of each report, and its predicted arrival at the farthest replica.
	inFlight []timedIndex
}

// ObserveReport records a report that covers firstIndex, and reaches its last recipient at arrivesAt.
func (p *Propagation) ObserveReport(firstIndex uint64, arrivesAt time.Duration) {
	p.inFlight = append(p.inFlight, timedIndex{firstIndex, arrivesAt})
}

// GetKnownIndex returns the highest index, at most releasedIndex, whose reports have all
// arrived at now. If that is below releasedIndex, nextAt is when it rises.
func (p *Propagation) GetKnownIndex(now time.Duration, releasedIndex uint64) (index uint64, nextAt time.Duration) {
	p.inFlight = slices.DeleteFunc(p.inFlight, func(report timedIndex) bool { return report.at <= now })
	first := timedIndex{index: releasedIndex + 1}
	for _, report := range p.inFlight {
		if report.index < first.index || report.index == first.index && report.at > first.at {
			first = report
		}
	}
	return first.index - 1, first.at
}

// GetRemainingDelay returns the time from now until the reports through releasedIndex have all arrived.
func (p *Propagation) GetRemainingDelay(now time.Duration, releasedIndex uint64) (delay time.Duration) {
	for _, report := range p.inFlight {
		if report.index <= releasedIndex {
			delay = max(delay, report.at-now)
		}
	}
	return delay
}
