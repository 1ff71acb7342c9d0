//go:build !race

package server

import "testing"

// Under the race detector a pool drops buffers at random, so the count would vary.
func TestUnaryCheckAllocatesLittle(t *testing.T) {
	if count := testing.AllocsPerRun(1000, newCheckRepeater(t, nil)); count > 8 {
		t.Errorf("%v allocations for a unary check, expected at most 8", count)
	}
}
