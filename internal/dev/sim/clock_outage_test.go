//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
)

func TestLeaderWithAHungDiskHandsOverDuringAClockOutage(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	follower := s.getOthers(leader)[0]
	target := s.requireGrant(follower, time.Hour)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(placementTimeout)
	if !leader.isLeader() {
		t.Fatalf("%s handed over without a hung disk", leader.name)
	}
	leader.process.minTaskDelay = time.Hour
	for end := s.now + placementTimeout; s.now < end; s.runFor(50 * time.Millisecond) {
		s.clients.sendWrite(follower, adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
	}
	if name := follower.getStatus().Leader; name == leader.name || name == "" {
		t.Errorf("the leader is %q, expected a voter whose disk works", name)
	}
}
