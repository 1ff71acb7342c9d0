//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

// Site b is placed best and answers lease rounds, but its appends are lost, as behind a path that drops large packets.
func TestKnownIssueLeaderKeepsHandingOverToASiteThatCannotReplicate(t *testing.T) {
	const maxTermCount = 6
	s := newScenario(t, Options{Seed: 1})
	observer := s.getMachine("c1")
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.from[0] == 'b' && path.to[0] != 'b' && envelope.GetRaft() != nil && !envelope.Urgent
	}
	s.runFor(failoverTimeout)
	firstTerm := observer.getStatus().Term
	s.runFor(30 * time.Second)
	s.network.intercept = nil
	testutil.ExpectFailure(t, "terms began", func() error {
		if termCount := observer.getStatus().Term - firstTerm; termCount > maxTermCount {
			return fmt.Errorf("%d terms began, expected at most %d", termCount, maxTermCount)
		}
		return nil
	})
}
