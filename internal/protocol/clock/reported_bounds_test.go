package clock

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

// replySequence gives the replies of one voter to a reportedBound.
type replySequence struct {
	reported reportedBound
	// elapsed is the local time, and lead is how far the voter's lower bound is ahead of that.
	elapsed, lead time.Duration
}

// recordReplies returns the part of the voter's lead that counts after replyCount replies, each of which adds gain.
func (s *replySequence) recordReplies(replyCount int, interval, gain time.Duration) (countedLead time.Duration) {
	const roundTrip = 70 * time.Millisecond
	for range replyCount {
		s.elapsed, s.lead = s.elapsed+interval, s.lead+gain
		counted := s.reported.recordReply(model.Time(s.elapsed+s.lead), roundTrip, Reading{Host: s.elapsed, Counter: s.elapsed})
		countedLead = counted.Sub(model.Time(s.elapsed))
	}
	return countedLead
}

func TestShortSeriesOfStepsCountsInFull(t *testing.T) {
	const interval = 50 * time.Millisecond
	var replies replySequence
	replies.recordReplies(1, interval, 0)
	for laterStepCount := range maxSeriesStepCount {
		if counted := replies.recordReplies(1, interval, time.Minute); counted != replies.lead {
			t.Fatalf("a lead of %v counts after the first step, expected %v", counted, replies.lead)
		}
		replies.recordReplies(laterStepCount, interval, time.Minute)
		if counted := replies.recordReplies(4, interval, 0); counted != replies.lead {
			t.Fatalf("a lead of %v counts after %d more steps, expected %v", counted, laterStepCount, replies.lead)
		}
	}
}

// Quorum rounds can be so frequent that a reply gains less than its round trip.
func TestFrequentRepliesEndNoSeriesOfSteps(t *testing.T) {
	const gainFactor, longInterval, maxLead = 49, 50 * time.Millisecond, 3 * time.Second
	var replies replySequence
	for range 10 {
		replies.recordReplies(500, time.Millisecond, gainFactor*time.Millisecond)
		if counted := replies.recordReplies(1, longInterval, gainFactor*longInterval); counted > maxLead {
			t.Fatalf("a lead of %v counts, expected at most %v", counted, maxLead)
		}
	}
}
