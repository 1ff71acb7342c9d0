package logarchive

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueEntriesOfAWrongTimeOutrankTheHistoryAfterALoweredFloor(t *testing.T) {
	wrong, lowered := newHistory(0), newHistory(21)
	wrong.floorOffset, lowered.signer = 1000, newSigner("lowered", 1)
	header, err := FindNewestHeader(newSources([][]byte{wrong.encodeFile(10, 20), lowered.encodeFile(20, 30)})[0])
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "the newest segment is of cluster", func() error {
		if header.ClusterId != "lowered" {
			return fmt.Errorf("the newest segment is of cluster %q, expected the one with the lowered floor", header.ClusterId)
		}
		return nil
	})
}
