package cascade_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
)

// No hash covers the ends of a cascade, so a segment from which they were removed passes the verification.
func TestKnownIssueVerificationAcceptsASegmentWithoutItsCascadeEnds(t *testing.T) {
	f := statetest.NewFixture(t)
	parent := f.IssueGrant("alice", time.Hour)
	f.ExpectWrite("alice", f.NewDelegation(parent, "bob"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewRevoke(parent), statetest.Succeeded)
	records, err := audit.DecodeSegment(f.SealSegment(&audit.SegmentBuilder{}, f.NewReader(), 1, 1<<30))
	testutil.RequireNoError(t, err)
	last := records[len(records)-1]
	testutil.RequireEqual(t, "end count", len(last.CascadeEnds), 1)
	last.CascadeEnds = nil
	edited, err := audit.EncodeSegment(records, f.Machine.GetSummary().GetHistoryID())
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "is accepted", func() error {
		if decoded, err := audit.DecodeSegment(edited); err == nil && audit.VerifySummary(edited, decoded) == nil {
			return errors.New("the edited segment is accepted")
		}
		return nil
	})
}
