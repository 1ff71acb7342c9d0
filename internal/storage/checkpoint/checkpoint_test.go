package checkpoint

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestRecentCheckpointIsReplacedOnlyBeforeItWouldBeDropped(t *testing.T) {
	const dataSize = 384 << 20
	for name, test := range map[string]struct {
		age           time.Duration
		changesSize   int64
		expectedIsDue bool
	}{
		"few changes":         {time.Hour, 7 << 20, false},
		"ordinary write rate": {4 * time.Minute, 9 << 20, true},
		"paced load":          {30 * time.Second, 9 << 20, false},
		"faster load":         {30 * time.Second, 33 << 20, true},
	} {
		cache := NewCache(Options{}, nil)
		cache.current = &file{changesOffset: dataSize, size: dataSize + test.changesSize}
		cache.idlePollCount = int(test.age / pollInterval)
		testutil.RequireEqual(t, name+": a replacement is due", cache.isReplacementDue(), test.expectedIsDue)
	}
}
