package service

import (
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

const (
	// minStallDuration exceeds the time between two floors of a cluster that has a clock.
	minStallDuration = 2 * time.Second
	// The monotonic clock may be fast by its reading divided by stallDriftDivisor.
	stallDriftDivisor = 100
)

// stalledFloor lets credentials expire while the cluster has no clock. A floor is in the past when it is first
// observed, so adding the monotonic time since then gives another lower bound of true time. That only ever refuses a caller.
type stalledFloor struct {
	// floor and observedAt belong to observeFloor.
	floor      model.Time
	observedAt time.Time
	// lowerBound is nil while the floor advances.
	lowerBound atomic.Pointer[model.Time]
}

func (s *stalledFloor) observeFloor(floor model.Time) {
	if floor != s.floor || floor == 0 {
		s.floor, s.observedAt = floor, time.Now()
	}
	if elapsed := time.Since(s.observedAt); elapsed < minStallDuration {
		s.lowerBound.Store(nil)
	} else {
		s.lowerBound.Store(new(floor.Add(elapsed - elapsed/stallDriftDivisor)))
	}
}

// checkExpiry takes the replica's lowerBound, which includes the time before this process, unless most voters have rebooted.
func (s *stalledFloor) checkExpiry(caller *wire.Caller, lowerBound model.Time) *apierror.Error {
	if own := s.lowerBound.Load(); own != nil {
		lowerBound = max(lowerBound, *own)
	}
	if lowerBound != 0 && model.Time(caller.GetNotAfterUnixNanos()) <= lowerBound {
		return access.NewExpiryError(caller)
	}
	return nil
}

// ObserveFloor must be called several times a second, by one goroutine.
func (b *Backend) ObserveFloor() {
	b.service.stalledFloor.observeFloor(b.service.Replica.GetSummary().Floor)
}
