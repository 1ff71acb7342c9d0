package testserver

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/queries"
)

// A read gets no exact time if an entry is applied between the choice of its view and its snapshot.
func TestKnownIssueReadBesideAWriteLacksAClock(t *testing.T) {
	r, err := newReplica()
	testutil.RequireNoError(t, err)
	hasApplied := false
	// The Checker reads the clocks between those two steps.
	r.checker, r.publisher = check.NewChecker(func() clock.Reading {
		if !hasApplied && r.mutex.TryLock() {
			r.mutex.Unlock()
			hasApplied = true
			_, err := r.advanceTime(time.Second)
			testutil.RequireNoError(t, err)
		}
		return clock.Reading{}
	}, &check.RoundRequests{})
	var interval model.Interval
	testutil.RequireNoError(t, r.Read(t.Context(), newCaller(adminSubject, nil), func(_ *queries.Reader, actual model.Interval) error {
		interval = actual
		return nil
	}))
	testutil.ExpectFailure(t, "has no upper bound", func() error {
		if interval.Latest == model.MaxTime {
			return errors.New("the interval of the read has no upper bound, so a lookup fails with CLOCK_EVIDENCE_MISSING")
		}
		return nil
	})
}
