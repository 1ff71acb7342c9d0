//go:build integration

package sim

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// a2 is the nearest source, and pins the others' logs at its own index. A real export would wait for its disk.
func TestReturningVoterFetchesNoImageFromAHungDisk(t *testing.T) {
	var trace strings.Builder
	s := newScenario(t, Options{Seed: 1, MaxPinnedTailCount: 100, Trace: &trace})
	a1 := s.getMachine("a1")
	s.requireGrant(a1, time.Hour)
	a1.killProcess()
	s.runFor(15 * time.Second)
	s.getMachine("a2").process.isDiskHung = true
	s.runFor(8 * time.Second)
	a1.startProcess()
	s.requireReady(a1)
	log := trace.String()
	if !strings.Contains(log, "cause=catch-up content=image a1") || strings.Contains(log, "content=image a1 source=a2") {
		t.Errorf("a1 fetched no image, or fetched it from a2:\n%s", log)
	}
	s.expectReasonAt([]*machine{a1}, pb.Reason_ALLOWED)
}
