package decisionlog

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// No flush runs between the decisions, as on a disk that hangs.
func TestKnownIssueSlowDiskLosesDecisions(t *testing.T) {
	log := openTestLog(t)
	log.AddDecisions(maxBufferedDecisions+1, getTestDecision)
	testutil.ExpectFailure(t, "dropped", func() error {
		if count := log.GetDroppedCount(); count > 0 {
			return fmt.Errorf("the log has dropped %d decisions", count)
		}
		return nil
	})
}
