package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The counter stops at a random time. From then on the host clock changes its rate at random. Ticks are late by up to their interval.
func TestDeadlineIsNeverEarlyWithAStoppedCounter(t *testing.T) {
	const step, duration = time.Millisecond, 35 * time.Millisecond
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var timebases Timebases
		var reading Reading
		var deadlines []time.Duration
		var tickAt time.Duration
		stoppedAt, hostStep := time.Duration(random.IntN(200))*step, step
		for now := time.Duration(0); now < time.Second; now += step {
			if now < stoppedAt {
				reading.Counter += step
			} else if random.IntN(30) == 0 {
				hostStep = []time.Duration{step / 100, step, 100 * step}[random.IntN(3)]
			}
			reading.Host += hostStep
			if now >= tickAt {
				timebases.Tick(reading, TickInterval)
				tickAt = now.Truncate(TickInterval) + TickInterval + time.Duration(random.IntN(2))*(TickInterval-step)
			}
			value := timebases.Advance(reading)
			deadlines = append(deadlines, timebases.GetDeadline(value, duration))
			for start := max(0, now-duration+step); start <= now; start += step {
				if value >= deadlines[start/step] {
					t.Fatalf("seed %d: a duration of %v from %v ended at %v", seed, duration, start, now)
				}
			}
		}
	}
}
