package pebblekv

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"polaris.example/grantd/internal/base/testutil"
)

// scriptedDatabase answers each offer of a grant with the next of its functions.
type scriptedDatabase struct {
	pebble.DBForCompaction
	answers []func() (isAccepted bool)
}

func (d *scriptedDatabase) Schedule(pebble.CompactionGrantHandle) bool {
	answer := d.answers[0]
	d.answers = d.answers[1:]
	return answer()
}

func TestSchedulerRunsOneCompactionAndLosesNone(t *testing.T) {
	scheduler, db := newCompactionScheduler(), &scriptedDatabase{}
	scheduler.Register(1, db)
	requireGrant := func(name string, expected bool) {
		isGranted, _ := scheduler.TrySchedule()
		testutil.RequireEqual(t, name, isGranted, expected)
	}
	requireGrant("the first compaction runs", true)
	for range urgentFlushCount {
		testutil.RequireEqual(t, "is urgent", scheduler.pacer.IsUrgent(), false)
		scheduler.countFlush(pebble.FlushInfo{})
	}
	// A compaction becomes due just after Pebble has declined an offer.
	db.answers = []func() bool{
		func() bool {
			requireGrant("a compaction runs during an offer", false)
			return false
		},
		func() bool { return true },
		func() bool { return false },
	}
	scheduler.Done()
	testutil.RequireEqual(t, "remaining answer count", len(db.answers), 1)
	testutil.RequireEqual(t, "the second compaction of the series is urgent", scheduler.pacer.IsUrgent(), true)
	scheduler.Done()
	requireGrant("a compaction runs after the series", true)
	testutil.RequireEqual(t, "a new series is urgent", scheduler.pacer.IsUrgent(), false)

	scheduler.Unregister()
	testutil.RequireEqual(t, "a compaction that delays Close is urgent", scheduler.pacer.IsUrgent(), true)
	scheduler.Done()
	requireGrant("a compaction runs after Unregister", false)
}
