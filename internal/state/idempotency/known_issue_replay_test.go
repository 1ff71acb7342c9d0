package idempotency_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// EnforceConstraints makes original act like a replica of version 0.5.0 that still stores the outcome of the expired operation ID.
func TestKnownIssueReplayOfTheOwnLogExecutesAWriteThatAnEarlierVersionRefused(t *testing.T) {
	original, replayed := statetest.NewFixtureOfFormat(t, migration.Format5), statetest.NewFixtureOfFormat(t, migration.Format5)
	revocation := original.NewRevokeSubject("alice")
	revocation.GetRevokeSubject().OperationId = original.NewIDAt(original.Now.Add(-model.RetryWindow - time.Second))
	entry := original.NewBatchEntry(statetest.NewCaller("admin"), original.NewGrant("alice", time.Hour), revocation)
	original.Machine.EnforceConstraints(idempotency.ListAmbiguousConstraints(original.Machine.GetSummary().Index+1, entry, original.Now))
	testutil.RequireEqual(t, "the grant was refused", original.ApplyEntry(entry).Results[0].Writes[0].Error != nil, true)
	testutil.ExpectFailure(t, "executes the refused grant", func() error {
		if replayed.ApplyEntry(entry).Results[0].Writes[0].Error == nil {
			return errors.New("the replay executes the refused grant")
		}
		return nil
	})
}
