package sequencer

import "polaris.example/grantd/internal/protocol/clock"

// Light flows pass the pacer, but together they can still exceed what the replicas apply. A revocation waits behind
// everything that is sequenced, so their excess must wait in the queue instead, and then be refused.
const (
	// Light flows may have as much unreleased as was released in the last throughputPeriod, and at least minLightLimit.
	throughputPeriod = 400 / clock.MillisecondsPerTick
	minLightLimit    = 500
	// That period includes includedBaseDelay for a write's way to the replicas and back. A longer way raises the limit.
	includedBaseDelay = 150 / clock.MillisecondsPerTick
	// shedDelay is how long single writes must have been queued without a break before any is refused. It outlasts a failover.
	shedDelay = 1000 / clock.MillisecondsPerTick
	// idleCallerFactor raises the limit for a caller that has nothing queued, so that busy callers are refused first.
	idleCallerFactor = 8
	// A caller whose batches have overflowed its queue sends more than the cluster applies, so a long queue would only make them all late.
	// Until none has been refused for shedDelay, it may queue its share of one throughputPeriod, and at least minSheddingWeight.
	minSheddingWeight = 2 * maxEntryWeight
)

// saturation limits the light flows of ordinary writes by the measured throughput. The zero value is ready for use.
type saturation struct {
	// releasedWeights is a ring with one element per tick up to now, and releasedWeight is its sum.
	releasedWeights [throughputPeriod]int
	releasedWeight  int
	now             clock.Ticks
	// drainedAt is the last tick at which no single write was queued.
	drainedAt clock.Ticks
	// baseDelay is that of the pacer.
	baseDelay float64
}

// observeQueue advances the time to now. queuedWeight is that of the queued single writes.
func (s *saturation) observeQueue(now clock.Ticks, queuedWeight int) {
	for age := range min(now-s.now, throughputPeriod) {
		slot := &s.releasedWeights[(now-age)%throughputPeriod]
		s.releasedWeight -= *slot
		*slot = 0
	}
	s.now = now
	if queuedWeight == 0 {
		s.drainedAt = now
	}
}

func (s *saturation) addReleased(weight int) {
	s.releasedWeights[s.now%throughputPeriod] += weight
	s.releasedWeight += weight
}

func (s *saturation) getLightLimit() int {
	// The excess counts twice, because a release can take another round trip after the apply.
	period := float64(throughputPeriod) + 2*max(s.baseDelay-float64(includedBaseDelay), 0)
	return int(float64(max(minLightLimit, s.releasedWeight)) * period / float64(throughputPeriod))
}

// shouldRefuse reports whether a single write would wait too long behind queuedWeight of others.
func (s *saturation) shouldRefuse(queuedWeight int, isCallerIdle bool) bool {
	limit := s.getLightLimit()
	if isCallerIdle {
		limit *= idleCallerFactor
	}
	return queuedWeight >= limit && s.now-s.drainedAt >= shedDelay
}

// shouldRefuseBatch takes the queue of the batch's flow, which is one of flowCount, or nil.
func (s *saturation) shouldRefuseBatch(queue *callerQueue, flowCount int) bool {
	return queue != nil && s.now < queue.sheddingUntil && queue.weight >= max(s.releasedWeight/flowCount, minSheddingWeight)
}

func (s *saturation) startShedding(queue *callerQueue) {
	if queue != nil {
		queue.sheddingUntil = s.now + shedDelay
	}
}
