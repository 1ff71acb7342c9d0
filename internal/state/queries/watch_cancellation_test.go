package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

// The size of the first audit record decides in which of its two scans a slice ends.
func TestReadChangesStopsAtEveryFailedYield(t *testing.T) {
	errCanceled, failureCount := apierror.New(apierror.Overloaded, "the yield failed"), 0
	for writeCount := 50; writeCount <= 400; writeCount += 50 {
		f := statetest.NewFixture(t)
		f.IssueGrant("alice", time.Hour)
		start := queries.GetEndCursor(f.NewReader().GetSummary())
		var writes []*pb.Write
		for index := range writeCount {
			write := f.NewGrant(fmt.Sprint("user", index), time.Second)
			write.GetGrant().Reason = fmt.Sprint(index, strings.Repeat("x", 1000))
			writes = append(writes, write)
		}
		f.ApplyWrites("admin", writes...)
		f.AdvanceTime(time.Minute)
		for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
			reader, yieldCount := f.NewReader(), 0
			reader.SetYield(func(bool) error {
				if yieldCount++; yieldCount > failedIndex {
					failureCount++
					return errCanceled
				}
				return nil
			})
			_, _, err := reader.ReadChanges(start, queries.GetEndCursor(reader.GetSummary()))
			if hasFailed = yieldCount > failedIndex; hasFailed != (apierror.From(err) == errCanceled) {
				t.Errorf("%d writes: error %v after %d yields, of which number %d fails", writeCount, err, yieldCount, failedIndex)
			}
		}
	}
	if failureCount == 0 {
		t.Error("no read reached a yield")
	}
}
