package admission

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestSmallContainerOnALargeHostGetsASmallPool(t *testing.T) {
	for limitBytes, expected := range map[uint64]int{512 << 20: 256 << 20, 4 << 30: 256 << 20, 8 << 30: 512 << 20, 64 << 30: 1 << 30} {
		testutil.RequireEqual(t, "the size of the pool", LimitMemoryBytes(GetDefaultMemoryBytes(32), limitBytes), expected)
	}
}
