package state

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// Open reuses each batch and its actions arrays, which must not leak from one grant to another.
func TestOpenLoadsMoreGrantsThanItsBatchesHold(t *testing.T) {
	const grantCount = (loadBatchCount + 2) * loadBatchLength
	f := newFixture(t)
	isReadable := func(number int) bool { return number%3 == 0 }
	writes := make([]*pb.Write, grantCount)
	for number := range writes {
		if writes[number] = f.newGrant(fmt.Sprint("user:", number), time.Hour); !isReadable(number) {
			writes[number].GetGrant().Actions = []string{"write"}
		}
	}
	f.applyWrites("admin", writes...)
	expectedSize := f.machine.GetIndex().GetSize()

	f.reopen(Options{})
	requireEqual(t, "index size", f.machine.GetIndex().GetSize(), expectedSize)
	for number := range grantCount {
		expected := pb.Reason_NO_GRANT
		if isReadable(number) {
			expected = pb.Reason_ALLOWED
		}
		f.expectCheck(fmt.Sprint("user:", number), "docs/a", expected)
	}
}
