//go:build integration

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// Each seed freezes one or two machines while the links of the first are stalled. Every interval must overlap its call.
func TestIntervalAfterAFreezeIsNotBeforeTheArrival(t *testing.T) {
	for seed := 116; seed < 120; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(uint64(seed), 7))
			drawDuration := func(limit int) time.Duration { return time.Duration(random.IntN(limit*1000)) * time.Microsecond }
			options := Options{Seed: 1, MayFreeze: true, VoterCount: 5 + seed%2}
			s := newScenario(t, options)
			order := random.Perm(options.VoterCount)
			asking := s.machines[order[0]]
			s.requireGrant(asking, time.Hour)
			s.runFor(time.Second + drawDuration(200))
			start := s.now
			freezeStart := 300*time.Millisecond + drawDuration(200)
			freezeDuration := 5*time.Millisecond + drawDuration([]int{40, 120, 300, 700}[random.IntN(4)])
			stallStart, stallDuration := freezeStart+freezeDuration-drawDuration(300), drawDuration(900)
			inboundDelay, outboundDelay, isStall := drawDuration(330), drawDuration(1+200*random.IntN(2)), random.IntN(2) == 0
			s.network.intercept = func(path link, _ *wire.Envelope) bool {
				if elapsed := s.now - start; elapsed >= stallStart && elapsed < stallStart+stallDuration {
					switch {
					case path.to == asking.name && isStall:
						s.network.lastArrival[path] = max(s.network.lastArrival[path], s.now+inboundDelay-elapsed%inboundDelay)
					case path.to == asking.name:
						s.network.lastArrival[path] = max(s.network.lastArrival[path], s.now+inboundDelay)
					case path.from == asking.name:
						s.network.lastArrival[path] = max(s.network.lastArrival[path], s.now+outboundDelay)
					}
				}
				return false
			}
			for position := range 1 + random.IntN(2) {
				frozen, staysBehind := s.machines[order[position]], random.IntN(4) > 0
				frozenAt := freezeStart + time.Duration(position)*drawDuration(200)
				s.scheduleEvent(frozenAt, func() {
					frozen.clockFaulty, frozen.process.paused = true, true
					frozen.stopTimebases()
				})
				s.scheduleEvent(frozenAt+freezeDuration, func() {
					frozen.startTimebases()
					if staysBehind {
						frozen.setWitnessFault(witness.Fault{Offset: -freezeDuration})
					}
					frozen.process.resumeExecution()
				})
			}
			var maxError time.Duration
			answerCount := 0
			for offset := time.Duration(0); offset < 2*time.Second; offset += 4 * time.Millisecond {
				s.scheduleEvent(offset, func() {
					sentAt := s.getTrueTime()
					s.clients.sendCheck(asking, productionQuery, modeUnary, func(check protocol.Check) {
						if check.Err == nil {
							answerCount++
							maxError = max(maxError, sentAt.Sub(check.Interval.Latest), check.Interval.Earliest.Sub(s.getTrueTime()))
						}
					})
				})
			}
			s.runFor(3 * time.Second)
			if answerCount == 0 {
				t.Error("no check was answered")
			}
			if maxError > 0 {
				t.Errorf(
					"an interval missed its call by %v (freeze %v, inbound %v, outbound %v)",
					maxError,
					freezeDuration,
					inboundDelay,
					outboundDelay,
				)
			}
		})
	}
}

// Two stopped voters and the frozen witness retain an upper bound that the freeze has made too low. A stream check that waits
// for a round also gets the lease of that round, and each of the two proofs lowers its upper bound.
func TestStreamIntervalAfterAFreezeIsNotBeforeTheCall(t *testing.T) {
	const freezeDuration = 400 * time.Millisecond
	for _, replyDelay := range []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(replyDelay.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
			frozen, answerCount := s.machines[2], 0
			for offset := time.Duration(0); offset < 2*time.Second; offset += 4 * time.Millisecond {
				s.scheduleEvent(offset, func() {
					sentAt := s.getTrueTime()
					s.clients.sendCheck(frozen, productionQuery, modeStream, func(check protocol.Check) {
						if check.Err != nil {
							return
						}
						answerCount++
						if lag := sentAt.Sub(check.Interval.Latest); lag > 0 {
							s.recordFailure("an interval missed its call by %v", lag)
						}
					})
				})
			}
			s.runFor(time.Second)
			s.machines[3].killProcess()
			s.machines[4].killProcess()
			s.runFor(50 * time.Millisecond)
			frozen.clockFaulty, frozen.process.paused = true, true
			frozen.stopTimebases()
			s.runFor(freezeDuration)
			for _, m := range s.machines[:2] {
				s.network.lastArrival[link{m.name, frozen.name}] = s.now + replyDelay
			}
			frozen.startTimebases()
			frozen.setWitnessFault(witness.Fault{Offset: -freezeDuration})
			frozen.process.resumeExecution()
			answerCount = 0
			s.runFor(2 * time.Second)
			if answerCount == 0 {
				t.Error("no check was answered after the freeze")
			}
		})
	}
}
