package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

const ticksPerSecond = 1000 / clock.MillisecondsPerTick

// modelLoad describes one caller's grants, and replicas that apply appliedPerTick of them. An entry is
// reported as applied at least delay after its append, and is released half of delay after that.
type modelLoad struct {
	offeredPerTick, writesPerCall, appliedPerTick int
	delay                                         clock.Ticks
	// meanJitter is the mean of a random delay of each entry that does not depend on the load, and that later entries wait for.
	meanJitter clock.Ticks
	// isShared adds the writes of a second caller.
	isShared bool
}

// runLoad returns the writes a second, the longest wait of an entry behind earlier ones, and the longest queue, after 8 s of load.
func (l modelLoad) runLoad() (rate int, maxWait clock.Ticks, maxQueuedCount int) {
	const loadStart, measurementStart, end = 5 * ticksPerSecond, 13 * ticksPerSecond, 15 * ticksPerSecond
	const entriesPerTick = 3
	s, callNumber, workEnd, sequencedCount := New(estimateNoSteps), uint64(0), 0, 0
	var appliedTimes []clock.Ticks
	random, lastAppliedAt := rand.New(rand.NewPCG(1, 1)), clock.Ticks(0)
	countApplied := func(now clock.Ticks) uint64 {
		count, _ := slices.BinarySearch(appliedTimes, now+1)
		return uint64(count)
	}
	for now := l.delay; now < end; now++ {
		s.ObserveProgress(now, countApplied(now-l.delay/2), []Replica{{RaftID: 1, AppliedIndex: countApplied(now)}})
		for count := 0; now >= loadStart && count < l.offeredPerTick; count += l.writesPerCall {
			callNumber++
			s.AdmitProposal(newProposal("caller", callNumber, grantWrite, l.writesPerCall))
		}
		if callNumber++; l.isShared && now >= loadStart {
			s.AdmitProposal(newProposal("other", callNumber, grantWrite, 1))
		}
		for count := 0; count < entriesPerTick && s.IsEntryDue(now); count++ {
			entry, writeCount := &wire.LogEntry{Clock: &wire.ClockRecord{}}, 0
			s.FillEntry(now, entry, true)
			for _, proposal := range entry.Proposals {
				writeCount += len(proposal.Writes)
			}
			workEnd = max(workEnd, int(now)*l.appliedPerTick) + writeCount
			lastAppliedAt = max(lastAppliedAt, clock.Ticks(workEnd/l.appliedPerTick)+l.delay+clock.Ticks(float64(l.meanJitter)*random.ExpFloat64()))
			appliedTimes = append(appliedTimes, lastAppliedAt)
			s.ObserveAppended(now, uint64(len(appliedTimes)))
			if now >= measurementStart {
				maxQueuedCount = max(maxQueuedCount, s.ordinary.weight)
				sequencedCount, maxWait = sequencedCount+writeCount, max(maxWait, clock.Ticks(workEnd/l.appliedPerTick)-now)
			}
		}
	}
	return sequencedCount * int(ticksPerSecond) / int(end-measurementStart), maxWait, maxQueuedCount
}

func TestWindowsFollowTheRoundTripAndBoundTheQueue(t *testing.T) {
	for _, delay := range []clock.Ticks{75 / clock.MillisecondsPerTick, 250 / clock.MillisecondsPerTick, 400 / clock.MillisecondsPerTick} {
		for name, load := range map[string]modelLoad{
			"batches":                  {offeredPerTick: 3000, writesPerCall: 1000, appliedPerTick: 2500},
			"batches on slow replicas": {offeredPerTick: 1000, writesPerCall: 1000, appliedPerTick: 250},
			"grouped single writes":    {offeredPerTick: 625, writesPerCall: 25, appliedPerTick: 1250},
		} {
			load.delay = delay
			rate, maxWait, _ := load.runLoad()
			t.Logf("%s with a delay of %d ticks: %d writes/s and a wait of %d ticks", name, delay, rate, maxWait)
			if expected := min(load.offeredPerTick, load.appliedPerTick) * int(ticksPerSecond); rate < expected*95/100 {
				t.Errorf("the rate is %d, expected %d", rate, expected)
			}
			if maxWait > 2*maxQueueDelay {
				t.Errorf("an entry waits for %d ticks, expected about %d", maxWait, maxQueueDelay)
			}
		}
	}
}

func TestBatchesAtThreeTimesTheCapacityKeepTheRateAndAShortQueue(t *testing.T) {
	for _, appliedPerTick := range []int{200, 500, 1000} {
		for _, delay := range []clock.Ticks{75 / clock.MillisecondsPerTick, 250 / clock.MillisecondsPerTick} {
			load := modelLoad{offeredPerTick: 3 * appliedPerTick, writesPerCall: 100, appliedPerTick: appliedPerTick, delay: delay}
			rate, _, maxQueuedCount := load.runLoad()
			if capacity := appliedPerTick * int(ticksPerSecond); rate < capacity*95/100 || maxQueuedCount > capacity/2 {
				t.Errorf("%+v: %d writes/s of %d, with up to %d queued, expected those of half a second", load, rate, capacity, maxQueuedCount)
			}
		}
	}
}

func TestBatchesThatNeverFillTheirQueueAreNotShed(t *testing.T) {
	s := New(estimateNoSteps)
	for callNumber := range uint64(maxCallerWeight / 1000) {
		s.ObserveProgress(clock.Ticks(callNumber)*shedDelay, 0, nil)
		if !s.AdmitProposal(newProposal("loader", callNumber, grantWrite, 1000)) {
			t.Fatalf("batch %d was refused below the limit of %d writes", callNumber, maxCallerWeight)
		}
	}
}

func TestJitterOfDistantReplicasBuildsNoQueue(t *testing.T) {
	for _, meanJitter := range []clock.Ticks{25 / clock.MillisecondsPerTick, 50 / clock.MillisecondsPerTick, 75 / clock.MillisecondsPerTick} {
		for name, load := range map[string]modelLoad{
			"batches":                  {offeredPerTick: 2000, writesPerCall: 1000, appliedPerTick: 1500},
			"batches on slow replicas": {offeredPerTick: 1000, writesPerCall: 1000, appliedPerTick: 250},
			"grouped single writes":    {offeredPerTick: 625, writesPerCall: 25, appliedPerTick: 1250},
		} {
			load.delay, load.meanJitter, load.isShared = 200/clock.MillisecondsPerTick, meanJitter, true
			if _, maxWait, _ := load.runLoad(); maxWait > 2*maxQueueDelay {
				t.Errorf("%s with a jitter of %d ticks: an entry waits for %d ticks, expected at most %d", name, meanJitter, maxWait, 2*maxQueueDelay)
			}
		}
	}
}
