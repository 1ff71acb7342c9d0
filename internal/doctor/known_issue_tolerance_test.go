package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// expectWrongTolerance takes the states of collectStatuses. The diagnosis wrongly has wrongText instead of expectedText.
func expectWrongTolerance(t *testing.T, states, wrongText, expectedText string) {
	t.Helper()
	now := time.Unix(1_800_000_000, 0)
	actual := DiagnoseFromNode(collectStatuses(now, states, nil), now).DescribeTolerance()
	testutil.ExpectFailure(t, wrongText, func() error {
		if !strings.Contains(actual, expectedText) {
			return fmt.Errorf("got %q, expected %q", actual, expectedText)
		}
		return nil
	})
}

// Six voters serve with three stopped witnesses, but the diagnosis finds no quorum.
func TestKnownIssueStoppedWitnessesHideAServingQuorum(t *testing.T) {
	expectWrongTolerance(t, "hhhsss", "No voter is known to serve", "One more failure")
}

// Six voters serve with three wrong witnesses, but the diagnosis finds no quorum.
func TestKnownIssueWrongWitnessesHideAServingQuorum(t *testing.T) {
	expectWrongTolerance(t, "hhwwwh", "No voter is known to serve", "One more failure")
}

// Six voters with two wrong witnesses tolerate one failure, but the diagnosis counts none.
func TestKnownIssueWrongWitnessesUnderstateTheTolerance(t *testing.T) {
	expectWrongTolerance(t, "hhwwhh", "One more failure", "tolerates 1 more failure")
}
