//go:build integration

package sim

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// a2 does not trail by maxSourceLag entries yet. A simulated export needs no disk, but a real one waits for the transfer's timeout.
func TestKnownIssueReturningVoterFetchesFromADiskThatHasJustHung(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1 := s.getMachine("a1")
	s.requireGrant(a1, time.Hour)
	a1.killProcess()
	s.runFor(15 * time.Second)
	s.getMachine("a2").process.isDiskHung = true
	a1.startProcess()
	s.requireCondition("a transfer", func() bool { return a1.process.transferSource != "" })
	testutil.ExpectFailure(t, "whose disk hangs", func() error {
		if s.getMachine(a1.process.transferSource).process.isDiskHung {
			return errors.New("a1 fetches from a voter whose disk hangs")
		}
		return nil
	})
}
