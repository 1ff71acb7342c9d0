package index

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/sharedmemory"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestSharedIndexReturnsTheMemoryOfAnExpiredBurst(t *testing.T) {
	t.Parallel()
	const grantCount, longLivedInterval = 150_000, 200
	f := &fixture{Index: newSharedIndex(t), now: startTime}
	readFileMiB := func() int64 {
		var status unix.Stat_t
		testutil.RequireNoError(t, unix.Fstat(int(f.GetSharedMemory().(*sharedmemory.Memory).GetFile().Fd()), &status))
		return status.Blocks * 512 >> 20
	}
	getQuery := func(number int) model.Query {
		return newQuery(fmt.Sprint("job:", number), "read", fmt.Sprint(strings.Repeat("directory/", 70), number))
	}
	for number := range grantCount {
		lifetime := time.Minute
		if number%longLivedInterval == 0 {
			lifetime = 24 * time.Hour
		}
		f.addGrant(model.ID{}, getQuery(number), lifetime)
	}
	peakMiB := readFileMiB()
	f.now = f.now.Add(2 * model.RetryWindow)
	for range 1000 {
		f.Reclaim(f.now, 256)
	}
	if remainingMiB := readFileMiB(); remainingMiB > peakMiB/2 {
		t.Errorf("the shared memory has %d MiB after the burst has ended, and had %d MiB at its peak", remainingMiB, peakMiB)
	}
	for number := 0; number < grantCount; number += longLivedInterval {
		testutil.RequireEqual(t, "reason for a long-lived grant", f.decideQuery(getQuery(number)).Reason, pb.Reason_ALLOWED)
	}
}
