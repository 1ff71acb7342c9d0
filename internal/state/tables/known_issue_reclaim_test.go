package tables_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

// The revocation of a subject stays stored until the expiry of its grant if it is reviewed before that grant's purge.
func TestKnownIssueSubjectRevocationOutlivesItsPurgedGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", statetest.LastingTTL)
	f.ExpectWrite("admin", f.NewRevokeSubject("alice"), statetest.Succeeded)
	// A jump of the floor defers the purge, but not the review.
	f.AdvanceTime(2 * time.Hour)
	for range 48 {
		f.AdvanceTime(10 * time.Minute)
	}
	testutil.RequireEqual(t, "stored grant count", f.CountKeys(keyspace.PrefixGrant), 0)
	testutil.ExpectFailure(t, "revocation key count = 2,", func() error {
		if keyCount := f.CountKeys(keyspace.PrefixSubjectRevocation, keyspace.PrefixRevoker); keyCount != 0 {
			return fmt.Errorf("revocation key count = %d, expected 0", keyCount)
		}
		return nil
	})
}
