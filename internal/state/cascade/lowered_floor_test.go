package cascade_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
)

func TestCascadeIsUnknownIfAWrongFloorHasRemovedItsGrants(t *testing.T) {
	for step, expected := range map[time.Duration]string{20 * time.Minute: "[1 false 1 false]", 24 * time.Hour: "[0 true 1 false]"} {
		f := statetest.NewFixture(t)
		revokeTree := func() {
			parent := f.IssueGrant("alice", time.Hour)
			f.ExpectWrite("alice", f.NewDelegation(parent, "bob"), statetest.Succeeded)
			f.ExpectWrite("admin", f.NewRevoke(parent), statetest.Succeeded)
		}
		revokeTree()
		f.AdvanceTime(time.Second)
		lastCorrectTime := f.Now
		f.AdvanceTime(step)
		f.Now = lastCorrectTime.Add(time.Minute)
		f.RestoreState(lastCorrectTime)
		f.ExpectWriteBy(statetest.RecoveryCaller, f.ParseWrite(`accept_grants {revocations_repeated: true}`), statetest.Succeeded)
		revokeTree()

		records, err := audit.DecodeSegment(f.SealSegment(&audit.SegmentBuilder{}, f.NewReader(), 1, 1<<30))
		testutil.RequireNoError(t, err)
		var cascades []any
		for _, record := range records {
			if audit.HasChange(record.Record, audit.IsCascade) {
				cascades = append(cascades, len(record.CascadeEnds), record.HasUnknownCascade)
			}
		}
		testutil.RequireEqual(t, fmt.Sprint("end counts and marks after a step of ", step), fmt.Sprint(cascades), expected)
	}
}
