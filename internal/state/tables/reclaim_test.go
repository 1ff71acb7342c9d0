package tables_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestSubjectRevocationIsReclaimedAfterItsPurgedGrant(t *testing.T) {
	for format, expectedKeyCount := range map[migration.Format]int{migration.Format5: 2, migration.Format6: 0} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.IssueGrant("alice", statetest.LastingTTL)
		f.ExpectWrite("admin", f.NewRevokeSubject("alice"), statetest.Succeeded)
		// A jump of the floor defers the purge, but not the review.
		f.AdvanceTime(2 * time.Hour)
		for range 48 {
			f.AdvanceTime(10 * time.Minute)
		}
		testutil.RequireEqual(t, "stored grant count", f.CountKeys(keyspace.PrefixGrant), 0)
		testutil.RequireEqual(t, "revocation key count", f.CountKeys(keyspace.PrefixSubjectRevocation, keyspace.PrefixRevoker), expectedKeyCount)
	}
}
