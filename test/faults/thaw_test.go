//go:build integration

package faults

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/test/harness"
)

func TestThawedVoterIsNotReadyBeforeItsRejoin(t *testing.T) {
	runScenario(t, getConfirmedOptions(1), func(s *scenario) {
		previousID := s.getRaftIDs("c2")[0]
		s.inject("freeze c2")
		time.Sleep(continuity.MaxGap + time.Second)
		// The first request for the status must be in the socket at the thaw.
		thawErrors := make(chan error, 1)
		time.AfterFunc(200*time.Millisecond, func() { thawErrors <- s.cluster.Thaw(s.t.Context(), "c2") })
		if raftID := s.getRaftIDs("c2")[0]; raftID == previousID {
			s.t.Errorf("c2 is ready under the Raft ID %s from before the freeze, expected a new one", raftID)
		}
		harness.RequireNoError(s.t, <-thawErrors)
	})
}
